package meridian.history.read;

import java.math.BigDecimal;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import meridian.history.sql.Sql;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.Liquidity;
import meridian.protocol.sbe.OrderType;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import meridian.protocol.sbe.TriggerKind;
import meridian.protocol.sbe.TriggerSource;

/**
 * One account's orders, fills and ledger, a page at a time and in the venue's integers. Every statement names the account.
 *
 * @param valuation what a fill adds to its order's value. Rounding that takes the book's decimals, which a web server may not read here
 */
public record AccountHistory(Sql sql, int accountId, Function<Fill, BigDecimal> valuation) {
    private static final int LARGEST_SLICE = 8_192;
    private static final long LONGEST_SEARCH_NANOS = TimeUnit.SECONDS.toNanos(5);

    /**
     * An order's events as they happened. Within one record it is accepted or amended, then released, then reduced by the venue, each time to
     * a smaller quantity, and then cancelled. So the rows say their own order, wherever and by whichever release they have been stored.
     */
    private static final String IN_ORDER = """
            sequence, event <> 'Accepted', event = 'Cancelled', trigger_price is null, event <> 'Triggered', quantity desc""";

    /** Its orders' values are in atoms, and leave out fills from before cluster version 5. */
    public AccountHistory(Sql sql, int accountId) {
        this(sql, accountId, fill -> BigDecimal.valueOf(Objects.requireNonNullElse(fill.notional(), 0L)));
    }

    @FunctionalInterface
    private interface Period<T> {
        List<T> newestFirst(long fromNanos, long throughNanos) throws SQLException;
    }

    public record Books(Set<Integer> instrumentIds) {
        /** No instrument has the ID 0, which keeps the list from being empty. */
        private String condition() {
            return instrumentIds.stream()
                    .sorted()
                    .map(id -> ", " + id)
                    .collect(Collectors.joining("", "instrument_id in (0", ")"));
        }
    }

    /** Which ended orders are wanted: by how they ended, by whether they began with a trigger, and by when they were placed. */
    public record Endings(
            boolean filled,
            boolean cancelled,
            boolean plain,
            boolean stops,
            long placedFromNanos,
            long placedThroughNanos) {
        public Endings(boolean filled, boolean cancelled, boolean plain, boolean stops) {
            this(filled, cancelled, plain, stops, 0, Long.MAX_VALUE);
        }

        public Endings placedWithin(long fromNanos, long throughNanos) {
            return new Endings(filled, cancelled, plain, stops, fromNanos, throughNanos);
        }
    }

    /**
     * @param order both numbers are 0 if the venue made it
     * @param notional null for a fill from before cluster version 5
     */
    public record Fill(
            long sequence,
            long timeNanos,
            long executionId,
            OrderState.Id order,
            String tag,
            int instrumentId,
            Side side,
            Liquidity liquidity,
            long price,
            long quantity,
            long openQuantity,
            long fee,
            long proceeds,
            Long notional) {}

    /** @param funding what the account paid with the fill */
    public record Settled(Fill fill, long funding) {}

    /** Instrument and execution are 0 for a transfer. */
    public record Entry(
            long sequence, long timeNanos, String kind, int assetId, long amount, int instrumentId, long executionId) {}

