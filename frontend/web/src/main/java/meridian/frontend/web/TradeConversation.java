package meridian.frontend.web;

import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.http.ServerWebSocket;
import io.vertx.core.json.JsonArray;
import io.vertx.core.json.JsonObject;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/** A WebSocket that takes orders. It signs once, and each request then carries only its time. */
final class TradeConversation extends Conversation {
    private static final int MOST_UNSENT_BYTES = 4 << 20;
    private static final String ORDER = "order.";
    private static final long REVIEW_MILLIS = 5_000;

    private static final AtomicLong OPENED = new AtomicLong();

    private final long number = OPENED.incrementAndGet();
    private final PrivateApi api;
    private final Context context = Vertx.currentContext();

    private final long reviewTimer;

    /** Null until it has signed. */
    private Key key;

    private Optional<Long> lossAtAuth;

    /** Complete once the newest request has been sent or refused. Those that wait for a query keep their order by it. */
    private CompletableFuture<?> handedOn = CompletableFuture.completedFuture(null);

    TradeConversation(ServerWebSocket socket, Caller caller, PrivateApi api) {
        super(socket, caller, MOST_UNSENT_BYTES);
        this.api = api;
        reviewTimer = context.owner().setPeriodic(REVIEW_MILLIS, timer -> closeIfRevoked());
    }

    @Override
    Caller payer() {
        return key == null ? caller : key.payer(caller);
    }

    @Override
    void answer(String text) {
        JsonObject answer = new JsonObject();
        Future<JsonObject> result;
        try {
            JsonObject request = JsonText.object(text.getBytes(StandardCharsets.UTF_8));
            String operation = String.valueOf(request.getValue("op"));
            answer.put("op", operation.equals("ping") ? "pong" : operation)
                    .put("reqId", Objects.toString(request.getValue("reqId"), ""));
            result = Future.fromCompletionStage(carryOut(operation, request), context);
        } catch (Refusal refusal) {
            result = Future.failedFuture(refusal);
        }
        result.onComplete(
                data -> send(answer.put("retCode", 0)
                        .put("retMsg", "OK")
                        .put("data", data)
                        .encode()),
                failure -> {
                    Refusal refusal = Refusal.of(failure);
                    send(answer.put("retCode", refusal.codeWithoutStatus())
                            .put("retMsg", refusal.getMessage())
                            .put("data", refusal.result)
                            .encode());
                });
    }

    @Override
    void onClosed() {
        context.owner().cancelTimer(reviewTimer);
    }

    /** The venue refuses a revoked key's orders by itself, so this can take its time. A revocation would have ended the key's login. */
    private void closeIfRevoked() {
        if (key != null && !key.isLoggedIn()) {
            Future.fromCompletionStage(api.queries().refuseIfRevoked(key), context)
                    .onFailure(revoked -> close(Refusal.of(revoked).getMessage()));
        }
    }

    /** A connection that has lived through a loss is told of it, whoever else at its address has been. */
    private Program sender() {
        return api.trading().markets().newestLoss().equals(lossAtAuth)
                ? program()
                : program().on(number);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The next request waits only for the outer future.
    private CompletableFuture<JsonObject> inTurn(String operation, Trading.Instruction instruction) {
        Trading trading = api.trading();
        CompletableFuture<Ids> prepared = trading.prepare(operation, instruction);
        // A long line would overflow the stack if each request called the next.
        Executor thread = handedOn.isDone() ? Runnable::run : task -> context.runOnContext(turn -> task.run());
        CompletableFuture<CompletableFuture<JsonObject>> sent = handedOn.handle((earlier, failure) -> instruction)
                .thenComposeAsync(next -> prepared, thread)
                .thenApply(ids -> trading.carryOut(operation, instruction, ids));
        handedOn = sent;
        return sent.thenCompose(Function.identity());
    }

    private CompletableFuture<JsonObject> carryOut(String operation, JsonObject request) {
        long receivedNanos = System.nanoTime();
        switch (operation) {
            case "ping" -> {}
            case "auth" -> {
                key = api.keyring().verify(request, address());
                lossAtAuth = api.trading().markets().newestLoss();
                return api.queries().admit(key).thenApply(valid -> new JsonObject());
            }
            case "order.create", "order.amend", "order.cancel" -> {
                if (key == null) {
                    throw Refusal.unknownKey("send auth first");
                }
                if (!(request.getValue("header") instanceof JsonObject header)
                        || !(request.getValue("args") instanceof JsonArray args)
                        || args.size() != 1
                        || !(args.getValue(0) instanceof JsonObject fields)) {
                    throw Refusal.badParameter("a request has a header, and args with one object");
                }
                long madeMillis = Keyring.requireFresh(new Query(header));
                return inTurn(
                        operation.substring(ORDER.length()),
                        new Trading.Instruction(
                                key, sender(), new Query(fields), Optional.empty(), madeMillis, receivedNanos));
            }
            default -> throw Refusal.badParameter("op must be auth, order.create, order.amend, order.cancel or ping");
        }
        return CompletableFuture.completedFuture(new JsonObject());
    }
}
