package meridian.frontend.web;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.vertx.core.json.JsonObject;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import meridian.client.OrderName;
import meridian.client.query.AccountStatement;
import meridian.history.read.AccountHistory;
import meridian.history.read.OrderState;
import meridian.history.read.Page;
import meridian.history.sql.Progress;

/** What the history has of the account that the venue has just shown to a key. */
record AccountPast(Markets markets, HistoryAccess.Visit history, Ids ids, AccountStatement account) {
    private static final int USUAL_ROWS = 50;
    private static final int MOST_ROWS = 200;
    private static final int PLACE_NUMBERS = 2;

    /** A cursor of the ledger also has the record as of which it is read, and then each asset with its balance at that place. */
    private static final int LEDGER_NUMBERS = PLACE_NUMBERS + 1;

    @FunctionalInterface
    interface Question<T> {
        T ask(AccountHistory past) throws SQLException;
    }

    JsonObject endedOrders(Query query) {
        String status = query.choice("orderStatus", Map.of("Filled", "Filled", "Cancelled", "Cancelled"), "");
        OrderFilter filter = OrderFilter.of(query);
        var endings = new AccountHistory.Endings(
                !status.equals("Cancelled"), !status.equals("Filled"), filter.plain(), filter.stops());
        Optional<OrderName> name = OrderRequests.name(query, idsOf(Ids.claimedBy(query)));
        Page page = page(query);
        AccountHistory.Books books = books(query);
        if (name.isPresent()) {
            return Documents.page(
                    documents(find(name.get(), books).stream()
                            .filter(order -> order.openQuantity() == 0
                                    && books.instrumentIds()
                                            .contains(order.terms().instrumentId()))
                            .filter(order -> order.isCancelled() ? endings.cancelled() : endings.filled())
                            .filter(order -> order.changedNanos() >= page.fromNanos()
                                    && order.changedNanos() <= page.throughNanos())
                            .toList()),
                    "");
        }
        if (page.fromNanos() == 0 || !query.has("cursor")) {
            List<OrderState> orders = readUpTo(page.throughNanos(), past -> past.endedOrders(books, endings, page));
            if (page.fromNanos() == 0 || orders.size() < page.limit()) {
                return ended(orders.stream(), page.after(orders, OrderState::changedNanos), false);
            }
        }
        return endedSince(query, books, endings, page);
    }

    /**
     * ccxt drops the orders that were placed before its {@code startTime}. It stops paging if that takes a page's first row, on which it keeps
     * the cursor. So where there is more than one page, such orders come after all the others.
     */
    private JsonObject endedSince(Query query, AccountHistory.Books books, AccountHistory.Endings endings, Page page) {
        boolean isAmongOlder = ids.cursorIn(query, PLACE_NUMBERS)
                .filter(numbers -> numbers.length > PLACE_NUMBERS)
                .isPresent();
        List<OrderState> newer = isAmongOlder
                ? List.of()
                : readUpTo(
                        page.throughNanos(),
                        past -> past.endedOrders(books, endings.placedWithin(page.fromNanos(), Long.MAX_VALUE), page));
        if (newer.size() == page.limit()) {
            return ended(newer.stream(), page.after(newer, OrderState::changedNanos), false);
        }
        Page rest = isAmongOlder ? page : new Page(page.fromNanos(), endNanos(query), 0, page.limit() - newer.size());
        List<OrderState> older = readUpTo(
                rest.throughNanos(),
                past -> past.endedOrders(books, endings.placedWithin(0, page.fromNanos() - 1), rest));
        return ended(Stream.concat(newer.stream(), older.stream()), rest.after(older, OrderState::changedNanos), true);
    }

    private JsonObject ended(Stream<OrderState> orders, Optional<Page> next, boolean isAmongOlder) {
        return Documents.page(
                documents(orders.toList()), cursor(next, isAmongOlder ? LongStream.of(1) : LongStream.empty()));
    }

    JsonObject fills(Query query) {
        // ccxt's fetchMyTrades sends this unasked, and must not miss a liquidation.
        query.allow("execType", "Trade");
        Optional<OrderName> name = OrderRequests.name(query, idsOf(Ids.claimedBy(query)));
        Page asked = page(query);
        AccountHistory.Books books = books(query);
        if (name.isEmpty()) {
            return fills(books, null, asked);
        }
        Optional<OrderState> order = find(name.get(), books);
        if (order.isPresent()) {
            return fills(
                    books,
                    order.get().id(),
                    asked.within(order.get().acceptedNanos(), order.get().changedNanos()));
        }
        boolean mayPrecedeTheHistory = name.get().tag().isEmpty()
                && read(past -> Progress.read(past.sql()).orElseThrow().openedAt() > 0);
        return mayPrecedeTheHistory ? fills(books, idOf(name.get()), asked) : Documents.page(Stream.empty(), "");
    }

