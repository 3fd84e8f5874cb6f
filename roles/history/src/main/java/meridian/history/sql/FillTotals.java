package meridian.history.sql;

import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import meridian.history.rows.Rows;
import meridian.history.rows.Table;
import org.agrona.collections.Hashing;

/**
 * Keeps the sums of an order's fills up to a recent one, so that a reader adds only the rest. A total may be old or missing and is still no
 * wrong answer, so the writer keeps nothing in memory, and a release that knows no totals may write too (journal/902).
 */
public final class FillTotals {
    /** Takes an account, a session and an order. A rewind ends a total by taking its last fill away. */
    public static final String TOTAL = """
            from fill_totals t join fills f on f.account_id = t.account_id and f.time_nanos = t.time_nanos and f.execution_id = t.execution_id
                and f.session_id = t.session_id and f.order_ref = t.order_ref
            where t.account_id = ? and t.session_id = ? and t.order_ref = ?""";

    /** Takes the same, and the time and the ID of an execution. Without the sum, a planner would often go through all of the account's later fills. */
    public static final String LATER_FILLS =
            "from fills where account_id + 0 = ? and session_id = ? and order_ref = ? and time_nanos >= ? and execution_id > ?";

    /** One fill in so many has its order added up, so a reader is left with about as many. */
    private static final int SAMPLE = 128;

    private static final int FEWEST_WORTH_A_TOTAL = 32;

    private record Order(long accountId, long sessionId, long orderRef) {}

    private record Total(long timeNanos, long executionId, long quantity, long notional, long fee) {}

    private FillTotals() {}

    /** @param fills have just been inserted */
    static void update(Sql sql, Rows fills) throws SQLException {
        List<String> columns = Table.FILLS.columns();
        int execution = columns.indexOf("execution_id");
        Set<Order> chosen = new HashSet<>();
        for (int row = 0; row < fills.count(); row++) {
            if (Hashing.hash(fills.number(row, execution)) % SAMPLE == 0
                    && fills.number(row, columns.indexOf("open_quantity")) > 0) {
                chosen.add(new Order(
                        fills.number(row, columns.indexOf("account_id")),
                        fills.number(row, columns.indexOf("session_id")),
                        fills.number(row, columns.indexOf("order_ref"))));
            }
        }
        for (Order order : chosen) {
            if (order.orderRef() != 0) {
                addUp(sql, order);
            }
        }
    }

    private static void addUp(Sql sql, Order order) throws SQLException {
        Total earlier = sql
                .list(
                        "select t.time_nanos, t.execution_id, total_quantity, total_notional, total_fee " + TOTAL,
                        row -> new Total(
                                row.getLong(1), row.getLong(2), row.getLong(3), row.getLong(4), row.getLong(5)),
                        order.accountId(),
                        order.sessionId(),
                        order.orderRef())
                .stream()
                .findFirst()
                .orElse(new Total(0, 0, 0, 0, 0));
        sql.update(
                """
                insert into fill_totals
                select account_id, session_id, order_ref, max(time_nanos), max(execution_id),
                    sum(quantity) + ?, sum(coalesce(notional, abs(proceeds))) + ?, sum(fee) + ?
                %s
                group by account_id, session_id, order_ref
                having count(*) >= ? and count(coalesce(notional, base_asset_id)) = count(*)
                on conflict (account_id, session_id, order_ref) do update set
                    time_nanos = excluded.time_nanos, execution_id = excluded.execution_id, total_quantity = excluded.total_quantity,
                    total_notional = excluded.total_notional, total_fee = excluded.total_fee""".formatted(LATER_FILLS),
                earlier.quantity(),
                earlier.notional(),
                earlier.fee(),
                order.accountId(),
                order.sessionId(),
                order.orderRef(),
                earlier.timeNanos(),
                earlier.executionId(),
                FEWEST_WORTH_A_TOTAL);
    }
}
