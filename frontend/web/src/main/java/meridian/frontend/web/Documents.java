package meridian.frontend.web;

import io.vertx.core.json.JsonObject;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import meridian.client.marketdata.LocalBook;
import meridian.client.query.ReferenceData;
import meridian.history.read.MarketHistory;
import meridian.protocol.FeeRates;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.Side;

/** The parts of the API's JSON that are only a change of notation. */
final class Documents {
    private static final int BPS_DECIMALS = 4;

    private Documents() {}

    static long millis(long nanos) {
        return TimeUnit.NANOSECONDS.toMillis(nanos);
    }

    static JsonObject page(Stream<JsonObject> entries, String nextCursor) {
        return JsonObject.of("list", entries.toList(), "nextPageCursor", nextCursor);
    }

    static String takerSide(MarketHistory.Trade trade) {
        return trade.makerSide() == Side.Buy ? "Sell" : "Buy";
    }

    static String status(Market market) {
        return market.listing().status() == InstrumentStatus.Open ? "Trading" : "Closed";
    }

    static JsonObject book(Market market, LiveBook.View view, List<LocalBook.Level> bids, List<LocalBook.Level> asks) {
        return JsonObject.of(
                "s",
                market.symbol(),
                "b",
                levels(market, bids),
                "a",
                levels(market, asks),
                "u",
                view.number(),
                "seq",
                view.sequence());
    }

    static JsonObject instrument(Market market) {
        ReferenceData.Instrument listing = market.listing();
        String lot = market.quantity(listing.lotSize());
        String tick = market.price(listing.tickSize());
        JsonObject lots = JsonObject.of("minOrderQty", lot, "maxOrderQty", market.quantity(listing.maxQuantity()));
        JsonObject instrument = JsonObject.of("symbol", market.symbol(), "status", status(market))
                .put("baseCoin", market.baseCoin())
                .put("quoteCoin", market.quote().symbol())
                .put("makerFee", feeRate(listing.makerFeeRate()))
                .put("takerFee", feeRate(listing.takerFeeRate()))
                .put(
                        "priceFilter",
                        JsonObject.of("tickSize", tick, "minPrice", tick, "maxPrice", market.price(listing.maxPrice())))
                .put("lotSizeFilter", lots);
        if (market.isSpot()) {
            lots.put("basePrecision", lot)
                    .put("quotePrecision", market.money(1))
                    .put("minOrderAmt", market.money(listing.minNotional()))
                    .put("maxOrderAmt", market.money(listing.maxNotional()));
            return instrument;
        }
        lots.put("qtyStep", lot).put("minNotionalValue", market.money(listing.minNotional()));
        BigDecimal leverage = BigDecimal.ONE.divide(
                BigDecimal.valueOf(listing.initialMarginBps(), BPS_DECIMALS), 2, RoundingMode.DOWN);
        return instrument
                .put("contractType", "LinearPerpetual")
                // ccxt takes "USD" for USDC, and puts any coin into capitals itself.
                .put(
                        "settleCoin",
                        market.quote().symbol().equals("USD")
                                ? "usd"
                                : market.quote().symbol())
                .put("fundingInterval", Math.max(1, TimeUnit.SECONDS.toMinutes(listing.fundingIntervalSeconds())))
                .put("leverageFilter", JsonObject.of("minLeverage", "1", "maxLeverage", leverage.toPlainString()));
    }

    private static List<List<String>> levels(Market market, List<LocalBook.Level> levels) {
        return levels.stream()
                .map(level -> List.of(market.price(level.price()), market.quantity(level.quantity())))
                .toList();
    }

    /** A share of the notional, with four decimals unless it needs more. */
    static String feeRate(int millionths) {
        BigDecimal share = BigDecimal.valueOf(millionths, FeeRates.DECIMALS).stripTrailingZeros();
        return share.setScale(Math.max(BPS_DECIMALS, share.scale())).toPlainString();
    }
}
