package meridian.risk.liquidation;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import meridian.core.view.PositionView;
import meridian.risk.liquidation.Ranking.BookSide;

/**
 * A {@link Ranking} takes a look at every account, so it is made only on demand, in steps, and in one pass with all others that
 * are wanted. One that is in use is made again after a second, and serves until then.
 */
final class DeleveragingQueues {
    private static final long RENEW_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long KEEP_NANOS = TimeUnit.SECONDS.toNanos(5);
    /** With many millions of positions, a pass takes longer than a margin lasts. */
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Kept(Ranking ranking, long madeAtNanos) {}

    private final Looks looks;
    // Looks use these two as well as the role's thread.
    private final Map<BookSide, Kept> finished = new ConcurrentHashMap<>();
    private final Map<BookSide, Long> wantedSinceNanos = new ConcurrentHashMap<>();
    private RankingPass pass;
    private long nowNanos;

    DeleveragingQueues(Looks looks) {
        this.looks = looks;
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

    void step(long stepNanos) {
        nowNanos = stepNanos;
        finished.values().removeIf(kept -> nowNanos - kept.madeAtNanos() > KEEP_NANOS);
        if (pass == null && !wantedSinceNanos.isEmpty()) {
            pass = new RankingPass(wantedSinceNanos.keySet());
        }
        RankingPass sliced = pass;
        if (sliced != null) {
            looks.ask(sliced::nextSlice, last -> onSlice(sliced, last));
        }
    }

    /** Several slices are on their way at once, so some may follow the last. Those change nothing. */
    private void onSlice(RankingPass sliced, boolean last) {
        if (last && sliced == pass) {
            pass = null;
            sliced.holders().forEach((side, holders) -> {
                finished.put(side, new Kept(new Ranking(side, holders), nowNanos));
                wantedSinceNanos.remove(side);
            });
        }
    }
}
