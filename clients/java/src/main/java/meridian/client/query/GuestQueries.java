package meridian.client.query;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import meridian.platform.Clock;
import meridian.platform.net.ClientNetwork;
import meridian.protocol.TimelineName;
import meridian.protocol.sbe.RefusalReason;
import org.agrona.CloseHelper;
import org.agrona.sbe.MessageEncoderFlyweight;

/**
 * A few queries of one session, over a connection that it shares. They have that session's rights, and a wrong password or a disabled session
 * is refused with {@code NotPermitted}. No answer is older than the one before it. For one thread, which must not be the connection's.
 */
public final class GuestQueries extends AccountQueries implements AutoCloseable {
    private static final long REVIEW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /**
     * @param connection the one to use just now. A query that waits moves when that changes
     * @param networks for a connection of the session's own, which a front end of release 0.5.0 needs
     */
    public record Route(Supplier<SharedQueries> connection, Supplier<ClientNetwork> networks) {}

    private final Route route;
    private final int sessionId;
    private final String password;
    private final long deadlineNanos;
    private long timeline;
    private long minSequence;
    private ClientNetwork ownNetwork;
    private QueryClient ownConnection;

    /**
     * @param timeline that in which {@link #atLeast} counts, or none for any. A query fails in another
     * @param deadlineNanos by {@link System#nanoTime}, for all of its queries
     */
    public GuestQueries(Route route, int sessionId, String password, long timeline, long deadlineNanos) {
        this.route = route;
        this.sessionId = sessionId;
        this.password = password;
        this.timeline = timeline;
        this.deadlineNanos = deadlineNanos;
    }

    /** Later answers will reflect this record. */
    public GuestQueries atLeast(long sequence) {
        minSequence = Math.max(minSequence, sequence);
        return this;
    }

    /** The record that the last answer reflects, and that later ones will. */
    public long sequence() {
        return minSequence;
    }

    /** That of the last answer. */
    public long timeline() {
        return timeline;
    }

    @Override
    <E extends MessageEncoderFlyweight> Replies ask(E encoder, Consumer<E> fields) {
        SharedQueries.Answer answer = ownConnection == null ? askAsGuest(encoder, fields) : null;
        if (answer == null || answer.refusal() == RefusalReason.UnknownQuery) {
            answer = askAlone(encoder, fields);
        }
        if (timeline != TimelineName.NONE && timeline != answer.timeline()) {
            throw new QueryException("the venue has restarted");
        }
        timeline = answer.timeline();
        if (answer.refusal() != null) {
            throw new QueryException(answer.refusal());
        }
        atLeast(answer.replies().sequence());
        return answer.replies();
    }

    private <E extends MessageEncoderFlyweight> SharedQueries.Answer askAsGuest(E encoder, Consumer<E> fields) {
        while (!isLate()) {
            SharedQueries connection = route.connection().get();
            CompletableFuture<SharedQueries.Answer> answer =
                    connection.ask(sessionId, password, encoder, fields, timeline, minSequence);
            while (!isLate() && connection.equals(route.connection().get())) {
                try {
                    return answer.get(REVIEW_NANOS, TimeUnit.NANOSECONDS);
                } catch (TimeoutException stillWaiting) {
                    // Another connection may have become the one to use.
                } catch (InterruptedException | ExecutionException e) {
                    Thread.currentThread().interrupt();
                }
            }
            answer.cancel(false);
        }
        throw new QueryException("no front end has answered");
    }

    private <E extends MessageEncoderFlyweight> SharedQueries.Answer askAlone(E encoder, Consumer<E> fields) {
        if (ownConnection == null) {
            ownNetwork = route.networks().get();
            ownConnection = new QueryClient(
                            ownNetwork, Clock.SYSTEM, route.connection().get().frontEnds, sessionId, password)
                    .givingUpWhen(this::isLate);
        }
        try {
            Replies replies = ownConnection.atLeast(minSequence).accounts.ask(encoder, fields);
            return new SharedQueries.Answer(replies, null, ownConnection.connectedTimeline());
        } catch (QueryException e) {
            throw ownConnection.isRefused() ? new QueryException(RefusalReason.NotPermitted) : e;
        }
    }

    private boolean isLate() {
        return System.nanoTime() - deadlineNanos > 0 || Thread.currentThread().isInterrupted();
    }

    @Override
    public void close() {
        CloseHelper.closeAll(ownConnection, ownNetwork);
    }
}
