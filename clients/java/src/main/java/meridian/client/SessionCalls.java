package meridian.client;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import meridian.client.session.Session;
import meridian.client.session.SessionListener;
import meridian.client.shared.Timetable;
import meridian.platform.Clock;
import meridian.platform.Duty;
import meridian.platform.net.InsecureConnectionException;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.IndexPriceDecoder;
import meridian.protocol.sbe.MassQuoteEncoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.soup.Notice;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one {@link Session} on its group's thread, and gives other threads a future for each request. */
final class SessionCalls implements SessionListener, Duty {
    private static final Logger LOG = LoggerFactory.getLogger(SessionCalls.class);
    private static final int MAX_OUTSTANDING = 65_536;
    private static final int MAX_ENCODED_BYTES = Envelope.HEADER_BYTES + MassQuoteEncoder.BLOCK_LENGTH;
    private static final int REQUESTS_PER_CYCLE = 1_024;

    // A feed that is this far behind is in an outage. More prices would only be stale by its end, and hold up the fresh
    // ones.
    private static final int PRICE_BACKLOG = 1_024;
    private static final long PRICE_BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** @param endsRow false if the next call must be sent or refused with it */
    private record Call(
            UnsafeBuffer request,
            boolean endsRow,
            int length,
            long madeNanos,
            CompletableFuture<Response> outcome,
            CompletableFuture<?> handled) {}

    private final SessionConfig config;
    private final Consumer<Response> responses;
    private final SessionGroup group;
    private final boolean ownsGroup;
    private final AtomicBoolean turnIsAsked = new AtomicBoolean();
    private final CompletableFuture<Void> ended = new CompletableFuture<>();
    private final Semaphore room = new Semaphore(MAX_OUTSTANDING);
    private final Queue<Call> unsent = new ConcurrentLinkedQueue<>();
    private final Queue<Call> unanswered = new ArrayDeque<>();
    private final Queue<Call> row = new ArrayDeque<>();
    private final CompletableFuture<Void> loggedIn = new CompletableFuture<>();

    private volatile CompletableFuture<?> newest = loggedIn;
    /** A refused order has its answer ahead of the requests before it. */
    private volatile CompletableFuture<?> newestSent = loggedIn;

    private volatile SessionException ending;
    private volatile String trouble = "no gateway has answered";
    private volatile int accountId;
    private boolean historyLost;
    private boolean listenerHasThrown;

    // Null until the group's thread has begun it.
    private Session session;
    private Timetable.Entry entry;

    /** With a thread and connections of its own. */
    SessionCalls(SessionConfig config, Duration loginTimeout, Consumer<Response> responses) {
        this(
                new SessionGroup(
                        "meridian-session-" + config.sessionId(),
                        config.network().get()),
                true,
                config,
                loginTimeout,
                responses);
    }

    SessionCalls(
            SessionGroup group,
            boolean ownsGroup,
            SessionConfig config,
            Duration loginTimeout,
            Consumer<Response> responses) {
        if (group.isItsThread()) {
            throw new IllegalStateException("a callback cannot wait for a login on its own thread");
        }
        this.group = group;
        this.ownsGroup = ownsGroup;
        this.config = config;
        this.responses = responses;
        group.join(this);
        group.loop().execute(this::begin);
        try {
            await(loggedIn, loginTimeout, "could not log in");
        } catch (SessionException e) {
            logOut();
            throw e;
        }
    }

    int accountId() {
        return accountId;
    }

    /** @param encode writes a header and request at the start of a zeroed buffer */
    <T extends Response> CompletableFuture<T> call(Class<T> outcomeType, Consumer<UnsafeBuffer> encode) {
        return callInARow(outcomeType, List.of(encode)).get(0);
    }

