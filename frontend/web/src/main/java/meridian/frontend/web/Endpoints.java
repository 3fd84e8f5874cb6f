package meridian.frontend.web;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static meridian.frontend.web.Documents.millis;

import io.vertx.core.json.JsonObject;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;

/** The result of each REST request. */
record Endpoints(Markets markets, LiveBooks books, Tickers tickers, HistoryAccess history) {
    private static final int MOST_ENTRIES = 1_000;
    private static final int USUAL_ENTRIES = 200;

    /** @param blocks whether it asks the database */
    record Endpoint(boolean blocks, Function<Query, JsonObject> answer) {}

    Endpoint at(String path) {
        return switch (path) {
            case "/v5/market/time" -> new Endpoint(false, query -> time());
            case "/v5/market/instruments-info" -> new Endpoint(false, this::instruments);
            case "/v5/market/tickers" -> new Endpoint(false, this::tickers);
            case "/v5/market/orderbook" -> new Endpoint(false, this::book);
            case "/v5/market/recent-trade" -> new Endpoint(true, this::trades);
            case "/v5/market/kline" -> new Endpoint(true, this::candles);
            case "/v5/market/funding/history" -> new Endpoint(true, this::fundings);
            default -> throw Refusal.unknownPath();
        };
    }

    private JsonObject time() {
        long nanos = markets.venueNanos();
        return JsonObject.of(
                "timeSecond", Long.toString(TimeUnit.NANOSECONDS.toSeconds(nanos)), "timeNano", Long.toString(nanos));
    }

    private JsonObject instruments(Query query) {
        String status = query.text("status", "");
        List<JsonObject> instruments = chosen(query)
                .filter(market -> status.isEmpty() || status.equals(Documents.status(market)))
                .map(Documents::instrument)
                .toList();
        return list(query, query.whole(instruments, MOST_ENTRIES).stream()).put("nextPageCursor", "");
    }

    private JsonObject tickers(Query query) {
        return list(query, chosen(query).map(market -> tickers.of(market, books.of(market))));
    }

    private JsonObject book(Query query) {
        Market market = market(query);
        LiveBook.View view = books.of(market).view(query.limit(25, MOST_ENTRIES));
        return Documents.book(market, view, view.bids(), view.asks())
                .put("ts", millis(markets.venueNanos()))
                .put("cts", millis(view.timeNanos()));
    }

    private JsonObject trades(Query query) {
        int limit = query.limit(USUAL_ENTRIES, MOST_ENTRIES);
        Ids ids = markets.ids();
        NavigableMap<Long, JsonObject> trades = new TreeMap<>();
        for (Market market : everListed(query)) {
            history.ask(market, Long.MAX_VALUE, query.receivedNanos, past -> past.lastTrades(limit))
                    .forEach(trade -> trades.put(
                            trade.executionId(),
                            JsonObject.of("execId", ids.madeBy(trade.sequence(), trade.executionId()))
                                    .put("symbol", market.symbol())
                                    .put("price", market.price(trade.price()))
                                    .put("size", market.quantity(trade.quantity()))
                                    .put("side", Documents.takerSide(trade))
                                    .put("time", Long.toString(millis(trade.timeNanos())))));
        }
        markets.requireTimeline(ids.timelines().present());
        return list(query, trades.descendingMap().values().stream().limit(limit));
    }

    /** The newest periods of the range, or the oldest if it has only a start. */
    private JsonObject candles(Query query) {
        Interval interval = Interval.named(query.text("interval"));
        int limit = query.limit(USUAL_ENTRIES, MOST_ENTRIES);
        long start = interval.start(query.millis("start", 0), 0);
        long end = Math.min(
                millis(markets.venueNanos()),
                query.millis("end", query.has("start") ? interval.start(start, limit - 1) : Long.MAX_VALUE));
        long fromNanos = MILLISECONDS.toNanos(Math.max(start, interval.start(end, 1 - limit)));
        long beforeNanos = MILLISECONDS.toNanos(interval.start(end, 1));
        NavigableMap<Long, DecimalCandle> periods = new TreeMap<>();
        for (Market market : everListed(query)) {
            history.ask(
                            market,
                            beforeNanos,
                            query.receivedNanos,
                            past -> past.candles(fromNanos, beforeNanos, minute -> interval.start(millis(minute), 0)))
                    .forEach((period, candle) ->
                            periods.merge(period, DecimalCandle.of(candle, market), DecimalCandle::joinedWith));
        }
        return list(
                        query,
                        periods.descendingMap().entrySet().stream()
                                .map(period -> period.getValue().row(period.getKey())))
                .put("symbol", query.text("symbol").toUpperCase(Locale.ROOT));
    }

    /** The newest of the range, or the oldest if it has a start. ccxt pages forward, and guesses where each page's range should end. */
    private JsonObject fundings(Query query) {
        int limit = query.limit(USUAL_ENTRIES, USUAL_ENTRIES);
        boolean oldest = query.has("startTime");
        long fromNanos = MILLISECONDS.toNanos(query.millis("startTime", 0));
        long beforeNanos = MILLISECONDS.toNanos(query.millis("endTime", millis(markets.venueNanos())) + 1);
        NavigableMap<Long, JsonObject> rates = new TreeMap<>();
        for (Market market : everListed(query)) {
            history.ask(
                            market,
                            beforeNanos,
                            query.receivedNanos,
                            past -> past.fundings(fromNanos, beforeNanos, limit, oldest))
                    .forEach(funding -> rates.put(
                            funding.timeNanos(),
                            JsonObject.of("symbol", market.symbol())
                                    .put("fundingRate", funding.rate().toPlainString())
                                    .put("fundingRateTimestamp", Long.toString(millis(funding.timeNanos())))));
        }
        while (rates.size() > limit) {
            rates.remove(oldest ? rates.lastKey() : rates.firstKey());
        }
        return list(query, rates.descendingMap().values().stream());
    }

    /** Every book that has had the request's symbol. */
    private List<Market> everListed(Query query) {
        if (!query.has("symbol")) {
            throw Refusal.badParameter("symbol is missing");
        }
        return markets.chosenBy(query);
    }

    private Market market(Query query) {
        return markets.find(query.category(), query.text("symbol"));
    }

    private Stream<Market> chosen(Query query) {
        markets.requireCurrent();
        return markets.chosenBy(query).stream().filter(market -> !markets.hasRelisted(market));
    }

    private static JsonObject list(Query query, Stream<?> entries) {
        return JsonObject.of("category", query.category(), "list", entries.toList());
    }
}
