package meridian.client.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import meridian.client.SessionConfig;
import meridian.platform.Clock;
import meridian.platform.Duty;
import meridian.platform.net.ClientNetwork;
import meridian.protocol.Envelope;
import meridian.protocol.TimelineName;
import meridian.protocol.sbe.LoggedInDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.soup.Closes;
import meridian.protocol.soup.LoginRequest;
import meridian.protocol.soup.Notice;
import meridian.protocol.soup.OrderEntry;
import org.agrona.DirectBuffer;

/**
 * An order-entry session that outlives its connections. It numbers requests and keeps each until its outcome; when a
 * gateway fails it logs in at another, resumes the responses where they stopped, and resends what its sequenced {@code
 * LoggedIn} shows to be missing. It has no thread: many sessions can share the one that polls their network.
 */
public final class Session implements Duty {
    /** The reason that a listener is given after {@link #changeGateway}, and when the session goes back to a gateway that has been repaired. */
    public static final String LEFT_BY_CHOICE = "left by choice";

    private static final long IDLE_NANOS = MILLISECONDS.toNanos(10);
    private static final long WAITING_NANOS = MILLISECONDS.toNanos(100);
    private static final long OWN_STALL_NANOS = OrderEntry.PATIENCE_NANOS / 2;
    /** What a stall of this thread counts for. If it were nothing, a thread that keeps stalling would never leave a dead gateway. */
    private static final long SILENCE_PER_STALL_NANOS = MILLISECONDS.toNanos(150);

    private static final int REQUESTS_PER_FLUSH = 256;

    private final Clock clock;
    private final SessionConfig config;
    private final SessionListener listener;
    private final RequestPool pool;
    private final Unanswered unanswered = new Unanswered();
    private final Rivalry rivalry = new Rivalry();
    private final GatewayChoice gateways;
    private final OrderWindow window;

    private GatewayConnection connection;
    private boolean ready;
    private boolean closed;
    private boolean paused;
    /** While the listener is shown a request whose ID is not used up yet. */
    private boolean making;
    /** Whether the newest {@code LoggedIn} among the responses so far began a connection on which we could send. */
    private boolean inOwnEpoch;

    private VenueTime venueTime = new VenueTime();
    private String timeline;
    /** From the Login Accepted that names a new timeline until the login is complete. */
    private boolean changingTimeline;

    private long nextResponse;

    private long nextClientOrderId;
    private long epochToldNanos;
    private long cycleNanos;
    /** For this long after the last cycle nothing needed doing, so that much of a gap is no stall. */
    private long quietNanos;

    private long waitNanos;
    private long reviewNanos;
    /** As of the last review. Among thousands of sessions, asking would be a cache miss in every cycle. */
    private boolean searching;

    public Session(ClientNetwork network, Clock clock, SessionConfig config, SessionListener listener) {
        this(network, clock, config, listener, new RequestPool());
    }

    public Session(
            ClientNetwork network, Clock clock, SessionConfig config, SessionListener listener, RequestPool pool) {
        config.gateways().forEach(network::requireSafe);
        this.pool = pool;
        this.clock = clock;
        this.config = config;
        this.listener = listener;
        nextResponse = config.firstResponse();
        timeline = config.timeline();
        reviewNanos = cycleNanos = clock.nanoTime();
        gateways = new GatewayChoice(
                network,
                config,
                gateway -> new GatewayConnection(this, network, clock, gateway, false),
                gateway -> new GatewayConnection(this, network, clock, gateway, true),
                cycleNanos);
        window = new OrderWindow(cycleNanos);
    }

    /** True from the first login on, connected or not. Until then the next client order ID is unknown. */
    public boolean canSend() {
        return nextClientOrderId != 0 && !closed;
    }

    public long nextClientOrderId() {
        return nextClientOrderId;
    }

    public int unanswered() {
        return unanswered.size();
    }

