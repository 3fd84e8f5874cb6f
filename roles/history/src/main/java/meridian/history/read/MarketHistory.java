package meridian.history.read;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import meridian.history.rows.Candles;
import meridian.history.sql.Sql;
import meridian.protocol.sbe.Side;

/** One book's public past. It reads only {@code trades}, the candles and {@code fundings}, which name no account. */
public record MarketHistory(Sql sql, int instrumentId, boolean hasCandlesOfMarks) {
    public MarketHistory(Sql sql, int instrumentId) {
        this(sql, instrumentId, false);
    }

    /** The same, but each update of the mark stands for a trade in its candles. */
    public MarketHistory withCandlesOfMarks() {
        return new MarketHistory(sql, instrumentId, true);
    }

    public record Trade(long sequence, long timeNanos, long executionId, long price, long quantity, Side makerSide) {}

    /** @param change of the funding index, in millionths of a price unit */
    public record Funding(long timeNanos, long indexPrice, long change) {
        private static final int INDEX_DECIMALS = 6;
        private static final int RATE_DECIMALS = 10;

        /** What a long position paid, as a share of its value. */
        public BigDecimal rate() {
            return BigDecimal.valueOf(change, INDEX_DECIMALS)
                    .divide(BigDecimal.valueOf(indexPrice), RATE_DECIMALS, RoundingMode.HALF_EVEN);
        }
    }

    /** Newest first. */
    public List<Trade> lastTrades(int limit) throws SQLException {
        return sql.list(
                "select time_nanos, execution_id, price, quantity, maker_side, sequence from trades where instrument_id = ? order by execution_id desc limit ?",
                row -> new Trade(
                        row.getLong(6),
                        row.getLong(1),
                        row.getLong(2),
                        row.getLong(3),
                        row.getLong(4),
                        Side.valueOf(row.getString(5))),
                instrumentId,
                limit);
    }

    public List<Funding> fundings(long fromNanos, long beforeNanos, int limit, boolean oldestFirst)
            throws SQLException {
        return sql.list(
                "select time_nanos, index_price, change from fundings where instrument_id = ? and time_nanos >= ? and time_nanos < ? order by sequence "
                        + (oldestFirst ? "asc" : "desc") + " limit ?",
                row -> new Funding(row.getLong(1), row.getLong(2), row.getLong(3)),
                instrumentId,
                fromNanos,
                beforeNanos,
                limit);
    }

    /** The start of the first or the last minute of the range that had a trade. */
    public Optional<Long> tradedMinute(long fromNanos, long beforeNanos, boolean first) throws SQLException {
        return sql
                .list(
                        "select time_nanos from " + candleTable()
                                + " where instrument_id = ? and time_nanos >= ? and time_nanos < ? order by time_nanos "
                                + (first ? "asc" : "desc") + " limit 1",
                        row -> row.getLong(1),
                        instrumentId,
                        fromNanos,
                        beforeNanos)
                .stream()
                .findFirst();
    }

    /** Joins the minutes of each period, and returns the periods that had a trade by their starts. */
    public NavigableMap<Long, Candles.Candle> candles(
            long fromNanos, long beforeNanos, Function<Long, Long> startOfPeriod) throws SQLException {
        NavigableMap<Long, Candles.Candle> periods = new TreeMap<>();
        sql.forEach(
                "select * from " + candleTable()
                        + " where instrument_id = ? and time_nanos >= ? and time_nanos < ? order by time_nanos",
                row -> periods.merge(
                        startOfPeriod.apply(row.getLong("time_nanos")), candle(row), Candles.Candle::followedBy),
                instrumentId,
                fromNanos,
                beforeNanos);
        return periods;
    }

    private String candleTable() {
        return hasCandlesOfMarks ? "mark_candles" : "candles";
    }

    private Candles.Candle candle(ResultSet row) throws SQLException {
        return new Candles.Candle(
                row.getLong("sequence"),
                row.getLong("time_nanos"),
                instrumentId,
                row.getLong("open"),
                row.getLong("high"),
                row.getLong("low"),
                row.getLong("close"),
                row.getLong("volume"),
                row.getBigDecimal("turnover"),
                row.getLong("trades"));
    }
}
