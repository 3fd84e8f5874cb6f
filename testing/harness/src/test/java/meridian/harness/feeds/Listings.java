package meridian.harness.feeds;

import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.ListInstrumentEncoder;

/** The tests' market: perpetuals around 100.00 USD in whole units, so that an atom is a cent. */
final class Listings {
    static final int USD = 1;
    static final int USD_DECIMALS = 2;
    static final long MID = 10_000;
    static final String PASSWORD = "sesame";
    static final int OPERATOR = 1;

    private Listings() {}

    static void perpetual(ListInstrumentEncoder listing, int id) {
        listing.instrumentId((short) id)
                .kind(InstrumentKind.Perpetual)
                .symbol("PERP-" + id)
                .quoteAssetId((short) USD)
                .priceDecimals((short) 2)
                .tickSize(1)
                .lotSize(1)
                .maxPrice(1_000_000)
                .maxQuantity(100_000_000)
                .maxNotional(1_000_000_000_000L)
                .referencePrice(MID)
                .bandBps((short) 3000)
                .makerFeeBps((short) -2)
                .takerFeeBps((short) 5)
                .initialMarginBps((short) 1000)
                .maintenanceMarginBps((short) 500)
                .liquidationFeeBps((short) 50)
                .fundingIntervalSeconds(28_800)
                .indexTimeoutMillis(Integer.MAX_VALUE)
                .indexStepBps((short) 250)
                .tierQuantity(100_000_000)
                .maxOpenInterest(1_000_000_000)
                .allowFewerFeeds(Flag.Yes)
                .impactNotional(100 * MID);
    }
}
