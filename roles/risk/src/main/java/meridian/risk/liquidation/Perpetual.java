package meridian.risk.liquidation;

import meridian.core.state.Arithmetic;
import meridian.core.trading.MarginRates;
import meridian.core.view.MarginTerms;

/** The role's copy of all that it takes to work out a position's worth and margin, and to tell whether it could be liquidated. */
final class Perpetual {
    /** See {@link meridian.core.view.MarginVisitor#onSide}. */
    static final class Side {
        int holders;
        boolean mayBeLiquidated;
        boolean hasBackstop;
        long depth;
    }

    private final int id;
    private final Side longs = new Side();
    private final Side shorts = new Side();
    private MarginTerms terms;
    private long mark;
    private long fundingIndex;
    private long openInterest;

    Perpetual(int id) {
        this.id = id;
    }

    void update(MarginTerms newTerms, long newMark, long newFundingIndex, long newOpenInterest) {
        terms = newTerms;
        mark = newMark;
        fundingIndex = newFundingIndex;
        openInterest = newOpenInterest;
    }

    int id() {
        return id;
    }

    MarginTerms terms() {
        return terms;
    }

    long mark() {
        return mark;
    }

    long fundingIndex() {
        return fundingIndex;
    }

    Side side(long size) {
        return size > 0 ? longs : shorts;
    }

    /** Rounded up. */
    long value(long quantity) {
        return Arithmetic.ceil(mark * terms.multiplier(), quantity, terms.divisor());
    }

    long unrealised(long size, long cost, long paidFundingIndex) {
        long rise = fundingIndex - paidFundingIndex;
        long owed =
                rise == 0 ? 0 : Arithmetic.ceil(size * terms.multiplier(), rise, terms.divisor() * Arithmetic.MILLION);
        return -value(-size) - cost - owed;
    }

    long initial(long exposure) {
        return required(MarginRates.initialBps(terms.initialMarginBps(), terms.tierQuantity(), exposure), exposure);
    }

    long maintenance(long exposure) {
        return required(
                MarginRates.maintenanceBps(terms.maintenanceMarginBps(), terms.tierQuantity(), exposure), exposure);
    }

    /** So many of the largest holders of the other side are sure to have enough to close a position of this size. */
    int holdersToClose(long size) {
        return (int) Arithmetic.ceil(side(-size).holders, Math.abs(size), Math.max(1, openInterest));
    }

    private long required(long rateBps, long exposure) {
        return Arithmetic.bpsUp(value(exposure), rateBps) + Long.signum(exposure) * terms.slack();
    }
}
