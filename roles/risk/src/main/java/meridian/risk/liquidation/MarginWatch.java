package meridian.risk.liquidation;

import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * Tells when an account falls below its maintenance margin or half of that, or recovers, without working out every margin at each price.
 *
 * <p>While the {@link Drift} grows by {@code d}, an account's equity less maintenance changes by at most {@code exp(d) - 1} of its gross value and
 * maintenance together. So each account is left alone until the drift could have carried it across one of those lines, or it has changed.
 * A healthy account that keeps changing gives half of its distance to the drift, and half to its changes.
 */
final class MarginWatch {
    /** A busy account changes many times in this time, and is judged once. */
    private static final long CHANGES_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Accounts and their positions together. */
    private static final int ROWS_PER_STEP = 32_768;
    /** Accounts that are near a line are due in every pass. So the more of them there are, the longer it is to the next. */
    private static final long REST_NANOS_PER_ROW = 450;
    /** While another replica leads, whose passes the liquidations wait for. */
    private static final long YIELDING_REST_NANOS_PER_ROW = 1_350;

    /** The rest of a distance is left for the errors of floating point. */
    private static final double TRUSTED_SHARE = 0.999;

    private static final double AT_ONCE = -1;
    private static final int GROUP = Long.SIZE;
    /** What looking through the limits of a group counts for. */
    private static final int ROWS_PER_GROUP = 4;

    private static final int BETWEEN_PASSES = -1;

    private final Holdings holdings;
    private final Consumer<Distress> onDistress;
    private final IntConsumer onRecovered;
    private final Drift drift = new Drift();
    private final Distress distress = new Distress();
    private final BitSet changed = new BitSet();
    private final BitSet distressed = new BitSet();
    private final BitSet urgent = new BitSet();
    /** By account ID, the drift beyond which it is judged again. */
    private double[] limits = new double[0];
    /** For each group of IDs, no more than the lowest of those. */
    private double[] groupLimits = new double[0];

    private boolean moved;
    /** Of the pass in hand. */
    private double dueBelow;

    private long passAtNanos;
    private long restNanos;
    private boolean passIsDue;
    private int nextGroup = BETWEEN_PASSES;
    private long changesAtNanos;
    private long newsNanos;
    private long passSeesNanos;
    private long seenNanos;

    /** Keeps the compiler from dropping loads that only fill the cache. */
    @SuppressWarnings("UnusedVariable")
    private long touched;

    MarginWatch(Holdings holdings, Consumer<Distress> onDistress, IntConsumer onRecovered, long nowNanos) {
        this.holdings = holdings;
        this.onDistress = onDistress;
        this.onRecovered = onRecovered;
        passAtNanos = nowNanos;
        changesAtNanos = nowNanos - CHANGES_NANOS;
    }

    void onChanged(int accountId) {
        changed.set(accountId);
    }

    void onNews(News news) {
        moved |= news.passPricesOn(holdings, drift);
        news.passChangesOn(holdings);
        passIsDue = true;
        newsNanos = news.complete ? news.timeNanos : newsNanos;
    }

    void step(long nowNanos, boolean yields) {
        if (!isInPass() && passIsDue && nowNanos - passAtNanos >= restNanos) {
            beginPass(nowNanos);
        }
        int rows = 0;
        while (isInPass() && rows < ROWS_PER_STEP) {
            if (nextGroup == groupLimits.length) {
                nextGroup = BETWEEN_PASSES;
                seenNanos = passSeesNanos;
            } else {
                rows += groupLimits[nextGroup] < dueBelow ? judgeGroup(nextGroup) : 0;
                nextGroup++;
            }
        }
        restNanos =
                Math.min(CHANGES_NANOS, restNanos + rows * (yields ? YIELDING_REST_NANOS_PER_ROW : REST_NANOS_PER_ROW));
    }

    boolean isPassDue() {
        return passIsDue;
    }

    boolean isInPass() {
        return nextGroup != BETWEEN_PASSES;
    }

    /** For an account that has been found in distress. Returns null if it has recovered, and tells no listener. */
    Distress judgeNow(int accountId) {
        Margin margin = holdings.margin(accountId);
        note(accountId, margin);
        return margin.isInDistress() ? distress.set(accountId, margin) : null;
    }

    /** The venue time of the newest state that a whole pass has gone over, or 0. */
    long seenNanos() {
        return seenNanos;
    }

