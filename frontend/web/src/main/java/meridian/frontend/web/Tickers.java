package meridian.frontend.web;

import io.vertx.core.json.JsonObject;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import meridian.history.read.MarketHistory;
import meridian.history.rows.Candles;

/** A book's best prices, with its last day as the history has it. Its thread works those out beforehand, so that a ticker costs the database nothing. */
final class Tickers implements Runnable {
    private static final long DAY_NANOS = TimeUnit.DAYS.toNanos(1);
    private static final long STALE_NANOS = TimeUnit.MINUTES.toNanos(1);
    private static final int CHANGE_DECIMALS = 6;

    private record Day(
            long asOfNanos,
            Collection<Candles.Candle> trading,
            List<MarketHistory.Trade> lastTrade,
            List<MarketHistory.Funding> lastFunding) {}

    private final Markets markets;
    private final HistoryAccess history;
    private final Map<Integer, Day> days = new ConcurrentHashMap<>();

    Tickers(Markets markets, HistoryAccess history) {
        this.markets = markets;
        this.history = history;
    }

    @Override
    public void run() {
        try {
            for (Market market : markets.lastKnown()) {
                long fromNanos = markets.venueNanos() - DAY_NANOS;
                days.put(
                        market.id(),
                        history.askAtOnce(
                                market,
                                past -> new Day(
                                        System.nanoTime(),
                                        past.candles(fromNanos, Long.MAX_VALUE, minute -> fromNanos)
                                                .values(),
                                        past.lastTrades(1),
                                        past.fundings(0, Long.MAX_VALUE, 1, false))));
            }
        } catch (Refusal unavailable) {
            days.clear();
        }
    }

    /** What is not known is left out. */
    JsonObject of(Market market, LiveBook book) {
        LiveBook.View view = book.view(1);
        JsonObject ticker = JsonObject.of("symbol", market.symbol());
        view.bids()
                .forEach(best -> ticker.put("bid1Price", market.price(best.price()))
                        .put("bid1Size", market.quantity(best.quantity())));
        view.asks()
                .forEach(best -> ticker.put("ask1Price", market.price(best.price()))
                        .put("ask1Size", market.quantity(best.quantity())));
        if (!market.isSpot()) {
            addPerpetual(ticker, market, view);
        }
        Day day = days.get(market.id());
        long lastPrice = view.lastPrice();
        if (day != null && System.nanoTime() - day.asOfNanos() < STALE_NANOS) {
            lastPrice = lastPrice != 0 || day.lastTrade().isEmpty()
                    ? lastPrice
                    : day.lastTrade().get(0).price();
            addDay(ticker, market, day, lastPrice);
        }
        return lastPrice == 0 ? ticker : ticker.put("lastPrice", market.price(lastPrice));
    }

    private void addPerpetual(JsonObject ticker, Market market, LiveBook.View view) {
        long intervalNanos = TimeUnit.SECONDS.toNanos(market.listing().fundingIntervalSeconds());
        String openInterest = market.quantity(market.listing().openInterest());
        String markPrice = market.price(view.markPrice());
        ticker.put("indexPrice", market.price(view.indexPrice()))
                .put("markPrice", markPrice)
                .put("openInterest", openInterest)
                .put(
                        "openInterestValue",
                        new BigDecimal(openInterest)
                                .multiply(new BigDecimal(markPrice))
                                .toPlainString())
                .put(
                        "nextFundingTime",
                        Long.toString(TimeUnit.NANOSECONDS.toMillis(
                                (markets.venueNanos() / intervalNanos + 1) * intervalNanos)));
    }

    private static void addDay(JsonObject ticker, Market market, Day day, long lastPrice) {
        ticker.put("volume24h", market.quantity(0)).put("turnover24h", market.money(0));
        day.lastFunding()
                .forEach(funding -> ticker.put("fundingRate", funding.rate().toPlainString()));
        for (Candles.Candle trading : day.trading()) {
            BigDecimal change = BigDecimal.valueOf(lastPrice - trading.open())
                    .divide(BigDecimal.valueOf(trading.open()), CHANGE_DECIMALS, RoundingMode.HALF_EVEN);
            ticker.put("prevPrice24h", market.price(trading.open()))
                    .put("price24hPcnt", change.toPlainString())
                    .put("highPrice24h", market.price(Math.max(trading.high(), lastPrice)))
                    .put("lowPrice24h", market.price(Math.min(trading.low(), lastPrice)))
                    .put("volume24h", market.quantity(trading.volume()))
                    .put("turnover24h", market.money(trading.turnover()));
        }
    }
}
