package meridian.reference.generate;

import static meridian.reference.generate.World.OPERATOR;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.ListAssetEncoder;
import meridian.protocol.sbe.ListInstrumentEncoder;
import meridian.protocol.sbe.SetFeedsEncoder;
import meridian.protocol.sbe.SetLimitsEncoder;
import meridian.reference.generate.World.Market;

/** Assets, and markets of every shape that the limits allow. */
final class Listings {
    static final int ASSETS = 4;
    static final long LARGEST_TERM = 1_000_000_000_000L;
    static final long LARGEST_NOTIONAL = 100_000_000_000_000_000L;

    private static final List<String> ODD_SYMBOLS =
            List.of("", "a", "A B", "A\0B", "\0A", "A_", "A/", "@", "[", ":", "A1", "M-1023", "Z.0-9ABCDEFGHIJK");

    private final Dice dice;
    private final World world;
    private final Tape tape;
    /** By asset ID. */
    private final int[] decimals = {0, 6, 8, 4, 12};

    Listings(Dice dice, World world, Tape tape) {
        this.dice = dice;
        this.world = world;
        this.tape = tape;
        decimals[1] = dice.oneOf(6, 6, 6, 6, 4);
    }

    void listAssets() {
        if (dice.oneIn(3)) {
            // More decimals than the margin asset may have, though any other could.
            listAsset(1, dice.oneOf(7, 7, 12));
        }
        for (int assetId = 1; assetId <= ASSETS; assetId++) {
            listAsset(assetId, decimals[assetId]);
        }
    }

    void listAsset(int assetId, int assetDecimals) {
        tape.request(
                OPERATOR,
                tape.start(new ListAssetEncoder())
                        .assetId(dice.spoilShort(assetId))
                        .decimals(dice.spoilShort(assetDecimals))
                        .symbol(symbol("A" + assetId)));
    }

    void listAny(boolean perpetual) {
        Market market = new Market(perpetual);
        market.quoteAssetId = perpetual ? 1 : dice.oneOf(1, 1, 1, 1, 2, 3, 4);
        market.baseAssetId = market.quoteAssetId == 1 ? dice.between(2, ASSETS) : 1;
        if (world.pennies) {
            small(market);
        } else {
            switch (dice.between(0, 9)) {
                case 0 -> small(market);
                case 1, 2 -> satoshis(market);
                case 3 -> cheapCoin(market);
                case 4, 5 -> extreme(market);
                default -> ordinary(market);
            }
        }
        chooseTerms(market);
        if (listWithFeeds(market)) {
            world.markets.add(market);
        }
    }

    /** Returns whether it was listed. It is priced by hand, and traders leave it alone unless it is added to the world's markets. */
    boolean list(Market market) {
        boolean listed = listWithFeeds(market);
        if (listed) {
            // From version 7, a perpetual with no feed takes only closing orders.
            setFeeds(market, world.newestVersion() >= 7 ? List.of(World.PRICE_FEED) : List.of(), 0, true);
        }
        return listed;
    }

