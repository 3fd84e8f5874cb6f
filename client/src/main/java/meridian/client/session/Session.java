package meridian.client.session;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.Queue;
import meridian.client.SessionConfig;
import meridian.client.connection.ServerRota;
import meridian.platform.Clock;
import meridian.platform.Duty;
import meridian.platform.net.Network;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.LoggedInDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.soup.LoginRequest;
import meridian.protocol.soup.Notice;
import meridian.protocol.soup.OrderEntry;
import meridian.protocol.soup.Soup;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * An order-entry session that outlives its connections. It numbers requests and keeps each until its outcome; when a
 * gateway fails it logs in at another, resumes the responses where they stopped, and resends what its sequenced {@code
 * LoggedIn} shows to be missing. It has no thread: many sessions can share the one that polls their network.
 */
public final class Session implements Duty {
    private static final long IDLE_NANOS = MILLISECONDS.toNanos(10);
    private static final long OWN_STALL_NANOS = OrderEntry.PATIENCE_NANOS / 2;
    private static final long SHORTEST_SCOUTING_NANOS = OrderEntry.PATIENCE_NANOS / 2;
    private static final long LONGEST_SCOUTING_NANOS = SECONDS.toNanos(1);
    private static final int REQUESTS_PER_FLUSH = 256;

    /** Just over the most that a gateway takes at once. More would only have to be sent again after each move. */
    private static final int WINDOW = 32_768;

    private record Request(long clientOrderId, long madeNanos, DirectBuffer packet) {}

    private final Network network;
    private final Clock clock;
    private final SessionConfig config;
    private final SessionListener listener;
    private final ServerRota rota;
    private final Rivalry rivalry = new Rivalry();
    private final VenueTime venueTime = new VenueTime();
    /** The oldest requests without an outcome. Only these are on the wire. */
    private final Queue<Request> window = new ArrayDeque<>();

    private final Queue<Request> backlog = new ArrayDeque<>(0);

    private GatewayConnection connection;
    /** Only while the connection is overdue. */
    private GatewayConnection scout;

    private boolean ready;
    private boolean closed;
    private boolean paused;
    /** Whether the newest {@code LoggedIn} among the responses so far began a connection on which we could send. */
    private boolean inOwnEpoch;

    private long nextResponse;
    private long nextClientOrderId;
    private long connectNanos;
    private long cycleNanos;
    private long scoutUntilNanos;

    public Session(Network network, Clock clock, SessionConfig config, SessionListener listener) {
        this.network = network;
        this.clock = clock;
        this.config = config;
        this.listener = listener;
        rota = new ServerRota(config.gateways(), config.sessionId());
        nextResponse = config.firstResponse();
        connectNanos = cycleNanos = clock.nanoTime();
    }

    /** True from the first login on, connected or not. Until then the next client order ID is unknown. */
    public boolean canSend() {
        return nextClientOrderId != 0 && !closed;
    }

    public long nextClientOrderId() {
        return nextClientOrderId;
    }

    public int unanswered() {
        return window.size() + backlog.size();
    }

    /**
     * Queues a copy of an SBE request, to leave in the next {@link #doWork}. Its client order ID, which is returned, is
     * filled in, and so is a deadline of 0.
     */
    public long send(DirectBuffer request, int offset, int length) {
        if (!canSend()) {
            throw new IllegalStateException(config + " has not logged in yet, or has ended");
        }
        if (length < Envelope.MIN_REQUEST_BYTES || length > Envelope.MAX_REQUEST_BYTES) {
            throw new IllegalArgumentException("a request cannot be " + length + " bytes long");
        }
        long nowNanos = clock.nanoTime();
        UnsafeBuffer packet = new UnsafeBuffer(new byte[1 + length]);
        Soup.data(packet, Soup.UNSEQUENCED_DATA, request, offset, length);
        packet.putLong(1 + Envelope.REQUEST_ID_OFFSET, nextClientOrderId, LITTLE_ENDIAN);
        if (Envelope.lacksDeadline(packet, 1, length)) {
            Envelope.setDeadline(packet, 1, venueTime.at(nowNanos) + OrderEntry.ORDER_LIFETIME_NANOS);
        }
        Request made = new Request(nextClientOrderId, nowNanos, packet);
        boolean fitsWindow = backlog.isEmpty() && window.size() < WINDOW;
        (fitsWindow ? window : backlog).add(made);
        listener.onRequest(packet, 1, length);
        if (ready && fitsWindow) {
            connection.send(packet);
        }
        return nextClientOrderId++;
    }

    /** Sends a copy of an earlier request, which the venue will drop. Does nothing if that is yet to be sent. */
    public void sendAgain(DirectBuffer request, int offset, int length) {
        if (ready && Envelope.requestId(request, offset) < nextClientOrderId - backlog.size()) {
            UnsafeBuffer packet = new UnsafeBuffer(new byte[1 + length]);
            Soup.data(packet, Soup.UNSEQUENCED_DATA, request, offset, length);
            resend(packet);
        }
    }

    /** While paused, responses wait in TCP and a failed gateway may go unnoticed. A login is still read to its end. */
    public void pauseReading(boolean pause) {
        paused = pause;
        if (ready) {
            connection.excuseSilence(clock.nanoTime());
            connection.pauseReading(pause);
        }
    }

    /** Drops the connection without a logout, and carries on at the next gateway. */
    public void changeGateway() {
        if (ready) {
            connection.end("left by choice");
        }
    }