    /**
     * While this is false, a new order or a replace must be refused instead of sent. That is safe, since it has no ID yet. A session that
     * sends it all the same may wait longer than 2 s. Cancels are always sent, and closes have {@link #hasRoomToClose room of their own}.
     */
    public boolean hasRoomForOrders() {
        if (unanswered.size() == 0 || paused) {
            return true;
        }
        long nowNanos = clock.nanoTime();
        return !window.isFull(unanswered.oldest().madeNanos, excusedNanos(nowNanos), nowNanos);
    }

    /** The same for a reduce-only order, of which a few always have room, as has the first on each instrument. */
    public boolean hasRoomToClose(int instrumentId) {
        return unanswered.closes().haveRoomFor(instrumentId) || hasRoomForOrders();
    }

    /** True only if that holds for every instrument. */
    public boolean hasRoomForCloses() {
        return unanswered.closes().haveRoom() || hasRoomForOrders();
    }

    /** Whichever of these applies to this request. Anything but an order always has room. */
    public boolean hasRoomFor(DirectBuffer request, int offset, int length) {
        return Envelope.isClose(request, offset, length)
                ? hasRoomToClose(Closes.instrumentId(request, offset, length))
                : !Envelope.isSheddable(request, offset, length) || hasRoomForOrders();
    }

    /** How much of the time since the last cycle was this thread's own stall, and so says nothing about the venue. */
    private long excusedNanos(long nowNanos) {
        long awayNanos = nowNanos - cycleNanos - quietNanos;
        return awayNanos > OWN_STALL_NANOS ? awayNanos - SILENCE_PER_STALL_NANOS : 0;
    }

    /**
     * Queues a copy of an SBE request, to leave in the next {@link #doWork}. Its client order ID, which is returned, is
     * filled in, and so is a deadline of 0.
     */
    public long send(DirectBuffer request, int offset, int length) {
        if (!canSend()) {
            throw new IllegalStateException(config + " has not logged in yet, or has ended");
        }
        if (making) {
            throw new IllegalStateException("onRequest cannot send, since both requests would have the same ID");
        }
        if (length < Envelope.MIN_REQUEST_BYTES || length > Envelope.MAX_REQUEST_BYTES) {
            throw new IllegalArgumentException("a request cannot be " + length + " bytes long");
        }
        long nowNanos = clock.nanoTime();
        if (!isOwedAnAnswer()) {
            connection.reassure(nowNanos);
            quietNanos = Math.min(quietNanos, nowNanos - cycleNanos);
        }
        Request made = pool.copyOf(request, offset, length);
        made.stamp(nextClientOrderId, nowNanos, venueTime);
        making = true;
        try {
            listener.onRequest(made.packet, 1, length, nowNanos); // If it throws, there has been no request.
        } finally {
            making = false;
        }
        boolean fitsWindow = unanswered.add(made);
        if (ready && fitsWindow) {
            connection.send(made, nowNanos);
        }
        return nextClientOrderId++;
    }

    /** The {@code observedAt} for a price that was seen at that moment of the local clock. There is one once it {@link #canSend}. */
    public long observedAt(long seenNanos) {
        return venueTime.at(seenNanos);
    }

    /** Sends a copy of an earlier request, which the venue will drop. Does nothing if that is yet to be sent. */
    public void sendAgain(DirectBuffer request, int offset, int length) {
        if (ready && Envelope.requestId(request, offset) < nextClientOrderId - unanswered.backlog()) {
            Request copy = pool.copyOf(request, offset, length);
            resend(copy);
            pool.giveBack(copy);
        }
    }

    /** While paused, responses wait in TCP and a failed gateway may go unnoticed. A login is still read to its end. */
    public void pauseReading(boolean pause) {
        if (paused && !pause) {
            window.onReadingResumed(clock.nanoTime());
        }
        paused = pause;
        if (ready) {
            connection.excuseSilence(clock.nanoTime());
            connection.pauseReading(pause);
        }
    }

    /** The listener gets the notice {@code MAY_MOVE}, which says whether the session has cancel-on-disconnect. */
    public void askWhetherItMayMove() {
        if (ready) {
            connection.askWhetherItMayMove();
        }
    }

