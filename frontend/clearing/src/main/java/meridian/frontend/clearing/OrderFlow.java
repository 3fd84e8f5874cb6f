package meridian.frontend.clearing;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.stream.Stream;
import meridian.client.session.Session;
import meridian.client.session.SessionListener;
import meridian.delivery.LoginClaim;
import meridian.protocol.Envelope;
import meridian.protocol.fix.FixFormatException;
import meridian.protocol.sbe.FixRequestKind;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.RejectedDecoder;
import meridian.protocol.soup.Notice;
import meridian.protocol.soup.OrderEntry;
import org.agrona.DirectBuffer;

/**
 * Takes one connection's requests to a front end for orders, in the order of their MsgSeqNums. Each carries its MsgSeqNum into the
 * sequence, so whatever is lost with this object is asked for again at the engine's next Logon, and nothing else is.
 */
final class OrderFlow implements SessionListener {

    /** Longer than a failover. The engine gets heartbeats meanwhile, and would never look for a better front end by itself. */
    private static final long LOGIN_PATIENCE_NANOS = SECONDS.toNanos(4);

    /** For a cancel whose engine has gone. An order before it has passed its deadline by then. */
    static final long LAST_CANCEL_NANOS = SECONDS.toNanos(4);

    /** After such a stall of this thread, the engine may have moved. */
    private static final long STALL_NANOS = SECONDS.toNanos(1);

    private final FixConnection connection;
    private final Clearing clearing;
    private final LoginClaim claim;

    private final RequestRoom room;
    private final RequestRoom.Share underway;

    // Those of the last Logon.
    private InboundNumbers inbound;
    private EngineClock engineClock;

    // A request goes through these in turn.
    private final NavigableMap<Long, TraderRequest> held = new TreeMap<>();
    private final Queue<TraderRequest> unsent = new ArrayDeque<>();
    private final Queue<TraderRequest> unanswered = new ArrayDeque<>();

    /** The core has not read these, so it has made no report for them. */
    private final Queue<TraderRequest> rejectedUnread = new ArrayDeque<>();

    /** Null until the Logon has been accepted, since its login ends any other. */
    private Session session;

    /** What follows this MsgSeqNum is left for the next Logon to ask for. */
    private long lastTaken = Long.MAX_VALUE;

    private boolean stopsAwaitTheirOrder;
    private boolean outcomesAreAwaited;
    private long released;
    private long answered;
    private boolean isLoggedIn;
    private long loggedInNanos;
    private boolean isEvicted;
    private long evictedNanos;
    private String failure;
    private boolean cancelsOnDisconnect;
    private long polledNanos;
    private long pausedUntilNanos;
    private boolean owesRepeats;

    /** Whether it has outlived its connection. */
    private boolean isFinishing;

    private long finishingSinceNanos;
    private boolean mayLogInToFinish;

    OrderFlow(FixConnection connection, Clearing clearing, LoginClaim claim) {
        this.connection = connection;
        this.clearing = clearing;
        this.claim = claim;

        room = clearing.requestRoom();
        underway = room.new Share();
        pausedUntilNanos = clearing.clock().nanoTime();
    }

    /** For each Logon. A reset within the connection drops what is held beyond a gap, since nothing can fill that now. */
    void begin(InboundNumbers numbers, EngineClock clock) {
        inbound = numbers;
        engineClock = clock;
        room.countKept(-held.size());
        held.clear();
    }

    /** For as long as no report is written, as in a reset. A request is then underway only until its outcome, or the next could never go. */
    void forgetUnreported() {
        underway.setUnreported(unanswered.size());
    }

    /** Unless something waits for outcomes, the connection is served only for their reports, which saves a third of its turns. */
    void setOutcomesAwaited(boolean areAwaited) {
        outcomesAreAwaited = areAwaited;
    }

    /** No request goes on before then, unless this is called again. One that does while repeats are owed says so. */
    void pauseUntil(long untilNanos, boolean forRepeats) {
        owesRepeats = forRepeats;
        pausedUntilNanos = untilNanos;
    }

