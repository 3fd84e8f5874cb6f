package meridian.risk.liquidation;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import meridian.core.Core;
import meridian.core.view.MarginView;
import meridian.core.view.PositionView;
import meridian.risk.liquidation.Ranking.BookSide;
import meridian.risk.liquidation.Ranking.Holder;
import org.agrona.collections.IntArrayList;

/** Finds and scores the holders of some sides, a slice at a time. Only looks touch it until it is done. */
final class RankingPass {
    private static final int EFFORT_PER_SLICE = 8_192;
    private static final int EFFORT_PER_HOLDER = 4;
    /** About 100,000 positions, which takes an eighth of a second. */
    private static final long EFFORT_FOR_THE_RICHEST = 64 * EFFORT_PER_SLICE;

    private final Map<BookSide, List<Holder>> holders = new HashMap<>();
    private final boolean onlyTheRichest;
    /** Accounts yet to be visited, by the number of bits in their collateral for each position, since each takes effort. */
    private final TreeMap<Integer, IntArrayList> byWealth = new TreeMap<>();

    private long effortLeft = EFFORT_FOR_THE_RICHEST;
    private int nextPlace = 1;
    private boolean done;

    private RankingPass(Collection<BookSide> sides, boolean onlyTheRichest) {
        this.onlyTheRichest = onlyTheRichest;
        sides.forEach(side -> holders.put(side, new ArrayList<>()));
    }

    static RankingPass overAll(Collection<BookSide> sides) {
        return new RankingPass(sides, false);
    }

    /** Its time does not depend on the number of positions, and dust hides the real holders from it only if each of its positions has as much collateral as theirs. */
    static RankingPass overTheRichest(Collection<BookSide> sides) {
        return new RankingPass(sides, true);
    }

    Map<BookSide, List<Holder>> holders() {
        return holders;
    }

    /** Returns whether it is done. */
    boolean nextSlice(Core core) {
        for (int effort = 0; effort < EFFORT_PER_SLICE && !done; ) {
            if (nextPlace <= core.accounts() && onlyTheRichest) {
                putAside(core, core.accountAt(nextPlace++));
                effort++;
            } else if (nextPlace <= core.accounts()) {
                effort += 1 + rank(core, core.accountAt(nextPlace++));
            } else if (byWealth.isEmpty() || effortLeft <= 0) {
                done = true;
            } else {
                int spent = 1 + rank(core, takeRichest());
                effort += spent;
                effortLeft -= spent;
            }
        }
        return done;
    }

    private void putAside(Core core, int accountId) {
        int bits = Long.SIZE - Long.numberOfLeadingZeros(Math.max(0, core.collateralPerPosition(accountId)));
        byWealth.computeIfAbsent(bits, none -> new IntArrayList()).addInt(accountId);
    }

    private int takeRichest() {
        IntArrayList richest = byWealth.lastEntry().getValue();
        if (richest.size() == 1) {
            byWealth.pollLastEntry();
        }
        return richest.removeAt(richest.size() - 1);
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
