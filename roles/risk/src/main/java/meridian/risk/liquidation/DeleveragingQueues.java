package meridian.risk.liquidation;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import meridian.core.Core;
import meridian.core.view.PositionView;
import meridian.risk.liquidation.Ranking.BookSide;
import meridian.risk.liquidation.Ranking.Holder;

/** A {@link Ranking} takes a look at every account, so it is made only on demand, in steps, and kept for a second. */
final class DeleveragingQueues {
    private static final long KEEP_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int EFFORT_PER_STEP = 4096;
    private static final int EFFORT_PER_HOLDER = 32;

    private record Kept(Ranking ranking, long madeAtNanos) {}

    private record Slice(List<Holder> holders, boolean last) {}

    private final Looks looks;
    private final Map<BookSide, Kept> finished = new HashMap<>();
    private final Queue<Search> unfinished = new ArrayDeque<>();
    private long nowNanos;

    DeleveragingQueues(Looks looks) {
        this.looks = looks;
    }

    /** Null if there is none. */
    Ranking of(BookSide side) {
        Kept kept = finished.get(side);
        return kept == null ? null : kept.ranking();
    }

    void order(BookSide side) {
        if (!finished.containsKey(side) && unfinished.stream().noneMatch(search -> search.side.equals(side))) {
            unfinished.add(new Search(side));
        }
    }

    void discard(Ranking outdated) {
        if (of(outdated.side()) == outdated) {
            finished.remove(outdated.side());
        }
    }

    void step(long stepNanos) {
        nowNanos = stepNanos;
        if (!finished.isEmpty()) {
            finished.values().removeIf(kept -> nowNanos - kept.madeAtNanos() > KEEP_NANOS);
        }
        Search search = unfinished.peek();
        if (search != null) {
            looks.ask(search::nextSlice, slice -> onSlice(search, slice));
        }
    }

    /** Several slices are on their way at once, so some may follow the last. */
    private void onSlice(Search search, Slice slice) {
        if (unfinished.peek() == search) {
            search.holders.addAll(slice.holders());
            if (slice.last()) {
                unfinished.remove();
                finished.put(search.side, new Kept(new Ranking(search.side, search.holders), nowNanos));
            }
        }
    }

    private static final class Search {
        private final BookSide side;
        private final List<Holder> holders = new ArrayList<>();
        private int nextAccountId = 1; // Only looks touch it.

        Search(BookSide side) {
            this.side = side;
        }

        Slice nextSlice(Core core) {
            List<Holder> found = new ArrayList<>();
            for (int effort = 0; effort < EFFORT_PER_STEP && nextAccountId <= core.highestAccountId(); effort++) {
                int accountId = nextAccountId++;
                if (side.heldBy(core, accountId) > 0) {
                    PositionView position = core.position(accountId, side.instrumentId());
                    double score = Ranking.score(position, core.margin(accountId));
                    found.add(new Holder(accountId, score, Math.abs(position.size())));
                    effort += EFFORT_PER_HOLDER;
                }
            }
            return new Slice(found, nextAccountId > core.highestAccountId());
        }
    }
}
