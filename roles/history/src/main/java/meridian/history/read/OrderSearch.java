package meridian.history.read;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import meridian.history.rows.OrderPacks;
import meridian.history.sql.PackedLayout;
import meridian.history.sql.Sql;
import meridian.protocol.Quotes;

/** Finds one account's order events by an index, whether they are rows or in packs. A condition on an event alone would open every pack. */
final class OrderSearch {
    private record Tagged(long sequence, OrderState.Id order) {}

    private static final int MOST_ATTACHED_STOPS = 4;

    private final Sql sql;
    private final int accountId;
    private final boolean isPacked;

    OrderSearch(Sql sql, int accountId) throws SQLException {
        this.sql = sql;
        this.accountId = accountId;
        isPacked = PackedLayout.isOf(sql);
    }

    /** Goes after {@code from}, and takes the account, the session and the order. */
    String eventsOfOrder() {
        return isPacked
                ? "events_of_order(?, ?, ?)"
                : "order_events where account_id = ? and session_id = ? and order_ref = ?";
    }

    /** Goes after {@code from}, and finds an event that comes once in an order's life, for the order in another table's row. */
    String event(String event, String row) {
        return event(event, row, row + ".order_ref");
    }

    /** Is 1 if an order has claimed the stop in that row, and otherwise 0. Only other stops that were accepted can come between the two. */
    String wasClaimed(String row) {
        String claimed = "0";
        for (int later = MOST_ATTACHED_STOPS; later >= 1; later--) {
            String next = event("Accepted", row, "(%s.order_ref + %d)".formatted(row, later));
            claimed =
                    "case (select min(reduce_only) from %s and time_nanos <= %s.time_nanos) when 0 then 1 when 1 then %s else 0 end"
                            .formatted(next, row, claimed);
        }
        return claimed;
    }

    private String event(String event, String row, String orderRef) {
        String number = orderRef + " % " + Quotes.orderRef(0, 1);
        return table() + " where " + sameOrder(row, orderRef) + " and event = '" + event + "'"
                + ifPacked(" and pack_block = %1$s / %2$s and pack_low <= %1$s %% %2$s and pack_high >= %1$s %% %2$s"
                        .formatted(number, OrderPacks.ORDERS_PER_BLOCK));
    }

    /** The same for the events that gave the order new tags, which are never packed. */
    String newTags(String row) {
        return rowsWhere() + sameOrder(row, row + ".order_ref") + " and event = 'Replaced' and tag is not null";
    }

    /** Goes after {@code from}, and takes {@link #valuesForCancels}. */
    String cancels() {
        return table() + " where account_id = ? and time_nanos between ? and ? and event = 'Cancelled'"
                + ifPacked(" and pack_cancels > 0 and pack_first_nanos <= ? and pack_last_nanos between ? and ?");
    }

    List<Object> valuesForCancels(long fromNanos, long throughNanos) {
        long latestNanos = Math.min(throughNanos, Long.MAX_VALUE - OrderPacks.LONGEST_NANOS) + OrderPacks.LONGEST_NANOS;
        return isPacked
                ? List.of(accountId, fromNanos, throughNanos, throughNanos, fromNanos, latestNanos)
                : List.of(accountId, fromNanos, throughNanos);
    }

    /** A time that has about so many of the account's cancels between it and the given one, or 0. */
    long timeOfCancel(long throughNanos, int newer) throws SQLException {
        long ofRows = numberOrZero(
                "select time_nanos from " + rowsWhere()
                        + "event = 'Cancelled' and account_id = ? and time_nanos <= ? order by time_nanos desc limit 1 offset ?",
                accountId,
                throughNanos,
                newer);
        return !isPacked ? ofRows : Math.max(ofRows, numberOrZero("""
                        select last_nanos from (
                            select last_nanos, sum(cancels) over (order by last_nanos desc rows unbounded preceding) - cancels as newer
                            from order_pack_keys where account_id = ? and cancels > 0 and last_nanos <= ?) as packs
                        where newer >= ? limit 1""", accountId, throughNanos, newer));
    }

    /** The number of the record that accepted the session's newest order, or 0. */
    long newestAcceptance(int sessionId) throws SQLException {
        String newest = "account_id = ? and session_id = ? and event = 'Accepted' %s order by order_ref desc limit 1";
        long ofRows = numberOrZero("select sequence from " + rowsWhere() + newest.formatted(""), accountId, sessionId);
        String inBlock =
                "select sequence from keyed_order_events where " + newest.formatted("and is_packed and pack_block = ?");
        for (long block = Long.MAX_VALUE; isPacked; ) {
            List<Long> earlier = sql.list(
                    "select block from order_pack_keys where account_id = ? and session_id = ? and block >= 0 and block < ? order by block desc limit 1",
                    row -> row.getLong(1),
                    accountId,
                    sessionId,
                    block);
            if (earlier.isEmpty()) {
                break;
            }
            block = earlier.get(0);
            long ofPacks = numberOrZero(inBlock, accountId, sessionId, block);
            if (ofPacks > 0) {
                return Math.max(ofRows, ofPacks);
            }
        }
        return ofRows;
    }

    /** @param books a condition on the order's acceptance */
    Optional<OrderState.Id> newestWithTag(String tag, String books) throws SQLException {
        String newest =
                "select sequence, session_id, order_ref from %s t where %s and tag = ? and (select count(*) from "
                        + event("Accepted", "t").replace("%", "%%") + " and " + books
                        + ") > 0 order by sequence desc limit 1";
        Sql.RowReader<Tagged> reader =
                row -> new Tagged(row.getLong(1), new OrderState.Id(row.getInt(2), row.getLong(3)));
        List<Tagged> found = new ArrayList<>(sql.list(
                newest.formatted(table(), ifPacked("not is_packed and ") + "account_id = ?"), reader, accountId, tag));
        if (isPacked) {
            sql.update("set local enable_bitmapscan = on"); // The tags' index has no other kind of scan.
            found.addAll(sql.list(
                    newest.formatted(table(), "is_packed and account_id + 0 = ? and pack_tag_keys @> array[?]"),
                    reader,
                    accountId,
                    OrderPacks.tagKey(accountId, tag),
                    tag));
            sql.update("set local enable_bitmapscan to default");
        }
        return found.stream().max(Comparator.comparingLong(Tagged::sequence)).map(Tagged::order);
    }

    long numberOrZero(String select, Object... values) throws SQLException {
        return sql.list(select, row -> row.getLong(1), values).stream()
                .findFirst()
                .orElse(0L);
    }

    private static String sameOrder(String row, String orderRef) {
        return "account_id = %1$s.account_id and session_id = %1$s.session_id and order_ref = %2$s"
                .formatted(row, orderRef);
    }

    private String rowsWhere() {
        return table() + " where " + ifPacked("not is_packed and ");
    }

    private String table() {
        return isPacked ? "keyed_order_events" : "order_events";
    }

    private String ifPacked(String condition) {
        return isPacked ? condition : "";
    }
}
