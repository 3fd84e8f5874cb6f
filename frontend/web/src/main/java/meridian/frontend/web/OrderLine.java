package meridian.frontend.web;

import io.vertx.core.json.JsonObject;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/** One connection's orders, amendments and cancels. They are sent in the order in which they came, and none waits for another's outcome. */
final class OrderLine {
    private static final CompletableFuture<?> NONE = CompletableFuture.completedFuture(null);

    private final Executor thread;

    /** Complete once the newest request has been sent or refused. */
    private CompletableFuture<?> handedOn = NONE;

    /** The same for the newest order. An amendment's look-up must find it. */
    private CompletableFuture<?> orderHandedOn = NONE;

    OrderLine(Executor thread) {
        this.thread = thread;
    }

    CompletableFuture<JsonObject> carryOut(Trading trading, String operation, Trading.Instruction instruction) {
        return carryOut(
                operation.equals("create"),
                () -> trading.prepare(operation, instruction),
                ids -> trading.carryOut(operation, instruction, ids));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The next request waits only for the outer future.
    <P, A> CompletableFuture<A> carryOut(
            boolean isOrder, Supplier<CompletableFuture<P>> prepare, Function<P, CompletableFuture<A>> send) {
        CompletableFuture<P> prepared = orderHandedOn.isDone() ? prepare.get() : after(orderHandedOn, prepare);
        if (handedOn.isDone() && prepared.isDone() && !prepared.isCompletedExceptionally()) {
            return send.apply(prepared.join());
        }
        CompletableFuture<CompletableFuture<A>> sent =
                after(handedOn, () -> prepared).thenApply(send);
        handedOn = sent;
        orderHandedOn = isOrder ? sent : orderHandedOn;
        return sent.thenCompose(Function.identity());
    }

    /** A long line would overflow the stack if each request called the next. */
    private <T> CompletableFuture<T> after(CompletableFuture<?> earlier, Supplier<CompletableFuture<T>> next) {
        return earlier.handle((result, failure) -> next).thenComposeAsync(Supplier::get, thread);
    }
}
