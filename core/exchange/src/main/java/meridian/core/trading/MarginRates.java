package meridian.core.trading;

import static meridian.core.state.Arithmetic.BPS;

import meridian.core.state.Arithmetic;
import meridian.core.state.Instrument;

/** What one exposure requires. Each tier of size adds half of the listed rates, since a large position is harder to sell. */
public final class MarginRates {
    /** A liquidation goes down a tier at a time, so there are few. */
    public static final long HIGHEST_TIER = 18;

    private MarginRates() {}

    /** @param chosenBps the least rate that the account has chosen, or 0 */
    static long initial(Instrument perpetual, long exposure, int chosenBps) {
        return required(initialBps(perpetual, exposure, chosenBps), perpetual, exposure);
    }

    static long moreInitial(Instrument perpetual, long exposureBefore, long exposureAfter, int chosenBps) {
        return initial(perpetual, exposureAfter, chosenBps) - initial(perpetual, exposureBefore, chosenBps);
    }

    static long maintenance(Instrument perpetual, long exposure) {
        return required(maintenanceBps(perpetual, exposure), perpetual, exposure);
    }

    /** As it would be under other terms. */
    public static long maintenance(Instrument perpetual, int listedBps, long tierQuantity, long exposure) {
        return required(maintenanceBps(listedBps, tierQuantity, exposure), perpetual, exposure);
    }

    static long at(long rateBps, Instrument perpetual, long quantity) {
        return Arithmetic.bpsUp(perpetual.up(perpetual.referencePrice(), quantity), rateBps);
    }

    static long initialBps(Instrument perpetual, long exposure, int chosenBps) {
        return Math.max(chosenBps, initialBps(perpetual.initialMarginBps(), perpetual.tierQuantity(), exposure));
    }

    public static long initialBps(int listedBps, long tierQuantity, long exposure) {
        return Math.min(BPS, exposure <= tierQuantity ? listedBps : listedBps * (2 + tier(tierQuantity, exposure)) / 2);
    }

    static long maintenanceBps(Instrument perpetual, long exposure) {
        return maintenanceBps(perpetual.maintenanceMarginBps(), perpetual.tierQuantity(), exposure);
    }

    public static long maintenanceBps(int listedBps, long tierQuantity, long exposure) {
        return Math.min(BPS / 2, listedBps * (2 + tier(tierQuantity, exposure)) / 2);
    }

    /** From 0. */
    static long tier(Instrument perpetual, long exposure) {
        return tier(perpetual.tierQuantity(), exposure);
    }

    private static long tier(long tierQuantity, long exposure) {
        return exposure <= tierQuantity ? 0 : Math.min(HIGHEST_TIER, (exposure - 1) / tierQuantity);
    }

    /** The slack lets a healthy account pay for the rounding of the order that closes its position. */
    private static long required(long rateBps, Instrument perpetual, long exposure) {
        return at(rateBps, perpetual, exposure) + (perpetual.slack() & Arithmetic.maskUnlessZero(exposure));
    }
}
