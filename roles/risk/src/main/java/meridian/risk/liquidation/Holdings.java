package meridian.risk.liquidation;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import meridian.core.Core;
import meridian.core.view.MarginTerms;

/** The role's own copy of every account's cash and positions, and of the prices. Its figures are exactly the core's. */
final class Holdings {
    /** A score has seven digits, so an estimate of equity does for it if it has as many. */
    private static final double SCORE_PRECISION = 1e-7;

    private static final int SLOTS_PER_LOOK_UP = 8;

    final PoolIds ids = new PoolIds();

    private final Perpetual[] perpetuals = new Perpetual[Core.MAX_INSTRUMENT_ID + 1];
    private final AccountRows accounts = new AccountRows();
    private final Positions positions = new Positions(accounts);
    private final Estimate estimate = new Estimate();
    private final Margin margin = new Margin();
    private final List<Position> sparePositions = new ArrayList<>();
    private final List<Position> held = new ArrayList<>();
    private final IntConsumer onChanged;
    private final IntConsumer onLiquidated;

    private final BitSet everLong = new BitSet();
    private final BitSet everShort = new BitSet();
    private int changingId;
    /** Whether there may be a position on a perpetual that has just been listed. */
    private boolean lacksPrices;

    /** The listeners must not read this copy, since it is in the middle of a change. */
    Holdings(IntConsumer onChanged, IntConsumer onLiquidated) {
        this.onChanged = onChanged;
        this.onLiquidated = onLiquidated;
    }

    /** See {@link meridian.core.view.MarginVisitor#onAccount}. */
    void onAccount(int accountId, long cash, boolean hasOrders, long liquidationCount, boolean whole) {
        if (liquidationCount != liquidationCount(accountId)) {
            onLiquidated.accept(accountId);
        }
        double spent = (double) (accounts.cash(accountId) - cash);
        accounts.set(accountId, cash, liquidationCount, hasOrders);
        changingId = accountId;
        takeFromCushion(whole ? Double.POSITIVE_INFINITY : spent);
        positions.moveTo(accountId);
        if (whole) {
            positions.clear();
        }
    }

    /** Of the last account. */
    void onPosition(long key, long size, long cost, long paidFundingIndex) {
        lacksPrices |= perpetuals[Positions.instrumentIdOf(key)] == null;
        int slot = positions.slotOf(Positions.instrumentIdOf(key));
        if (accounts.cushion(changingId) > 0) {
            takeFromCushion(estimate.worstLoss(positions, slot, key, size, cost, paidFundingIndex));
        }
        if (size != 0) {
            everHeld(size).set(changingId);
        }
        positions.put(slot, key, size, cost, paidFundingIndex);
    }

    /** The listener hears of no change to the account until they could together have taken so much off its equity less maintenance. */
    void setCushion(int accountId, double atoms) {
        accounts.setCushion(accountId, atoms);
    }

    private void takeFromCushion(double atoms) {
        double cushion = accounts.cushion(changingId);
        boolean isEnough = cushion > 0 && cushion > atoms;
        accounts.setCushion(changingId, isEnough ? cushion - atoms : 0);
        if (!isEnough) {
            onChanged.accept(changingId);
        }
    }

    /** All that are listed come together. */
    Perpetual onPerpetual(int id, MarginTerms terms, long mark, long fundingIndex, long openInterest) {
        if (perpetuals[id] == null) {
            perpetuals[id] = new Perpetual(id);
        }
        perpetuals[id].update(terms, mark, fundingIndex, openInterest);
        estimate.onPerpetual(perpetuals[id]);
        lacksPrices = false;
        return perpetuals[id];
    }

    /** Starts to bring the account into the cache, and returns nothing of use. */
    long touch(int accountId) {
        return accounts.place(accountId);
    }

    /** Likewise for a position, or with instrument 0 for its first, once the account is there. */
    long touch(int accountId, int instrumentId) {
        return positions.touch(accountId, instrumentId);
    }

    /** Null for a moment after it has been listed. Until then its positions do not count. */
    Perpetual perpetual(int instrumentId) {
        return perpetuals[instrumentId];
    }

    /** The accounts that have ever had a position of this sign, on any perpetual. */
    BitSet everHeld(long sign) {
        return sign > 0 ? everLong : everShort;
    }

    int highestAccountId() {
        return accounts.highestId();
    }

    long liquidationCount(int accountId) {
        return accounts.liquidationCount(accountId);
    }

