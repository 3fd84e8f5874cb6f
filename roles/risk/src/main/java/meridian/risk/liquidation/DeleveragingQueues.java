package meridian.risk.liquidation;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import meridian.core.view.PositionView;
import meridian.risk.liquidation.Ranking.BookSide;
import meridian.risk.liquidation.Ranking.Holder;

/**
 * A {@link Ranking} takes a look at every account, so it is made only on demand, in steps, and in one pass with all others that
 * are wanted. One that is in use is made again after a second, and serves until then.
 *
 * <p>With many millions of positions that pass takes longer than a margin lasts. So a side that is kept waiting gets a stopgap, ranked among the richest accounts alone.
 */
final class DeleveragingQueues {
    private static final long RENEW_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long KEEP_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Kept(Ranking ranking, long madeAtNanos) {}

    private final Looks looks;
    // Looks use these three as well as the role's thread.
    private final Map<BookSide, Kept> finished = new ConcurrentHashMap<>();
    private final Set<BookSide> wanted = ConcurrentHashMap.newKeySet();
    private final Set<BookSide> lacking = ConcurrentHashMap.newKeySet();
    private RankingPass whole;
    private RankingPass stopgap;
    private long patientSinceNanos;
    private long nowNanos;

    DeleveragingQueues(Looks looks) {
        this.looks = looks;
    }

    /**
     * The holders of the other side, or null until they have been ranked. For a look.
     *
     * @param evenIfSpent for a replica that is behind, which hands out more than the core takes
     */
    Ranking against(PositionView position, boolean evenIfSpent, long askedNanos) {
        BookSide side = BookSide.opposing(position.instrumentId(), position.size());
        Kept kept = finished.get(side);
        boolean usable = kept != null && !kept.ranking().isSpent();
        if (!usable) {
            lacking.add(side);
        }
        if (!usable || askedNanos - kept.madeAtNanos() > RENEW_NANOS) {
            wanted.add(side);
        }
        return usable || kept != null && evenIfSpent ? kept.ranking() : null;
    }

    void step(long stepNanos) {
        nowNanos = stepNanos;
        finished.values().removeIf(kept -> nowNanos - kept.madeAtNanos() > KEEP_NANOS);
        if (whole == null && !wanted.isEmpty()) {
            whole = RankingPass.overAll(wanted);
            patientSinceNanos = nowNanos;
        }
        if (whole != null && stopgap == null && !lacking.isEmpty() && nowNanos - patientSinceNanos > PATIENCE_NANOS) {
            stopgap = RankingPass.overTheRichest(lacking);
        }
        RankingPass pass = stopgap != null ? stopgap : whole;
        if (pass != null) {
            looks.ask(pass::nextSlice, last -> onSlice(pass, last));
        }
    }

    /** Several slices are on their way at once, so some may follow the last. Those change nothing. */
    private void onSlice(RankingPass sliced, boolean last) {
        if (last && sliced == whole) {
            whole = null;
            stopgap = null;
            sliced.holders().forEach((side, holders) -> {
                keep(side, holders);
                wanted.remove(side);
            });
        } else if (last && sliced == stopgap) {
            stopgap = null;
            patientSinceNanos = nowNanos;
            sliced.holders().forEach(this::keep);
        }
    }

    private void keep(BookSide side, List<Holder> holders) {
        finished.put(side, new Kept(new Ranking(side, holders), nowNanos));
        lacking.remove(side);
    }
}
