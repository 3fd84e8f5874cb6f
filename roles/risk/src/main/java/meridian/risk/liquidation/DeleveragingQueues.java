package meridian.risk.liquidation;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import meridian.core.Core;
import meridian.core.view.MarginView;
import meridian.core.view.PositionView;
import meridian.protocol.sbe.LiquidateEncoder;

/**
 * Ranks the holders of one side of a perpetual, most profitable and most leveraged first. That takes a look at every
 * account, so it is done only on demand, in steps, and kept for a second.
 */
final class DeleveragingQueues {
    private static final long KEEP_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int EFFORT_PER_STEP = 4096;
    private static final int EFFORT_PER_HOLDER = 32;
    private static final Comparator<Holder> FIRST_TO_GO =
            Comparator.comparingDouble(Holder::score).reversed().thenComparingInt(Holder::accountId);

    /** Holders below this share of a position come last, so that a proposal closes an eighth of it whatever dust there is. */
    private static final int SMALLEST_SHARE = 8 * LiquidateEncoder.counterpartiesLength();

    private record BookSide(int instrumentId, int sign) {}

    private record Holder(int accountId, double score, long size) {}

    private final Core core;
    private final Map<BookSide, Ranking> rankings = new HashMap<>();
    private final Queue<Ranking> unfinished = new ArrayDeque<>();
    private final Queue<Ranking> finished = new ArrayDeque<>();

    DeleveragingQueues(Core core) {
        this.core = core;
    }

    /** The first accounts in the queue against a position of this size, or null while they are being ranked. */
    int[] firstOpposing(int instrumentId, long size) {
        BookSide side = new BookSide(instrumentId, -Long.signum(size));
        Ranking ranking = rankings.get(side);
        if (ranking == null) {
            ranking = new Ranking(side);
            rankings.put(side, ranking);
            unfinished.add(ranking);
        }
        if (!ranking.complete) {
            return null;
        }
        // Longs and shorts are equal, so positions have moved to accounts that this ranking does not know.
        if (!ranking.stillHolds(Math.abs(size))) {
            rankings.remove(side);
            finished.remove(ranking);
        }
        return ranking.first(Math.abs(size));
    }

    void step(long nowNanos) {
        while (!finished.isEmpty() && nowNanos - finished.peek().completedAtNanos > KEEP_NANOS) {
            rankings.remove(finished.remove().side);
        }
        if (!unfinished.isEmpty() && unfinished.peek().advance(nowNanos)) {
            finished.add(unfinished.remove());
        }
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

    private final class Ranking {
        private final BookSide side;
        private final List<Holder> holders = new ArrayList<>();
        private List<Holder> largest = List.of();
        private int nextAccountId = 1;
        private boolean complete;
        private long completedAtNanos;

        Ranking(BookSide side) {
            this.side = side;
        }

        boolean advance(long nowNanos) {
            for (int effort = 0; effort < EFFORT_PER_STEP && nextAccountId <= core.highestAccountId(); effort++) {
                int accountId = nextAccountId++;
                if (held(accountId) > 0) {
                    PositionView position = core.position(accountId, side.instrumentId());
                    holders.add(
                            new Holder(accountId, score(position, core.margin(accountId)), Math.abs(position.size())));
                    effort += EFFORT_PER_HOLDER;
                }
            }
            if (nextAccountId > core.highestAccountId()) {
                holders.sort(FIRST_TO_GO);
                largest = holders.stream()
                        .sorted(Comparator.comparingLong(Holder::size).reversed())
                        .toList();
                complete = true;
                completedAtNanos = nowNanos;
            }
            return complete;
        }

        int[] first(long size) {
            IntStream ranked =
                    holders.stream().mapToInt(Holder::accountId).filter(id -> held(id) > size / SMALLEST_SHARE);
            return IntStream.concat(
                            ranked, largest.stream().mapToInt(Holder::accountId).filter(id -> held(id) > 0))
                    .distinct()
                    .limit(LiquidateEncoder.counterpartiesLength())
                    .toArray();
        }

        boolean stillHolds(long size) {
            long missing = size;
            for (int place = 0; place < largest.size() && missing > 0; place++) {
                missing -= Math.max(0, held(largest.get(place).accountId()));
            }
            return missing <= 0;
        }

        private long held(int accountId) {
            return side.sign() * core.positionSize(accountId, side.instrumentId());
        }
    }
}
