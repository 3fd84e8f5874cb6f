package meridian.history.rows;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import meridian.history.read.AccountHistory;
import meridian.history.read.OrderState;
import meridian.history.read.Page;
import meridian.history.sql.Sql;
import meridian.history.sql.SqlCall;
import meridian.history.sql.Upkeep;

/** Times what a web server asks, for the busiest account and for 200 others, and then a user's own SQL. With -Dprune=true it then prunes. */
public final class Read {
    static final AccountHistory.Books BOOKS = new AccountHistory.Books(IntStream.rangeClosed(1, 400).boxed().collect(Collectors.toSet()));
    static final Page PAGE = new Page(0, Long.MAX_VALUE, 0, 50);
    static final AccountHistory.Endings ALL = new AccountHistory.Endings(true, true, true, true);

    interface Question {
        Object ask(AccountHistory history) throws Exception;
    }

    public static void main(String[] arguments) throws Exception {
        try (Sql own = Write.DATABASE.connectToMaintain(); Sql sql = Write.DATABASE.connectToServe()) {
            own.update("analyze");
            List<Integer> accounts = own.list("select account_id from fills group by 1 order by count(*) desc, 1", row -> row.getInt(1));
            own.commit();
            List<Integer> busiest = Collections.nCopies(20, accounts.get(0));
            List<Integer> others = IntStream.range(0, 200).mapToObj(place -> accounts.get((place * 2 + 1) * accounts.size() / 400)).toList();
            for (List<Integer> who : List.of(others, busiest)) {
                System.out.println((who == others ? "others" : "busiest") + ", median and slowest ms: orders " + time(sql, who, history -> history.endedOrders(BOOKS, ALL, PAGE))
                        + "; fills " + time(sql, who, history -> history.fills(BOOKS, null, PAGE))
                        + "; ledger " + time(sql, who, history -> history.ledger(0, Long.MAX_VALUE, PAGE))
                        + "; a tag " + time(sql, who, history -> history.newestWithTag("none", BOOKS)));
            }
            for (int account : List.of(others.get(100), busiest.get(0))) {
                OrderState.Id id = new AccountHistory(sql, account).endedOrders(BOOKS, ALL, PAGE).get(0).id();
                System.out.print("SQL for one order " + time(own, Collections.nCopies(10, account), history -> own.list(
                        "select * from order_events where account_id = " + account + " and session_id = " + id.sessionId() + " and order_ref = " + id.orderRef(), row -> 1)) + "; ");
            }
            sql.commit();
            System.out.println("all events " + once(() -> own.list("select count(*), sum(quantity), count(side) from order_events", row -> row.getLong(1)))
                    + (Boolean.getBoolean("prune") ? "; pruned " + once(() -> Upkeep.pruneOrders(own, Long.MAX_VALUE, Long.MAX_VALUE)) : ""));
        }
    }

    private static String once(SqlCall<?> work) throws Exception {
        long startNanos = System.nanoTime();
        return "%s in %.1f s".formatted(work.call(), (System.nanoTime() - startNanos) / 1e9);
    }

    static String time(Sql sql, List<Integer> accounts, Question question) {
        List<Double> millis = new ArrayList<>();
        try {
            for (int round = 0; round < 2; round++) {
                millis.clear();
                for (int account : accounts) {
                    long startNanos = System.nanoTime();
                    question.ask(new AccountHistory(sql, account, fill -> java.math.BigDecimal.ONE));
                    sql.commit();
                    millis.add((System.nanoTime() - startNanos) / 1e6);
                }
            }
        } catch (Exception e) {
            return e.toString();
        }
        Collections.sort(millis);
        return "%.1f %.1f".formatted(millis.get(millis.size() / 2), millis.get(millis.size() - 1));
    }
}
