package meridian.risk.liquidation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import meridian.core.Core;
import meridian.core.view.MarginVisitor;
import meridian.core.view.PerpetualView;

/** The role's own copy of every account's cash and positions, and of the prices. Its figures are exactly the core's. */
final class Holdings implements MarginVisitor {
    /** @param value at the mark, and at least 1 */
    record Position(PerpetualView perpetual, long size, long value) {
        int instrumentId() {
            return perpetual.id();
        }

        PerpetualView.Side side() {
            return perpetual.side(size);
        }
    }

    /** @param positions those that have only orders included */
    record Margin(long equity, long maintenance, long gross, int positions) {
        boolean isInDistress() {
            return equity < maintenance;
        }

        /** Below half of maintenance it may be deleveraged, and could soon cost the fund money. */
        boolean isUrgent() {
            return equity < (maintenance + positions + 1) / 2;
        }
    }

    private final PerpetualView[] perpetuals = new PerpetualView[Core.MAX_INSTRUMENT_ID + 1];
    private final Positions positions = new Positions();
    private final IntConsumer onChanged;
    private final IntConsumer onLiquidated;
    /** Two words for each account ID: its cash, and twice its count of liquidations, plus one if it has orders. */
    private long[] accounts = new long[0];

    private int highestAccountId;

    /** Keeps the compiler from dropping loads that only fill the cache. */
    @SuppressWarnings("UnusedVariable")
    private long touched;

    /** The listeners must not read this copy, since it is in the middle of a change. */
    Holdings(IntConsumer onChanged, IntConsumer onLiquidated) {
        this.onChanged = onChanged;
        this.onLiquidated = onLiquidated;
    }

    @Override
    public void onAccount(int accountId, long cash, boolean hasOrders, long liquidationCount, boolean whole) {
        if (2 * accountId >= accounts.length) {
            accounts = Arrays.copyOf(accounts, 4 * Integer.highestOneBit(accountId));
        }
        highestAccountId = Math.max(highestAccountId, accountId);
        if (liquidationCount != liquidationCount(accountId)) {
            onLiquidated.accept(accountId);
        }
        accounts[2 * accountId] = cash;
        accounts[2 * accountId + 1] = 2 * liquidationCount + (hasOrders ? 1 : 0);
        onChanged.accept(accountId);
        positions.moveTo(accountId);
        if (whole) {
            positions.clear();
        }
    }

    @Override
    public void onPosition(int instrumentId, long size, long cost, long paidFundingIndex, long exposure) {
        if (exposure == 0) {
            positions.remove(instrumentId);
        } else {
            positions.put(instrumentId, size, cost, paidFundingIndex, exposure);
        }
    }

    /** Starts to bring the account into the cache. */
    void touch(int accountId) {
        int count = positions.moveTo(accountId);
        if (count > 0) {
            touched += accounts[2 * accountId] + positions.instrumentId(0) + positions.instrumentId(count - 1);
        }
    }

    void onPerpetual(PerpetualView perpetual) {
        perpetuals[perpetual.id()] = perpetual;
    }

    /** Null for a moment after it has been listed. Until then its positions do not count. */
    PerpetualView perpetual(int instrumentId) {
        return perpetuals[instrumentId];
    }

    int highestAccountId() {
        return highestAccountId;
    }

    long liquidationCount(int accountId) {
        return accounts[2 * accountId + 1] >>> 1;
    }

    boolean hasOrders(int accountId) {
        return (accounts[2 * accountId + 1] & 1) != 0;
    }

    long size(int accountId, int instrumentId) {
        positions.moveTo(accountId);
        int index = positions.indexOf(instrumentId);
        return index < 0 ? 0 : positions.size(index);
    }

    Margin margin(int accountId) {
        long equity = accounts[2 * accountId];
        long maintenance = 0;
        long gross = 0;
        int count = positions.moveTo(accountId);
        for (int index = 0; index < count; index++) {
            PerpetualView perpetual = perpetuals[positions.instrumentId(index)];
            if (perpetual != null) {
                maintenance += perpetual.maintenance(positions.exposure(index));
                if (positions.size(index) != 0) {
                    equity += unrealised(perpetual, index);
                    gross += perpetual.value(Math.abs(positions.size(index)));
                }
            }
        }
        return new Margin(equity, maintenance, gross, count);
    }

    long initialMargin(int accountId) {
        long initial = 0;
        for (int index = positions.moveTo(accountId) - 1; index >= 0; index--) {
            PerpetualView perpetual = perpetuals[positions.instrumentId(index)];
            initial += perpetual == null ? 0 : perpetual.initial(positions.exposure(index));
        }
        return initial;
    }

    List<Position> positions(int accountId) {
        int count = positions.moveTo(accountId);
        List<Position> held = new ArrayList<>(count);
        for (int index = 0; index < count; index++) {
            PerpetualView perpetual = perpetuals[positions.instrumentId(index)];
            long size = positions.size(index);
            if (perpetual != null && size != 0) {
                held.add(new Position(perpetual, size, Math.max(1, perpetual.value(Math.abs(size)))));
            }
        }
        return held;
    }

    /** Scores those of the account's positions that are on a side which is being ranked. Returns how many it has in all. */
    int score(int accountId, ScoredHolders[] bySide) {
        int count = positions.moveTo(accountId);
        Margin margin = null;
        for (int index = 0; index < count; index++) {
            PerpetualView perpetual = perpetuals[positions.instrumentId(index)];
            long size = positions.size(index);
            ScoredHolders holders = size == 0 ? null : bySide[BookSide.index(positions.instrumentId(index), size)];
            if (holders != null) {
                margin = margin == null ? margin(accountId) : margin;
                double cost = Math.abs((double) positions.cost(index));
                holders.add(
                        accountId,
                        Ranking.score((double) unrealised(perpetual, index), cost, (double) margin.gross(), (double)
                                margin.equity()),
                        Math.abs(size));
            }
        }
        return count;
    }

    private long unrealised(PerpetualView perpetual, int index) {
        return perpetual.unrealised(positions.size(index), positions.cost(index), positions.paidFundingIndex(index));
    }
}
