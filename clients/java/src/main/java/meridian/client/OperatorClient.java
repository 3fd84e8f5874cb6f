package meridian.client;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * An operator's or a price feed's session, with the guarantees of {@link TraderClient}. Requests execute in the order made,
 * so there is no need to wait for one before making the next that depends on it.
 */
public final class OperatorClient extends OperatorRequests implements AutoCloseable {
    private final SessionCalls session;

    private OperatorClient(SessionCalls session) {
        this.session = session;
    }

    public static OperatorClient connect(SessionConfig config, Duration timeout) {
        return new OperatorClient(new SessionCalls(config, timeout, response -> {}));
    }

    @Override
    public void awaitOutcomes(Duration timeout) {
        session.awaitOutcomes(timeout);
    }

    /** Logs out at once. Requests without an outcome fail with {@link SessionException}. */
    @Override
    public void close() {
        session.logOut();
    }

    @Override
    protected CompletableFuture<Response.Done> call(Consumer<UnsafeBuffer> encode) {
        return session.call(Response.Done.class, encode);
    }
}
