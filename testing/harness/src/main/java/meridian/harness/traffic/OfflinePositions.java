package meridian.harness.traffic;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import meridian.harness.workload.Workload;
import meridian.protocol.sbe.Side;

/**
 * The accounts that hold a workload's {@code offline_positions}. They come in pairs, one long and one short by the same amounts, so
 * that their orders at the mid of an empty book all fill. An account has several positions only if there are too few accounts.
 */
public final class OfflinePositions {
    private static final int MEAN_LOTS = 10 * Market.MEAN_ORDER_LOTS;

    public record Holder(int accountId, int sessionId, Side side, int marginBps, List<Position> positions) {
        long deposit() {
            return positions.stream().mapToLong(Position::notional).sum() * marginBps / 10_000;
        }

        /** Writes the order that opens its nth position. */
        public void writeOrder(int nth, Requests request, long clientOrderId) {
            Position position = positions.get(nth);
            request.order(clientOrderId, position.instrumentId, side, position.price, position.lots);
        }
    }

    public record Position(int instrumentId, long price, int lots) {
        long notional() {
            return price * lots * Market.LOT;
        }
    }

    private final Workload workload;
    private final Market market;
    private final int[] perpetualIds;
    private final WeightedChoice perpetuals;
    private final int pairsOfPositions;
    private final int pairsOfAccounts;

    public OfflinePositions(Workload workload) {
        this.workload = workload;
        market = new Market(workload);
        perpetualIds = market.perpetualIds();
        perpetuals = new WeightedChoice(WeightedChoice.zipf(
                perpetualIds.length, workload.phases().get(0).instrumentZipf()));
        pairsOfPositions = (workload.offlinePositions() + 1) / 2;
        pairsOfAccounts = Math.min(pairsOfPositions, Math.max(0, workload.accounts() - workload.sessions()) / 2);
    }

    public int holders() {
        return 2 * pairsOfAccounts;
    }

    public IntStream sessionIds() {
        return IntStream.range(0, holders()).map(this::sessionId);
    }

    /** Holders have the accounts, and the sessions, that follow those of the connected traders. */
    boolean isHolder(int accountId) {
        return accountId > workload.sessions() && accountId <= workload.sessions() + holders();
    }

    private int sessionId(int number) {
        return Market.sessionId(workload.sessions() + number);
    }

    /** @param number from 0 */
    public Holder holder(int number) {
        int pair = number / 2;
        SplittableRandom random = new SplittableRandom(new Share(pair, pairsOfAccounts).seed(workload.seed(), 6));
        double share = workload.leveragedShare();
        boolean leveraged = Math.round((pair + 1) * share) > Math.round(pair * share);
        int marginBps = leveraged ? random.nextInt(550, 801) : random.nextInt(1_000, 10_001);
        List<Position> positions = new ArrayList<>();
        BitSet taken = new BitSet();
        for (int dealt = pair; dealt < pairsOfPositions; dealt += pairsOfAccounts) {
            int rank = taken.nextClearBit(perpetuals.draw(random));
            rank = rank < perpetualIds.length ? rank : taken.nextClearBit(0);
            taken.set(rank);
            int lots = (int) Math.min(Market.LEVERAGED_POSITION_LOTS, 1 + MEAN_LOTS * random.nextExponential());
            positions.add(new Position(perpetualIds[rank], market.mid(perpetualIds[rank], 1), lots));
        }
        Side side = number % 2 == 0 ? Side.Buy : Side.Sell;
        return new Holder(workload.sessions() + number + 1, sessionId(number), side, marginBps, positions);
    }
}
