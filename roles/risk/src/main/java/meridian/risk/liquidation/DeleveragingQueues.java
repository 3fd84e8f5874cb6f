package meridian.risk.liquidation;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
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

    /** In a crash some side or other is always missing, and passes must not follow each other without a break. */
    private static final long REST_NANOS_PER_STEP = TimeUnit.MILLISECONDS.toNanos(10);

    private static final long LONGEST_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    /** Accounts and their positions together. */
    private static final int ROWS_PER_STEP = 32_768;
    /** Sorting stops for the step after this many, so that queries and proposals are not held up. */
    private static final int HOLDERS_PER_STEP = 16_384;

    private record Kept(Ranking ranking, long madeAtNanos) {}

    private final Holdings holdings;
    private final Map<BookSide, Kept> finished = new HashMap<>();
    private final Map<BookSide, Long> wantedSinceNanos = new LinkedHashMap<>();
    // The sides of the pass in hand.
    private final Queue<BookSide> unsorted = new ArrayDeque<>();
    private final ScoredHolders[] scored = new ScoredHolders[BookSide.COUNT];
    /** Kept while their sides' rankings are, since collecting so many arrays would stop the replica. */
    private final Map<BookSide, ScoredHolders> scratch = new HashMap<>();

    private int nextAccountId;
    private long passAtNanos;
    private long restNanos;
    private boolean anyIsMissing;

    DeleveragingQueues(Holdings holdings, long nowNanos) {
        this.holdings = holdings;
        passAtNanos = nowNanos;
    }

    /** The holders of the other side, or null until they have been ranked. */
    Ranking against(Position position, long nowNanos) {
        return find(BookSide.opposing(position), RENEW_NANOS, nowNanos);
    }

    /** For a position that may need one soon. */
    void prepare(Position position, long nowNanos) {
        find(BookSide.opposing(position), KEEP_NANOS - 2 * RENEW_NANOS, nowNanos);
    }

    private Ranking find(BookSide side, long renewAfterNanos, long nowNanos) {
        Kept kept = finished.get(side);
        boolean usable = kept != null && !kept.ranking().isSpent() && nowNanos - kept.madeAtNanos() <= KEEP_NANOS;
        if (!usable || nowNanos - kept.madeAtNanos() > renewAfterNanos) {
            wantedSinceNanos.putIfAbsent(side, nowNanos);
            anyIsMissing |= !usable && scored[side.index()] == null;
        }
        return usable ? kept.ranking() : null;
    }

    /** Whether that ranking has been awaited for too long. */
    boolean isOverdue(Position position, long nowNanos) {
        return nowNanos - wantedSinceNanos.getOrDefault(BookSide.opposing(position), nowNanos) > PATIENCE_NANOS;
    }

    boolean hasWorkLeft() {
        return !unsorted.isEmpty();
    }

    void step(long nowNanos) {
        if (unsorted.isEmpty() && nowNanos - passAtNanos >= (anyIsMissing ? restNanos : RENEW_NANOS)) {
            beginPass(nowNanos);
        }
        if (!unsorted.isEmpty()) {
            restNanos = Math.min(LONGEST_REST_NANOS, restNanos + REST_NANOS_PER_STEP);
            if (scoreSome()) {
                sortSome(nowNanos);
            }
        }
    }

    private void beginPass(long nowNanos) {
        finished.values().removeIf(kept -> nowNanos - kept.madeAtNanos() > KEEP_NANOS);
        scratch.keySet().retainAll(finished.keySet());
        passAtNanos = nowNanos;
        anyIsMissing = false;
        restNanos = 0;
        nextAccountId = 1;
        for (BookSide side : wantedSinceNanos.keySet()) {
            unsorted.add(side);
            int holders =
                    holdings.perpetual(side.instrumentId()).side(side.sign()).holders();
            scored[side.index()] = scratch.computeIfAbsent(side, any -> new ScoredHolders(holders));
        }
    }

    /** Returns whether all have been. An ID without a position counts for a sixteenth of a row. */
    private boolean scoreSome() {
        for (int work = 0; work < 16 * ROWS_PER_STEP && nextAccountId <= holdings.highestAccountId(); ) {
            work += 1 + 16 * holdings.score(nextAccountId++, scored);
        }
        return nextAccountId > holdings.highestAccountId();
    }

    private void sortSome(long nowNanos) {
        for (int sorted = 0; sorted < HOLDERS_PER_STEP && !unsorted.isEmpty(); ) {
            BookSide side = unsorted.remove();
            Ranking ranking = scored[side.index()].rank(side, holdings);
            scored[side.index()] = null;
            sorted += ranking.holders();
            finished.put(side, new Kept(ranking, nowNanos));
            wantedSinceNanos.remove(side);
        }
    }
}