    private boolean listWithFeeds(Market market) {
        market.indexStepBps = dice.oneOf(1, 100, 500, 2_000, 10_000);
        market.id = dice.oneIn(20) ? 1_023 : dice.between(1, 1_023);
        int places = decimals[market.quoteAssetId] - market.exponent;
        int base = market.perpetual ? places : decimals[market.baseAssetId];
        int quantityDecimals = Math.min(places, dice.between(Math.max(0, base - 6), base));
        boolean oneFeed = dice.oneIn(3);
        boolean listed = tape.request(
                OPERATOR,
                tape.start(new ListInstrumentEncoder())
                        .instrumentId(dice.spoilShort(market.id))
                        .kind(market.perpetual ? InstrumentKind.Perpetual : InstrumentKind.Spot)
                        .symbol(symbol("M-" + (world.uses(Feature.AMENDMENTS) && dice.oneIn(4) ? 0 : market.id)))
                        .baseAssetId(dice.spoilShort(market.baseAssetId))
                        .quoteAssetId(dice.spoilShort(market.quoteAssetId))
                        .priceDecimals(dice.spoilShort(places - quantityDecimals))
                        .quantityDecimals(dice.spoilShort(quantityDecimals))
                        .tickSize(dice.spoil(market.tick))
                        .lotSize(dice.spoil(market.lot))
                        .maxPrice(dice.spoil(market.maxPrice))
                        .maxQuantity(dice.spoil(market.maxQuantity))
                        .minNotional(dice.spoil(market.minNotional))
                        .maxNotional(dice.spoil(market.maxNotional))
                        .referencePrice(dice.spoil(market.mid + dice.between(0, 1)))
                        .bandBps(dice.spoilShort(market.bandBps))
                        .makerFeeBps(dice.spoilShort(dice.between(-market.takerFeeBps, market.takerFeeBps)))
                        .takerFeeBps(dice.spoilShort(market.takerFeeBps))
                        .makerFeeDiscount(dice.discount(world, 12))
                        .takerFeeDiscount(dice.discount(world, 8))
                        .initialMarginBps(dice.spoilShort(market.initialMarginBps))
                        .maintenanceMarginBps(dice.spoilShort(market.maintenanceMarginBps))
                        .liquidationFeeBps(dice.spoilShort(chooseLiquidationFee(market)))
                        .fundingIntervalSeconds(dice.spoilInt(market.fundingIntervalSeconds))
                        .indexTimeoutMillis(dice.spoilInt(market.indexTimeoutMillis))
                        .indexStepBps(dice.spoilShort(market.indexStepBps))
                        .tierQuantity(dice.spoil(market.tierQuantity))
                        .maxOpenInterest(dice.spoil(market.maxOpenInterest))
                        .impactNotional(dice.spoil(market.impactNotional))
                        .observedAt(dice.spoils() ? tape.oddTime() : tape.nowNanos)
                        .feeds(dice.between(0, 6), dice.spoilInt(oneFeed ? World.PRICE_FEED : 0))
                        .quorum(dice.spoilShort(0))
                        .auctionMillis(
                                world.uses(Feature.AUCTIONS) && dice.spoilOneIn != 0 && dice.oneIn(4)
                                        ? dice.spoil(1_000)
                                        : 0)
                        .allowFewerFeeds(dice.flag(oneFeed)));
        if (listed) {
            world.marketsById.put(market.id, market);
            market.priceSources = World.FEEDS.subList(0, oneFeed ? 1 : 2);
        }
        return listed;
    }

    void changeFeeds(Market market) {
        int count = dice.oneOf(0, 1, 2, 3, 3, 3);
        int first = dice.between(0, World.FEEDS.size() - count);
        setFeeds(
                market,
                World.FEEDS.subList(first, first + count),
                dice.oneIn(3) ? dice.between(1, 4) : 0,
                !dice.oneIn(4));
    }

    /** Higher prices for the same quantities, or for lower ones, which the positions may be beyond. */
    void changeLimits(Market market) {
        long price = market.maxPrice * dice.oneOf(1, 1, 2, 10) + market.tick * dice.between(-1, 1);
        long quantity = dice.oneIn(4) ? dice.scaleUpTo(market.maxQuantity) : market.maxQuantity;
        long openInterest = dice.oneIn(2) ? market.maxOpenInterest : quantity * dice.oneOf(1, 1, 2, 6);
        boolean changed = setLimits(market, price, quantity, dice.oneIn(4) ? 0 : openInterest);
        // Lower limits would hold back the rest of the sequence, so they go again if they can.
        if (changed && !setLimits(market, 0, market.maxQuantity, market.maxOpenInterest)) {
            market.maxQuantity = Math.max(market.lot, quantity);
        }
        market.maxPrice = changed ? Math.min(LARGEST_TERM, price) : market.maxPrice;
    }

    private boolean setLimits(Market market, long price, long quantity, long openInterest) {
        return tape.request(
                OPERATOR,
                tape.start(new SetLimitsEncoder())
                        .keepsLowerQuantity(world.newestVersion() >= 5 ? dice.flag(dice.oneIn(4)) : Flag.No)
                        .instrumentId(dice.spoilShort(market.id))
                        .maxPrice(dice.spoil(price))
                        .maxQuantity(dice.spoil(quantity))
                        .maxOpenInterest(dice.spoil(openInterest)));
    }

    private void setFeeds(Market market, List<Integer> feeds, int quorum, boolean allowFewer) {
        SetFeedsEncoder request = tape.start(new SetFeedsEncoder())
                .instrumentId(dice.spoilShort(market.id))
                .quorum(dice.spoilShort(quorum))
                .allowFewerFeeds(dice.flag(allowFewer));
        int place = dice.between(0, SetFeedsEncoder.feedsLength() - feeds.size());
        for (int feed : feeds) {
            request.feeds(place++, dice.spoilInt(feed));
        }
        if (tape.request(OPERATOR, request)) {
            market.priceSources = feeds.isEmpty() ? List.of(OPERATOR) : feeds;
        }
    }

