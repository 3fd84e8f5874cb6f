package meridian.history.sql;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;
import meridian.history.rows.Batch;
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
    public static final String LATER_FILLS = laterFills("?", "?");

    /** One fill in so many has its order added up, so a reader is left with about as many. */
    private static final int SAMPLE = 128;

    private static final int FEWEST_WORTH_A_TOTAL = 32;

    /** Takes an account, a session and an order, twice. */
    private static final String ADD_UP = """
            with earlier as (
                select t.time_nanos as from_nanos, t.execution_id as after_id, total_quantity, total_notional, total_fee %s)
            insert into fill_totals
            select account_id, session_id, order_ref, max(time_nanos), max(execution_id),
                sum(quantity) + %s, sum(coalesce(notional, abs(proceeds))) + %s, sum(fee) + %s
            %s
            group by account_id, session_id, order_ref
            having count(*) >= %d and count(coalesce(notional, base_asset_id)) = count(*)
            on conflict (account_id, session_id, order_ref) do update set
                time_nanos = excluded.time_nanos, execution_id = excluded.execution_id, total_quantity = excluded.total_quantity,
                total_notional = excluded.total_notional, total_fee = excluded.total_fee""".formatted(
                    TOTAL,
                    earlier("total_quantity"),
                    earlier("total_notional"),
                    earlier("total_fee"),
                    laterFills(earlier("from_nanos"), earlier("after_id")),
                    FEWEST_WORTH_A_TOTAL);

    private static final int EXECUTION = Table.FILLS.columns().indexOf("execution_id");
    private static final int OPEN_QUANTITY = Table.FILLS.columns().indexOf("open_quantity");
    private static final int EVENT = Table.ORDER_EVENTS.columns().indexOf("event");

    private record Order(long accountId, long sessionId, long orderRef) {
        Object[] twice() {
            return new Object[] {accountId, sessionId, orderRef, accountId, sessionId, orderRef};
        }
    }

    /** With the number of their fills in the batch. */
    private final Map<Order, Integer> chosen = new HashMap<>();

    /** Chooses the orders to add up. Most are takers that the batch has whole, and need no question to show that they have few fills. */
    FillTotals(Batch batch) {
        Rows fills = batch.tables().get(Table.FILLS);
        IntFunction<Order> ofFill = orders(Table.FILLS, fills);
        for (int row = 0; fills != null && row < fills.count(); row++) {
            if (Hashing.hash(fills.number(row, EXECUTION)) % SAMPLE == 0 && fills.number(row, OPEN_QUANTITY) > 0) {
                chosen.put(ofFill.apply(row), 0);
            }
        }
        chosen.keySet().removeIf(order -> order.orderRef() == 0);
        for (int row = 0; !chosen.isEmpty() && row < fills.count(); row++) {
            chosen.computeIfPresent(ofFill.apply(row), (order, count) -> count + 1);
        }
        Rows events = batch.tables().get(Table.ORDER_EVENTS);
        IntFunction<Order> ofEvent = orders(Table.ORDER_EVENTS, events);
        for (int row = 0; !chosen.isEmpty() && events != null && row < events.count(); row++) {
            Order order = ofEvent.apply(row);
            if (chosen.getOrDefault(order, FEWEST_WORTH_A_TOTAL) < FEWEST_WORTH_A_TOTAL
                    && events.text(row, EVENT).equals("Accepted")) {
                chosen.remove(order);
            }
        }
    }

    /** For when the batch's fills have been inserted. */
    void update(Sql sql) throws SQLException {
        sql.updateForEach(ADD_UP, chosen.keySet().stream().map(Order::twice));
    }

    private static IntFunction<Order> orders(Table table, Rows rows) {
        int account = table.columns().indexOf("account_id");
        int session = table.columns().indexOf("session_id");
        int orderRef = table.columns().indexOf("order_ref");
        return row -> new Order(rows.number(row, account), rows.number(row, session), rows.number(row, orderRef));
    }

    private static String laterFills(String fromNanos, String afterExecution) {
        return "from fills where account_id + 0 = ? and session_id = ? and order_ref = ? and time_nanos >= %s and execution_id > %s"
                .formatted(fromNanos, afterExecution);
    }

    private static String earlier(String column) {
        return "coalesce((select " + column + " from earlier), 0)";
    }
}
