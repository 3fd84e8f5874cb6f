package meridian.frontend.web;

import io.vertx.core.json.JsonObject;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The signed requests of the REST API, and what the private WebSockets need. */
record PrivateApi(
        Keyring keyring, Trading trading, AccountEndpoints accounts, KeyQueries queries, AccountStreams streams) {

    static boolean takesPost(String path) {
        return Trading.IN_LINE.containsKey(path)
                || Trading.POSTS.containsKey(path)
                || Batch.OPERATIONS.containsKey(path);
    }

    HttpConversation.Posts postsIn(OrderLine line) {
        return (request, body) -> post(request, body, line);
    }

    private CompletableFuture<JsonObject> post(Request request, byte[] body, OrderLine line) {
        Caller address = request.caller();
        long receivedNanos = System.nanoTime();
        Keyring.Signed signed;
        try {
            signed = keyring.verify(request.headers(), body);
        } catch (Refusal refusal) {
            address.admit();
            throw refusal;
        }
        Caller payer = signed.key().payer(address);
        payer.admit();
        String batched = Batch.OPERATIONS.get(request.path());
        if (batched != null) {
            return new Batch(trading, accounts, signed, request.program(), payer, receivedNanos)
                    .carryOut(batched, JsonText.object(body));
        }
        Trading.Instruction instruction = new Trading.Instruction(
                signed.key(),
                request.program(),
                new Query(JsonText.object(body)),
                Optional.of(signed),
                signed.timestampMillis(),
                receivedNanos);
        String operation = Trading.IN_LINE.get(request.path());
        return operation != null
                ? line.carryOut(trading, operation, instruction)
                : Trading.POSTS.get(request.path()).apply(trading, instruction);
    }

    /** Empty if the path is no private one. */
    Optional<CompletableFuture<JsonObject>> get(Request request, Query query) {
        return accounts.at(request.path()).map(endpoint -> {
            byte[] signedQuery = request.query().getBytes(StandardCharsets.ISO_8859_1);
            Key key = keyring.verify(request.headers(), signedQuery).key();
            return endpoint.answer(new AccountEndpoints.Reader(key, request.program()), query);
        });
    }
}