    void add(TraderRequest request) {
        if (held.size() < room.mostKept() || request.msgSeqNum <= inbound.received()) {
            room.countKept(held.putIfAbsent(request.msgSeqNum, request) == null ? 1 : 0);
        } else {
            inbound.miss(request.msgSeqNum);
        }
    }

    /** Lets those go that have no gap before them. */
    void release() {
        while (!held.isEmpty() && held.firstKey() <= received()) {
            TraderRequest request = held.pollFirstEntry().getValue();
            if (request.kind != FixRequestKind.None || stopsAwaitTheirOrder) {
                unsent.add(request);
                released++;
            } else {
                room.countKept(-1);
            }
            stopsAwaitTheirOrder = request.awaitsItsOrder();
        }
    }

    /** No more requests will be added, so no later number may count as received, and none that is held behind a gap may go. */
    void takeNoMore() {
        lastTaken = received();
    }

    long released() {
        return released;
    }

    long answered() {
        return answered;
    }

    /** The engine has been sent the answers to so many more. */
    void onReported(int answers) {
        underway.onReported(answers);
    }

    /** Whether the engine has been sent the answer to every request that was released. */
    boolean hasReportedAll() {
        return answered == released && underway.isEmpty();
    }

    boolean isFull() {
        return unsent.size() + unanswered.size() >= room.mostKept();
    }

    /** The MsgSeqNum up to which nothing would have to be asked for again. */
    long actedOn() {
        TraderRequest oldest = unanswered.isEmpty() ? unsent.peek() : unanswered.peek();
        long firstKept = oldest != null ? oldest.msgSeqNum : held.isEmpty() ? Long.MAX_VALUE : held.firstKey();
        return connection.isServed() ? Math.min(firstKept - 1, received()) : 0;
    }

    /** @param logon the number that answered this connection's Logon */
    int poll(long logon, FixSession engine, long nowNanos) {
        if (session == null) {
            open();
            polledNanos = loggedInNanos = nowNanos;
        }
        if (nowNanos - polledNanos > STALL_NANOS) {
            onEvicted();
        }
        polledNanos = nowNanos;
        isEvicted = isEvicted && !clearing.isUpToDateAsOf(evictedNanos);
        loggedInNanos = isLoggedIn ? nowNanos : loggedInNanos;
        if (nowNanos - loggedInNanos > LOGIN_PATIENCE_NANOS) {
            failure = "this front end cannot pass orders on just now; use another";
        }
        if (failure != null) {
            connection.refuse(failure);
            return 0;
        }
        for (TraderRequest request; (request = rejectedUnread.poll()) != null; ) {
            engine.send(SessionMessage.reject(
                    request.msgSeqNum, new FixFormatException(RejectReason.RejectedByOperator.name())));
        }
        clearing.listings().refreshTo(nowNanos - SECONDS.toNanos(1));
        return passOn(logon, nowNanos);
    }

    /** An engine may hang up straight after a cancel. Returns whether there is one to {@linkplain #finish pass on} still. */
    boolean outliveConnection() {
        finishingSinceNanos = clearing.clock().nanoTime();
        isFinishing = session != null
                && !cancelsOnDisconnect
                && Stream.concat(unanswered.stream(), unsent.stream()).anyMatch(TraderRequest::isCancel);
        return isFinishing;
    }

    /**
     * Returns whether it has closed.
     *
     * @param newestLogon a login from here would evict the connection of a later one
     */
    boolean finish(long logon, long newestLogon, long nowNanos) {
        polledNanos = nowNanos;
        mayLogInToFinish = failure == null && newestLogon == logon && clearing.isUpToDateAsOf(nowNanos - STALL_NANOS);
        forgetUnreported();
        passOn(logon, nowNanos);
        boolean isOver = answered == released
                || failure != null
                || cancelsOnDisconnect
                || nowNanos - finishingSinceNanos > LAST_CANCEL_NANOS;
        if (isOver) {
            close();
        }
        return isOver;
    }

