package meridian.frontend.web;

import io.vertx.core.json.JsonObject;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import meridian.client.marketdata.LocalBook;
import meridian.history.read.MarketHistory;

/** One stream of one book. Each message is written once for all its subscribers. */
abstract class Topic {
    private static final Pattern NAME =
            Pattern.compile("(publicTrade|tickers|orderbook\\.(1|50|200|1000)|kline\\.(\\w+))\\.([A-Z0-9_-]+)");

    final String name;
    final Market market;
    final LiveBook book;
    final Set<Subscriber> subscribers = new HashSet<>();

    Topic(String name, Market market, LiveBook book) {
        this.name = name;
        this.market = market;
        this.book = book;
    }

    static Topic named(String name, String category, Endpoints venue) {
        Matcher parts = NAME.matcher(name);
        if (!parts.matches()) {
            throw Refusal.badParameter(
                    "a topic is publicTrade.SYMBOL, tickers.SYMBOL, kline.INTERVAL.SYMBOL, or orderbook.DEPTH.SYMBOL with a depth of 1, 50, 200 or 1000");
        }
        Market market = venue.markets().find(category, parts.group(4));
        LiveBook book = venue.books().forStream(market);
        return switch (parts.group(1)) {
            case "publicTrade" -> new Trades(name, market, book, venue.markets());
            case "tickers" -> new Ticker(name, market, book, venue);
            default ->
                parts.group(2) != null
                        ? new Depth(name, market, book, Integer.parseInt(parts.group(2)))
                        : new CandleTopic(name, market, book, parts.group(3), venue);
        };
    }

    /** What a newcomer needs to follow on from the last {@link #news}, or null. */
    abstract String snapshot();

    /** Null if there is none. */
    abstract String news();

    final JsonObject message(String type, long timeMillis, Object data) {
        return JsonObject.of("topic", name, "type", type, "ts", timeMillis, "data", data);
    }

    private static final class Trades extends Topic {
        private final Supplier<List<MarketHistory.Trade>> unsent;
        private final Markets markets;
        private final Ids ids;

        Trades(String name, Market market, LiveBook book, Markets markets) {
            super(name, market, book);
            this.markets = markets;
            ids = markets.ids();
            unsent = book.followTrades();
        }

        @Override
        String snapshot() {
            return null;
        }

        @Override
        String news() {
            List<MarketHistory.Trade> trades = unsent.get();
            markets.requireTimeline(ids.timelines().present());
            return trades.isEmpty()
                    ? null
                    : message(
                                    "snapshot",
                                    Documents.millis(
                                            trades.get(trades.size() - 1).timeNanos()),
                                    trades.stream().map(this::entry).toList())
                            .encode();
        }

        private JsonObject entry(MarketHistory.Trade trade) {
            return JsonObject.of(
                            "i",
                            ids.madeBy(trade.sequence(), trade.executionId()),
                            "T",
                            Documents.millis(trade.timeNanos()),
                            "s",
                            market.symbol())
                    .put("S", Documents.takerSide(trade))
                    .put("p", market.price(trade.price()))
                    .put("v", market.quantity(trade.quantity()));
        }
    }

    private static final class Ticker extends Topic {
        private final Endpoints venue;
        private JsonObject sent;

        Ticker(String name, Market market, LiveBook book, Endpoints venue) {
            super(name, market, book);
            this.venue = venue;
            sent = venue.tickers().of(market, book);
        }

        @Override
        String snapshot() {
            return message("snapshot", Documents.millis(venue.markets().venueNanos()), sent)
                    .encode();
        }

        @Override
        String news() {
            JsonObject before = sent;
            sent = venue.tickers().of(venue.markets().find(market.category(), market.symbol()), book);
            return sent.equals(before) ? null : snapshot();
        }
    }

    private static final class Depth extends Topic {
        /** Programs take the best prices for dead if they are not repeated, as Bybit does. */
        private static final long REPEAT_NANOS = TimeUnit.SECONDS.toNanos(3);

        private final int depth;
        private LiveBook.View sent;
        private long sentNanos = System.nanoTime();

        Depth(String name, Market market, LiveBook book, int depth) {
            super(name, market, book);
            this.depth = depth;
            sent = book.view(depth);
        }

        @Override
        String snapshot() {
            return message("snapshot", sent.bids(), sent.asks());
        }

        @Override
        String news() {
            if (book.number() != sent.number()) {
                LiveBook.View before = sent;
                sent = book.view(depth);
                List<LocalBook.Level> bids = changes(before.bids(), sent.bids());
                List<LocalBook.Level> asks = changes(before.asks(), sent.asks());
                if (!bids.isEmpty() || !asks.isEmpty()) {
                    sentNanos = System.nanoTime();
                    return depth == 1 ? snapshot() : message("delta", bids, asks);
                }
            }
            if (depth != 1 || System.nanoTime() - sentNanos < REPEAT_NANOS) {
                return null;
            }
            sentNanos = System.nanoTime();
            return snapshot();
        }

        private String message(String type, List<LocalBook.Level> bids, List<LocalBook.Level> asks) {
            long millis = Documents.millis(sent.timeNanos());
            return message(type, millis, Documents.book(market, sent, bids, asks))
                    .put("cts", millis)
                    .encode();
        }

        private static List<LocalBook.Level> changes(List<LocalBook.Level> before, List<LocalBook.Level> now) {
            Map<Long, LocalBook.Level> gone = new HashMap<>();
            before.forEach(level -> gone.put(level.price(), level));
            List<LocalBook.Level> changes = new ArrayList<>();
            for (LocalBook.Level level : now) {
                if (!level.equals(gone.remove(level.price()))) {
                    changes.add(level);
                }
            }
            gone.keySet().forEach(price -> changes.add(new LocalBook.Level(price, 0)));
            return changes;
        }
    }
}
