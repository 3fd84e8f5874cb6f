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
    private final PerpetualView[] perpetuals = new PerpetualView[Core.MAX_INSTRUMENT_ID + 1];
    private final Positions positions = new Positions();
    private final Margin margin = new Margin();
    private final List<Position> sparePositions = new ArrayList<>();
    private final List<Position> held = new ArrayList<>();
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

    /** Valid until the next call to this class. */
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
        margin.equity = equity;
        margin.maintenance = maintenance;
        margin.gross = gross;
        margin.positions = count;
        return margin;
    }

    long initialMargin(int accountId) {
        long initial = 0;
        for (int index = positions.moveTo(accountId) - 1; index >= 0; index--) {
            PerpetualView perpetual = perpetuals[positions.instrumentId(index)];
            initial += perpetual == null ? 0 : perpetual.initial(positions.exposure(index));
        }
        return initial;
    }

    /** The list and its positions are valid until the next such call. */
    List<Position> positions(int accountId) {
        int count = positions.moveTo(accountId);
        held.clear();
        while (sparePositions.size() < count) {
            sparePositions.add(new Position());
        }
        for (int index = 0; index < count; index++) {
            PerpetualView perpetual = perpetuals[positions.instrumentId(index)];
            long size = positions.size(index);
            if (perpetual != null && size != 0) {
                held.add(sparePositions.get(index).set(perpetual, size));
            }
        }
        return held;
    }

    /** Scores those of the account's positions that are on a side which is being ranked. Returns how many it has in all. */
    int score(int accountId, ScoredHolders[] bySide) {
        int count = positions.moveTo(accountId);
        boolean added = false;
        for (int index = 0; index < count; index++) {
            PerpetualView perpetual = perpetuals[positions.instrumentId(index)];
            long size = positions.size(index);
            ScoredHolders holders = size == 0 ? null : bySide[BookSide.index(positions.instrumentId(index), size)];
            if (holders != null) {
                Margin owner = added ? margin : margin(accountId);
                added = true;
                double cost = Math.abs((double) positions.cost(index));
                holders.add(
                        accountId,
                        Ranking.score((double) unrealised(perpetual, index), cost, (double) owner.gross, (double)
                                margin.equity),
                        Math.abs(size));
            }
        }
        return count;
    }

    private long unrealised(PerpetualView perpetual, int index) {
        return perpetual.unrealised(positions.size(index), positions.cost(index), positions.paidFundingIndex(index));
    }
}
