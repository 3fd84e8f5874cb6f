package meridian.risk.liquidation;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import meridian.core.Core;
import meridian.core.view.MarginView;
import meridian.core.view.PositionView;
import meridian.protocol.sbe.LiquidateEncoder;

/** The holders of one side of a perpetual, most profitable and most leveraged first. It never changes, so a look may use it. */
final class Ranking {
    private static final Comparator<Holder> FIRST_TO_GO =
            Comparator.comparingDouble(Holder::score).reversed().thenComparingInt(Holder::accountId);

    /** Holders below this share of a position come last, so that a proposal closes an eighth of it whatever dust there is. */
    private static final int SMALLEST_SHARE = 8 * LiquidateEncoder.counterpartiesLength();

    record BookSide(int instrumentId, int sign) {
        static BookSide opposing(int instrumentId, long size) {
            return new BookSide(instrumentId, -Long.signum(size));
        }

        long heldBy(Core core, int accountId) {
            return sign * core.positionSize(accountId, instrumentId);
        }
    }

    record Holder(int accountId, double score, long size) {}

    /** @param outdated longs and shorts are equal, so positions have moved to accounts that the ranking does not know */
    record Opponents(Ranking ranking, int[] accountIds, boolean outdated) {}

    private final BookSide side;
    private final int[] byScore;
    private final int[] bySize;

    Ranking(BookSide side, List<Holder> holders) {
        this.side = side;
        List<Holder> ranked = holders.stream().sorted(FIRST_TO_GO).toList();
        byScore = ranked.stream().mapToInt(Holder::accountId).toArray();
        bySize = ranked.stream()
                .sorted(Comparator.comparingLong(Holder::size).reversed())
                .mapToInt(Holder::accountId)
                .toArray();
    }

    /** Return times leverage. A loss is divided by leverage instead, so that more leverage always ranks earlier. */
    static double score(PositionView position, MarginView margin) {
        if (margin.equity() <= 0) {
            return Double.NEGATIVE_INFINITY;
        }
        double gain = (double) position.unrealised() / Math.max(1, Math.abs(position.cost()));
        double leverage = (double) margin.gross() / margin.equity();
        return gain >= 0 ? gain * leverage : gain / leverage;
    }

    BookSide side() {
        return side;
    }

    boolean opposes(long size) {
        return side.sign() == -Long.signum(size);
    }

    /** The first in the queue against a position of this size, by what they hold now. For a look. */
    Opponents first(Core core, long size) {
        int[] first = IntStream.concat(
                        IntStream.of(byScore).filter(id -> side.heldBy(core, id) > size / SMALLEST_SHARE),
                        IntStream.of(bySize).filter(id -> side.heldBy(core, id) > 0))
                .distinct()
                .limit(LiquidateEncoder.counterpartiesLength())
                .toArray();
        long missing = size;
        for (int place = 0; place < bySize.length && missing > 0; place++) {
            missing -= Math.max(0, side.heldBy(core, bySize[place]));
        }
        return new Opponents(this, first, missing > 0);
    }
}
