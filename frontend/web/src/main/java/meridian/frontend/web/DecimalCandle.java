package meridian.frontend.web;

import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Stream;
import meridian.history.rows.Candles;

/** A candle in decimals, since the books that have had one symbol may count in different units. */
record DecimalCandle(
        long sequence,
        BigDecimal open,
        BigDecimal high,
        BigDecimal low,
        BigDecimal close,
        BigDecimal volume,
        BigDecimal turnover) {
    static DecimalCandle of(Candles.Candle candle, Market market) {
        return new DecimalCandle(
                candle.sequence(),
                new BigDecimal(market.price(candle.open())),
                new BigDecimal(market.price(candle.high())),
                new BigDecimal(market.price(candle.low())),
                new BigDecimal(market.price(candle.close())),
                new BigDecimal(market.quantity(candle.volume())),
                new BigDecimal(market.money(candle.turnover())));
    }

    /** @param other another book's, of the same period */
    DecimalCandle joinedWith(DecimalCandle other) {
        if (other.sequence < sequence) {
            return other.joinedWith(this);
        }
        return new DecimalCandle(
                other.sequence,
                open,
                high.max(other.high),
                low.min(other.low),
                other.close,
                volume.add(other.volume),
                turnover.add(other.turnover));
    }

    List<String> row(long startMillis, boolean withAmounts) {
        return Stream.of(BigDecimal.valueOf(startMillis), open, high, low, close, volume, turnover)
                .limit(withAmounts ? 7 : 5)
                .map(BigDecimal::toPlainString)
                .toList();
    }
}
