package meridian.risk.liquidation;

import java.util.concurrent.TimeUnit;

/**
 * A {@link Ranking} takes a pass over every position, so it is made only on demand, in steps, and in one pass with all others that
 * are wanted. One that is in use is made again after a second, and serves until then.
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
        boolean wanted;
        long wantedSinceNanos;

        Side(int expectedHolders) {
            holders = new ScoredHolders(expectedHolders);
        }
    }

    private final Holdings holdings;
    private final Side[] sides = new Side[BookSide.COUNT];
    /** Null but for the sides of the pass in hand. */
    private final ScoredHolders[] scored = new ScoredHolders[BookSide.COUNT];

    private boolean inPass;
    private int nextAccountId;
    private long passAtNanos;
    private long restNanos;
    private boolean anyIsMissing;

    /** Keeps the compiler from dropping loads that only fill the cache. */
    @SuppressWarnings("UnusedVariable")
    private long touched;

    DeleveragingQueues(Holdings holdings, long nowNanos) {
        this.holdings = holdings;
        passAtNanos = nowNanos;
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
        boolean usable = side.ranking != null && !side.ranking.isSpent() && nowNanos - side.madeAtNanos <= KEEP_NANOS;
        if (!usable || nowNanos - side.madeAtNanos > renewAfterNanos) {
            side.wantedSinceNanos = side.wanted ? side.wantedSinceNanos : nowNanos;
            side.wanted = true;
            anyIsMissing |= !usable && scored[index] == null;
        }
        return usable ? side.ranking : null;
    }

    /** Whether that ranking has been awaited for too long. */
    boolean isOverdue(Position position, long nowNanos) {
        Side side = sides[BookSide.opposing(position).index()];
        return side != null && side.wanted && nowNanos - side.wantedSinceNanos > PATIENCE_NANOS;
    }

    boolean hasWorkLeft() {
        return inPass;
    }

    void step(long nowNanos) {
        if (!inPass && nowNanos - passAtNanos >= (anyIsMissing ? restNanos : RENEW_NANOS)) {
            beginPass(nowNanos);
        }
        if (inPass) {
            restNanos = Math.min(LONGEST_REST_NANOS, restNanos + REST_NANOS_PER_STEP);
            if (scoreSome()) {
                endPass(nowNanos);
            }
        }
    }

    private void beginPass(long nowNanos) {
        passAtNanos = nowNanos;
        anyIsMissing = false;
        restNanos = 0;
        nextAccountId = 1;
        for (int index = 0; index < sides.length; index++) {
            Side side = sides[index];
            if (side != null && side.wanted) {
                scored[index] = side.holders;
                inPass = true;
            } else if (side != null && nowNanos - side.madeAtNanos > KEEP_MEMORY_NANOS) {
                sides[index] = null;
            }
        }
    }

    /** Returns whether all have been. An ID without a position counts for a sixteenth of a row. */
    private boolean scoreSome() {
        for (int work = 0; work < 16 * ROWS_PER_STEP && nextAccountId <= holdings.highestAccountId(); ) {
            if (nextAccountId % GROUP == 0) {
                for (int id = nextAccountId; id < nextAccountId + GROUP; id++) {
                    touched += holdings.touch(id, 0);
                }
            }
            work += 1 + 16 * holdings.score(nextAccountId++, scored);
        }
        return nextAccountId > holdings.highestAccountId();
    }

    private void endPass(long nowNanos) {
        inPass = false;
        for (int index = 0; index < sides.length; index++) {
            if (scored[index] != null) {
                sides[index].ranking = scored[index].rank(BookSide.at(index), holdings);
                sides[index].madeAtNanos = nowNanos;
                sides[index].wanted = false;
                scored[index] = null;
            }
        }
    }
}
