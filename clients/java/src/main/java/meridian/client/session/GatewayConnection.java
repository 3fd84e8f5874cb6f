package meridian.client.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.net.InetSocketAddress;
import meridian.client.session.Scouts.Report;
import meridian.platform.Clock;
import meridian.platform.net.ClientNetwork;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.Wire;
import meridian.protocol.Envelope;
import meridian.protocol.soup.LoginAccepted;
import meridian.protocol.soup.LoginRequest;
import meridian.protocol.soup.MalformedPacketException;
import meridian.protocol.soup.Notice;
import meridian.protocol.soup.OrderEntry;
import meridian.protocol.soup.Soup;
import org.agrona.DirectBuffer;

/** The SoupBinTCP side of one attempt at one gateway: login, heartbeats, and noticing that it has gone quiet. Until it is given
 * a login it is a <em>scout</em>, which only asks whether the gateway is serving promptly. */
final class GatewayConnection implements LinkHandler {
    private static final DirectBuffer HEARTBEAT = Soup.packet(Soup.CLIENT_HEARTBEAT);
    private static final DirectBuffer LOGOUT = Soup.packet(Soup.LOGOUT_REQUEST);
    private static final DirectBuffer MAY_MOVE = new Notice(Notice.Code.MAY_MOVE, 0, "?").encode();
    private static final long IDLE_PATIENCE_NANOS = Soup.HEARTBEAT_NANOS * 5 / 2;

    /** A longer one may only show that this thread has not looked at its sockets. */
    private static final long LONGEST_DIALLING_CYCLE_NANOS = MILLISECONDS.toNanos(35);

    /** With the time that a gateway's round takes, this leaves of the idle patience what a request has. */
    private static final DirectBuffer FEWER_HEARTBEATS = new Notice(Notice.Code.HEARTBEAT, 1_750, "ms").encode();

    private final Session session;
    private final Clock clock;
    private final InetSocketAddress gateway;
    private final Link link;

    private LoginRequest login; // None while scouting.
    private boolean open;
    private boolean loginUnanswered;
    private boolean accepted;
    private boolean ended;
    /** Null unless the gateway has said to ask the others, and has not taken it back. */
    private Notice askOthers;

    private long nextNumber;
    private int epoch;
    private long zone;
    private String neighbours = "";
    private Notice lastNotice;
    private long heardNanos;
    /** When the gateway last owed nothing, or showed that it hears this client. */
    private long reassuredNanos;

    private long sentNanos;
    private long heartbeatNanos = OrderEntry.SPARSE_HEARTBEAT_NANOS;
    private long diallingNanos;
    private long diallingCycleNanos;

    GatewayConnection(Session session, ClientNetwork network, Clock clock, InetSocketAddress gateway, boolean isScout) {
        this.session = session;
        this.clock = clock;
        this.gateway = gateway;
        heardNanos = reassuredNanos = diallingCycleNanos = clock.nanoTime();
        link = isScout ? network.connectAsScout(gateway, Wire.SOUP, this) : network.connect(gateway, Wire.SOUP, this);
    }

    InetSocketAddress gateway() {
        return gateway;
    }

    /** 0 until the gateway has said. */
    int epoch() {
        return epoch;
    }

    /** 0 unless the gateway has said. */
    long zone() {
        return zone;
    }

    /** Whether this gateway has said that the other is in its zone. It may know that one by another address. */
    boolean hasNeighbour(InetSocketAddress other) {
        return !neighbours.isEmpty() && neighbours.contains(" " + other.getHostString() + ':' + other.getPort() + ' ');
    }

    /** Whether the gateway's machine has answered, which it does however busy the gateway is. */
    boolean hasReachedItsMachine() {
        return link.isOpen() || link.isHandshaking();
    }

    /** Whether TCP has had its head start, and has still not connected. */
    boolean seemsOutOfReach() {
        return !open && diallingNanos >= Scouts.DIALLING_HEAD_START_NANOS && !hasReachedItsMachine();
    }

    /** For a scout, whose gateway answers each heartbeat. */
    boolean hasStoppedAnswering(long nowNanos) {
        boolean missedTheLast = sentNanos - heardNanos > 0 && nowNanos - sentNanos > OrderEntry.PATIENCE_NANOS;
        boolean missedAnEarlier = sentNanos - heardNanos > 3 * OrderEntry.SPARSE_HEARTBEAT_NANOS / 2;
        return open && (missedTheLast || missedAnEarlier);
    }

