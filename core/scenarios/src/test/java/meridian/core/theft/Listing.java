package meridian.core.theft;

import static meridian.core.theft.Exact.BPS;

import meridian.protocol.sbe.AmendInstrumentEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.ListInstrumentEncoder;

/**
 * A book's terms and limits, and the arithmetic that follows from them.
 *
 * @param multiplier with {@code divisor}, the rules' m as a fraction; one of the two is 1
 */
record Listing(
        int id,
        boolean perpetual,
        Terms.Units units,
        Terms.Rates rates,
        long multiplier,
        long divisor,
        long maxPrice,
        long tierQuantity,
        long maxQuantity,
        long impactNotional) {
    static final int INDEX_TIMEOUT_MILLIS = 30_000;

    private static final long FRACTIONAL_SLACK = 3_000;
    private static final long HIGHEST_TIER = 18;
    private static final long MILLION = 1_000_000;

    /** Limits are given as multiples of the largest position that one stake can pay for, and the impact in stakes. */
    static Listing of(int id, boolean perpetual, Terms terms, long stake, double tier, double limit, double impact) {
        Terms.Units units = terms.units();
        int power = Scenario.DOLLAR_DECIMALS - units.priceDecimals() - units.quantityDecimals();
        long multiplier = Exact.tenTo(power);
        long divisor = Exact.tenTo(-power);
        double unitValue = (double) units.price() * multiplier / divisor;
        double position = stake / unitValue * BPS / terms.rates().initialBps();
        double most = Math.min(1e12, 4e15 / unitValue);
        return new Listing(
                id,
                perpetual,
                units,
                terms.rates(),
                multiplier,
                divisor,
                20 * units.price() / units.tick() * units.tick(),
                inLots(Math.min(most, tier * position), units.lot()),
                inLots(Math.min(most, limit * position), units.lot()),
                Math.max(1, (long) (impact * stake)));
    }

    private static long inLots(double quantity, long lot) {
        return Math.max(1, (long) quantity / lot) * lot;
    }

    void encode(ListInstrumentEncoder listing) {
        listing.instrumentId((short) id)
                .kind(perpetual ? InstrumentKind.Perpetual : InstrumentKind.Spot)
                .symbol("BOOK-" + id)
                .baseAssetId((short) (perpetual ? 0 : Scenario.COINS))
                .quoteAssetId((short) Scenario.DOLLARS)
                .priceDecimals((short) units.priceDecimals())
                .quantityDecimals((short) units.quantityDecimals())
                .tickSize(units.tick())
                .lotSize(units.lot())
                .maxPrice(maxPrice())
                .maxQuantity(maxQuantity)
                .maxNotional(up(2 * units.price(), maxQuantity))
                .referencePrice(units.price())
                .bandBps((short) rates.bandBps())
                .makerFeeBps((short) rates.makerFeeBps())
                .takerFeeBps((short) rates.takerFeeBps())
                .initialMarginBps((short) rates.initialBps())
                .maintenanceMarginBps((short) rates.maintenanceBps())
                .liquidationFeeBps((short) rates.liquidationFeeBps())
                .fundingIntervalSeconds(rates.fundingSeconds())
                .indexTimeoutMillis(INDEX_TIMEOUT_MILLIS)
                .indexStepBps(indexStepBps())
                .tierQuantity(tierQuantity)
                .maxOpenInterest(maxOpenInterest())
                .allowFewerFeeds(Flag.Yes)
                .impactNotional(impactNotional);
    }

    Listing with(long tick, long lot, Terms.Rates newRates) {
        return new Listing(
                id,
                perpetual,
                new Terms.Units(units.priceDecimals(), units.quantityDecimals(), units.price(), tick, lot),
                newRates,
                multiplier,
                divisor,
                Exact.ceil(maxPrice, 1, tick) * tick,
                perpetual ? inLots(tierQuantity, lot) : tierQuantity,
                maxQuantity,
                impactNotional);
    }

    void encode(AmendInstrumentEncoder amendment) {
        amendment
                .instrumentId((short) id)
                .tickSize(units.tick())
                .lotSize(units.lot())
                .maxPrice(maxPrice)
                .maxQuantity(maxQuantity)
                .maxNotional(up(2 * units.price(), maxQuantity))
                .tierQuantity(tierQuantity)
                .maxOpenInterest(maxOpenInterest())
                .impactNotional(impactNotional)
                .bandBps((short) rates.bandBps())
                .takerFeeBps((short) rates.takerFeeBps())
                .makerFeeBps((short) rates.makerFeeBps())
                .initialMarginBps((short) rates.initialBps())
                .maintenanceMarginBps((short) rates.maintenanceBps())
                .liquidationFeeBps((short) rates.liquidationFeeBps())
                .fundingIntervalSeconds(rates.fundingSeconds())
                .indexTimeoutMillis(INDEX_TIMEOUT_MILLIS)
                .indexStepBps(indexStepBps());
    }

    private short indexStepBps() {
        return (short) (perpetual ? rates.maintenanceBps() / 2 : rates.bandBps());
    }

    /** The least that is allowed, so that it is met wherever the quantity is limited. */
    long maxOpenInterest() {
        return maxQuantity;
    }

    boolean fractional() {
        return divisor > 1;
    }

    long slack() {
        return fractional() ? FRACTIONAL_SLACK : 0;
    }

    long up(long price, long quantity) {
        return Exact.ceil(price * multiplier, quantity, divisor);
    }

    long down(long price, long quantity) {
        return Exact.floor(price * multiplier, quantity, divisor);
    }

    /** As {@link #up}, for a price in millionths of a unit, such as the funding index. */
    long upMillionths(long price, long quantity) {
        return Exact.ceil(price, quantity * multiplier, divisor * MILLION);
    }

    /** The coin has as many decimals as the finest quantity. */
    long coinAtoms(long quantity) {
        return quantity * Exact.tenTo(coinDecimals() - units.quantityDecimals());
    }

    int coinDecimals() {
        return units.quantityDecimals() + 1;
    }

    long initial(long mark, long exposure) {
        return margin(mark, exposure, initialBps(exposure));
    }

    long initialBps(long exposure) {
        return tieredBps(exposure, rates.initialBps(), BPS);
    }

    long maintenance(long mark, long exposure) {
        return margin(mark, exposure, tieredBps(exposure, rates.maintenanceBps(), BPS / 2));
    }

    private long tieredBps(long exposure, long listedBps, long highestBps) {
        long tier = Math.min(HIGHEST_TIER, Math.max(0, exposure - 1) / tierQuantity);
        return Math.min(highestBps, listedBps * (2 + tier) / 2);
    }

    private long margin(long mark, long exposure, long rate) {
        return exposure == 0 ? 0 : Exact.ceil(up(mark, exposure), rate, BPS) + slack();
    }
}