    /** Has the gateway end the present connection once this client has been silent for so long, if that is under the usual 15 s. */
    public void limitSilence(long millis) {
        if (ready) {
            connection.limitSilence(millis);
        }
    }

    /** Drops the connection without a logout, and carries on at the next gateway. */
    public void changeGateway() {
        if (ready) {
            gateways.leaveByChoice(connection);
        }
    }

    @Override
    public int doWork(long nowNanos) {
        long excusedNanos = excusedNanos(nowNanos);
        cycleNanos = nowNanos;
        if (excusedNanos > 0 && unanswered.size() > 0) {
            window.onOwnStall(unanswered.oldest().madeNanos, excusedNanos, nowNanos);
        }
        if (connection != null) {
            if (paused && ready) {
                connection.excuseSilence(nowNanos);
            } else if (excusedNanos > 0) {
                connection.excuseSilenceOf(excusedNanos, nowNanos);
            }
            if (!isOwedAnAnswer()) {
                connection.reassure(nowNanos);
            }
            connection.keepAlive(nowNanos);
            if (searching || connection.isInDoubt(nowNanos) || nowNanos - reviewNanos >= 0) {
                gateways.review(connection, ready, paused, nowNanos);
                searching = gateways.isSearching();
                reviewNanos = nowNanos + gateways.restNanos(nowNanos);
            }
        }
        quietNanos = isOwedAnAnswer() || searching ? 0 : connection.quietNanos(nowNanos);
        // What an outcome releases from the backlog leaves only in the next cycle.
        boolean onlyWaits = ready && !searching && unanswered.backlog() == 0;
        waitNanos = onlyWaits ? Math.min(WAITING_NANOS, -connection.overdueNanos(nowNanos)) : 0;
        return connection == null && !closed && listener.mayLogIn() && logIn(gateways.dialNext(nowNanos)) ? 1 : 0;
    }

    private boolean isOwedAnAnswer() {
        return !ready || unanswered.size() > 0;
    }

    /** Takes null for none, and returns whether there is a connection. */
    private boolean logIn(GatewayConnection next) {
        connection = next;
        if (next != null) {
            next.logIn(
                    new LoginRequest(Integer.toString(config.sessionId()), config.password(), timeline, nextResponse));
        }
        return next != null;
    }

    /** This session's next turn may be far off. */
    void onScoutAnswered(long nowNanos) {
        reviewNanos = cycleNanos;
        gateways.moveIfBetter(connection, nowNanos);
    }

    /** From the last {@link #doWork}. A call on the session, or a lost connection, wants another sooner. */
    @Override
    public long idleNanos() {
        return Math.max(IDLE_NANOS, Math.max(waitNanos, quietNanos));
    }

    /** Logs out at once, without waiting for outcomes. */
    @Override
    public void close() {
        closed = true;
        ready = false;
        gateways.close();
        if (connection != null) {
            connection.logOut();
            connection = null;
        }
    }

    SessionListener listener() {
        return listener;
    }

    void onAccepted(String name) {
        if (TimelineName.parse(name) != TimelineName.parse(timeline)) {
            config.timelineListener().accept(name);
            timeline = name;
            changingTimeline = true;
        }
    }

    /** Venue time may have missed part of the outage, so no time that was worked out before it means anything. */
    private void forgetOldTimeline() {
        changingTimeline = false;
        venueTime = new VenueTime();
        unanswered.forEach(request -> Envelope.expire(request.packet, 1, request.packetBytes - 1));
    }