    /** The venue time of the newest state that it has heard all about, or 0. */
    long newsNanos() {
        return newsNanos;
    }

    private void beginPass(long nowNanos) {
        passIsDue = false;
        nextGroup = 0;
        passSeesNanos = newsNanos;
        passAtNanos = nowNanos;
        restNanos = 0;
        dueBelow = moved ? drift.lead() : 0;
        moved = false;
        if (nowNanos - changesAtNanos >= CHANGES_NANOS) {
            changesAtNanos = nowNanos;
            makeRoom();
            for (int id = changed.nextSetBit(0); id >= 0; id = changed.nextSetBit(id + 1)) {
                limits[id] = groupLimits[id / GROUP] = AT_ONCE;
            }
            changed.clear();
        }
    }

    private int judgeGroup(int group) {
        int first = group * GROUP;
        long due = 0;
        for (int index = 0; index < GROUP; index++) {
            due |= (limits[first + index] < dueBelow ? 1L : 0) << index;
        }
        for (long left = due; left != 0; left &= left - 1) {
            touched += holdings.touch(first + Long.numberOfTrailingZeros(left));
        }
        for (long left = due; left != 0; left &= left - 1) {
            touched += holdings.touch(first + Long.numberOfTrailingZeros(left), 0);
        }
        int rows = ROWS_PER_GROUP;
        for (long left = due; left != 0; left &= left - 1) {
            rows += judge(first + Long.numberOfTrailingZeros(left));
        }
        double lowest = Double.POSITIVE_INFINITY;
        for (int id = first; id < first + GROUP; id++) {
            lowest = limits[id] < lowest ? limits[id] : lowest;
        }
        groupLimits[group] = lowest;
        return rows;
    }

    /** Distress is told again only if the account has changed, or has become urgent. */
    private int judge(int accountId) {
        Margin margin = holdings.cautiousMargin(accountId);
        int rows = 1 + margin.positions;
        boolean wasDistressed = distressed.get(accountId);
        boolean isNews = !wasDistressed || limits[accountId] < 0 || (margin.isUrgent() && !urgent.get(accountId));
        note(accountId, margin);
        if (margin.isInDistress() && isNews) {
            onDistress.accept(distress.set(accountId, margin));
        } else if (wasDistressed && !margin.isInDistress()) {
            onRecovered.accept(accountId);
        }
        return rows;
    }

    private void note(int accountId, Margin margin) {
        distressed.set(accountId, margin.isInDistress());
        urgent.set(accountId, margin.isUrgent());
        double distance = distanceToNearestLine(margin);
        boolean keepsChanging = limits[accountId] < 0 && margin.positions > 0 && !margin.isInDistress();
        double cushion = keepsChanging ? distance / 2 : 0;
        holdings.setCushion(accountId, cushion);
        limits[accountId] =
                margin.positions == 0 ? Double.POSITIVE_INFINITY : drift.lap() + reach(margin, distance - cushion);
        groupLimits[accountId / GROUP] = Math.min(groupLimits[accountId / GROUP], limits[accountId]);
    }

    private static double distanceToNearestLine(Margin margin) {
        double equity = (double) margin.equity;
        double maintenance = (double) margin.maintenance;
        double nearest = Math.min(Math.abs(equity - maintenance), Math.abs(equity - maintenance / 2));
        return Math.max(0, TRUSTED_SHARE * nearest - (double) Estimate.ROUNDING_ATOMS * margin.positions);
    }

    /** For a distance that is a share {@code r}, it returns {@code r / (1 + r)}. That is under {@code ln(1 + r)}, and no mark moves by twice itself within it. */
    private static double reach(Margin margin, double distance) {
        return distance / (1 + distance + (double) margin.gross + (double) margin.maintenance);
    }

    private void makeRoom() {
        int groups = holdings.highestAccountId() / GROUP + 1;
        if (groups > groupLimits.length) {
            int length = 2 * Integer.highestOneBit(groups);
            limits = extended(limits, length * GROUP);
            groupLimits = extended(groupLimits, length);
        }
    }

    private static double[] extended(double[] limits, int length) {
        double[] longer = Arrays.copyOf(limits, length);
        Arrays.fill(longer, limits.length, length, Double.POSITIVE_INFINITY);
        return longer;
    }
}
