package meridian.frontend.web;

import io.vertx.core.json.JsonObject;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Function;
import meridian.client.Decimals;
import meridian.client.query.AccountStatement;
import meridian.client.query.GuestQueries;
import meridian.client.query.ReferenceData;
import meridian.client.query.SessionTerms;
import meridian.protocol.sbe.MarginMode;

/**
 * The result of each signed GET. Each asks the venue under its key's session before it shows anything. It waits for the history apart from
 * that, so that a database that hangs holds up no balance.
 */
record AccountEndpoints(
        Markets markets,
        LiveBooks books,
        KeyQueries queries,
        HistoryAccess history,
        AcceptanceTimes accepted,
        Executor keyThreads) {
    /** What ccxt knows as one account for spot and perpetuals. */
    private static final int UNIFIED_MARGIN = 6;

    private static final int CCXTS_LIMIT_OF_POSITIONS = 200;

    record Reader(Key key, Program program) {}

    @FunctionalInterface
    interface Endpoint {
        CompletableFuture<JsonObject> answer(Reader reader, Query query);
    }

    Optional<Endpoint> at(String path) {
        Endpoint endpoint = switch (path) {
            // These tell of no loss. ccxt asks the first three by itself, and keeps a failure to load its markets.
            case "/v5/user/query-api" ->
                (reader, query) -> queries.ask(reader.key(), venue -> rights(reader.key(), venue));
            case "/v5/account/info" ->
                (reader, query) ->
                        queries.ask(reader.key(), venue -> kindOf(reader.key().shownAccount(venue)));
            case "/v5/asset/coin/query-info" -> (reader, query) -> queries.ask(reader.key(), this::coins);
            case "/v5/account/fee-rate" ->
                (reader, query) -> queries.ask(
                        reader.key(), venue -> feeRates(query, reader.key().shownAccount(venue)));
            case "/v5/account/wallet-balance" ->
                (reader, query) -> read(
                        reader,
                        false,
                        (venue, ids) -> wallet(query, reader.key().shownAccount(venue)));
            case "/v5/position/list" ->
                (reader, query) -> read(
                        reader,
                        false,
                        (venue, ids) -> positions(query, reader.key().shownAccount(venue)));
            case "/v5/account/withdrawal" ->
                (reader, query) -> read(
                        reader,
                        false,
                        (venue, ids) -> withdrawable(query, reader.key().shownAccount(venue)));
            case "/v5/position/closed-pnl" ->
                (reader, query) -> past(reader, false, past -> new RealisedMoney(past, query).closes());
            case "/v5/order/realtime" -> this::orders;
            case "/v5/order/history" -> (reader, query) -> past(reader, false, past -> past.endedOrders(query));
            case "/v5/execution/list" ->
                (reader, query) -> query.text("execType", "").equals("Funding")
                        ? past(reader, false, past -> new RealisedMoney(past, query).fundingAsExecutions())
                        : past(reader, true, past -> past.fills(query));
            case "/v5/account/transaction-log" ->
                (reader, query) -> past(
                        reader,
                        false,
                        past -> query.has("type")
                                ? new RealisedMoney(past, query).fundingAsEntries()
                                : past.ledger(query));
            default -> null;
        };
        return Optional.ofNullable(endpoint);
    }

    private <T> CompletableFuture<T> read(Reader reader, boolean isOfFills, BiFunction<GuestQueries, Ids, T> question) {
        Key key = reader.key();
        return queries.ask(key, venue -> {
            Ids ids = queries.ids(key, venue);
            key.loss().to(reader.program()).onRead(isOfFills);
            return question.apply(venue, ids);
        });
    }

    <T> CompletableFuture<T> past(Reader reader, boolean isOfFills, Function<AccountPast, T> question) {
        Key key = reader.key();
        long receivedNanos = System.nanoTime();
        return read(
                        reader,
                        isOfFills,
                        (venue, ids) -> new AccountPast(
                                markets,
                                history.visit(
                                        key.accountId(venue),
                                        key.toldThrough(ids.timelines().present()),
                                        receivedNanos),
                                ids,
                                venue.account(0)))
                .thenCompose(past -> key.askHistory(() -> question.apply(past), keyThreads)
                        .thenCompose(answer -> release(key, past, answer)));
    }

    /** The history can be ahead of the replica that has admitted the key, and so be past the key's revocation. Then the venue is asked again. */
    private <T> CompletableFuture<T> release(Key key, AccountPast past, T answer) {
        long timeline = past.ids().timelines().present();
        long sequence = past.history().readThrough();
        markets.requireTimeline(timeline);
        key.onTold(timeline, sequence);
        return sequence <= past.account().sequence()
                ? CompletableFuture.completedFuture(answer)
                : queries.ask(key, venue -> venue.atLeast(sequence).account(0)).thenApply(admitted -> answer);
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private CompletableFuture<JsonObject> orders(Reader reader, Query query) {
        query.allow("openOnly", "0");
        return read(
                        reader,
                        false,
                        (venue, ids) -> OrderList.ask(reader.key(), query, queries, venue, markets.idsFor(query), ids))
                .thenCompose(listing -> listing)
                .thenCompose(found -> found.map(list -> list.page(markets, history, accepted))
                        .orElseGet(() -> past(reader, false, past -> past.endedOrders(query))));
    }

    private static JsonObject rights(Key key, GuestQueries venue) {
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
                "unifiedMarginStatus",
                UNIFIED_MARGIN,
                "marginMode",
                account.leverages().isEmpty()
                                || account.leverages().stream().anyMatch(choice -> choice.mode() == MarginMode.Cross)
                        ? "REGULAR_MARGIN"
                        : "ISOLATED_MARGIN",
                "blocked",
                account.blocked());
    }

    private JsonObject coins(GuestQueries venue) {
        venue.account(0); // For a revoked key to be told so.
        return JsonObject.of(
                "rows",
                markets.reference().assets().stream()
                        .map(asset ->
                                JsonObject.of("coin", asset.symbol(), "name", asset.symbol(), "chains", List.of()))
                        .toList());
    }

    private JsonObject wallet(Query query, AccountStatement account) {
        query.allow("accountType", "UNIFIED");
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

    private JsonObject withdrawable(Query query, AccountStatement account) {
        JsonObject amounts = new JsonObject();
        for (String coin : query.text("coinName").split(",", -1)) {
            ReferenceData.Asset asset = markets.asset(coin);
            amounts.put(asset.symbol(), Decimals.format(AccountDocuments.free(account, asset), asset.decimals()));
        }
        return JsonObject.of(
                "availableWithdrawal", amounts.iterator().next().getValue(), "availableWithdrawalMap", amounts);
    }

    private JsonObject feeRates(Query query, AccountStatement account) {
        query.byDefault("category", "linear");
        return JsonObject.of(
                "list",
                markets.chosenBy(query).stream()
                        .filter(market -> !market.isDelisted())
                        .map(market -> AccountDocuments.feeRates(account, market))
                        .toList());
    }

    private JsonObject positions(Query query, AccountStatement account) {
        List<JsonObject> shown = markets.chosenBy(query).stream()
                .filter(market -> !market.isSpot())
                .filter(market -> (query.has("symbol") && !markets.hasRelisted(market))
                        || account.positions().stream()
                                .anyMatch(held -> held.instrumentId() == market.id() && held.size() != 0))
                .map(market -> AccountDocuments.position(account, market, books))
                .toList();
        return Documents.page(query.whole(shown, CCXTS_LIMIT_OF_POSITIONS).stream(), "");
    }
}
