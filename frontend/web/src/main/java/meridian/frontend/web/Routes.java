package meridian.frontend.web;

import io.vertx.core.json.JsonObject;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** What each path leads to. For any of the server's threads. */
record Routes(Endpoints endpoints, PrivateApi api, Executor historyThreads, WebMetrics metrics) {
    private static final Executor NEXT_LOOK = CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS);

    /** Null if the path is not that of a WebSocket. */
    Conversation conversationAt(Request request, ServerThread thread) {
        return switch (request.path()) {
            case "/v5/public/spot" -> new Subscriber(request.program(), "spot", thread.topics, request.caller());
            case "/v5/public/linear" -> new Subscriber(request.program(), "linear", thread.topics, request.caller());
            case "/v5/private" -> new AccountSubscriber(request.program(), request.caller(), api, thread);
            case "/v5/trade" -> new TradeConversation(request.program(), request.caller(), this, thread);
            default -> null;
        };
    }

    CompletableFuture<JsonObject> get(Request request) {
        Query query = Query.ofUrl(request.query());
        CompletableFuture<JsonObject> answer = api.get(request, query).orElseGet(() -> {
            Endpoints.Endpoint endpoint = endpoints.at(request.path());
            return endpoint.blocks()
                    ? askHistory(request.caller(), () -> endpoint.answer().apply(query))
                    : CompletableFuture.completedFuture(endpoint.answer().apply(query));
        });
        return answer.thenApply(result -> {
            query.refuseUnread();
            return result;
        });
    }

    private CompletableFuture<JsonObject> askHistory(Caller caller, Supplier<JsonObject> question) {
        return caller.askHistory(question, historyThreads)
                .exceptionallyCompose(failure -> failure.getCause() instanceof HistoryAccess.NotYet
                        ? CompletableFuture.completedFuture(question)
                                .thenComposeAsync(again -> askHistory(caller, again), NEXT_LOOK)
                        : CompletableFuture.failedFuture(failure));
    }

    /** The body of every answer that has a code. */
    JsonObject envelope(int retCode, String retMsg, JsonObject result) {
        Object codes = result.remove(Batch.CODES);
        JsonObject summary = endpoints.markets().timelineSummary();
        return JsonObject.of(
                "retCode", retCode,
                "retMsg", retMsg,
                "result", result,
                "retExtInfo", codes == null ? summary : summary.copy().put("list", codes),
                "time", System.currentTimeMillis());
    }
}