    private JsonObject fills(AccountHistory.Books books, OrderState.Id order, Page page) {
        List<AccountHistory.Fill> fills = readUpTo(page.throughNanos(), past -> past.fills(books, order, page));
        Ids names = idsOf(fills.stream().map(AccountHistory.Fill::order), page.throughNanos());
        return Documents.page(
                fills.stream()
                        .map(fill -> AccountDocuments.execution(fill, markets.withId(fill.instrumentId()), names)),
                cursor(page.after(fills, AccountHistory.Fill::timeNanos), LongStream.empty()));
    }

    /** Balances are worked out backwards from the venue's, so a recent page costs the same however long the ledger is. */
    JsonObject ledger(Query query) {
        query.allow("accountType", "UNIFIED");
        int assetId =
                query.has("currency") ? markets.asset(query.text("currency")).id() : 0;
        Page page = page(query);
        long[] start = ids.cursorIn(query, LEDGER_NUMBERS).orElse(new long[0]);
        long sequence = start.length == 0 ? account.sequence() : start[PLACE_NUMBERS];
        Map<Integer, Long> balances = new TreeMap<>();
        if (start.length == 0) {
            account.balances().forEach(held -> balances.put(held.assetId(), held.balance()));
            read(account.sequence(), past -> past.changes(page.throughNanos(), sequence))
                    .forEach((id, change) -> balances.merge(id, -change, Long::sum));
        }
        for (int index = LEDGER_NUMBERS; index + 1 < start.length; index += 2) {
            balances.put((int) start[index], start[index + 1]);
        }
        List<AccountHistory.Entry> entries = read(past -> past.ledger(assetId, sequence, page));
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
    private Optional<OrderState> find(OrderName name, AccountHistory.Books books) {
        Question<Optional<OrderState>> search = past -> {
            Optional<OrderState.Id> id =
                    name.tag().isEmpty() ? Optional.of(idOf(name)) : past.newestWithTag(name.tag(), books);
            return id.isEmpty() ? Optional.empty() : past.order(id.get());
        };
        return read(search)
                .filter(order -> order.openQuantity() == 0 && name.tag().isEmpty())
                .or(() -> read(account.sequence(), search));
    }

    private static OrderState.Id idOf(OrderName name) {
        return new OrderState.Id(name.sessionId(), name.orderRef());
    }

    private <T> T read(Question<T> question) {
        return read(0, question);
    }

    <T> T read(long leastSequence, Question<T> question) {
        return read(leastSequence, Long.MAX_VALUE, question);
    }

    private <T> T readUpTo(long endNanos, Question<T> question) {
        return read(0, endNanos, question);
    }

    private <T> T read(long leastSequence, long endNanos, Question<T> question) {
        return history.read(
                leastSequence,
                endNanos,
                sql -> question.ask(new AccountHistory(sql, account.accountId(), markets::valueOf)));
    }

    private Stream<JsonObject> documents(List<OrderState> orders) {
        long newestNanos =
                orders.stream().mapToLong(OrderState::acceptedNanos).max().orElse(0);
        Ids names = idsOf(orders.stream().map(OrderState::id), newestNanos);
        return orders.stream()
                .map(order -> AccountDocuments.order(
                        order, markets.withId(order.terms().instrumentId()), names));
    }

    Ids idsOf(Stream<OrderState.Id> orders) {
        return idsOf(orders, Long.MAX_VALUE);
    }

    /** @param placedNanos none of them is newer */
    private Ids idsOf(Stream<OrderState.Id> orders, long placedNanos) {
        List<OrderState.Id> doubtful =
                orders.filter(ids::mayBeForgotten).distinct().toList();
        return doubtful.isEmpty()
                ? ids
                : new Ids(ids.timelines(), readUpTo(placedNanos, past -> past.acceptances(doubtful)));
    }

    AccountHistory.Books books(Query query) {
        return new AccountHistory.Books(markets.idsFor(query));
    }

    Page page(Query query) {
        long fromNanos = MILLISECONDS.toNanos(query.millis("startTime", 0));
        long[] place = ids.cursorIn(query, PLACE_NUMBERS).orElse(new long[] {endNanos(query), 0});
        return new Page(
                fromNanos,
                place[0],
                Math.max(0, Math.min(place[1], Integer.MAX_VALUE)),
                query.limit(USUAL_ROWS, MOST_ROWS));
    }

    private static long endNanos(Query query) {
        return query.has("endTime") ? MILLISECONDS.toNanos(query.millis("endTime", 0) + 1) - 1 : Long.MAX_VALUE;
    }

    String cursor(Optional<Page> next, LongStream more) {
        return next.map(page -> ids.cursor(LongStream.concat(LongStream.of(page.throughNanos(), page.skipped()), more)))
                .orElse("");
    }
}
