package meridian.history.read;

import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/**
 * Both sides of one execution, in atoms and the book's units.
 *
 * @param markPrice of all that the mark was in that minute, the nearest to the price. Is 0 if that is not known
 */
public record Execution(
        long id,
        int instrumentId,
        long price,
        long quantity,
        long notional,
        long markPrice,
        Party buyer,
        Party seller) {
    public record Party(int accountId, long fee) {}

    private record Row(int instrumentId, long price, long quantity, long notional, long timeNanos, Party party) {}

    /** Empty unless that record has made it between two accounts, under cluster version 5 or later, and other than by a bust. */
    public static Optional<Execution> find(HistoryReader history, long sequence, long id) throws SQLException {
        List<Row> sides = history.sql.list(
                """
                select instrument_id, price, quantity, notional, time_nanos, account_id, fee from fills
                where sequence = ? and execution_id = ? and notional is not null and liquidity <> 'Bust'
                order by side""",
                row -> new Row(
                        row.getInt("instrument_id"),
                        row.getLong("price"),
                        row.getLong("quantity"),
                        row.getLong("notional"),
                        row.getLong("time_nanos"),
                        new Party(row.getInt("account_id"), row.getLong("fee"))),
                sequence,
                id);
        if (sides.size() != 2) {
            return Optional.empty();
        }
        Row buy = sides.get(0);
        return Optional.of(new Execution(
                id,
                buy.instrumentId,
                buy.price,
                buy.quantity,
                buy.notional,
                markNear(history, buy),
                buy.party,
                sides.get(1).party));
    }

    private static long markNear(HistoryReader history, Row fill) throws SQLException {
        List<Long> marks = history.sql.list(
                "select low, high from mark_candles where instrument_id = ? and time_nanos <= ? order by time_nanos desc limit 1",
                row -> Math.max(row.getLong("low"), Math.min(row.getLong("high"), fill.price)),
                fill.instrumentId,
                fill.timeNanos);
        return marks.isEmpty() ? 0 : marks.get(0);
    }
}
