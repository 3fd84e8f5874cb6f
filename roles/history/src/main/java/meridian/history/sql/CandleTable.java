package meridian.history.sql;

import java.sql.SQLException;
import java.util.List;
import meridian.history.rows.Batch;
import meridian.history.rows.Candles;

/** The tables whose rows change, since a minute spans many batches. */
final class CandleTable {
    private static final String MERGE = """
            insert into %s as candles (sequence, time_nanos, instrument_id, open, high, low, close, volume, turnover, trades)
            values (?, ?, ?, ?, ?, ?, ?, ?, ?, ?)
            on conflict (instrument_id, time_nanos) do update set
                sequence = excluded.sequence,
                high = case when excluded.high > candles.high then excluded.high else candles.high end,
                low = case when excluded.low < candles.low then excluded.low else candles.low end,
                close = excluded.close,
                volume = candles.volume + excluded.volume,
                turnover = candles.turnover + excluded.turnover,
                trades = candles.trades + excluded.trades""";

    private CandleTable() {}

    static void merge(Sql sql, Batch batch) throws SQLException {
        merge(sql, "candles", batch.candles());
        merge(sql, "mark_candles", batch.marks());
    }

    private static void merge(Sql sql, String table, Candles candles) throws SQLException {
        sql.updateForEach(MERGE.formatted(table), candles.all().stream().map(candle -> new Object[] {
            candle.sequence(),
            candle.minuteNanos(),
            candle.instrumentId(),
            candle.open(),
            candle.high(),
            candle.low(),
            candle.close(),
            candle.volume(),
            candle.turnover(),
            candle.trades()
        }));
    }

    /** Makes the candles that had trades after a record again, from the fills that are left. Such minutes of marks are lost. */
    static void rebuildAfter(Sql sql, long sequence) throws SQLException {
        sql.update("delete from mark_candles where sequence > ?", sequence);
        List<Long> firstMinute = sql.list(
                "select time_nanos from candles where sequence > ? order by time_nanos limit 1",
                row -> row.getLong(1),
                sequence);
        if (firstMinute.isEmpty()) {
            return;
        }
        Candles candles = new Candles();
        sql.forEach(
                """
                select t.sequence, t.time_nanos, t.instrument_id, t.price, t.quantity, a.decimals - i.price_decimals - i.quantity_decimals
                from trades t
                join instruments i on i.instrument_id = t.instrument_id
                join assets a on a.asset_id = i.quote_asset_id
                where t.time_nanos >= ?
                order by t.execution_id""",
                row -> candles.onTrade(
                        row.getLong(1), row.getLong(2), row.getInt(3), row.getLong(4), row.getLong(5), row.getInt(6)),
                firstMinute.get(0));
        sql.update("delete from candles where time_nanos >= ?", firstMinute.get(0));
        merge(sql, "candles", candles);
    }
}
