import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import meridian.history.read.AccountHistory;
import meridian.history.read.Page;
import meridian.history.sql.Database;
import meridian.history.sql.Sql;
import meridian.platform.config.DatabaseFile;

/** Times the web API's pages of 50 rows, as the database's user "web", for the busiest account and for 29 others. */
public final class AccountPages {
    private interface Read {
        List<?> of(AccountHistory history) throws SQLException;
    }

    public static void main(String[] arguments) throws SQLException {
        Sql sql = Database.of(new DatabaseFile.Server("127.0.0.1", 5439, "postgres", "web", "", Optional.empty())).connectToServe();
        int[] accounts = Arrays.stream(arguments[0].split(",")).mapToInt(Integer::parseInt).toArray();
        var books = new AccountHistory.Books(Set.copyOf(Arrays.stream(arguments[1].split(",")).map(Integer::valueOf).toList()));
        var oneBook = new AccountHistory.Books(Set.of(Integer.valueOf(arguments[1].split(",")[20])));
        Page page = new Page(0, Long.MAX_VALUE, 0, 50);
        for (int round = 0; round < 2; round++) {
            time(sql, accounts, "fills", history -> history.fills(books, null, page));
            time(sql, accounts, "fills of one book", history -> history.fills(oneBook, null, page));
            time(sql, accounts, "filled orders", history -> history.endedOrders(books, new AccountHistory.Endings(true, false, true, true), page));
            time(sql, accounts, "ended orders", history -> history.endedOrders(books, new AccountHistory.Endings(true, true, true, true), page));
            time(sql, accounts, "ended, of one book", history -> history.endedOrders(oneBook, new AccountHistory.Endings(true, true, true, true), page));
            time(sql, accounts, "ledger", history -> history.ledger(0, Long.MAX_VALUE, page));
        }
    }

    private static void time(Sql sql, int[] accounts, String what, Read read) throws SQLException {
        double[] millis = new double[accounts.length];
        for (int index = 0; index < accounts.length; index++) {
            long startNanos = System.nanoTime();
            read.of(new AccountHistory(sql, accounts[index]));
            sql.commit();
            millis[index] = (System.nanoTime() - startNanos) / 1e6;
        }
        Arrays.sort(millis, 1, millis.length);
        System.out.printf("%-20s busiest %7.1f ms; others: median %6.1f, longest %7.1f%n", what, millis[0], millis[millis.length / 2], millis[millis.length - 1]);
    }
}