    @Override
    public int doWork(long nowNanos) {
        boolean stalled = nowNanos - cycleNanos > OWN_STALL_NANOS;
        cycleNanos = nowNanos;
        if (connection != null) {
            if (stalled || (paused && ready)) {
                connection.excuseSilence(nowNanos);
            }
            connection.keepAlive(nowNanos, !ready || !window.isEmpty());
            reviewSilence(nowNanos);
        }
        if (connection != null || closed || nowNanos - connectNanos < 0) {
            return 0;
        }
        logIn(new GatewayConnection(this, network, clock, rota.next()));
        return 1;
    }

    private void logIn(GatewayConnection next) {
        connection = next;
        next.logIn(new LoginRequest(Integer.toString(config.sessionId()), config.password(), "", nextResponse));
    }

    /**
     * Silence cannot tell a frozen gateway from a venue that is slow or stopped all over, where a move would gain nothing
     * and add a login to the load. So the connection is kept until another gateway has shown itself to be better.
     */
    private void reviewSilence(long nowNanos) {
        long overdueNanos = connection.overdueNanos(nowNanos);
        if (overdueNanos <= 0) {
            dismissScout();
            return;
        }
        if (scout != null && nowNanos - scoutUntilNanos >= 0) {
            if (scout.hasAnswered() && overdueNanos >= OrderEntry.PATIENCE_NANOS) {
                connection.endForSilence(nowNanos); // By now even a slow gateway is better.
                return;
            }
            dismissScout();
        }
        if (scout == null && nowNanos - connectNanos >= 0) {
            scout = new GatewayConnection(this, network, clock, rota.nextOtherThan(connection.gateway()));
            scoutUntilNanos =
                    nowNanos + Math.max(SHORTEST_SCOUTING_NANOS, Math.min(LONGEST_SCOUTING_NANOS, overdueNanos / 2));
        }
    }

    void onRefugeFound(long nowNanos) {
        if (connection.overdueNanos(nowNanos) > 0) {
            connection.endForSilence(nowNanos);
        }
    }

    private void dismissScout() {
        if (scout != null) {
            scout.logOut();
            scout = null;
        }
    }

    @Override
    public long idleNanos() {
        return IDLE_NANOS;
    }

    /** Logs out at once, without waiting for outcomes. */
    @Override
    public void close() {
        closed = true;
        ready = false;
        dismissScout();
        if (connection != null) {
            connection.logOut();
            connection = null;
        }
    }

    SessionListener listener() {
        return listener;
    }

    void onResponse(long number, DirectBuffer message, int offset, int length, long nowNanos) {
        nextResponse = number + 1;
        long stampNanos = Envelope.timeNanos(message, offset);
        venueTime.stampedBefore(stampNanos, nowNanos);
        long outcomeId = Envelope.outcomeId(message, offset);
        if (outcomeId != 0 && canSend()) {
            Request request = window.poll();
            if (!inOwnEpoch || request == null || request.clientOrderId() != outcomeId) {
                fail("another client has used client order ID " + outcomeId + "; no unanswered request was executed");
                return;
            }
            venueTime.stampedAfter(stampNanos, request.madeNanos());
            advanceWindow();
        }
        boolean ownLogin = false;
        if (Envelope.templateId(message, offset) == LoggedInDecoder.TEMPLATE_ID) {
            var loggedIn = new LoggedInDecoder().wrapAndApplyHeader(message, offset, new MessageHeaderDecoder());
            ownLogin = inOwnEpoch = loggedIn.epoch() == connection.epoch();
            if (ownLogin) {
                resendFrom(loggedIn.nextClientOrderId());
            }
        }
        listener.onResponse(number, message, offset, length);
        if (ownLogin && ready) {
            listener.onReady(connection.gateway());
        }
    }

    private void advanceWindow() {
        Request next = backlog.poll();
        if (next != null) {
            window.add(next);
            if (ready) {
                connection.send(next.packet());
                if (next.clientOrderId() % REQUESTS_PER_FLUSH == 0) {
                    connection.flush(); // The next doWork may be far off, if the thread has many sessions.
                }
            }
        }
    }

    /** Every earlier request has had its outcome, since outcomes precede the {@code LoggedIn} that counts them. */
    private void resendFrom(long firstMissingId) {
        if (nextClientOrderId == 0) {
            nextClientOrderId = firstMissingId;
        } else if (firstMissingId != nextClientOrderId - unanswered()) {
            fail("the venue expects client order ID " + firstMissingId + ", which contradicts its responses");
            return;
        }
        window.forEach(request -> resend(request.packet()));
        ready = true;
        rota.succeeded();
        connection.pauseReading(paused);
    }

    private void resend(DirectBuffer packet) {
        listener.onRequest(packet, 1, packet.capacity() - 1);
        connection.send(packet);
    }

    void onNotice(Notice notice, long nowNanos) {
        listener.onNotice(notice);
        switch (notice.code()) {
            case TIME -> venueTime.stampedAt(notice.number(), nowNanos);
            case NOT_AUTHORIZED, GONE, IN_THE_FUTURE, PROTOCOL_ERROR, SKIPPED_ID -> fail(notice.text());
            case REPLACED -> onReplaced(nowNanos);
            default -> {}
        }
    }

    private void onReplaced(long nowNanos) {
        if (rivalry.isRival(nowNanos)) {
            fail("another client has logged in to this session");
        }
    }

    void onDisconnected(GatewayConnection ended, String reason) {
        connectNanos = cycleNanos + rota.failed();
        GatewayConnection successor = scout;
        scout = null;
        if (ended == successor) {
            return;
        }
        connection = null;
        ready = false;
        if (ended.leftLoginUnanswered()) {
            rivalry.onLoginAbandoned(cycleNanos);
        }
        if (successor != null) {
            logIn(successor);
        }
        listener.onDisconnected(ended.gateway(), reason);
    }

    private void fail(String reason) {
        if (!closed) {
            close();
            listener.onFailed(reason);
        }
    }
}
