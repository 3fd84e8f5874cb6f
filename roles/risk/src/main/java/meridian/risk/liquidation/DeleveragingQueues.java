package meridian.risk.liquidation;

import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import meridian.core.view.PositionView;
import meridian.risk.liquidation.Ranking.BookSide;

/**
 * A {@link Ranking} takes a look at every account that has changed, so it is made only on demand, in steps, and in one pass with all others that
 * are wanted. One that is in use is made again after a second, and serves until then.
 */
final class DeleveragingQueues {
    private static final long RENEW_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long KEEP_NANOS = TimeUnit.SECONDS.toNanos(5);
    /** With many millions of positions, a pass takes longer than a margin lasts. */
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Sorting stops for the step after this many, so that queries and proposals are not held up. */
    private static final int HOLDERS_PER_STEP = 16_384;

    private static final long REVALUE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private record Kept(Ranking ranking, long madeAtNanos) {}

    private final Holdings holdings;
    private final RankingPass pass;
    private final ScoredHolders scratch = new ScoredHolders();
    private final Queue<BookSide> unsorted = new ArrayDeque<>();
    // Looks use these two as well as the role's thread.
    private final Map<BookSide, Kept> finished = new ConcurrentHashMap<>();
    private final Map<BookSide, Long> wantedSinceNanos = new ConcurrentHashMap<>();
    private long revaluedAtNanos;
    private boolean reading;

    DeleveragingQueues(Holdings holdings, RankingPass pass) {
        this.holdings = holdings;
        this.pass = pass;
    }

    /** The holders of the other side, or null until they have been ranked. For a look. */
    Ranking against(PositionView position, long askedNanos) {
        BookSide side = BookSide.opposing(position.instrumentId(), position.size());
        Kept kept = finished.get(side);
        boolean usable = kept != null && !kept.ranking().isSpent();
        if (!usable || askedNanos - kept.madeAtNanos() > RENEW_NANOS) {
            wantedSinceNanos.putIfAbsent(side, askedNanos);
        }
        return usable ? kept.ranking() : null;
    }

    /** Whether that ranking has been awaited for too long. For a look. */
    boolean isOverdue(PositionView position, long askedNanos) {
        BookSide side = BookSide.opposing(position.instrumentId(), position.size());
        return askedNanos - wantedSinceNanos.getOrDefault(side, askedNanos) > PATIENCE_NANOS;
    }

    void step(long nowNanos) {
        finished.values().removeIf(kept -> nowNanos - kept.madeAtNanos() > KEEP_NANOS);
        if (unsorted.isEmpty() && !wantedSinceNanos.isEmpty() && hasRecentHoldings(nowNanos)) {
            if (finished.isEmpty() || nowNanos - revaluedAtNanos >= REVALUE_NANOS) {
                revaluedAtNanos = nowNanos;
                holdings.revalue();
            }
            unsorted.addAll(wantedSinceNanos.keySet());
        }
        for (int sorted = 0; sorted < HOLDERS_PER_STEP && !unsorted.isEmpty(); ) {
            BookSide side = unsorted.remove();
            Ranking ranking = holdings.rank(side, scratch);
            sorted += ranking.holders();
            finished.put(side, new Kept(ranking, nowNanos));
            wantedSinceNanos.remove(side);
        }
    }

    /** If not, it takes a step towards that. A ranking that is wanted again before its time has run out of holders, so others must be found. */
    private boolean hasRecentHoldings(long nowNanos) {
        if (!reading) {
            boolean anySpent = wantedSinceNanos.keySet().stream()
                    .map(finished::get)
                    .anyMatch(kept -> kept != null && nowNanos - kept.madeAtNanos() <= RENEW_NANOS);
            if (!anySpent && pass.stillServes(nowNanos)) {
                return true;
            }
            pass.begin(nowNanos);
        }
        reading = !pass.step();
        return !reading;
    }
}