    boolean wasOpened() {
        return open;
    }

    void askWhetherItMayMove() {
        send(MAY_MOVE);
        link.flush();
    }

    void limitSilence(long millis) {
        heartbeatNanos = Math.min(heartbeatNanos, MILLISECONDS.toNanos(millis) / 6);
        send(new Notice(Notice.Code.PATIENCE, millis, "ms").encode());
    }

    void logIn(LoginRequest request) {
        login = request;
        lastNotice = null;
        heardNanos = reassuredNanos = clock.nanoTime();
        if (open && link.isOpen()) {
            onOpen(link);
        }
    }

    /** Whether the gateway has a Login Request that it may yet act on, whatever becomes of this connection. */
    boolean leftLoginUnanswered() {
        return loginUnanswered;
    }

    /** For a standby, whose gateway may have frozen since it last answered. */
    void askAgain() {
        lastNotice = null;
        if (open) {
            send(HEARTBEAT);
            link.flush();
        }
    }

    /** For a scout. */
    Report report() {
        if (lastNotice == null || lastNotice.code().closes()) {
            return Report.NOTHING;
        } else if (lastNotice.code() == Notice.Code.AVAILABLE) {
            return Report.PROMPT;
        }
        return lastNotice.code() == Notice.Code.UNAVAILABLE && lastNotice.number() > 0
                ? Report.GIVES_OUTCOMES
                : Report.ANSWERS;
    }

    /** For a scout: how long its gateway says that outcomes take. */
    long offeredNanos() {
        return lastNotice == null ? 0 : MILLISECONDS.toNanos(lastNotice.number());
    }

    /** For a scout. */
    boolean saysAwake() {
        return lastNotice != null && OrderEntry.saysAwake(lastNotice);
    }

    boolean wasCrowdedOut() {
        return lastNotice != null && lastNotice.code() == Notice.Code.TRY_AGAIN;
    }

    boolean saysToAskOthers() {
        return askOthers != null;
    }

    /** Twice as quick, since two gateways that are equally slow never measure quite the same. */
    boolean saysToLeaveFor(GatewayConnection scout) {
        if (askOthers == null || scout.report().compareTo(Report.GIVES_OUTCOMES) < 0) {
            return false;
        }
        return askOthers.number() == 0
                || scout.report() == Report.PROMPT
                || 2 * scout.offeredNanos() < MILLISECONDS.toNanos(askOthers.number());
    }

    void send(Request request, long nowNanos) {
        link.send(request.packet, 0, request.packetBytes);
        sentNanos = nowNanos;
    }

    private void send(DirectBuffer packet) {
        link.send(packet, 0, packet.capacity());
        sentNanos = clock.nanoTime();
    }

    void flush() {
        link.flush();
    }

    /** Positive once the gateway should have been heard from. */
    long overdueNanos(long nowNanos) {
        return Math.max(
                nowNanos - heardNanos - IDLE_PATIENCE_NANOS, nowNanos - reassuredNanos - OrderEntry.PATIENCE_NANOS);
    }

    boolean isInDoubt(long nowNanos) {
        return overdueNanos(nowNanos) > 0 || saysToAskOthers() || seemsOutOfReach();
    }

    void endForSilence(long nowNanos) {
        end("silent for " + (nowNanos - Math.min(heardNanos, reassuredNanos)) / MILLISECONDS.toNanos(1) + " ms");
    }

    void reassure(long nowNanos) {
        reassuredNanos = nowNanos;
    }

    /** If it is owed nothing: how long it can be left alone. */
    long quietNanos(long nowNanos) {
        return Math.max(
                0,
                Math.min(Math.min(Soup.HEARTBEAT_NANOS, heartbeatNanos), heardNanos + IDLE_PATIENCE_NANOS - nowNanos));
    }

    /** Heartbeats also keep a scout, or under TLS a login that has to wait, so that an outage makes nobody connect again. */
    void keepAlive(long nowNanos) {
        if (!open) {
            diallingNanos += Math.min(nowNanos - diallingCycleNanos, LONGEST_DIALLING_CYCLE_NANOS);
            diallingCycleNanos = nowNanos;
            if (link.hasMovedUpWithin(OrderEntry.WAITING_HEARTBEAT_NANOS)) {
                excuseSilence(nowNanos); // A scout would only add a handshake to the queues.
            }
        }
        long intervalNanos = login == null || accepted ? heartbeatNanos : Soup.HEARTBEAT_NANOS;
        if (open && nowNanos - sentNanos > intervalNanos) {
            if (login == null && nowNanos - heardNanos > Soup.SILENCE_LIMIT_NANOS) {
                end("it no longer answers");
                return;
            }
            if (login == null && link.hasRetiredKey()) {
                end("its key is from a retired authority");
                return;
            }
            send(HEARTBEAT);
        }
        link.flush();
    }

