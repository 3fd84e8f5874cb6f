package meridian.frontend.web;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.vertx.core.json.JsonObject;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import meridian.client.OrderName;
import meridian.client.query.AccountStatement;
import meridian.history.read.AccountHistory;
import meridian.history.read.OrderState;
import meridian.history.read.Page;

/**
 * What the history has of the account that the venue has just shown to a key.
 *
 * @param toldNanos the time of the newest record that this server has told the key of, which every answer reflects
 */
record AccountPast(Markets markets, HistoryAccess history, Ids ids, AccountStatement account, long toldNanos) {
    private static final int USUAL_ROWS = 50;
    private static final int MOST_ROWS = 200;
    private static final int PLACE_NUMBERS = 2;

    /** A cursor of the ledger also has the record as of which it is read, and then each asset with its balance at that place. */
    private static final int LEDGER_NUMBERS = PLACE_NUMBERS + 1;

    @FunctionalInterface
    private interface Question<T> {
        T ask(AccountHistory past) throws SQLException;
    }

    JsonObject endedOrders(Query query) {
        String status = query.choice("orderStatus", Map.of("Filled", "Filled", "Cancelled", "Cancelled"), "");
        OrderFilter filter = OrderFilter.of(query);
        var endings = new AccountHistory.Endings(
                !status.equals("Cancelled"), !status.equals("Filled"), filter.plain(), filter.stops());
        Optional<OrderName> name = OrderRequests.name(query, ids);
        if (name.isPresent()) {
            Set<Integer> bookIds = markets.idsFor(query);
            return Documents.page(
                    find(name.get()).stream()
                            .filter(order -> order.openQuantity() == 0
                                    && bookIds.contains(order.terms().instrumentId()))
                            .filter(order -> order.isCancelled() ? endings.cancelled() : endings.filled())
                            .map(this::document),
                    "");
        }
        Page page = page(query);
        AccountHistory.Books books = books(query);
        List<OrderState> orders = read(toldNanos, past -> past.endedOrders(books, endings, page));
        return Documents.page(
                orders.stream().map(this::document),
                cursor(page.after(orders, OrderState::changedNanos), LongStream.empty()));
    }

    JsonObject fills(Query query) {
        Optional<OrderName> name = OrderRequests.name(query, ids);
        Optional<OrderState> order = name.flatMap(this::find);
        if (name.isPresent() && order.isEmpty()) {
            return Documents.page(Stream.empty(), "");
        }
        Page page = order.isEmpty()
                ? page(query)
                : page(query).within(order.get().acceptedNanos(), order.get().changedNanos());
        AccountHistory.Books books = books(query);
        List<AccountHistory.Fill> fills = read(
                toldNanos, past -> past.fills(books, order.map(OrderState::id).orElse(null), page));
        return Documents.page(
                fills.stream().map(fill -> AccountDocuments.execution(fill, markets.withId(fill.instrumentId()), ids)),
                cursor(page.after(fills, AccountHistory.Fill::timeNanos), LongStream.empty()));
    }

    /** Balances are worked out backwards from the venue's, so a recent page costs the same however long the ledger is. */
    JsonObject ledger(Query query) {
        int assetId =
                query.has("currency") ? markets.asset(query.text("currency")).id() : 0;
        Page page = page(query);
        long[] start = ids.cursorIn(query, LEDGER_NUMBERS).orElse(new long[0]);
        long sequence = start.length == 0 ? account.sequence() : start[PLACE_NUMBERS];
        Map<Integer, Long> balances = new TreeMap<>();
        if (start.length == 0) {
            account.balances().forEach(held -> balances.put(held.assetId(), held.balance()));
            read(account.timeNanos(), past -> past.changes(page.throughNanos(), sequence))
                    .forEach((id, change) -> balances.merge(id, -change, Long::sum));
        }
        for (int index = LEDGER_NUMBERS; index + 1 < start.length; index += 2) {
            balances.put((int) start[index], start[index + 1]);
        }
        List<AccountHistory.Entry> entries = read(0, past -> past.ledger(assetId, sequence, page));
        List<JsonObject> documents = new ArrayList<>();
        for (AccountHistory.Entry entry : entries) {
            documents.add(
                    AccountDocuments.ledgerEntry(entry, balances.getOrDefault(entry.assetId(), 0L), markets, ids));
            balances.merge(entry.assetId(), -entry.amount(), Long::sum);
        }
        LongStream held = balances.entrySet().stream()
                .flatMapToLong(balance -> LongStream.of(balance.getKey(), balance.getValue()));
        return Documents.page(
                documents.stream(),
                cursor(
                        page.after(entries, AccountHistory.Entry::timeNanos),
                        LongStream.concat(LongStream.of(sequence), held)));
    }

    /** Unless the order has ended, the history must first catch up with the venue, or it would deny what has just happened. */
    private Optional<OrderState> find(OrderName name) {
        Question<Optional<OrderState>> search = past -> {
            Optional<OrderState.Id> id = name.tag().isEmpty()
                    ? Optional.of(new OrderState.Id(name.sessionId(), name.orderRef()))
                    : past.newestWithTag(name.tag());
            return id.isEmpty() ? Optional.empty() : past.order(id.get());
        };
        return read(0, search)
                .filter(order -> order.openQuantity() == 0 && name.tag().isEmpty())
                .or(() -> read(account.timeNanos(), search));
    }

    private <T> T read(long afterNanos, Question<T> question) {
        return history.readAfter(afterNanos, sql -> question.ask(new AccountHistory(sql, account.accountId())));
    }

    private JsonObject document(OrderState order) {
        return AccountDocuments.order(order, markets.withId(order.terms().instrumentId()), ids);
    }

    private AccountHistory.Books books(Query query) {
        return new AccountHistory.Books(markets.idsFor(query));
    }

    private Page page(Query query) {
        long fromNanos = MILLISECONDS.toNanos(query.millis("startTime", 0));
        long endNanos =
                query.has("endTime") ? MILLISECONDS.toNanos(query.millis("endTime", 0) + 1) - 1 : Long.MAX_VALUE;
        long[] place = ids.cursorIn(query, PLACE_NUMBERS).orElse(new long[] {endNanos, 0});
        return new Page(
                fromNanos,
                place[0],
                Math.max(0, Math.min(place[1], Integer.MAX_VALUE)),
                query.limit(USUAL_ROWS, MOST_ROWS));
    }

    private String cursor(Optional<Page> next, LongStream more) {
        return next.map(page -> ids.cursor(LongStream.concat(LongStream.of(page.throughNanos(), page.skipped()), more)))
                .orElse("");
    }
}
