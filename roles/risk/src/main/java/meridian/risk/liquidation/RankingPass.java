package meridian.risk.liquidation;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import meridian.core.Core;
import meridian.core.view.MarginView;
import meridian.core.view.PositionView;
import meridian.risk.liquidation.Ranking.BookSide;
import meridian.risk.liquidation.Ranking.Holder;

/** Finds and scores the holders of some sides, a slice at a time. Only looks touch it until it is done. */
final class RankingPass {
    private static final int EFFORT_PER_SLICE = 8_192;
    private static final int EFFORT_PER_HOLDER = 4;

    private final Map<BookSide, List<Holder>> holders = new HashMap<>();
    private int nextPlace = 1;
    private boolean done;

    RankingPass(Collection<BookSide> sides) {
        sides.forEach(side -> holders.put(side, new ArrayList<>()));
    }

    Map<BookSide, List<Holder>> holders() {
        return holders;
    }

    /** Returns whether it is done. */
    boolean nextSlice(Core core) {
        for (int effort = 0; effort < EFFORT_PER_SLICE && !done; ) {
            done = nextPlace > core.accounts();
            effort += done ? 0 : 1 + rank(core, core.accountAt(nextPlace++));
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
