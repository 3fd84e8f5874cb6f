package meridian.risk.liquidation;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * A {@link Ranking} takes a pass over every position, so it is made only on demand, in steps, and in one pass with all others that
 * are wanted. While any is in use, all of its sign are made again each second. One that is missing meanwhile has a shorter pass.
 */
final class DeleveragingQueues {
    private static final long RENEW_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long KEEP_NANOS = TimeUnit.SECONDS.toNanos(5);
    /** With many millions of positions, a pass takes longer than a margin lasts. */
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Arrays that were given up in each lull of a crash would soon have to be collected. */
    private static final long KEEP_MEMORY_NANOS = TimeUnit.MINUTES.toNanos(10);

    /** In a crash some side or other is always missing, and passes must not follow each other without a break. */
    private static final long REST_NANOS_PER_STEP = TimeUnit.MILLISECONDS.toNanos(10);

    private static final long LONGEST_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    /** Accounts and their positions together. */
    private static final int ROWS_PER_STEP = 32_768;

    /** So many accounts' cache misses overlap. */
    private static final int GROUP = 64;

    private static final class Side {
        final ScoredHolders holders;
        /** Null until one has been made. */
        Ranking ranking;

        long madeAtNanos;
        long askedAtNanos;
        boolean missing;
        long missingSinceNanos;

        Side(int expectedHolders) {
            holders = new ScoredHolders(expectedHolders);
        }
    }

    private final Holdings holdings;
    private final Side[] sides = new Side[BookSide.COUNT];
    /** Null but for the sides of the pass in hand. */
    private final ScoredHolders[] scored = new ScoredHolders[BookSide.COUNT];

    private final List<BookSide> sidesInPass = new ArrayList<>();

    private int nextAccountId;
    private long passAtNanos;
    private long restNanos;
    private long renewedAtNanos;
    private boolean anyIsMissing;
    /** Of the signs whose rankings are to be renewed: 1 for the shorts, and 2 for the longs. */
    private int oldSigns;

    private final BitSet accountsInPass = new BitSet();
    private int touchedAhead;

    /** Keeps the compiler from dropping loads that only fill the cache. */
    @SuppressWarnings("UnusedVariable")
    private long touched;

    DeleveragingQueues(Holdings holdings, long nowNanos) {
        this.holdings = holdings;
        renewedAtNanos = passAtNanos = nowNanos;
    }

    /** The holders of the other side, or null until they have been ranked. */
    Ranking against(Position position, long nowNanos) {
        return find(position, RENEW_NANOS, nowNanos);
    }

    /** For a position that may need one soon. */
    void prepare(Position position, long nowNanos) {
        find(position, KEEP_NANOS - 2 * RENEW_NANOS, nowNanos);
    }

    private Ranking find(Position position, long renewAfterNanos, long nowNanos) {
        int index = BookSide.opposing(position).index();
        if (sides[index] == null) {
            sides[index] = new Side(position.perpetual().side(-position.size()).holders);
        }
        Side side = sides[index];
        if (side.ranking != null) {
            side.ranking.settle(nowNanos);
        }
        boolean usable = side.ranking != null && !side.ranking.isSpent() && nowNanos - side.madeAtNanos <= KEEP_NANOS;
        side.askedAtNanos = nowNanos;
        side.missingSinceNanos = side.missing ? side.missingSinceNanos : nowNanos;
        side.missing = !usable;
        if (scored[index] == null) {
            anyIsMissing |= !usable;
            oldSigns |= usable && nowNanos - side.madeAtNanos > renewAfterNanos ? signOf(index) : 0;
        }
        return usable ? side.ranking : null;
    }

    /** Whether that ranking has been awaited for too long. */
    boolean isOverdue(Position position, long nowNanos) {
        Side side = sides[BookSide.opposing(position).index()];
        return side != null && side.missing && nowNanos - side.missingSinceNanos > PATIENCE_NANOS;
    }

    boolean hasWorkLeft() {
        return !sidesInPass.isEmpty();
    }

    void step(long nowNanos) {
        boolean renews = oldSigns != 0 && nowNanos - renewedAtNanos >= RENEW_NANOS;
        if (sidesInPass.isEmpty() && nowNanos - passAtNanos >= ((anyIsMissing || renews) ? restNanos : KEEP_NANOS)) {
            beginPass(nowNanos, renews);
        }
        if (!sidesInPass.isEmpty()) {
            restNanos = Math.min(LONGEST_REST_NANOS, restNanos + REST_NANOS_PER_STEP);
            if (scoreSome()) {
                endPass(nowNanos);
            }
        }
    }

    private void beginPass(long nowNanos, boolean renews) {
        passAtNanos = nowNanos;
        renewedAtNanos = renews ? nowNanos : renewedAtNanos;
        restNanos = 0;
        touchedAhead = 0;
        accountsInPass.clear();
        int signs = 0;
        for (int index = 0; index < sides.length; index++) {
            Side side = sides[index];
            if (side != null && nowNanos - side.askedAtNanos > KEEP_MEMORY_NANOS) {
                sides[index] = null;
            } else if (side != null && (side.missing || (renews && (oldSigns & signOf(index)) != 0))) {
                scored[index] = side.holders;
                sidesInPass.add(BookSide.at(index));
                if ((signs & signOf(index)) == 0) {
                    signs |= signOf(index);
                    accountsInPass.or(holdings.everHeld(BookSide.at(index).sign()));
                }
            }
        }
        anyIsMissing = false;
        oldSigns = renews ? 0 : oldSigns;
        nextAccountId = accountsInPass.nextSetBit(0);
    }

    private static int signOf(int sideIndex) {
        return BookSide.at(sideIndex).sign() > 0 ? 2 : 1;
    }

    /** Returns whether all have been. */
    private boolean scoreSome() {
        for (int rows = 0; rows < ROWS_PER_STEP && nextAccountId >= 0; rows++, touchedAhead--) {
            if (touchedAhead == 0) {
                for (int id = nextAccountId; id >= 0 && touchedAhead < GROUP; id = accountsInPass.nextSetBit(id + 1)) {
                    touched += holdings.touch(id, 0);
                    touchedAhead++;
                }
            }
            rows += holdings.plainlyHoldsNone(nextAccountId, sidesInPass)
                    ? sidesInPass.size()
                    : holdings.score(nextAccountId, scored);
            nextAccountId = accountsInPass.nextSetBit(nextAccountId + 1);
        }
        return nextAccountId < 0;
    }

    private void endPass(long nowNanos) {
        for (int place = 0; place < sidesInPass.size(); place++) {
            BookSide name = sidesInPass.get(place);
            Side side = sides[name.index()];
            side.ranking = side.holders.rank(name, holdings);
            side.madeAtNanos = nowNanos;
            side.missing = false;
            scored[name.index()] = null;
        }
        sidesInPass.clear();
    }
}
