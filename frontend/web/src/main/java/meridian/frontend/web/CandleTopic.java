package meridian.frontend.web;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.vertx.core.json.JsonObject;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import meridian.history.read.MarketHistory;
import meridian.history.rows.Candles.Candle;
import meridian.history.sql.Progress;

/** A book's present candle, as the history has it. That is asked only after a trade or at a period's end, and only for the newest minutes. */
final class CandleTopic extends Topic {
    private static final long PAUSE_NANOS = MILLISECONDS.toNanos(500);

    private record Reading(long throughNanos, Collection<Candle> minutes) {}

    private final Endpoints venue;
    private final String intervalName;
    private final Interval interval;
    private final Supplier<List<MarketHistory.Trade>> trades;

    private long startMillis;
    /** The start of the newest minute that has been read, which may yet change. */
    private long minuteNanos;
    /** Of the period's minutes before that one, or null. */
    private Candle earlier;
    /** Null while the period has had no trade. */
    private Candle shown;

    private long tradedNanos;
    private long readThroughNanos;
    private long askedNanos = System.nanoTime() - PAUSE_NANOS;
    private CompletableFuture<Reading> reading;

    CandleTopic(String name, Market market, LiveBook book, String intervalName, Endpoints venue) {
        super(name, market, book);
        this.venue = venue;
        this.intervalName = intervalName;
        interval = Interval.named(intervalName);
        venue.history().requireCurrent();
        trades = book.followTrades();
        // This server's idea of venue time can be earlier than a trade that the book has had already.
        tradedNanos = Math.max(venue.markets().venueNanos(), book.view(1).timeNanos());
        begin(interval.start(Documents.millis(tradedNanos), 0));
    }

    @Override
    String snapshot() {
        return shown == null ? null : message(List.of(entry(shown, false)));
    }

    @Override
    String news() {
        venue.history().requireCurrent();
        trades.get().forEach(trade -> tradedNanos = Math.max(tradedNanos, trade.timeNanos()));
        if (reading == null && isDue()) {
            long fromNanos = minuteNanos;
            askedNanos = System.nanoTime();
            reading = CompletableFuture.supplyAsync(
                    () -> venue.history()
                            .askAtOnce(
                                    market,
                                    past -> new Reading(
                                            Progress.read(past.sql())
                                                    .orElseThrow()
                                                    .timeNanos(),
                                            past.candles(fromNanos, Long.MAX_VALUE, Function.identity())
                                                    .values())),
                    venue.candleStreams());
        }
        if (reading == null || !reading.isDone()) {
            return null;
        }
        try {
            return take(reading.join());
        } catch (CompletionException failure) {
            throw Refusal.of(failure);
        } finally {
            reading = null;
        }
    }

    private boolean isDue() {
        return System.nanoTime() - askedNanos >= PAUSE_NANOS
                && (readThroughNanos <= tradedNanos
                        || (shown != null && Documents.millis(venue.markets().venueNanos()) >= endMillis()));
    }

    private String take(Reading found) {
        readThroughNanos = found.throughNanos();
        List<JsonObject> entries = new ArrayList<>();
        Candle present = earlier;
        for (Candle minute : found.minutes()) {
            if (Documents.millis(minute.minuteNanos()) >= endMillis()) {
                if (present != null) {
                    entries.add(entry(present, true));
                }
                begin(interval.start(Documents.millis(minute.minuteNanos()), 0));
                present = null;
            }
            earlier = present;
            minuteNanos = minute.minuteNanos();
            present = present == null ? minute : present.followedBy(minute);
        }
        if (present != null && Documents.millis(readThroughNanos) >= endMillis()) {
            entries.add(entry(present, true));
            begin(endMillis());
        } else if (present != null && !present.equals(shown)) {
            entries.add(entry(present, false));
            shown = present;
        }
        return entries.isEmpty() ? null : message(entries);
    }

    private void begin(long millis) {
        startMillis = millis;
        minuteNanos = MILLISECONDS.toNanos(millis);
        earlier = null;
        shown = null;
    }

    private long endMillis() {
        return interval.start(startMillis, 1);
    }

    private String message(List<JsonObject> entries) {
        return message("snapshot", Documents.millis(readThroughNanos), entries).encode();
    }

    private JsonObject entry(Candle candle, boolean isComplete) {
        return JsonObject.of("start", startMillis, "end", endMillis() - 1, "interval", intervalName)
                .put("open", market.price(candle.open()))
                .put("high", market.price(candle.high()))
                .put("low", market.price(candle.low()))
                .put("close", market.price(candle.close()))
                .put("volume", market.quantity(candle.volume()))
                .put("turnover", market.money(candle.turnover()))
                .put("confirm", isComplete)
                .put("timestamp", Documents.millis(readThroughNanos));
    }
}
