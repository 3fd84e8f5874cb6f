package meridian.frontend.web;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static meridian.frontend.web.Documents.millis;

import java.sql.SQLException;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import meridian.history.read.MarketHistory;
import meridian.history.rows.Candles;

/** The oldest or the newest candles between the starts of two periods, which are given in milliseconds. */
record CandlePage(Interval interval, long start, long before, int limit, boolean oldest, boolean ofMarks) {
    /** It jumps from one traded minute to the next, so periods without a trade cost nothing. */
    NavigableMap<Long, Candles.Candle> read(MarketHistory book) throws SQLException {
        MarketHistory past = ofMarks ? book.withCandlesOfMarks() : book;
        NavigableMap<Long, Candles.Candle> found = new TreeMap<>();
        long from = MILLISECONDS.toNanos(start);
        long until = MILLISECONDS.toNanos(before);
        while (found.size() < limit) {
            Optional<Long> traded = past.tradedMinute(from, until, oldest);
            if (traded.isEmpty()) {
                break;
            }
            int wanted = limit - found.size();
            long first = Math.max(from, nanos(traded.get(), oldest ? 0 : 1 - wanted));
            long end = Math.min(until, nanos(traded.get(), oldest ? wanted : 1));
            found.putAll(past.candles(first, end, minute -> interval.start(millis(minute), 0)));
            from = oldest ? end : from;
            until = oldest ? until : first;
        }
        return found;
    }

    private long nanos(long minuteNanos, int periodsLater) {
        return MILLISECONDS.toNanos(interval.start(millis(minuteNanos), periodsLater));
    }
}
