package meridian.history.rows;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** What a run of trades adds to each book's candles of one minute. */
public final class Candles {
    private static final long MINUTE_NANOS = TimeUnit.MINUTES.toNanos(1);

    /**
     * @param sequence of its last trade
     * @param turnover in quote atoms, with each trade rounded down
     */
    public record Candle(
            long sequence,
            long minuteNanos,
            int instrumentId,
            long open,
            long high,
            long low,
            long close,
            long volume,
            BigDecimal turnover,
            long trades) {
        public Candle followedBy(Candle later) {
            return new Candle(
                    later.sequence,
                    minuteNanos,
                    instrumentId,
                    open,
                    Math.max(high, later.high),
                    Math.min(low, later.low),
                    later.close,
                    volume + later.volume,
                    turnover.add(later.turnover),
                    trades + later.trades);
        }
    }

    private record Key(long minuteNanos, int instrumentId) {}

    private final Map<Key, Candle> candles = new HashMap<>();

    public static long minuteOf(long timeNanos) {
        return timeNanos - Math.floorMod(timeNanos, MINUTE_NANOS);
    }

    /** @param valueExponent the power of ten that turns a price times a quantity into quote atoms */
    public void onTrade(long sequence, long timeNanos, int instrumentId, long price, long quantity, int valueExponent) {
        BigDecimal value = BigDecimal.valueOf(price, -valueExponent)
                .multiply(BigDecimal.valueOf(quantity))
                .setScale(0, RoundingMode.DOWN);
        long minuteNanos = minuteOf(timeNanos);
        candles.merge(
                new Key(minuteNanos, instrumentId),
                new Candle(sequence, minuteNanos, instrumentId, price, price, price, price, quantity, value, 1),
                Candle::followedBy);
    }

    public Collection<Candle> all() {
        return candles.values();
    }
}
