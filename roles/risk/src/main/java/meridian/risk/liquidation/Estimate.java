package meridian.risk.liquidation;

import java.util.Arrays;
import meridian.core.Core;
import meridian.core.state.Arithmetic;
import meridian.core.trading.MarginRates;
import meridian.core.view.MarginTerms;

/** An account's figures in floating point, which needs no division. Most accounts are so far from distress that these will do. */
final class Estimate {
    /** The most by which the core's rounding can change one position's profit and margin together. */
    static final int ROUNDING_ATOMS = 8;

    /** Of all the amounts that were added up. A thousand additions lose a fifth of this at worst. */
    private static final double RELATIVE_ERROR = 1e-12;

    // By instrument ID. All are 0 for one that has no price, as for an empty slot.
    private final double[] unitValues = new double[Core.MAX_INSTRUMENT_ID + 1];
    private final double[] fundingValues = new double[unitValues.length];
    private final long[] fundingIndexes = new long[unitValues.length];
    private final long[] tierQuantities = new long[unitValues.length];
    private final long[] slacks = new long[unitValues.length];
    private final int[] maintenanceBps = new int[unitValues.length];

    double equity;
    double maintenance;
    double gross;
    /** None of those is further from the exact figure, unless the account has a position that has no price yet. */
    double error;

    Estimate() {
        Arrays.fill(tierQuantities, Long.MAX_VALUE);
    }

    void onPerpetual(Perpetual perpetual) {
        int id = perpetual.id();
        MarginTerms terms = perpetual.terms();
        double atomsPerUnit = (double) terms.multiplier() / terms.divisor();
        unitValues[id] = atomsPerUnit * perpetual.mark();
        fundingValues[id] = atomsPerUnit / Arithmetic.MILLION;
        fundingIndexes[id] = perpetual.fundingIndex();
        tierQuantities[id] = terms.tierQuantity();
        slacks[id] = terms.slack();
        maintenanceBps[id] = terms.maintenanceMarginBps();
    }

    void addUp(long cash, Positions positions, int slots) {
        double profit = 0;
        double margin = 0;
        double value = 0;
        double amounts = 0;
        long slack = 0;
        for (int slot = 0; slot < slots; slot++) {
            int id = positions.instrumentId(slot);
            double unrealised = unrealised(positions, slot);
            profit += unrealised;
            margin += maintenance(id, positions.exposure(slot));
            slack += slacks[id];
            value += unitValues[id] * Math.abs((double) positions.size(slot));
            amounts += Math.abs(unrealised) + Math.abs((double) positions.cost(slot));
        }
        equity = cash + profit;
        maintenance = margin + slack;
        gross = value;
        error = (double) ROUNDING_ATOMS * positions.count()
                + RELATIVE_ERROR * (Math.abs((double) cash) + amounts + gross + maintenance);
    }

    double unrealised(Positions positions, int slot) {
        return unrealised(
                positions.instrumentId(slot),
                positions.size(slot),
                positions.cost(slot),
                positions.paidFundingIndex(slot));
    }

    /**
     * The most that a change to a position can take off equity less maintenance, now or after the mark has moved by twice itself.
     *
     * @param slot where the position is as it was, or -1
     */
    double worstLoss(Positions positions, int slot, long key, long size, long cost, long paidFundingIndex) {
        int id = Positions.instrumentIdOf(key);
        double gain = unrealised(id, size, cost, paidFundingIndex);
        double moreMargin = maintenance(id, Positions.exposureOf(key));
        double amounts = Math.abs(gain) + Math.abs((double) cost) + moreMargin + unitValues[id] * Math.abs(size);
        long bought = size;
        if (slot >= 0) {
            gain -= unrealised(positions, slot);
            moreMargin -= maintenance(id, positions.exposure(slot));
            bought -= positions.size(slot);
        }
        double moving = unitValues[id] * Math.abs(bought) + Math.abs(moreMargin) + slacks[id];
        return moreMargin
                + slacks[id]
                - gain
                + 2 * moving
                + 2 * ROUNDING_ATOMS
                + RELATIVE_ERROR * (amounts + Math.abs(gain));
    }

    private double unrealised(int id, long size, long cost, long paidFundingIndex) {
        return size * (unitValues[id] - fundingValues[id] * (fundingIndexes[id] - paidFundingIndex)) - cost;
    }

    /** Without the slack. */
    private double maintenance(int id, long exposure) {
        return unitValues[id]
                * exposure
                * MarginRates.maintenanceBps(maintenanceBps[id], tierQuantities[id], exposure)
                * (1.0 / Arithmetic.BPS);
    }
}