    /** By the time at which they ended. An order whose acceptance the history lacks is left out, and so is a stop that was sent for an order which was rejected. */
    public List<OrderState> endedOrders(Books books, Endings wanted, Page page) throws SQLException {
        long startNanos = System.nanoTime();
        OrderSearch search = search();
        // The inner limit has the endings sorted first, so that only those up to a full page are looked up.
        String ended = """
                select * from (
                    select time_nanos, account_id, session_id, order_ref, 0 as parent_ended from fills
                    where ? and account_id = ? and time_nanos between ? and ? and open_quantity = 0 and %1$s
                    union all
                    select time_nanos, account_id, session_id, order_ref, case when cancel_reason = 'ParentEnded' then 1 else 0 end from %2$s and ?
                    order by 1 desc, 3 desc, 4 desc limit 9223372036854775807) as e
                where (
                    select count(*) from %3$s and %1$s and time_nanos between ? and ?
                        and case when trigger_kind is null then ? else ? or (? and (select count(*) from %4$s) > 0) end) > 0
                    and case when parent_ended = 0 then 1 else %5$s end > 0
                order by 1 desc, 3 desc, 4 desc limit ?""".formatted(
                        books.condition(),
                        search.cancels(),
                        search.event("Accepted", "e"),
                        search.event("Triggered", "e"),
                        search.wasClaimed("e"));
        List<OrderState.Id> ids = inSlices(page, "fills where open_quantity = 0 and", (from, through) -> {
            List<Object> values = new ArrayList<>(List.of(wanted.filled(), accountId, from, through));
            values.addAll(search.valuesForCancels(from, through));
            values.addAll(List.of(
                    wanted.cancelled(),
                    wanted.placedFromNanos(),
                    wanted.placedThroughNanos(),
                    wanted.plain(),
                    wanted.stops(),
                    wanted.plain(),
                    page.skipped() + page.limit()));
            return sql.list(ended, AccountHistory::orderId, values.toArray());
        });
        List<OrderState> orders = new ArrayList<>();
        for (OrderState.Id id : ids) {
            requireTimeLeft(startNanos);
            orders.add(order(id).orElseThrow());
        }
        return orders;
    }

    public Optional<OrderState> order(OrderState.Id id) throws SQLException {
        var found = new Sql.RowHandler() {
            private OrderState order;
            private boolean neverTraded;

            @Override
            public void onRow(ResultSet row) throws SQLException {
                if (row.getString("event").equals("Accepted")) {
                    order = accepted(id, row);
                } else if (order != null) {
                    neverTraded = apply(row, order);
                }
            }
        };
        sql.forEach(
                "select * from " + search().eventsOfOrder() + " order by " + IN_ORDER,
                found,
                accountId,
                id.sessionId(),
                id.orderRef());
        if (found.order != null && !found.neverTraded) {
            new OrderFills(sql, accountId, id)
                    .forEach(found.order.acceptedNanos(), fill -> found.order.onFilled(fill, valuation.apply(fill)));
        }
        return Optional.ofNullable(found.order);
    }

    /** With the terms that it had when it was accepted, and none of its later events. */
    public Optional<OrderState> asPlaced(OrderState.Id id) throws SQLException {
        return sql
                .list(
                        "select * from (select * from " + search().eventsOfOrder() + ") as e where event = 'Accepted'",
                        row -> accepted(id, row),
                        accountId,
                        id.sessionId(),
                        id.orderRef())
                .stream()
                .findFirst();
    }

    /** 0 if the history lacks it. */
    public long acceptedNanos(OrderState.Id id) throws SQLException {
        return ofAcceptance("time_nanos", id);
    }

    /** The number of the record that accepted each, or 0 if the history lacks that. */
    public Map<OrderState.Id, Long> acceptances(List<OrderState.Id> orders) throws SQLException {
        Map<OrderState.Id, Long> records = new HashMap<>();
        for (OrderState.Id id : orders) {
            records.put(id, ofAcceptance("sequence", id));
        }
        return records;
    }

    private long ofAcceptance(String column, OrderState.Id id) throws SQLException {
        OrderSearch search = search();
        return search.numberOrZero(
                "select (select %s from %s limit 1) from (select ? as account_id, ? as session_id, ? as order_ref) as o"
                        .formatted(column, search.event("Accepted", "o")),
                accountId,
                id.sessionId(),
                id.orderRef());
    }

    /** The number of the record that accepted the session's newest order, or 0. */
    public long newestAcceptance(int sessionId) throws SQLException {
        return search().newestAcceptance(sessionId);
    }

    public Optional<OrderState.Id> newestWithTag(String tag, Books books) throws SQLException {
        return search().newestWithTag(tag, books.condition());
    }

    /**
     * Each has the tag that its order had at the time.
     *
     * @param order null for all
     */
    public List<Fill> fills(Books books, OrderState.Id order, Page page) throws SQLException {
        return sql.list(
                """
                select *, coalesce(
                    (select tag from %s and sequence <= f.sequence order by sequence desc limit 1), (select tag from %s limit 1)) as tag
                from fills f
                where account_id = ? and time_nanos between ? and ? and %s %s
                order by time_nanos desc, execution_id desc limit ? offset ?""".formatted(
                        search().newTags("f"),
                        search().event("Accepted", "f"),
                        books.condition(),
                        order == null
                                ? ""
                                : "and session_id = " + order.sessionId() + " and order_ref = " + order.orderRef()),
                row -> fill(row, Objects.toString(row.getString("tag"), "")),
                accountId,
                page.fromNanos(),
                page.throughNanos(),
                page.limit(),
                page.skipped());
    }

