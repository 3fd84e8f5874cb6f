package meridian.frontend.web;

import io.vertx.core.json.JsonArray;
import io.vertx.core.json.JsonObject;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** Several requests about orders under one signature. They are sent in their order, and each has an outcome of its own. */
record Batch(Trading trading, Keyring.Signed signed, Program program, Caller payer, long receivedNanos) {
    /** By path. */
    static final Map<String, String> OPERATIONS = Map.of(
            "/v5/order/create-batch", "create", "/v5/order/amend-batch", "amend", "/v5/order/cancel-batch", "cancel");

    /** Under this name the result has what belongs in {@code retExtInfo}. */
    static final String CODES = "codes";

    private static final int MOST_REQUESTS = 20;

    @SuppressWarnings("FutureReturnValueIgnored") // The next request waits only for the outer future.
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
        List<CompletableFuture<JsonObject>> outcomes = new ArrayList<>();
        CompletableFuture<?> handedOn = CompletableFuture.completedFuture(null);
        for (int index = 0; index < requests.size(); index++) {
            CompletableFuture<Trading.Instruction> made = CompletableFuture.completedFuture(index)
                    .thenApply(place -> instruction(requests.getJsonObject(place), category, place));
            CompletableFuture<Ids> prepared = made.thenCompose(instruction -> trading.prepare(operation, instruction));
            CompletableFuture<CompletableFuture<JsonObject>> sent = handedOn.handle((earlier, failure) -> made)
                    .thenCompose(next -> prepared)
                    .thenApply(ids -> trading.carryOut(operation, made.join(), ids));
            handedOn = sent;
            outcomes.add(sent.thenCompose(Function.identity()));
        }
        return CompletableFuture.allOf(outcomes.toArray(CompletableFuture<?>[]::new))
                .handle((all, failure) -> result(category, requests, outcomes));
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

    /** ccxt calls an order rejected whatever its code, so an outcome that is not known fails the whole batch. */
    private static JsonObject result(
            String category, JsonArray requests, List<CompletableFuture<JsonObject>> outcomes) {
        JsonArray names = new JsonArray();
        JsonArray codes = new JsonArray();
        for (int index = 0; index < outcomes.size(); index++) {
            Refusal refusal = outcomes.get(index)
                    .handle((done, failure) -> failure == null ? null : Refusal.of(failure))
                    .join();
            if (refusal != null && refusal.leavesOutcomeUnknown()) {
                throw refusal;
            }
            JsonObject asked = requests.getJsonObject(index);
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
