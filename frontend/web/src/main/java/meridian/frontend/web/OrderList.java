package meridian.frontend.web;

import io.vertx.core.json.JsonObject;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import meridian.client.OrderName;
import meridian.client.query.AccountStatement;
import meridian.client.query.GuestQueries;
import meridian.client.query.OwnOrder;
import meridian.history.read.AccountHistory;
import meridian.history.read.OrderState;
import meridian.protocol.Quotes;

/**
 * A page of {@code order/realtime}, as the core has it.
 *
 * @param account as of no earlier a record than the orders
 */
record OrderList(List<OwnOrder> orders, String cursor, Ids ids, AccountStatement account) {
    private static final int MOST_ORDERS = 1_000;

    /** Empty if the request names an order that only the history can have. */
    static CompletableFuture<Optional<OrderList>> ask(
            Key key, Query query, KeyQueries queries, GuestQueries venue, Set<Integer> bookIds, Ids ids) {
        if (ids.cannotJudge(query)) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        Optional<OrderName> name = OrderRequests.name(query, ids);
        OrderFilter filter = OrderFilter.of(query);

        int limit = query.limit(MOST_ORDERS, MOST_ORDERS);
        long beforeRank = ids.cursorIn(query, 1).map(numbers -> numbers[0]).orElse(Long.MAX_VALUE);
        query.refuseUnread();
        if (name.isPresent()) {
            return CompletableFuture.completedFuture(venue.order(0, name.get())
                    .filter(order -> bookIds.contains(order.instrumentId()))
                    .map(order -> new OrderList(List.of(order), "", idsOf(order, ids), key.shownAccount(venue))));
        }
        return queries.withOpenOrders(key, venue, OrderFilter.listFor(bookIds), (later, open) -> {
            List<OwnOrder> older = filter.among(open, bookIds).stream()
                    .filter(order -> rank(order) < beforeRank)
                    .sorted(Comparator.comparingLong(OrderList::rank).reversed())
                    .toList();
            String cursor = older.size() <= limit ? "" : ids.cursor(LongStream.of(rank(older.get(limit - 1))));
            return Optional.of(
                    new OrderList(older.stream().limit(limit).toList(), cursor, ids, key.shownAccount(later)));
        });
    }

    private static Ids idsOf(OwnOrder order, Ids ids) {
        return new Ids(
                ids.timelines(),
                Map.of(new OrderState.Id(order.sessionId(), order.orderRef()), Quotes.sequenceOf(order.orderId())));
    }

    private static long rank(OwnOrder order) {
        return Quotes.rank(order.orderId());
    }

    /** The history adds what the core does not keep, if it answers promptly. */
    CompletableFuture<JsonObject> page(Markets markets, HistoryAccess history, AcceptanceTimes accepted) {
        long timeline = ids.timelines().present();
        List<OrderState> known = orders.stream()
                .map(order -> state(order, markets, accepted.nanosOf(timeline, order.orderId())))
                .toList();
        CompletableFuture<Optional<List<OrderState>>> fuller = known.stream()
                        .allMatch(order -> order.acceptedNanos() != 0 && order.openQuantity() != 0)
                ? CompletableFuture.completedFuture(Optional.empty())
                : history.readIfPrompt(
                        account.accountId(),
                        sql -> fuller(known, new AccountHistory(sql, account.accountId(), markets::valueOf), markets));
        return fuller.thenApply(found -> Documents.page(
                IntStream.range(0, orders.size())
                        .mapToObj(index -> AccountDocuments.order(
                                found.orElse(known).get(index),
                                markets.withId(orders.get(index).instrumentId()),
                                ids,
                                () -> accepted.latestNanosOf(
                                        timeline, orders.get(index).orderId(), account))),
                cursor));
    }

    private List<OrderState> fuller(List<OrderState> known, AccountHistory past, Markets markets) throws SQLException {
        List<OrderState> fuller = new ArrayList<>(known);
        for (int index = 0; index < known.size(); index++) {
            OrderState order = known.get(index);
            Optional<OrderState> ended = order.openQuantity() == 0
                    ? past.order(order.id()).filter(whole -> whole.openQuantity() == 0)
                    : Optional.empty();
            if (ended.isPresent()) {
                fuller.set(index, ended.get());
            } else if (order.acceptedNanos() == 0) {
                fuller.set(index, state(orders.get(index), markets, past.acceptedNanos(order.id())));
            }
        }
        return fuller;
    }

    private static OrderState state(OwnOrder order, Markets markets, long acceptedNanos) {
        return AccountDocuments.state(order, markets.withId(order.instrumentId()), acceptedNanos);
    }
}
