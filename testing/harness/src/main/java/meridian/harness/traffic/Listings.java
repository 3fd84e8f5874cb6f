package meridian.harness.traffic;

import meridian.harness.workload.Phase;
import meridian.harness.workload.Workload;
import meridian.protocol.sbe.AmendInstrumentEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.ListInstrumentEncoder;
import org.agrona.concurrent.UnsafeBuffer;

/** The terms of a workload's instruments. Every limit is checked on every order, and valid traffic reaches none. */
public final class Listings {
    /** The busiest. */
    static final int AMENDED_BOOK = 1;

    private static final long MAX_NOTIONAL = 900_000_000_000_000L;
    /** What the rules allow all perpetuals' open interest to be worth at their highest prices. */
    private static final long OPEN_INTEREST_BUDGET = 500_000_000_000_000_000L;

    private static final long AMPLE_OPEN_INTEREST = 5_000_000L * Market.MEAN_ORDER_LOTS * Market.LOT;
    private static final int LEAST_PRICE_HEADROOM = 2;
    private static final int MOST_PRICE_HEADROOM = 20;
    /** The busiest accounts climb the tiers, and can afford to. Leveraged ones run out of margin before the second. */
    private static final long TIER_LOTS = 10 * Market.LEVERAGED_POSITION_LOTS;

    private static final long IMPACT_LOTS = 3 * Market.MEAN_ORDER_LOTS;

    private final Market market;
    private final double highestPriceFactor;
    /** A multiple of every tick that a book will have. */
    private final long commonTick;

    public Listings(Workload workload) {
        commonTick = workload.phases().stream()
                .mapToLong(Phase::tick)
                .filter(tick -> tick > 0)
                .distinct()
                .reduce(Market.TICK, Math::multiplyExact);
        market = new Market(workload);
        highestPriceFactor = new Timeline(workload.phases()).highestPriceFactor();
    }

    void describe(ListInstrumentEncoder listing, int instrumentId) {
        boolean perpetual = market.isPerpetual(instrumentId);
        long budget = OPEN_INTEREST_BUDGET / Math.max(1, market.perpetuals());
        long highestMid = market.mid(instrumentId, highestPriceFactor);
        // Where the budget is tight, it is better spent on open interest than on prices that nobody sends.
        long headroom = Math.min(MOST_PRICE_HEADROOM, budget / AMPLE_OPEN_INTEREST / highestMid);
        long maxPrice = highestMid * Math.max(LEAST_PRICE_HEADROOM, headroom);
        maxPrice += Math.floorMod(-maxPrice, commonTick);
        long maxOpenInterest = budget / maxPrice;
        listing.instrumentId((short) instrumentId)
                .kind(perpetual ? InstrumentKind.Perpetual : InstrumentKind.Spot)
                .symbol(market.symbol(instrumentId))
                .baseAssetId((short) market.baseAssetId(instrumentId))
                .quoteAssetId((short) (perpetual ? Market.MARGIN_ASSET : Market.SPOT_QUOTE_ASSET))
                .priceDecimals((short) 2)
                .quantityDecimals((short) 4)
                .tickSize(Market.TICK)
                .lotSize(Market.LOT)
                .maxPrice(maxPrice)
                .maxQuantity(Math.min(maxOpenInterest, MAX_NOTIONAL / maxPrice))
                .minNotional(1)
                .maxNotional(MAX_NOTIONAL)
                .referencePrice(market.mid(instrumentId, 1))
                .bandBps((short) 2_500)
                .makerFeeBps((short) -1)
                .takerFeeBps((short) 3)
                .initialMarginBps((short) Market.INITIAL_MARGIN_BPS)
                .maintenanceMarginBps((short) (Market.INITIAL_MARGIN_BPS / 2))
                .liquidationFeeBps((short) 50)
                .fundingIntervalSeconds(30)
                .indexTimeoutMillis(15_000)
                .indexStepBps((short) 1_000)
                .tierQuantity(TIER_LOTS * Market.LOT)
                .maxOpenInterest(maxOpenInterest)
                .allowFewerFeeds(Flag.Yes)
                .impactNotional(market.mid(instrumentId, 1) * IMPACT_LOTS * Market.LOT);
    }

    /** An amendment has a listing's terms in the same order, but for the reference price. */
    public AmendInstrumentEncoder changeTick(AmendInstrumentEncoder terms, long tick) {
        UnsafeBuffer listing = new UnsafeBuffer(new byte[ListInstrumentEncoder.BLOCK_LENGTH]);
        describe(new ListInstrumentEncoder().wrap(listing, 0), AMENDED_BOOK);
        int first = AmendInstrumentEncoder.tickSizeEncodingOffset();
        int band = AmendInstrumentEncoder.bandBpsEncodingOffset();
        terms.buffer()
                .putBytes(
                        terms.offset() + first, listing, ListInstrumentEncoder.tickSizeEncodingOffset(), band - first);
        terms.buffer()
                .putBytes(
                        terms.offset() + band,
                        listing,
                        ListInstrumentEncoder.bandBpsEncodingOffset(),
                        AmendInstrumentEncoder.BLOCK_LENGTH - band);
        return terms.instrumentId((short) AMENDED_BOOK).tickSize(tick);
    }
}
