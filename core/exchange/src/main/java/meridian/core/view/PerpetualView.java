package meridian.core.view;

import meridian.core.state.Arithmetic;
import meridian.core.trading.MarginRates;

/** All that it takes to work out a position's worth and margin away from the core, and to tell whether it could be liquidated. */
public record PerpetualView(
        int id, long mark, long fundingIndex, Terms terms, Side longs, Side shorts, long openInterest) {
    public record Terms(
            long multiplier,
            long divisor,
            long slack,
            int initialMarginBps,
            int maintenanceMarginBps,
            long tierQuantity,
            int liquidationFeeBps) {}

    /**
     * @param mayBeLiquidated whether the venue's disks, and the book's status and index, allow that now
     * @param depth the quantity that rests as near to the mark as such a liquidation could ever reach. It is counted only as far as
     *     was wanted, and is 0 only if there is none
     */
    public record Side(int holders, boolean mayBeLiquidated, long depth) {}

    public Side side(long size) {
        return size > 0 ? longs : shorts;
    }

    /** Rounded up. */
    public long value(long quantity) {
        return Arithmetic.ceil(mark * terms.multiplier, quantity, terms.divisor);
    }

    public long unrealised(long size, long cost, long paidFundingIndex) {
        long rise = fundingIndex - paidFundingIndex;
        long owed = rise == 0 ? 0 : Arithmetic.ceil(size * terms.multiplier, rise, terms.divisor * Arithmetic.MILLION);
        return -value(-size) - cost - owed;
    }

    public long initial(long exposure) {
        return required(MarginRates.initialBps(terms.initialMarginBps, terms.tierQuantity, exposure), exposure);
    }

    public long maintenance(long exposure) {
        return required(MarginRates.maintenanceBps(terms.maintenanceMarginBps, terms.tierQuantity, exposure), exposure);
    }

    /** So many of the largest holders of the other side are sure to have enough to close a position of this size. */
    public int holdersToClose(long size) {
        return (int) Arithmetic.ceil(side(-size).holders, Math.abs(size), Math.max(1, openInterest));
    }

    private long required(long rateBps, long exposure) {
        return Arithmetic.bpsUp(value(exposure), rateBps) + Long.signum(exposure) * terms.slack;
    }
}
