package meridian.risk.liquidation;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import meridian.core.Core;
import meridian.core.view.AccountView;
import meridian.core.view.MarginView;
import meridian.core.view.PositionView;

/**
 * Decides what to try next for an account below its maintenance margin. Its positions are taken in rounds, the largest
 * first, so that none can shield another. Each goes to the book, and if the account is below half of that margin the same
 * proposal names counterparties. A round that closes nothing is followed by a longer and longer rest. With no position
 * to close, the proposal names instrument 0, and only cancels the account's orders.
 *
 * <p>From {@link #beginReview} to {@link #endReview} it belongs to the look, and otherwise to the role's thread.
 */
final class DistressedAccount {
    private static final long CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long IGNORED_AFTER_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long FIRST_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long URGENT_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long LONGEST_REST_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final int[] NOBODY = {};
    /** A round has only one position below this share of the largest, so that dust on many books cannot draw it out. */
    private static final int SMALL_SHARE = 16;

    private final DeleveragingQueues deleveraging;
    private final int id;
    private final BitSet tried = new BitSet();
    private boolean triedSmall;
    private boolean progressed;
    private int rounds;
    private long dueAtNanos;
    private long restNanos = FIRST_REST_NANOS;
    private boolean underReview;
    private Proposal last;
    private long proposedAtNanos;

    DistressedAccount(DeleveragingQueues deleveraging, int id, long nowNanos) {
        this.deleveraging = deleveraging;
        this.id = id;
        this.dueAtNanos = nowNanos;
    }

    int id() {
        return id;
    }

    boolean due(long nowNanos) {
        return !underReview && nowNanos - dueAtNanos >= 0;
    }

    /** The account is not due again before {@link #endReview}. */
    void beginReview(long nowNanos) {
        underReview = true;
        dueAtNanos = nowNanos + CHECK_NANOS;
    }

    /** For when there was nothing to propose, or the proposal has been sent. */
    void endReview() {
        underReview = false;
    }

    /** For a look. Returns null if there is nothing to propose yet. */
    Proposal review(Core core, Distress distress, long nowNanos) {
        AccountView account = core.account(id);
        if (last != null) {
            if (account.liquidationCount() == last.liquidationCount()
                    && nowNanos - proposedAtNanos < IGNORED_AFTER_NANOS) {
                return null;
            }
            progressed |= Math.abs(core.positionSize(id, last.instrumentId())) < Math.abs(last.size());
            tried.set(last.instrumentId());
            last = null;
        }
        List<PositionView> positions = account.positions().stream()
                .filter(position -> canClose(core, distress, position, nowNanos))
                .sorted(Comparator.comparingLong(DistressedAccount::value).reversed())
                .toList();
        PositionView next = nextPosition(positions);
        // An account with an open order gets no rest. Without a new round, none of its positions would be named again.
        if (next == null && (progressed || account.openOrders() > 0)) {
            startRound();
            restNanos = FIRST_REST_NANOS;
            next = nextPosition(positions);
        }
        if (next != null || account.openOrders() > 0) {
            proposedAtNanos = nowNanos;
            last = next == null
                    ? new Proposal(id, 0, 0, account.liquidationCount(), NOBODY)
                    : new Proposal(
                            id,
                            next.instrumentId(),
                            next.size(),
                            account.liquidationCount(),
                            counterparties(core, distress, next, nowNanos));
            return last;
        }
        startRound();
        dueAtNanos = nowNanos + (distress.urgent() ? URGENT_REST_NANOS : restNanos);
        restNanos = distress.urgent() ? FIRST_REST_NANOS : Math.min(2 * restNanos, LONGEST_REST_NANOS);
        return null;
    }

    /** Proposals that could close nothing would take others' turns. Asking for a ranking has one made. */
    private boolean canClose(Core core, Distress distress, PositionView position, long nowNanos) {
        return core.allowsLiquidating(position.instrumentId(), position.size())
                && (distress.urgent() && deleveraging.against(position, nowNanos) != null
                        || core.hasOrdersForLiquidating(position.instrumentId(), position.size()));
    }

    private int[] counterparties(Core core, Distress distress, PositionView position, long nowNanos) {
        Ranking ranking = distress.urgent() ? deleveraging.against(position, nowNanos) : null;
        if (ranking == null) {
            return NOBODY;
        }
        // The core deleverages only below half of maintenance, but then goes a quarter of the way to initial margin.
        MarginView margin = distress.margin();
        long size = Math.abs(position.size());
        double least = distress.shareToClose(value(position), margin.maintenance() / 2.0);
        double most = distress.shareToClose(value(position), 0.75 * margin.maintenance() + 0.25 * margin.initial());
        return ranking.take(core, size, (long) Math.ceil(size * least), (long) Math.ceil(size * most));
    }

    private void startRound() {
        rounds++;
        tried.clear();
        triedSmall = false;
        progressed = false;
    }

    /** This round's next position, or null. The small ones take turns at the round's last place. */
    private PositionView nextPosition(List<PositionView> largestFirst) {
        for (int place = 0; place < largestFirst.size() && !triedSmall; place++) {
            if (value(largestFirst.get(place)) < value(largestFirst.get(0)) / SMALL_SHARE) {
                triedSmall = true;
                return largestFirst.get(place + Math.floorMod(rounds, largestFirst.size() - place));
            }
            if (!tried.get(largestFirst.get(place).instrumentId())) {
                return largestFirst.get(place);
            }
        }
        return null;
    }

    private static long value(PositionView position) {
        return Math.max(1, Math.abs(position.cost() + position.unrealised()));
    }
}