    /** This process has not been listening, so the silence says nothing about the gateway. */
    void excuseSilence(long nowNanos) {
        heardNanos = reassuredNanos = nowNanos;
    }

    void excuseSilenceOf(long awayNanos, long nowNanos) {
        heardNanos += Math.min(awayNanos, nowNanos - heardNanos);
        reassuredNanos += Math.min(awayNanos, nowNanos - reassuredNanos);
    }

    void pauseReading(boolean paused) {
        link.pauseReading(paused);
    }

    void logOut() {
        if (accepted) {
            send(LOGOUT);
        }
        ended = true;
        link.close();
    }

    @Override
    public void onOpen(Link opened) {
        open = true;
        heardNanos = reassuredNanos = clock.nanoTime(); // However long the handshake took, it has got somewhere.
        loginUnanswered = login != null;
        if (login == null) {
            send(HEARTBEAT);
        } else {
            send(login.encode());
            send(FEWER_HEARTBEATS);
        }
        link.flush();
    }

    @Override
    public void onFrame(Link from, DirectBuffer packet, int offset, int length) {
        heardNanos = clock.nanoTime();
        byte type = length == 0 ? 0 : packet.getByte(offset);
        reassuredNanos = type == Soup.SEQUENCED_DATA ? reassuredNanos : heardNanos;
        try {
            switch (type) {
                case Soup.SEQUENCED_DATA -> onResponse(packet, offset + 1, length - 1);
                case Soup.SERVER_HEARTBEAT -> {}
                case Soup.DEBUG -> onNotice(Notice.decode(packet, offset, length));
                case Soup.LOGIN_ACCEPTED -> onAccepted(LoginAccepted.decode(packet, offset, length));
                case Soup.LOGIN_REJECTED -> onRejected();
                default -> throw new MalformedPacketException("a packet has an unexpected type");
            }
        } catch (MalformedPacketException e) {
            end(e.getMessage());
        }
    }

    private void onRejected() {
        loginUnanswered = false;
        end("the login was refused");
    }

    private void onAccepted(LoginAccepted answer) throws MalformedPacketException {
        if (login == null) {
            throw new MalformedPacketException("Login Accepted came before any Login Request");
        }
        loginUnanswered = false;
        session.listener().onLoginAccepted(login.nextNumber(), answer.nextNumber());
        if (accepted || (login.nextNumber() != 0 && answer.nextNumber() != login.nextNumber())) {
            throw new MalformedPacketException("the gateway would not resume from response " + login.nextNumber());
        }
        accepted = true;
        nextNumber = answer.nextNumber();
        session.onAccepted(answer.session());
    }

    private void onResponse(DirectBuffer message, int offset, int length) throws MalformedPacketException {
        if (login != null) {
            session.listener().onReceived(message, offset, length, heardNanos);
        }
        if (!accepted || length < Envelope.MIN_RESPONSE_BYTES) {
            throw new MalformedPacketException("a response is too short, or came before Login Accepted");
        }
        session.onResponse(nextNumber++, message, offset, length, heardNanos);
    }

    private void onNotice(Notice notice) {
        if (notice.code() == Notice.Code.ZONE) {
            zone = notice.number();
            return;
        }
        if (notice.code() == Notice.Code.NEIGHBOURS) {
            neighbours = ' ' + notice.text() + ' ';
            return;
        }
        lastNotice = notice;
        if (notice.code() == Notice.Code.LOGGED_IN) {
            epoch = (int) notice.number();
        }
        if (login != null) {
            if (notice.code() == Notice.Code.ASK_OTHERS) {
                askOthers = notice;
            } else if (notice.code() == Notice.Code.AVAILABLE) {
                askOthers = null;
            }
            session.onNotice(notice, heardNanos);
        } else {
            session.onScoutAnswered(heardNanos);
        }
    }

    @Override
    public void onClose(Link closed, String reason) {
        end(reason);
    }

    void end(String reason) {
        if (!ended) {
            ended = true;
            link.close();
            boolean explained = lastNotice != null && lastNotice.code().closes();
            session.onDisconnected(this, explained ? lastNotice.text() : reason);
        }
    }
}