    private int passOn(long logon, long nowNanos) {
        int sent = 0;
        underway.review(nowNanos);
        for (;
                !unsent.isEmpty()
                        && nowNanos - pausedUntilNanos >= 0
                        && session.canSend()
                        && underway.allowsAnother()
                        && trySend(unsent.element(), logon, nowNanos);
                sent++) {
            unsent.element().passedNanos = nowNanos;
            unanswered.add(unsent.remove());
            underway.onPassed(nowNanos);
        }
        return sent + session.doWork(nowNanos);
    }

    void close() {
        if (session != null) {
            session.close();
        }
        room.countKept(-(held.size() + unsent.size() + unanswered.size()));
        underway.setUnreported(0);
        held.clear();
        unsent.clear();
        unanswered.clear();
    }

    @Override
    public void onResponse(long number, DirectBuffer response, int offset, int length) {
        if (Envelope.outcomeId(response, offset) == 0 || unanswered.isEmpty()) {
            return;
        }
        boolean isAwaited = outcomesAreAwaited || !unsent.isEmpty() || isFull();
        TraderRequest request = unanswered.remove();
        answered++;
        underway.onOutcome();
        room.countKept(-1);
        if (request.kind == FixRequestKind.None) {
            onReported(1);
        } else if (Envelope.templateId(response, offset) == RejectedDecoder.TEMPLATE_ID
                && new RejectedDecoder()
                                .wrapAndApplyHeader(response, offset, new MessageHeaderDecoder())
                                .reason()
                        == RejectReason.RejectedByOperator) {
            rejectedUnread.add(request);
            onReported(1);
            isAwaited = true;
        }
        if (isAwaited) {
            connection.serveSoon();
        }
    }

    @Override
    public void onReady(InetSocketAddress desk) {
        isLoggedIn = true;
        session.limitSilence(clearing.silenceLimitMillis());
        session.askWhetherItMayMove();
        connection.serveSoon();
    }

    @Override
    public void onNotice(Notice notice) {
        if (notice.code() == Notice.Code.MAY_MOVE) {
            cancelsOnDisconnect = notice.number() == 0;
        }
    }

    @Override
    public void onDisconnected(InetSocketAddress desk, String reason) {
        isLoggedIn = false;
        connection.serveSoon();
    }

    /** The engine may have moved, and a login from here would cancel its new orders. Its Logon ends this connection, once it has been seen. */
    @Override
    public void onEvicted() {
        isEvicted = true;
        evictedNanos = clearing.clock().nanoTime();
    }

    @Override
    public boolean mayLogIn() {
        return !isEvicted
                && (!isFinishing || mayLogInToFinish)
                && clearing.clock().nanoTime() - polledNanos <= STALL_NANOS;
    }

    @Override
    public void onFailed(String reason) {
        failure = reason;
        connection.serveSoon();
    }

    private long received() {
        return Math.min(lastTaken, inbound.received());
    }

    void open() {
        try {
            session = session != null ? session : clearing.openOrderSession(claim, this);
        } catch (IllegalArgumentException e) {
            failure = "this front end cannot pass orders on: " + e.getMessage();
        }
    }

    private boolean trySend(TraderRequest request, long logon, long nowNanos) {
        if (request.terms != null && !isFinishing && engineClock.isWorthWaitingFor(request.sent, nowNanos)) {
            return false;
        }
        Listings listings = clearing.listings();
        if (!request.symbol.isEmpty()
                && listings.instrumentId(request.symbol) == 0
                && !listings.refreshTo(request.readNanos)) {
            return false;
        }
        RequestWriter writer = clearing.requestWriter;
        int length = writer.write(
                request,
                listings,
                owesRepeats && clearing.notesOwedRepeats() ? -logon : logon,
                request.sent == null ? 0 : session.observedAt(engineClock.earliestNanos(request.sent)));
        // An order needs a record even to be refused. So the short window of an overload would spare the venue nothing,
        // and only add to the wait.
        boolean hasRoom = session.hasRoomFor(writer.buffer, 0, length)
                || nowNanos - unanswered.element().passedNanos < OrderEntry.WINDOW_NANOS;
        if (hasRoom) {
            session.send(writer.buffer, 0, length);
        }
        return hasRoom;
    }
}