    boolean hasOrders(int accountId) {
        return accounts.hasOrders(accountId);
    }

    long size(int accountId, int instrumentId) {
        positions.moveTo(accountId);
        int slot = positions.slotOf(instrumentId);
        return slot < 0 ? 0 : positions.size(slot);
    }

    /** Valid until the next call to this class. */
    Margin margin(int accountId) {
        long equity = accounts.cash(accountId);
        long maintenance = 0;
        long gross = 0;
        for (int slot = positions.moveTo(accountId) - 1; slot >= 0; slot--) {
            Perpetual perpetual = perpetuals[positions.instrumentId(slot)];
            if (perpetual != null) {
                maintenance += perpetual.maintenance(positions.exposure(slot));
                if (positions.size(slot) != 0) {
                    equity += unrealised(perpetual, slot);
                    gross += perpetual.value(Math.abs(positions.size(slot)));
                }
            }
        }
        return margin.set(equity, maintenance, gross, positions.count());
    }

    /** As {@link #margin}, but quicker. The figures of an account that is plainly healthy are a little worse than the truth. */
    Margin cautiousMargin(int accountId) {
        estimate.addUp(accounts.cash(accountId), positions, positions.fetch(accountId));
        margin.set(
                (long) (estimate.equity - estimate.error - 1),
                (long) (estimate.maintenance + estimate.error + 1),
                (long) (estimate.gross + estimate.error + 1),
                positions.count());
        return lacksPrices || margin.isInDistress() ? margin(accountId) : margin;
    }

    long initialMargin(int accountId) {
        long initial = 0;
        for (int slot = positions.moveTo(accountId) - 1; slot >= 0; slot--) {
            Perpetual perpetual = perpetuals[positions.instrumentId(slot)];
            initial += perpetual == null ? 0 : perpetual.initial(positions.exposure(slot));
        }
        return initial;
    }

    /** The list and its positions are valid until the next such call. */
    List<Position> positions(int accountId) {
        int slots = positions.moveTo(accountId);
        held.clear();
        while (sparePositions.size() < positions.count()) {
            sparePositions.add(new Position());
        }
        for (int slot = 0; slot < slots; slot++) {
            Perpetual perpetual = perpetuals[positions.instrumentId(slot)];
            long size = positions.size(slot);
            if (perpetual != null && size != 0) {
                held.add(sparePositions.get(held.size()).set(perpetual, size));
            }
        }
        return held;
    }

    /** False also if looking them up would take as long as going through all its positions. */
    boolean plainlyHoldsNone(int accountId, List<BookSide> sides) {
        boolean holdsNone = SLOTS_PER_LOOK_UP * sides.size() < positions.moveTo(accountId);
        for (int place = 0; holdsNone && place < sides.size(); place++) {
            holdsNone = sides.get(place).heldBy(this, accountId) == 0;
        }
        return holdsNone;
    }

    /** Scores those of the account's positions that are on a side which is being ranked. Returns how many it has in all. */
    int score(int accountId, ScoredHolders[] bySide) {
        if (accounts.place(accountId) == 0) {
            return 0;
        }
        int slots = positions.fetch(accountId);
        boolean addedUp = false;
        for (int slot = 0; slot < slots; slot++) {
            long size = positions.size(slot);
            // By arithmetic, since each branch would be a coin toss. No side of instrument 0 is ranked.
            ScoredHolders holders =
                    bySide[BookSide.index(positions.instrumentId(slot), size) * (Long.signum(size) & 1)];
            if (holders != null) {
                if (!addedUp) {
                    addUpForScores(accountId, slots);
                    addedUp = true;
                }
                double cost = Math.abs((double) positions.cost(slot));
                double score =
                        Ranking.score(estimate.unrealised(positions, slot), cost, estimate.gross, estimate.equity);
                holders.add(accountId, score, Math.abs(size));
            }
        }
        return positions.count();
    }

    private void addUpForScores(int accountId, int slots) {
        estimate.addUp(accounts.cash(accountId), positions, slots);
        if (lacksPrices || estimate.error > SCORE_PRECISION * Math.abs(estimate.equity)) {
            margin(accountId);
            estimate.equity = (double) margin.equity;
            estimate.gross = (double) margin.gross;
        }
    }

    private long unrealised(Perpetual perpetual, int slot) {
        return perpetual.unrealised(positions.size(slot), positions.cost(slot), positions.paidFundingIndex(slot));
    }
}
