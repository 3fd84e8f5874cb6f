package meridian.history.read;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Optional;
import java.util.function.Consumer;
import meridian.history.read.AccountHistory.Fill;
import meridian.history.sql.FillTotals;
import meridian.history.sql.Sql;

/** One order's fills, for adding up. Those that the writer has added up already come as one. */
record OrderFills(Sql sql, int accountId, OrderState.Id id) {
    void forEach(long acceptedNanos, Consumer<Fill> handler) throws SQLException {
        // In a roll, the history node may not yet have made the table, or the index by order.
        boolean isMigrated = sql.mayRead("fill_totals");
        Optional<Fill> total = isMigrated ? total() : Optional.empty();
        total.ifPresent(handler);
        sql.forEach(
                "select * " + FillTotals.LATER_FILLS + (isMigrated ? "" : " and account_id = " + accountId),
                row -> handler.accept(AccountHistory.fill(row, "")),
                accountId,
                id.sessionId(),
                id.orderRef(),
                total.map(Fill::timeNanos).orElse(acceptedNanos),
                total.map(Fill::executionId).orElse(0L));
    }

    private Optional<Fill> total() throws SQLException {
        return sql
                .list(
                        "select f.*, total_quantity, total_notional, total_fee " + FillTotals.TOTAL,
                        OrderFills::asOne,
                        accountId,
                        id.sessionId(),
                        id.orderRef())
                .stream()
                .findFirst();
    }

    private static Fill asOne(ResultSet row) throws SQLException {
        Fill last = AccountHistory.fill(row, "");
        return new Fill(
                last.sequence(),
                last.timeNanos(),
                last.executionId(),
                last.order(),
                last.tag(),
                last.instrumentId(),
                last.side(),
                last.liquidity(),
                last.price(),
                row.getLong("total_quantity"),
                last.openQuantity(),
                row.getLong("total_fee"),
                0,
                row.getLong("total_notional"));
    }
}
