package meridian.history.read;

import java.math.BigDecimal;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** One account's entries in the ledger over a period, between its balances before and after. */
public record Statement(int accountId, long fromNanos, long beforeNanos) {
    /** What does not apply is null. A line for a balance has only its kind, asset and balance. */
    public record Line(
            Long timeNanos,
            Long sequence,
            String kind,
            String asset,
            BigDecimal amount,
            BigDecimal balance,
            String instrument,
            Long executionId,
            String reference) {}

    public void forEach(HistoryReader history, Consumer<Line> handler) throws SQLException {
        Map<Integer, Long> balances = new TreeMap<>();
        history.sql.forEach(
                "select asset_id, " + Sums.of("amount")
                        + " from ledger where account_id = ? and time_nanos < ? group by asset_id",
                row -> balances.put(row.getInt(1), Sums.read(row)),
                accountId,
                fromNanos);
        showBalances(history, "BroughtForward", balances, handler);
        history.sql.forEach(
                """
                select * from ledger where account_id = ? and time_nanos >= ? and time_nanos < ?
                order by sequence, kind <> 'Bust', execution_id nulls last, kind desc, asset_id""", row -> handler.accept(entry(history, row, balances)), accountId, fromNanos, beforeNanos);
        showBalances(history, "CarriedForward", balances, handler);
    }

    private static Line entry(HistoryReader history, ResultSet row, Map<Integer, Long> balances) throws SQLException {
        HistoryReader.Asset asset = history.asset(row.getInt("asset_id"));
        long balance = balances.merge(row.getInt("asset_id"), row.getLong("amount"), Long::sum);
        boolean isOfFill = row.getObject("execution_id") != null;
        return new Line(
                row.getLong("time_nanos"),
                row.getLong("sequence"),
                row.getString("kind"),
                asset.symbol(),
                asset.amount(row.getLong("amount")),
                asset.amount(balance),
                isOfFill ? history.instrument(row.getInt("instrument_id")).symbol() : null,
                isOfFill ? row.getLong("execution_id") : null,
                row.getString("reference"));
    }

    private static void showBalances(
            HistoryReader history, String kind, Map<Integer, Long> balances, Consumer<Line> handler) {
        balances.forEach((assetId, balance) -> {
            HistoryReader.Asset asset = history.asset(assetId);
            handler.accept(new Line(null, null, kind, asset.symbol(), null, asset.amount(balance), null, null, null));
        });
    }
}
