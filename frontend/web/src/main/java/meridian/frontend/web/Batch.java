package meridian.frontend.web;

import io.vertx.core.json.JsonArray;
import io.vertx.core.json.JsonObject;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import meridian.client.OrderName;
import meridian.client.query.OwnOrder;

/** Several requests about orders under one signature. They are sent in their order, and each has an outcome of its own. */
record Batch(
        Trading trading,
        AccountEndpoints accounts,
        Keyring.Signed signed,
        Program program,
        Caller payer,
        long receivedNanos) {
    /** By path. */
    static final Map<String, String> OPERATIONS = Map.of(
            "/v5/order/create-batch", "create", "/v5/order/amend-batch", "amend", "/v5/order/cancel-batch", "cancel");

    /** Under this name the result has what belongs in {@code retExtInfo}. */
    static final String CODES = "codes";

    private static final int MOST_REQUESTS = 20;

    CompletableFuture<JsonObject> carryOut(String operation, JsonObject body) {
        if (!(body.remove("request") instanceof JsonArray requests)
                || requests.isEmpty()
                || requests.size() > MOST_REQUESTS
                || !requests.stream().allMatch(JsonObject.class::isInstance)) {
            throw Refusal.badParameter("request must be a list of 1 to " + MOST_REQUESTS + " objects");
        }
        Query shared = new Query(body);
        String category = shared.category();
        shared.refuseUnread();
        List<JsonObject> asked = requests.stream().map(JsonObject.class::cast).toList();
        var whole = new Trading.Instruction(
                signed.key(), program, shared, Optional.of(signed), signed.timestampMillis(), receivedNanos);
        return trading.ids(operation, whole).thenCompose(ids -> {
            if (!operation.equals("cancel")) {
                trading.tellOfLoss(whole, asked.stream().map(Batch::name).toList());
            }
            List<CompletableFuture<JsonObject>> outcomes = send(operation, category, asked, ids);
            return CompletableFuture.allOf(outcomes.toArray(CompletableFuture<?>[]::new))
                    .handle((all, failure) -> result(operation, category, asked, outcomes));
        });
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The next request waits only for the outer future.
    private List<CompletableFuture<JsonObject>> send(
            String operation, String category, List<JsonObject> asked, Ids ids) {
        List<CompletableFuture<JsonObject>> outcomes = new ArrayList<>();
        Set<String> names = new HashSet<>();
        CompletableFuture<?> handedOn = CompletableFuture.completedFuture(null);
        for (int index = 0; index < asked.size(); index++) {
            CompletableFuture<Trading.Instruction> made = CompletableFuture.completedFuture(index)
                    .thenApply(place -> instruction(asked.get(place), category, place));
            CompletableFuture<Ids> prepared =
                    made.thenCompose(instruction -> trading.prepare(operation, instruction, ids));
            CompletableFuture<CompletableFuture<JsonObject>> sent = handedOn.handle((earlier, failure) -> made)
                    .thenCompose(next -> prepared)
                    .thenApply(same -> trading.carryOutOnceTold(operation, made.join(), ids));
            handedOn = sent;
            CompletableFuture<JsonObject> outcome = sent.thenCompose(Function.identity());
            boolean mayBeCopy = isNamedOrder(operation, asked.get(index)) && names.add(name(asked.get(index)));
            outcomes.add(mayBeCopy ? outcome.exceptionallyCompose(failure -> firstOutcome(made, failure)) : outcome);
        }
        return outcomes;
    }

    /** ccxt calls an order rejected whatever its code, so a copy of one that was accepted succeeds. Another order under its ID does not. */
    private CompletableFuture<JsonObject> firstOutcome(CompletableFuture<Trading.Instruction> made, Throwable failure) {
        Refusal refusal = Refusal.of(failure);
        if (refusal.retCode != Rejections.DUPLICATE) {
            return CompletableFuture.failedFuture(refusal);
        }
        Query fields = made.join().fields();
        OrderName name = OrderName.tag(fields.text("orderLinkId"));
        return Refusal.after(
                        KeySession.DEADLINE_NANOS,
                        trading.queries().askForOrders(signed.key(), venue -> venue.order(0, name)),
                        Refusal::unknownOutcome)
                .handle((first, unanswered) -> {
                    if (unanswered != null || first.isEmpty()) {
                        throw Refusal.unknownOutcome();
                    }
                    return first.get();
                })
                .thenCompose(first -> answerIfCopyOf(first, new AskedOrder(fields, trading.markets()), refusal));
    }

    /** Without the history, the duplicate's code stands. That is true of a copy too. */
    private CompletableFuture<JsonObject> answerIfCopyOf(OwnOrder first, AskedOrder asked, Refusal duplicate) {
        if (asked.isSeenIn(first)) {
            return CompletableFuture.completedFuture(duplicate.result);
        }
        return accounts.past(
                        new AccountEndpoints.Reader(signed.key(), program),
                        false,
                        past -> past.read(first.orderId(), history -> asked.wasPlacedAs(first, history)))
                .handle((isCopy, unavailable) -> {
                    if (unavailable != null || !isCopy) {
                        throw duplicate;
                    }
                    return duplicate.result;
                });
    }

    private static String name(JsonObject request) {
        return Objects.toString(request.getValue("orderLinkId", request.getValue("orderId")), "")
                .strip();
    }

    private static boolean isNamedOrder(String operation, JsonObject request) {
        return operation.equals("create") && !name(request).isEmpty();
    }

    /** Each is treated as if it had a signature of its own, so that a replay of the batch repeats none. */
    private Trading.Instruction instruction(JsonObject fields, String category, int place) {
        if (place > 0) {
            payer.admit();
        }
        Query query = new Query(Stream.concat(fields.stream(), JsonObject.of("category", category).stream())
                .toList());
        var own = new Keyring.Signed(signed.key(), digest(signed.signature() + place), signed.timestampMillis());
        return new Trading.Instruction(
                signed.key(), program, query, Optional.of(own), signed.timestampMillis(), receivedNanos);
    }

    /** For the same reason, an outcome that is not known fails the whole batch. So does that of an order of which only this copy was refused. */
    private static JsonObject result(
            String operation,
            String category,
            List<JsonObject> requests,
            List<CompletableFuture<JsonObject>> outcomes) {
        List<Refusal> refusals = outcomes.stream()
                .map(outcome -> outcome.handle((done, failure) -> failure == null ? null : Refusal.of(failure))
                        .join())
                .toList();
        JsonArray names = new JsonArray();
        JsonArray codes = new JsonArray();
        for (int index = 0; index < outcomes.size(); index++) {
            Refusal refusal = refusals.get(index);
            JsonObject asked = requests.get(index);
            if (refusal != null && refusal.leavesOutcomeUnknown()) {
                throw refusal;
            }
            if (refusal != null && refusal.isOnlyOfThisCopy() && isNamedOrder(operation, asked)) {
                throw refusals.stream().allMatch(each -> each != null && each.isOnlyOfThisCopy())
                        ? refusal
                        : Refusal.unknownOutcome(name(asked) + ": " + refusal.getMessage());
            }
            names.add(JsonObject.of(
                            "category",
                            category,
                            "symbol",
                            asked.getValue("symbol", ""),
                            "orderId",
                            "",
                            "orderLinkId",
                            asked.getValue("orderLinkId", ""))
                    .mergeIn(refusal == null ? outcomes.get(index).join() : refusal.result));
            codes.add(
                    refusal == null
                            ? JsonObject.of("code", 0, "msg", "OK")
                            : JsonObject.of("code", refusal.codeWithoutStatus(), "msg", refusal.getMessage()));
        }
        return JsonObject.of("list", names, CODES, codes);
    }

    static String digest(String text) {
        try {
            return HexFormat.of()
                    .formatHex(MessageDigest.getInstance("SHA-256").digest(text.getBytes(StandardCharsets.UTF_8)));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