    /** Fills without their tags: all of them, or those that have paid or received funding. */
    public List<Settled> settled(Books books, boolean onlyWithFunding, long throughSequence, Page page)
            throws SQLException {
        return sql.list(
                "select * from fills where account_id = ? and time_nanos between ? and ? and sequence <= ? and %s %s order by time_nanos desc, execution_id desc limit ? offset ?"
                        .formatted(books.condition(), onlyWithFunding ? "and funding <> 0" : ""),
                row -> new Settled(fill(row, ""), row.getLong("funding")),
                accountId,
                page.fromNanos(),
                page.throughNanos(),
                throughSequence,
                page.limit(),
                page.skipped());
    }

    /** What the insurance fund has paid in the records of a period, less their penalties, by the account's last execution in each. */
    public Map<Long, Long> settledWithFund(long fromNanos, long throughNanos) throws SQLException {
        Map<Long, Long> amounts = new HashMap<>();
        sql.forEach(
                """
                select (select max(execution_id) from fills f where f.account_id = l.account_id and f.time_nanos = l.time_nanos and f.sequence = l.sequence), amount
                from ledger l where account_id = ? and time_nanos between ? and ? and kind in ('LiquidationPenalty', 'InsurancePayment')""",
                row -> amounts.merge(row.getLong(1), row.getLong(2), Long::sum),
                accountId,
                fromNanos,
                throughNanos);
        return amounts;
    }

    /**
     * By instrument, what a fill and those after it have added to the positions.
     *
     * @param end the first that does not count, or null
     */
    public Map<Integer, Long> bought(Fill first, Fill end, long throughSequence) throws SQLException {
        Map<Integer, Long> bought = new HashMap<>();
        sql.forEach(
                """
                select instrument_id, sum(case when side = 'Buy' then quantity else -quantity end) from fills
                where account_id = ? and time_nanos between ? and ? and execution_id >= ? and execution_id < ? and sequence <= ? group by instrument_id""",
                row -> bought.put(row.getInt(1), row.getLong(2)),
                accountId,
                first.timeNanos(),
                end == null ? Long.MAX_VALUE : end.timeNanos(),
                first.executionId(),
                end == null ? Long.MAX_VALUE : end.executionId(),
                throughSequence);
        return bought;
    }

    /** @param assetId 0 for all */
    public List<Entry> ledger(int assetId, long throughSequence, Page page) throws SQLException {
        return inSlices(
                page,
                "fills where",
                (from, through) -> sql.list(
                        """
                select * from ledger
                where account_id = ? and time_nanos between ? and ? and sequence <= ? and ? in (0, asset_id)
                order by time_nanos desc, sequence desc, kind = 'Bust', execution_id desc nulls first, kind, asset_id desc, amount""",
                        row -> new Entry(
                                row.getLong("sequence"),
                                row.getLong("time_nanos"),
                                row.getString("kind"),
                                row.getInt("asset_id"),
                                row.getLong("amount"),
                                row.getInt("instrument_id"),
                                row.getLong("execution_id")),
                        accountId,
                        from,
                        through,
                        throughSequence,
                        assetId));
    }

    /** By asset, how much the balances have changed between a time and a record. */
    public Map<Integer, Long> changes(long afterNanos, long throughSequence) throws SQLException {
        Map<Integer, Long> changes = new HashMap<>();
        sql.forEach(
                "select asset_id, " + Sums.of("amount")
                        + " from ledger where account_id = ? and time_nanos > ? and sequence <= ? group by asset_id",
                row -> changes.put(row.getInt(1), Sums.read(row)),
                accountId,
                afterNanos,
                throughSequence);
        return changes;
    }

