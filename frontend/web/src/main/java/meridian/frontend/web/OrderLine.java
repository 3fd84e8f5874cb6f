package meridian.frontend.web;

import io.vertx.core.json.JsonObject;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** One connection's orders, amendments and cancels. They are sent in the order in which they came, and none waits for another's outcome. */
final class OrderLine {
    private final Executor thread;

    /** Complete once the newest request has been sent or refused. It is null until one has had to wait for a query. */
    private CompletableFuture<?> handedOn;

    OrderLine(Executor thread) {
        this.thread = thread;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The next request waits only for the outer future.
    CompletableFuture<JsonObject> carryOut(Trading trading, String operation, Trading.Instruction instruction) {
        CompletableFuture<Ids> prepared = trading.prepare(operation, instruction);
        boolean isNext = handedOn == null || handedOn.isDone();
        if (isNext && prepared.isDone() && !prepared.isCompletedExceptionally()) {
            return trading.carryOut(operation, instruction, prepared.join());
        }
        // A long line would overflow the stack if each request called the next.
        CompletableFuture<CompletableFuture<JsonObject>> sent = (isNext
                        ? prepared
                        : handedOn.handle((earlier, failure) -> instruction).thenComposeAsync(next -> prepared, thread))
                .thenApply(ids -> trading.carryOut(operation, instruction, ids));
        handedOn = sent;
        return sent.thenCompose(Function.identity());
    }
}
