package meridian.frontend.web;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static meridian.frontend.web.Documents.millis;

import io.vertx.core.json.JsonObject;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;

/** The result of each REST request. */
record Endpoints(Markets markets, LiveBooks books, Tickers tickers, HistoryAccess history, Executor candleStreams) {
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
            case "/v5/market/risk-limit" -> new Endpoint(false, this::riskLimits);
            case "/v5/market/recent-trade" -> new Endpoint(true, this::trades);
            case "/v5/market/kline" -> new Endpoint(true, query -> candles(query, false));
            case "/v5/market/mark-price-kline" -> new Endpoint(true, query -> candles(query, true));
            case "/v5/market/funding/history" -> new Endpoint(true, this::fundings);
            default -> throw Refusal.unknownPath();
        };
    }

    /** Whether it has every book. */
    boolean isReady() {
        return markets.isCurrent() && markets.lastKnown().stream().allMatch(market -> books.find(market.id()) != null);
    }

    private JsonObject time() {
        long nanos = markets.venueNanos();
        return JsonObject.of(
                "timeSecond", Long.toString(TimeUnit.NANOSECONDS.toSeconds(nanos)), "timeNano", Long.toString(nanos));
    }

    private JsonObject instruments(Query query) {
        String status = query.text("status", "");
        List<JsonObject> instruments = chosen(query)
                .filter(market -> status.isEmpty()
                        ? query.has("symbol") || !markets.hasSuccessor(market)
                        : status.equals(Documents.status(market)))
                .map(Documents::instrument)
                .toList();
        return list(query, query.whole(instruments, MOST_ENTRIES).stream()).put("nextPageCursor", "");
    }

    private JsonObject riskLimits(Query query) {
        return list(
                        query,
                        chosen(query)
                                .filter(market -> !market.isSpot() && !market.isDelisted())
                                .flatMap(PositionMargins::riskLimits))
                .put("nextPageCursor", "");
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

    /** The newest candles of the range, or the oldest if it has only a start. A period without a trade does not count. */
    private JsonObject candles(Query query, boolean ofMarks) {
        if (ofMarks) {
            query.byDefault("category", "linear");
            query.allow("category", "linear");
        }
        Interval interval = Interval.named(query.text("interval"));
        int limit = query.limit(USUAL_ENTRIES, MOST_ENTRIES);
        boolean oldest = query.has("start") && !query.has("end");
        long start = interval.start(query.millis("start", 0), 0);
        long before = interval.start(Math.min(millis(markets.venueNanos()), query.millis("end", Long.MAX_VALUE)), 1);
        // A page of old candles that has no gap need not wait for a history that is behind.
        long firstBefore = oldest ? Math.min(before, interval.start(start, limit)) : before;
        NavigableMap<Long, DecimalCandle> periods =
                candles(query, new CandlePage(interval, start, firstBefore, limit, oldest, ofMarks));
        if (periods.size() < limit && firstBefore < before) {
            periods = candles(query, new CandlePage(interval, start, before, limit, oldest, ofMarks));
        }
        return list(
                        query,
                        periods.descendingMap().entrySet().stream()
                                .map(period -> period.getValue().row(period.getKey(), !ofMarks)))
                .put("symbol", query.text("symbol").toUpperCase(Locale.ROOT));
    }

    private NavigableMap<Long, DecimalCandle> candles(Query query, CandlePage page) {
        NavigableMap<Long, DecimalCandle> periods = new TreeMap<>();
        for (Market market : everListed(query)) {
            history.ask(market, MILLISECONDS.toNanos(page.before()), query.receivedNanos, page::read)
                    .forEach((period, candle) ->
                            periods.merge(period, DecimalCandle.of(candle, market), DecimalCandle::joinedWith));
        }
        return keep(periods, page.limit(), page.oldest());
    }

    private static <T> NavigableMap<Long, T> keep(NavigableMap<Long, T> entries, int limit, boolean oldest) {
        while (entries.size() > limit) {
            entries.remove(oldest ? entries.lastKey() : entries.firstKey());
        }
        return entries;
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
        return list(query, keep(rates, limit, oldest).descendingMap().values().stream());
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