    /** No other thread's request comes between them. All are sent if there is room for the last, and otherwise none. */
    <T extends Response> List<CompletableFuture<T>> callInARow(
            Class<T> outcomeType, List<Consumer<UnsafeBuffer>> encoders) {
        long madeNanos = System.nanoTime();
        List<Call> calls = new ArrayList<>(encoders.size());
        List<CompletableFuture<T>> results = new ArrayList<>(encoders.size());
        for (Consumer<UnsafeBuffer> encode : encoders) {
            UnsafeBuffer request = new UnsafeBuffer(new byte[MAX_ENCODED_BYTES]);
            encode.accept(request);
            int length = Envelope.HEADER_BYTES
                    + new MessageHeaderDecoder().wrap(request, 0).blockLength();
            CompletableFuture<Response> outcome = new CompletableFuture<>();
            CompletableFuture<T> typed = outcome.thenApply(outcomeType::cast);
            // The caller may complete its own future, say for a timeout, and that is no outcome.
            calls.add(new Call(
                    request,
                    calls.size() == encoders.size() - 1,
                    length,
                    madeNanos,
                    outcome,
                    CompletableFuture.allOf(outcome, typed.handle((response, failure) -> null))));
            results.add(typed);
        }
        if (!group.isItsThread()) {
            room.acquireUninterruptibly(calls.size());
        } else if (!room.tryAcquire(calls.size())) {
            throw new IllegalStateException("a callback cannot wait for room among " + MAX_OUTSTANDING + " requests");
        }
        synchronized (unsent) {
            unsent.addAll(calls);
            newest = calls.get(calls.size() - 1).handled();
        }
        if (ending == null) {
            askForTurn();
        } else {
            abandon(unsent);
        }
        return results;
    }

    /** Outcomes come in order, so the newest is the last. */
    void awaitOutcomes(Duration timeout) {
        long startNanos = System.nanoTime();
        await(newest, timeout, "still has requests without an outcome");
        await(newestSent, timeout.minusNanos(System.nanoTime() - startNanos), "still has requests without an outcome");
    }

    private void await(CompletableFuture<?> future, Duration timeout, String complaint) {
        String subject = "session " + config.sessionId() + " ";
        try {
            future.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
        } catch (ExecutionException e) {
            if (!(e.getCause() instanceof RejectedException)) {
                throw new SessionException(e.getCause().getMessage(), e.getCause());
            }
        } catch (TimeoutException e) {
            throw new SessionException(subject + complaint + " after " + timeout.toMillis() + " ms: " + trouble);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new SessionException(subject + "was interrupted", e);
        }
    }

    private void askForTurn() {
        if (!turnIsAsked.getAndSet(true)) {
            group.loop().execute(() -> {
                turnIsAsked.set(false);
                entry.attend();
            });
        }
    }

    private void begin() {
        entry = group.loop().add(this);
        try {
            session = new Session(group.loop().network(), Clock.SYSTEM, config.onTimeline(this::onTimeline), this);
        } catch (InsecureConnectionException e) {
            ending = new SessionException(e.getMessage(), e);
        }
    }

    private void onTimeline(String name) {
        try {
            config.timelineListener().accept(name);
        } catch (Throwable e) {
            session.close(); // At once, or the rest of this read could resend requests in that timeline.
            onListenerFailure(e);
        }
    }

    /** It ends this session, and none of the others in its group. */
    private void onListenerFailure(Throwable e) {
        listenerHasThrown = true;
        if (e instanceof SessionException chosen) {
            ending = chosen;
        } else {
            ending = failure(e);
            LOG.error("{} failed", config, e);
        }
        entry.attend();
    }

    private SessionException failure(Throwable cause) {
        return new SessionException("session " + config.sessionId() + " failed: " + cause, cause);
    }

    @Override
    public int doWork(long nowNanos) {
        if (ending == null) {
            return sendCalls() + session.doWork(nowNanos);
        }
        entry.remove();
        close();
        onThreadEnded(null);
        if (ownsGroup) {
            group.close();
        }
        return 0;
    }

    @Override
    public long idleNanos() {
        return ending == null ? session.idleNanos() : 0;
    }