    void onResponse(long number, DirectBuffer message, int offset, int length, long nowNanos) {
        nextResponse = number + 1;
        long stampNanos = Envelope.timeNanos(message, offset);
        venueTime.stampedBefore(stampNanos, nowNanos);
        long outcomeId = Envelope.outcomeId(message, offset);
        // A fresh fill also reaches a client that is not being heard. An old one may have a heartbeat behind it.
        if (outcomeId != 0 || !ready || venueTime.at(nowNanos) - stampNanos > OrderEntry.WAITING_HEARTBEAT_NANOS) {
            connection.reassure(nowNanos);
        }
        if (outcomeId != 0 && canSend()) {
            Request request = unanswered.oldest();
            if (!inOwnEpoch || request == null || request.clientOrderId != outcomeId) {
                fail("another client has used client order ID " + outcomeId + "; no unanswered request was executed");
                return;
            }
            venueTime.stampedAfter(stampNanos, request.madeNanos);
            window.onOutcome(request.madeNanos, excusedNanos(nowNanos), nowNanos);
            sendFromBacklog(nowNanos);
            pool.giveBack(request);
        }
        boolean ownLogin = false;
        long firstMissingId = 0;
        if (Envelope.templateId(message, offset) == LoggedInDecoder.TEMPLATE_ID) {
            var loggedIn = new LoggedInDecoder().wrapAndApplyHeader(message, offset, new MessageHeaderDecoder());
            ownLogin = inOwnEpoch = loggedIn.epoch() == connection.epoch();
            if (ownLogin) {
                if (changingTimeline) {
                    forgetOldTimeline();
                }
                // It has waited behind all that was missed, but it was stamped before the epoch was told.
                venueTime.stampedBefore(stampNanos, epochToldNanos);
                firstMissingId = loggedIn.nextClientOrderId();
            }
        }
        try {
            if (ownLogin) {
                resendFrom(firstMissingId);
            }
        } finally {
            listener.onResponse(number, message, offset, length); // It has been counted, and will not come again.
        }
        if (ownLogin && ready) {
            listener.onReady(connection.gateway());
        }
    }

    private void sendFromBacklog(long nowNanos) {
        Request admitted = unanswered.removeOldest();
        if (admitted != null && ready) {
            connection.send(admitted, nowNanos);
            if (admitted.clientOrderId % REQUESTS_PER_FLUSH == 0) {
                connection.flush(); // The next doWork may be far off, if the thread has many sessions.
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
        unanswered.forEachInWindow(this::resend);
        ready = true;
        reviewNanos = cycleNanos;
        gateways.onLoggedIn(connection, clock.nanoTime());
        connection.pauseReading(paused);
    }

    private void resend(Request request) {
        long nowNanos = clock.nanoTime();
        listener.onRequest(request.packet, 1, request.packetBytes - 1, nowNanos);
        connection.send(request, nowNanos);
    }

    void onNotice(Notice notice, long nowNanos) {
        listener.onNotice(notice);
        switch (notice.code()) {
            case LOGGED_IN -> epochToldNanos = nowNanos;
            case TIME -> venueTime.stampedAt(notice.number(), nowNanos);
            case NOT_AUTHORIZED, GONE, IN_THE_FUTURE, PROTOCOL_ERROR, SKIPPED_ID -> fail(notice.text());
            case OVERLOADED -> window.onOverload(MILLISECONDS.toNanos(notice.number()), nowNanos);
            case REPLACED -> onReplaced(nowNanos);
            case MAY_MOVE -> gateways.onMayMove(connection, notice.number() == 1);
            default -> {}
        }
    }

    private void onReplaced(long nowNanos) {
        if (rivalry.isRival(nowNanos)) {
            fail("another client has logged in to this session");
        } else {
            listener.onEvicted();
        }
    }

    void onDisconnected(GatewayConnection ended, String reason) {
        reviewNanos = cycleNanos;
        if (ended != connection) {
            gateways.onEnded(ended, clock.nanoTime());
            return;
        }
        ready = false;
        if (ended.leftLoginUnanswered()) {
            rivalry.onLoginAbandoned(cycleNanos);
        }
        GatewayConnection successor = gateways.successor(cycleNanos);
        if (successor != null && !listener.mayLogIn()) {
            successor.logOut();
            successor = null;
        }
        logIn(successor);
        listener.onDisconnected(ended.gateway(), reason);
    }

    private void fail(String reason) {
        if (!closed) {
            close();
            listener.onFailed(reason);
        }
    }
}
