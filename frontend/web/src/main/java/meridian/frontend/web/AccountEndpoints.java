package meridian.frontend.web;

import io.vertx.core.json.JsonObject;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import meridian.client.OrderName;
import meridian.client.query.AccountStatement;
import meridian.client.query.OwnOrder;
import meridian.client.query.QueryClient;
import meridian.client.query.SessionTerms;
import meridian.history.read.AccountHistory;
import meridian.history.read.OrderState;
import meridian.protocol.Quotes;

/** The result of each signed GET. Each runs on its key's own thread, and asks the venue under that key's session before it shows anything. */
record AccountEndpoints(Markets markets, LiveBooks books, HistoryAccess history, AcceptanceTimes accepted) {
    private static final int MOST_OPEN_ORDERS = 1_000;

    /** What ccxt knows as one account for spot and perpetuals. */
    private static final int UNIFIED_MARGIN = 6;

    /** ccxt asks these by itself, and keeps a failure to load its markets for all later calls. */
    private static final Set<String> HOUSEKEEPING =
            Set.of("/v5/user/query-api", "/v5/account/info", "/v5/asset/coin/query-info");

    @FunctionalInterface
    interface Endpoint {
        JsonObject answer(Key key, Query query, QueryClient venue);
    }

    Optional<Endpoint> at(String path) {
        Endpoint endpoint = switch (path) {
            case "/v5/user/query-api" -> (key, query, venue) -> rights(key, venue);
            case "/v5/account/info" -> (key, query, venue) -> kindOf(venue.account(0));
            case "/v5/asset/coin/query-info" -> (key, query, venue) -> coins(venue);
            case "/v5/account/wallet-balance" -> (key, query, venue) -> wallet(query, venue.account(0));
            case "/v5/position/list" -> (key, query, venue) -> positions(query, venue.account(0));
            case "/v5/order/realtime" -> this::orders;
            case "/v5/order/history" -> (key, query, venue) -> past(key, venue).endedOrders(query);
            case "/v5/execution/list" -> (key, query, venue) -> past(key, venue).fills(query);
            case "/v5/account/transaction-log" ->
                (key, query, venue) -> past(key, venue).ledger(query);
            default -> null;
        };
        return Optional.ofNullable(endpoint).map(found -> HOUSEKEEPING.contains(path) ? found : afterLossNotice(found));
    }

    private Endpoint afterLossNotice(Endpoint endpoint) {
        return (key, query, venue) -> {
            key.lossForRequests.throwIfDue(key.ids(venue, markets));
            return endpoint.answer(key, query, venue);
        };
    }

    static List<OwnOrder> openOrders(QueryClient venue, Set<Integer> bookIds, OrderFilter filter) {
        return venue.openOrders(0, bookIds.size() == 1 ? bookIds.iterator().next() : 0).stream()
                .filter(order -> bookIds.contains(order.instrumentId()) && filter.admits(order))
                .toList();
    }

    private AccountPast past(Key key, QueryClient venue) {
        return new AccountPast(
                markets,
                history,
                key.ids(venue, markets),
                venue.account(0),
                key.newestTold().timeNanos());
    }

    private static JsonObject rights(Key key, QueryClient venue) {
        SessionTerms terms = venue.apiKeys(0).stream()
                .filter(any -> any.key().equals(key.name()))
                .findFirst()
                .orElseThrow(Refusal::revokedKey);
        return JsonObject.of(
                "apiKey",
                key.name().toString(),
                "userID",
                terms.accountId(),
                "readOnly",
                terms.readOnly() ? 1 : 0,
                "unified",
                0,
                "uta",
                1);
    }

    private static JsonObject kindOf(AccountStatement account) {
        return JsonObject.of(
                "unifiedMarginStatus", UNIFIED_MARGIN, "marginMode", "REGULAR_MARGIN", "blocked", account.blocked());
    }

    private JsonObject coins(QueryClient venue) {
        venue.account(0); // For a revoked key to be told so.
        return JsonObject.of(
                "rows",
                markets.reference().assets().stream()
                        .map(asset ->
                                JsonObject.of("coin", asset.symbol(), "name", asset.symbol(), "chains", List.of()))
                        .toList());
    }