    /** On the group's thread. */
    @Override
    public void close() {
        if (session != null) {
            session.close();
        }
    }

    /** @param cause null unless it has failed */
    void onThreadEnded(Throwable cause) {
        if (ending == null) {
            ending = cause == null ? closed() : failure(cause);
        }
        group.leave(this);
        loggedIn.completeExceptionally(ending);
        abandon(unanswered);
        abandon(row);
        abandon(unsent);
        ended.complete(null);
    }

    private SessionException closed() {
        return new SessionException("session " + config.sessionId() + " was closed");
    }

    private int sendCalls() {
        int sent = 0;
        for (Call call; sent < REQUESTS_PER_CYCLE && session.canSend() && (call = unsent.poll()) != null; sent++) {
            row.add(call);
            if (call.endsRow()) {
                sendRow(hasRoomFor(call));
            }
        }
        return sent;
    }

    private void sendRow(boolean hasRoom) {
        for (Call call; (call = row.poll()) != null; ) {
            if (hasRoom) {
                unanswered.add(call);
                newestSent = call.handled();
                // The call may have waited for room through a whole outage.
                Envelope.stampObservation(call.request(), 0, call.length(), session.observedAt(call.madeNanos()));
                session.send(call.request(), 0, call.length());
            } else {
                room.release();
                call.outcome().completeExceptionally(RejectedException.forRefusal());
            }
        }
    }

    private boolean hasRoomFor(Call call) {
        if (Envelope.templateId(call.request(), 0) == IndexPriceDecoder.TEMPLATE_ID) {
            return unanswered.size() < PRICE_BACKLOG
                    || call.madeNanos() - unanswered.element().madeNanos() < PRICE_BACKLOG_NANOS;
        }
        return session.hasRoomFor(call.request(), 0, call.length());
    }

    private void abandon(Queue<Call> calls) {
        for (Call call; (call = calls.poll()) != null; ) {
            room.release();
            call.outcome().completeExceptionally(ending);
        }
    }

    @Override
    public void onResponse(long number, DirectBuffer message, int offset, int length) {
        try {
            if (!listenerHasThrown) {
                onResponse(Responses.decode(number, message, offset));
            }
        } catch (Throwable e) {
            onListenerFailure(e);
        }
    }

    private void onResponse(Response response) {
        if (response instanceof Response.LoggedIn login) {
            accountId = login.accountId();
        }
        responses.accept(response);
        // An outcome replayed before the first login belongs to an earlier run of the program.
        if (response.clientOrderId() != 0 && loggedIn.isDone()) {
            CompletableFuture<Response> outcome = unanswered.remove().outcome();
            room.release();
            if (response instanceof Response.Rejected rejection) {
                outcome.completeExceptionally(new RejectedException(rejection));
            } else {
                outcome.complete(response);
            }
        }
    }

    @Override
    public void onReady(InetSocketAddress gateway) {
        trouble = gateway + " is waiting for the venue";
        if (!listenerHasThrown) {
            loggedIn.complete(null);
        }
        entry.attend();
    }

    @Override
    public void onDisconnected(InetSocketAddress gateway, String reason) {
        trouble = gateway + ": " + reason;
        LOG.debug("session {} left {}", config.sessionId(), trouble);
        entry.attend();
    }

    @Override
    public void onNotice(Notice notice) {
        historyLost |= notice.code() == Notice.Code.HISTORY_LOST || notice.code() == Notice.Code.TIMELINE_REQUIRED;
        entry.attend();
    }

    @Override
    public void onFailed(String reason) {
        ending = new SessionException("session " + config.sessionId() + ": " + reason, historyLost);
        entry.attend();
    }

    /** For any thread. Unless that is the group's, no callback follows. */
    void logOut() {
        if (ending == null) {
            ending = closed();
        }
        askForTurn();
        if (group.isItsThread()) {
            return;
        }
        if (ownsGroup) {
            group.close();
        } else {
            ended.join();
        }
    }
}
