import java.sql.SQLException;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import meridian.history.read.AccountHistory;
import meridian.history.read.Page;
import meridian.history.sql.Database;
import meridian.history.sql.Sql;
import meridian.platform.config.DatabaseFile;

/** A maker's 400 orders share so many fills, and are then cancelled. Times the migration from 0.5.0, and a page of 50 of them before and after. */
public final class OrderPages {
    private static final int ORDERS = 400;

    /** What the writer leaves beyond an order's total, on average. */
    private static final int NOT_ADDED_UP = 128 * ORDERS;

    public static void main(String[] arguments) throws SQLException {
        Database database = Database.of(new DatabaseFile.Server("127.0.0.1", 5439, "postgres", "postgres", "", Optional.empty()), 3_600);
        for (long fills : Arrays.stream(arguments).mapToLong(Long::parseLong).toArray()) {
            run(database, "drop schema public cascade; create schema public");
            database.migrate();
            run(database, "drop table fill_totals; drop index fills_by_order, last_fills_by_account; delete from flyway_schema_history where version = '7';"
                    + " insert into progress values (1, 1, 0, 0, 0, 0, null)");
            write(database, """
                    insert into order_events (sequence, time_nanos, account_id, session_id, order_ref, quantity, price, instrument_id, event, side, order_type, time_in_force, cancel_reason)
                    select time, time, 1, 1, ref, quantity, 7, 1, event, 'Buy', 'Limit', 'PostOnly', 'Requested'
                    from generate_series(1, %d) ref, (values (0, 'Accepted', 1000000000), (1000000000, 'Cancelled', 1)) as e(time, event, quantity)""".formatted(ORDERS));
            long older = Math.max(0, fills - NOT_ADDED_UP);
            addFills(database, 1, older);
            long startNanos = System.nanoTime();
            database.migrate();
            long migrationMillis = (System.nanoTime() - startNanos) / 1_000_000;
            addFills(database, older + 1, fills);
            run(database, "analyze");
            String now = pageMillis(database);
            run(database, "drop table fill_totals");
            String withoutTotals = pageMillis(database);
            long withIndexes = writingMillis(database);
            run(database, "drop index fills_by_order, last_fills_by_account");
            System.out.printf("200,000 more fills take %d ms with the indexes, and %d ms without%n", withIndexes, writingMillis(database));
            System.out.printf("%,d fills: migration %d ms; a page %s; without totals %s; without indexes either %s%n", fills, migrationMillis, now, withoutTotals, pageMillis(database));
        }
    }

    /** Of 5,000 other accounts. Every second one is a maker's, and the others end their orders. */
    private static long writingMillis(Database database) throws SQLException {
        long startNanos = System.nanoTime();
        write(database, "insert into fills select n, n, n, 2 + n % 5000, 2 + n % 5000, n, 7, 1, n % 2, -7, 0, 1, 1, 2, 1, 1, 'Buy',"
                + " case when n % 2 = 1 then 'Maker' else 'Taker' end, 7 from generate_series(" + startNanos + ", " + (startNanos + 199_999) + ") n order by n % 5000, n");
        return (System.nanoTime() - startNanos) / 1_000_000;
    }

    private static void addFills(Database database, long from, long through) throws SQLException {
        write(database, "insert into fills select n, n, n, 1, 1, 1 + n %% %d, 7, 1, 1, -7, 0, 1, 1, 2, 1, 1, 'Buy', 'Maker', 7 from generate_series(%d, %d) n".formatted(ORDERS, from, through));
    }

    private static void write(Database database, String insertion) throws SQLException {
        run(database, "update progress set singleton = 1; " + insertion);
    }

    private static void run(Database database, String statements) throws SQLException {
        try (Sql sql = database.connectToMaintain()) {
            sql.update(statements);
            sql.commit();
        }
    }

    private static String pageMillis(Database database) {
        long[] millis = new long[7];
        try (Sql sql = database.connectToServe()) {
            for (int round = 0; round < millis.length; round++) {
                long startNanos = System.nanoTime();
                new AccountHistory(sql, 1).endedOrders(new AccountHistory.Books(Set.of(1)), new AccountHistory.Endings(true, true, true, true), new Page(0, Long.MAX_VALUE, 0, 50));
                sql.commit();
                millis[round] = (System.nanoTime() - startNanos) / 1_000_000;
            }
        } catch (SQLException e) {
            return "timed out";
        }
        Arrays.sort(millis);
        return "%d ms (%d to %d)".formatted(millis[3], millis[0], millis[6]);
    }
}
