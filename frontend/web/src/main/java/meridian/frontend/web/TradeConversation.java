package meridian.frontend.web;

import io.netty.buffer.ByteBuf;
import io.vertx.core.json.JsonArray;
import io.vertx.core.json.JsonObject;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** A WebSocket that takes orders. It signs once, and each request then carries only its time. */
final class TradeConversation extends Conversation {
    private static final int MOST_UNSENT_BYTES = 4 << 20;
    private static final int MOST_BYTES_BEHIND_AUTH = 4 << 20;
    private static final int BYTES_PER_MESSAGE = 64;
    private static final String ORDER = "order.";
    private static final long REVIEW_MILLIS = 5_000;

    private static final AtomicLong OPENED = new AtomicLong();

    private final long number = OPENED.incrementAndGet();
    private final PrivateApi api;
    private final WebMetrics metrics;
    private final ServerThread thread;
    private final OrderLine line;

    /** Null until it has signed. */
    private Future<?> review;

    /** Null until it has signed, and once its auth has been found to be a copy. */
    private Key key;

    private Optional<Long> lossAtAuth;

    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Received(byte[] text, long nanos) {}

    /** What has come behind an auth that may yet turn out to be a copy. */
    private final Queue<Received> behindAuth = new ArrayDeque<>(0);

    private int bytesBehindAuth;
    private boolean awaitsVerdict;
    private int owedAnswers;

    TradeConversation(Program program, Caller caller, Routes routes, ServerThread thread) {
        super(program, caller, MOST_UNSENT_BYTES);
        this.thread = thread;
        line = new OrderLine(thread);
        api = routes.api();
        metrics = routes.metrics();
    }

    @Override
    Caller payer() {
        return key == null ? caller : key.payer(caller);
    }

    @Override
    boolean owesAnswer() {
        return owedAnswers > 0;
    }

    @Override
    void answer(byte[] text) {
        if (!awaitsVerdict && behindAuth.isEmpty()) {
            answer(text, System.nanoTime());
        } else if (bytesBehindAuth > MOST_BYTES_BEHIND_AUTH) {
            close("wait for the answer to auth");
        } else {
            behindAuth.add(new Received(text, System.nanoTime()));
            bytesBehindAuth += text.length + BYTES_PER_MESSAGE;
        }
    }

    private void answer(byte[] text, long receivedNanos) {
        JsonObject answer = new JsonObject();
        owedAnswers++;
        try {
            JsonObject request = JsonText.object(text);
            String operation = String.valueOf(request.getValue("op"));
            answer.put("op", operation.equals("ping") ? "pong" : operation)
                    .put("reqId", Objects.toString(request.getValue("reqId"), ""));
            thread.await(carryOut(operation, request, receivedNanos), (data, refusal) -> finish(answer, data, refusal));
        } catch (Refusal refusal) {
            finish(answer, null, refusal);
        }
    }

    private void finish(JsonObject answer, JsonObject data, Refusal refusal) {
        owedAnswers--;
        metrics.onAnswer(refusal);
        ByteBuf text = JsonText.bytes(
                refusal == null
                        ? answer.put("retCode", 0).put("retMsg", "OK").put("data", data)
                        : answer.put("retCode", refusal.codeWithoutStatus())
                                .put("retMsg", refusal.getMessage())
                                .put("data", refusal.result));
        // A busy key's outcomes come together, and then share a write.
        if (hold(text) && owesAnswer()) {
            thread.execute(this::flush);
        } else if (!owesAnswer()) {
            flush();
        }
    }

    @Override
    void onClosed() {
        if (review != null) {
            review.cancel(false);
        }
    }

    /** The venue refuses a revoked key's orders by itself, so this can take its time. A revocation would have ended the key's login. */
    private void closeIfRevoked() {
        if (key != null && !key.isLoggedIn()) {
            thread.await(api.queries().refuseIfRevoked(key), (valid, revoked) -> {
                if (revoked != null) {
                    close(revoked.getMessage());
                }
            });
        }
    }

    /** A connection that has lived through a loss is told of it, whoever else at its address has been. */
    private Program sender() {
        return api.trading().markets().newestLoss().equals(lossAtAuth)
                ? program()
                : program().on(number);
    }

    private CompletableFuture<JsonObject> signIn(Keyring.Auth auth) {
        key = auth.key();
        lossAtAuth = api.trading().markets().newestLoss();
        if (review == null && !isClosing()) {
            review = thread.sockets.scheduleWithFixedDelay(
                    this::closeIfRevoked, REVIEW_MILLIS, REVIEW_MILLIS, TimeUnit.MILLISECONDS);
        }
        CompletableFuture<Void> admitted = api.queries().admit(key);
        awaitsVerdict = true;
        thread.await(auth.verdict().prompt(), (original, copied) -> onVerdict(auth, copied != null));
        return auth.verdict().prompt().thenCompose(original -> admitted).thenApply(valid -> new JsonObject());
    }

    private void onVerdict(Keyring.Auth auth, boolean isCopy) {
        if (isCopy) {
            key = null;
        } else {
            thread.await(auth.verdict().whole(), (original, copied) -> {
                if (copied != null) {
                    key = null;
                    close(copied.getMessage());
                }
            });
        }
        awaitsVerdict = false;
        if (!behindAuth.isEmpty()) {
            thread.execute(this::answerThoseBehindAuth); // A line of auths must not nest.
        }
    }

    private void answerThoseBehindAuth() {
        while (!awaitsVerdict && !behindAuth.isEmpty()) {
            Received next = behindAuth.remove();
            bytesBehindAuth -= next.text().length + BYTES_PER_MESSAGE;
            answer(next.text(), next.nanos());
        }
    }

    private CompletableFuture<JsonObject> carryOut(String operation, JsonObject request, long receivedNanos) {
        switch (operation) {
            case "ping" -> {}
            case "auth" -> {
                return signIn(api.keyring().verify(request, address()));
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
                return line.carryOut(
                        api.trading(),
                        operation.substring(ORDER.length()),
                        new Trading.Instruction(
                                key, sender(), new Query(fields), Optional.empty(), madeMillis, receivedNanos));
            }
            default -> throw Refusal.badParameter("op must be auth, order.create, order.amend, order.cancel or ping");
        }
        return CompletableFuture.completedFuture(new JsonObject());
    }
}
