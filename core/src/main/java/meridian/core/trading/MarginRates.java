package meridian.core.trading;

import static meridian.core.state.Arithmetic.BPS;

import meridian.core.state.Arithmetic;
import meridian.core.state.Instrument;

/** What one exposure requires. Each tier of size adds half of the listed rates, since a large position is harder to sell. */
final class MarginRates {
    private MarginRates() {}

    static long initial(Instrument perpetual, long exposure) {
        return at(initialBps(perpetual, exposure), perpetual, exposure);
    }

    static long maintenance(Instrument perpetual, long exposure) {
        return at(maintenanceBps(perpetual, exposure), perpetual, exposure);
    }

    static long at(long rateBps, Instrument perpetual, long quantity) {
        return Arithmetic.ceil(perpetual.up(perpetual.referencePrice(), quantity), rateBps, BPS);
    }

    static long initialBps(Instrument perpetual, long exposure) {
        return Math.min(BPS, perpetual.initialMarginBps() * (2 + tier(perpetual, exposure)) / 2);
    }

    static long maintenanceBps(Instrument perpetual, long exposure) {
        return Math.min(BPS / 2, perpetual.maintenanceMarginBps() * (2 + tier(perpetual, exposure)) / 2);
    }

    /** From 0. */
    static long tier(Instrument perpetual, long exposure) {
        return exposure <= perpetual.tierQuantity() ? 0 : (exposure - 1) / perpetual.tierQuantity();
    }
}
