package meridian.history.sql;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import meridian.history.rows.OrderPacks;
import meridian.history.rows.Table;
import meridian.protocol.Quotes;

/** How PostgreSQL holds fills and orders' events once no way leads back to release 0.5.0. {@code packed.sql} makes it. */
public final class PackedLayout {
    /** The cluster version that must be final. */
    public static final int VERSION = 6;

    static final String FILLS = "stored_fills";
    static final String PACKS = "order_packs";
    static final String EVENT_ROWS = "order_event_rows";

    private PackedLayout() {}

    /** False too for a user who may not read the orders' events, and is to be told so by the database. */
    public static boolean isOf(Sql sql) throws SQLException {
        return sql.mayRead("keyed_order_events") && sql.mayRead("order_events");
    }

    /** Where a table's rows are changed. The orders' events must first have been unpacked. */
    static String storing(Sql sql, Table table) throws SQLException {
        return !isOf(sql)
                ? table.label()
                : table == Table.FILLS ? FILLS : table == Table.ORDER_EVENTS ? EVENT_ROWS : table.label();
    }

    /** Commits. */
    static void adopt(Sql sql) throws SQLException {
        Progress.lock(sql);
        if (!isOf(sql)) {
            try (Statement statement = sql.connection().createStatement()) {
                // The driver cannot split a script that has functions with bodies of several statements.
                statement.execute("do $script$ begin execute $text$" + script("packed.sql") + "$text$; end $script$");
            }
        }
        sql.commit();
    }

    static String script(String name) {
        try (InputStream text = PackedLayout.class.getResourceAsStream("/meridian/history/" + name)) {
            return new String(text.readAllBytes(), StandardCharsets.UTF_8)
                    .replace("@ORDER_REF_STEP@", Long.toString(Quotes.orderRef(0, 1)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static Map<String, Map<String, Integer>> codes(Sql sql) throws SQLException {
        Map<String, Map<String, Integer>> codes = new HashMap<>();
        for (String list : OrderPacks.WORDS) {
            Map<String, Integer> words = new HashMap<>();
            sql.forEach(
                    "select word, code from generate_series(1, 63) as code, pack_word(?, code) as word where word is not null",
                    row -> words.put(row.getString(1), row.getInt(2)),
                    list);
            codes.put(list, words);
        }
        return codes;
    }

    static YearMonth monthOf(long nanos) {
        return YearMonth.from(Instant.EPOCH.plusNanos(nanos).atOffset(ZoneOffset.UTC));
    }

    /** What follows a table's name in that of its partition. */
    static String suffix(YearMonth month) {
        return "_" + month.toString().replace('-', '_');
    }

    /** Makes the month's partitions if they are missing, and commits. It waits for no dump, and not long for a vacuum. */
    static void addMonth(Sql sql, YearMonth month) throws SQLException {
        Progress.lock(sql);
        sql.update("set local lock_timeout = '1500ms'"); // An ordinary autovacuum gives way after a second.
        String name = suffix(month).substring(1);
        String call = "call add_month(cast(? as regclass), ?, ?, ?, ?)";
        sql.update(call, FILLS, name, "time_nanos", startNanos(month), startNanos(month.plusMonths(1)));
        sql.update(call, PACKS, name, "last_nanos", startNanos(month), startNanos(month.plusMonths(1)));
        sql.commit();
    }

    private static long startNanos(YearMonth month) {
        return TimeUnit.DAYS.toNanos(month.atDay(1).toEpochDay());
    }

    /** Turns some packs into rows, for a transaction that holds {@code progress}. */
    static void unpack(Sql sql, String condition, Object... values) throws SQLException {
        sql.update("update order_pruning set singleton = 1");
        sql.update("""
                with gone as (delete from order_packs p where %1$s returning p as pack)
                insert into order_event_rows (%2$s) select %2$s from gone, events_of(pack)""".formatted(condition, String.join(", ", Table.ORDER_EVENTS.columns())), values);
    }

    /** Leaves only rows, and none of an unfinished batch, after a record to which the database is about to be rewound. */
    static void prepareRewind(Sql sql, long after) throws SQLException {
        Parts.dropUnfinished(sql);
        unpack(sql, "through > ?", after);
        sql.update("update order_pruning set through = least(through, ?)", after);
    }

    static void unpackOrder(Sql sql, long accountId, long sessionId, long orderRef, long sequence) throws SQLException {
        long number = Quotes.clientOrderIdOf(orderRef);
        unpack(
                sql,
                "account_id = ? and session_id = ? and block in (?, ?) and through <= (select sequence from progress)"
                        + " and exists (select from events_of(p) where sequence = ?)",
                accountId,
                sessionId,
                number / OrderPacks.ORDERS_PER_BLOCK,
                -number,
                sequence);
    }
}
