package meridian.history.read;

import java.math.BigDecimal;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.function.Consumer;

/**
 * A search for one account's fills, newest first.
 *
 * @param instrumentId 0 for all
 * @param before where the page before ended
 */
public record Fills(int accountId, int instrumentId, long fromNanos, Place before, long limit) {
    /** A place among an account's fills. One with execution 0 lies before all fills of its time. */
    public record Place(long timeNanos, long executionId) {}

    public record Fill(
            Place place,
            long sequence,
            int sessionId,
            long orderRef,
            String instrument,
            String side,
            String liquidity,
            BigDecimal price,
            BigDecimal quantity,
            String quoteAsset,
            BigDecimal proceeds,
            BigDecimal funding,
            BigDecimal fee) {}

    public void forEach(HistoryReader history, Consumer<Fill> handler) throws SQLException {
        history.sql.forEach(
                """
                select * from fills
                where account_id = ? and time_nanos >= ? and (time_nanos, execution_id) < (?, ?) and (? = 0 or instrument_id = ?)
                order by time_nanos desc, execution_id desc
                limit ?""",
                row -> handler.accept(read(history, row)),
                accountId,
                fromNanos,
                before.timeNanos(),
                before.executionId(),
                instrumentId,
                instrumentId,
                limit);
    }

    static Fill read(HistoryReader history, ResultSet row) throws SQLException {
        HistoryReader.Instrument instrument = history.instrument(row.getInt("instrument_id"));
        HistoryReader.Asset quote = history.asset(row.getInt("quote_asset_id"));
        return new Fill(
                new Place(row.getLong("time_nanos"), row.getLong("execution_id")),
                row.getLong("sequence"),
                row.getInt("session_id"),
                row.getLong("order_ref"),
                instrument.symbol(),
                row.getString("side"),
                row.getString("liquidity"),
                BigDecimal.valueOf(row.getLong("price"), instrument.priceDecimals()),
                BigDecimal.valueOf(row.getLong("quantity"), instrument.quantityDecimals()),
                quote.symbol(),
                quote.amount(row.getLong("proceeds")),
                quote.amount(row.getLong("funding")),
                quote.amount(row.getLong("fee")));
    }
}