    private int chooseLiquidationFee(Market market) {
        market.liquidationFeeBps = dice.oneOf(0, 5, 50, 50, 1_000);
        return market.liquidationFeeBps;
    }

    private String symbol(String proper) {
        return dice.spoils() ? dice.pick(ODD_SYMBOLS) : proper;
    }

    /** Priced a few ticks above zero, so that margins are met exactly and every rounding matters. */
    private void small(Market market) {
        market.exponent = dice.oneOf(0, 0, 0, -1);
        size(market, dice.between(2, 40), 8);
    }

    private void ordinary(Market market) {
        market.exponent = dice.between(0, 2);
        market.tick = dice.oneOf(1, 1, 5, 25);
        market.lot = dice.oneOf(1, 1, 3, 10);
        size(market, dice.between(300, 40_000), 100);
    }

    private void satoshis(Market market) {
        market.exponent = -4;
        market.tick = dice.oneOf(1, 50);
        size(market, dice.between(100_000, 9_000_000) / market.tick, dice.oneOf(1_000, 10_000_000));
    }

    /** A lot is worth less than an atom. */
    private void cheapCoin(Market market) {
        market.exponent = -6;
        size(market, dice.between(50, 5_000), dice.oneOf(10_000, 100_000_000));
    }

    private void size(Market market, long midTicks, long usualLots) {
        market.mid = market.tick * midTicks;
        market.maxPrice = market.mid * dice.oneOf(1, 2, 10, 10, 10) + 5 * market.tick;
        market.usualLots = usualLots;
        market.maxQuantity = market.lot * usualLots * dice.oneOf(3, 200, 1_000);
    }

    /** The largest order is worth as much as one may be. */
    private void extreme(Market market) {
        market.exponent = Math.min(decimals[market.quoteAssetId], dice.oneOf(-6, -6, -3, 0, 4, 12));
        BigDecimal room = BigDecimal.valueOf(LARGEST_NOTIONAL).scaleByPowerOfTen(-market.exponent);
        long highest = atMostLargestTerm(room);
        market.maxPrice = dice.oneIn(2) ? highest : Math.max(10, dice.scaleUpTo(highest));
        market.maxQuantity = atMostLargestTerm(room.divide(BigDecimal.valueOf(market.maxPrice), 0, RoundingMode.DOWN));
        market.mid = Math.max(1, market.maxPrice / dice.oneOf(1, 2, 10, 1_000) - 1);
        market.usualLots = Math.max(1, market.maxQuantity / 10);
    }

    private void chooseTerms(Market market) {
        long usual = market.lot * market.usualLots;
        market.minNotional = dice.oneIn(4) ? market.notional(2 * market.lot) : 0;
        market.maxNotional = dice.oneIn(4) ? market.notional(5 * usual) : Long.MAX_VALUE;
        market.bandBps = dice.oneOf(1, 100, 500, 1_000, 1_000, 9_000);
        market.initialMarginBps = dice.oneOf(20, 100, 200, 500, 1_000, 1_000, 10_000);
        market.maintenanceMarginBps =
                Math.min(5_000, dice.oneIn(4) ? market.initialMarginBps - 1 : market.initialMarginBps / 2);
        market.takerFeeBps =
                Math.min(dice.oneOf(0, 5, 7, 30, 1_000), market.perpetual ? market.maintenanceMarginBps / 4 : 1_000);
        market.fundingIntervalSeconds = dice.oneOf(1, 1, 3, 60, 28_800);
        market.indexTimeoutMillis = !market.perpetual && dice.oneIn(3)
                ? dice.between(-1, 0)
                : dice.oneOf(300, 3_000, 60_000, Integer.MAX_VALUE);
        market.tierQuantity = dice.oneIn(15) ? market.lot : usual * dice.oneOf(1, 3, 10, 1_000);
        market.maxOpenInterest = market.maxQuantity * dice.oneOf(1, 1, 2, 4);
        market.impactNotional =
                dice.oneIn(8) ? LARGEST_NOTIONAL : 1 + market.notional(dice.scaleUpTo(usual)) / dice.oneOf(1, 2);
    }

    private static long atMostLargestTerm(BigDecimal value) {
        return value.min(BigDecimal.valueOf(LARGEST_TERM)).longValue();
    }
}