    private JsonObject wallet(Query query, AccountStatement account) {
        JsonObject wallet = AccountDocuments.wallet(account, markets);
        if (query.has("coin")) {
            List<String> wanted =
                    List.of(query.text("coin").toUpperCase(Locale.ROOT).split(",", -1));
            wallet.put(
                    "coin",
                    wallet.getJsonArray("coin").stream()
                            .filter(coin -> wanted.contains(((JsonObject) coin).getString("coin")))
                            .toList());
        }
        return JsonObject.of("list", List.of(wallet));
    }

    private JsonObject positions(Query query, AccountStatement account) {
        Set<Integer> bookIds = markets.idsFor(query);
        Stream<Integer> shown = query.has("symbol")
                ? bookIds.stream()
                : account.positions().stream()
                        .filter(held -> held.size() != 0)
                        .map(AccountStatement.Position::instrumentId);
        return Documents.page(
                shown.map(markets::withId)
                        .filter(market -> bookIds.contains(market.id()) && !market.isSpot())
                        .map(market -> AccountDocuments.position(account, market, books)),
                "");
    }

    private JsonObject orders(Key key, Query query, QueryClient venue) {
        Set<Integer> bookIds = markets.idsFor(query);
        Ids ids = key.ids(venue, markets);
        Optional<OrderName> name = OrderRequests.name(query, ids);
        if (name.isPresent()) {
            Optional<OwnOrder> known = venue.order(0, name.get());
            return known.isEmpty()
                    ? past(key, venue).endedOrders(query)
                    : page(
                            ids,
                            venue,
                            known.filter(order -> bookIds.contains(order.instrumentId())).stream()
                                    .toList(),
                            "");
        }
        int limit = query.limit(MOST_OPEN_ORDERS, MOST_OPEN_ORDERS);
        long beforeRank = ids.cursorIn(query, 1).map(numbers -> numbers[0]).orElse(Long.MAX_VALUE);
        List<OwnOrder> older = openOrders(venue, bookIds, OrderFilter.of(query)).stream()
                .filter(order -> rank(order) < beforeRank)
                .sorted(Comparator.comparingLong(AccountEndpoints::rank).reversed())
                .toList();
        return older.size() <= limit
                ? page(ids, venue, older, "")
                : page(ids, venue, older.subList(0, limit), ids.cursor(LongStream.of(rank(older.get(limit - 1)))));
    }

    private static long rank(OwnOrder order) {
        return Quotes.rank(order.orderId());
    }

    private JsonObject page(Ids ids, QueryClient venue, List<OwnOrder> orders, String cursor) {
        long[] acceptedNanos = acceptanceTimes(venue, orders);
        return Documents.page(
                IntStream.range(0, orders.size()).mapToObj(index -> {
                    Market market = markets.withId(orders.get(index).instrumentId());
                    return AccountDocuments.order(
                            AccountDocuments.state(orders.get(index), market, acceptedNanos[index]), market, ids);
                }),
                cursor);
    }

    /** Open orders are shown without the history too, and then lack these. */
    private long[] acceptanceTimes(QueryClient venue, List<OwnOrder> orders) {
        long[] nanos = orders.stream()
                .mapToLong(order -> accepted.nanosOf(venue.connectedTimeline(), order.orderId()))
                .toArray();
        if (LongStream.of(nanos).allMatch(time -> time != 0)) {
            return nanos;
        }
        int accountId = venue.account(0).accountId();
        return history.readIfPrompt(sql -> {
                    AccountHistory past = new AccountHistory(sql, accountId);
                    long[] found = nanos.clone();
                    for (int index = 0; index < found.length; index++) {
                        OwnOrder order = orders.get(index);
                        found[index] = found[index] != 0
                                ? found[index]
                                : past.acceptedNanos(new OrderState.Id(order.sessionId(), order.orderRef()));
                    }
                    return found;
                })
                .orElse(nanos);
    }
}