    /** A database would sort all of an account's rows to find the newest of several tables. So it is given short periods, until the page is full. */
    private <T> List<T> inSlices(Page page, String fillsWhere, Period<T> period) throws SQLException {
        List<T> rows = new ArrayList<>();
        long startNanos = System.nanoTime();
        long through = page.throughNanos();
        for (int size = page.limit();
                rows.size() < page.skipped() + page.limit() && through >= page.fromNanos();
                size = Math.min(2 * size, LARGEST_SLICE)) {
            requireTimeLeft(startNanos);
            long from = Math.max(
                    page.fromNanos(),
                    Math.max(timeOfRow(fillsWhere, through, size), search().timeOfCancel(through, size)));
            rows.addAll(period.newestFirst(from, through));
            if (rows.size() < page.skipped()) {
                break; // All that earlier pages have had of that time are in the first slice, so this is no true
                // cursor.
            }
            through = from - 1;
        }
        return rows.stream().skip(page.skipped()).limit(page.limit()).toList();
    }

    private static void requireTimeLeft(long startNanos) throws SQLTimeoutException {
        if (System.nanoTime() - startNanos > LONGEST_SEARCH_NANOS) {
            throw new SQLTimeoutException("the search has taken too long");
        }
    }

    /** That of the account's row which has so many between it and the given time, or 0. */
    private long timeOfRow(String rowsWhere, long throughNanos, int newerRows) throws SQLException {
        return search().numberOrZero(
                        "select time_nanos from " + rowsWhere
                                + " account_id = ? and time_nanos <= ? order by time_nanos desc limit 1 offset ?",
                        accountId,
                        throughNanos,
                        newerRows);
    }

    private OrderSearch search() throws SQLException {
        return new OrderSearch(sql, accountId);
    }

    static Fill fill(ResultSet row, String tag) throws SQLException {
        return new Fill(
                row.getLong("sequence"),
                row.getLong("time_nanos"),
                row.getLong("execution_id"),
                orderId(row),
                tag,
                row.getInt("instrument_id"),
                Side.valueOf(row.getString("side")),
                Liquidity.valueOf(row.getString("liquidity")),
                row.getLong("price"),
                row.getLong("quantity"),
                row.getLong("open_quantity"),
                row.getLong("fee"),
                row.getLong("proceeds"),
                notional(row));
    }

    /** In a roll, the history node may not yet have added the column. */
    private static Long notional(ResultSet row) throws SQLException {
        ResultSetMetaData columns = row.getMetaData();
        for (int column = columns.getColumnCount(); column > 0; column--) {
            if (columns.getColumnLabel(column).equals("notional")) {
                return row.getObject(column) == null ? null : row.getLong(column);
            }
        }
        return null;
    }

    private static OrderState accepted(OrderState.Id id, ResultSet row) throws SQLException {
        var terms = new OrderState.Terms(
                row.getInt("instrument_id"),
                Side.valueOf(row.getString("side")),
                OrderType.valueOf(row.getString("order_type")),
                TimeInForce.valueOf(row.getString("time_in_force")),
                row.getObject("reduce_only") == null ? null : row.getInt("reduce_only") != 0,
                TriggerKind.valueOf(Objects.toString(row.getString("trigger_kind"), TriggerKind.None.name())),
                TriggerSource.valueOf(Objects.toString(row.getString("trigger_source"), TriggerSource.Mark.name())),
                Objects.toString(row.getString("tag"), ""));
        return new OrderState(
                id,
                terms,
                row.getLong("time_nanos"),
                row.getLong("price"),
                row.getLong("quantity"),
                row.getLong("trigger_price"));
    }

    /** Returns whether the event shows that the order never traded. */
    private static boolean apply(ResultSet row, OrderState order) throws SQLException {
        long timeNanos = row.getLong("time_nanos");
        long quantity = row.getLong("quantity");
        if (row.getString("tag") != null) {
            order.onRenamed(row.getString("tag"));
        }
        switch (row.getString("event")) {
            case "Replaced" ->
                order.onReplaced(timeNanos, row.getLong("price"), quantity, row.getLong("trigger_price"));
            case "Triggered" -> order.onTriggered(timeNanos, row.getLong("price"), quantity);
            case "Cancelled" -> order.onCancelled(timeNanos, CancelReason.valueOf(row.getString("cancel_reason")));
            default -> {}
        }
        return order.isCancelled() && quantity == order.quantity();
    }

    private static OrderState.Id orderId(ResultSet row) throws SQLException {
        return new OrderState.Id(row.getInt("session_id"), row.getLong("order_ref"));
    }
}
