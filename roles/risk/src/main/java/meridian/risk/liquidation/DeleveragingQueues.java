package meridian.risk.liquidation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import meridian.core.Core;
import meridian.core.view.MarginView;
import meridian.core.view.PositionView;
import meridian.risk.liquidation.Ranking.BookSide;
import meridian.risk.liquidation.Ranking.Holder;

/**
 * A {@link Ranking} takes a look at every account, so it is made only on demand, in steps, and in one pass with all others that
 * are wanted. One that is in use is made again after a second, and serves until then.
 */
final class DeleveragingQueues {
    private static final long RENEW_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long KEEP_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final int EFFORT_PER_STEP = 8_192;
    private static final int EFFORT_PER_HOLDER = 4;

    private record Kept(Ranking ranking, long madeAtNanos) {}

    private final Looks looks;
    // Looks use these two as well as the role's thread.
    private final Map<BookSide, Kept> finished = new ConcurrentHashMap<>();
    private final Set<BookSide> wanted = ConcurrentHashMap.newKeySet();
    private Pass pass;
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
            wanted.add(side);
        }
        return usable ? kept.ranking() : null;
    }

    void step(long stepNanos) {
        nowNanos = stepNanos;
        finished.values().removeIf(kept -> nowNanos - kept.madeAtNanos() > KEEP_NANOS);
        if (pass == null && !wanted.isEmpty()) {
            pass = new Pass(wanted);
        }
        Pass current = pass;
        if (current != null) {
            looks.ask(current::nextSlice, last -> onSlice(current, last));
        }
    }

    /** Several slices are on their way at once, so some may follow the last. Those change nothing. */
    private void onSlice(Pass sliced, boolean last) {
        if (last && pass == sliced) {
            pass = null;
            sliced.holders.forEach((side, holders) -> {
                finished.put(side, new Kept(new Ranking(side, holders), nowNanos));
                wanted.remove(side);
            });
        }
    }

    /** Only looks touch it until it is done. */
    private static final class Pass {
        private final Map<BookSide, List<Holder>> holders = new HashMap<>();
        private int nextPlace = 1;
        private boolean done;

        Pass(Set<BookSide> sides) {
            sides.forEach(side -> holders.put(side, new ArrayList<>()));
        }

        boolean nextSlice(Core core) {
            for (int effort = 0; effort < EFFORT_PER_STEP && !done; done = nextPlace > core.accounts()) {
                effort += 1 + rank(core, core.accountAt(nextPlace++));
            }
            return done;
        }

        /** Returns the effort. */
        private int rank(Core core, int accountId) {
            int effort = 0;
            MarginView margin = null;
            for (int id = core.nextPosition(accountId, 0); id != 0; id = core.nextPosition(accountId, id)) {
                List<Holder> side = holders.get(new BookSide(id, Long.signum(core.positionSize(accountId, id))));
                effort += side == null ? 1 : EFFORT_PER_HOLDER;
                if (side != null) {
                    margin = margin == null ? core.margin(accountId) : margin;
                    PositionView position = core.position(accountId, id);
                    side.add(new Holder(accountId, Ranking.score(position, margin), Math.abs(position.size())));
                }
            }
            return effort;
        }
    }
}
