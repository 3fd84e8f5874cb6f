package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import meridian.platform.net.Link;
import meridian.platform.net.Newcomers;
import meridian.platform.net.shared.SharedChannel;
import meridian.protocol.Envelope;
import meridian.protocol.soup.LoginAccepted;
import meridian.protocol.soup.Notice;
import meridian.protocol.soup.Notice.Code;
import meridian.protocol.soup.OrderEntry;
import meridian.protocol.soup.Packets;
import meridian.protocol.soup.Soup;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/** One client's SoupBinTCP socket, or its channel of a shared one: what is written to it, its heartbeats and timeouts, and how it ends. */
final class Connection extends Client {
    /** Beyond this, responses are left in the replica's history instead of being queued. */
    private static final int FULL_BYTES = 128 << 10;

    /** In units of 64 bytes. A client that waits for its login sends one heartbeat a second. */
    private static final int MOST_EARLY_CHATTER = 64;

    /** A login, or a scout, may wait for long, so that is its allowance for each such period. */
    private static final long CHATTER_PERIOD_NANOS = SECONDS.toNanos(5);

    private static final int MOST_CHATTER_OF_A_STANDBY = 4;

    private static final long LOGIN_LIMIT_NANOS = SECONDS.toNanos(5);
    private static final long FULL_LIMIT_NANOS = SECONDS.toNanos(3);
    private static final DirectBuffer HEARTBEAT = Soup.packet(Soup.SERVER_HEARTBEAT);
    private static final DirectBuffer NOT_AUTHORIZED = Soup.packet(Soup.LOGIN_REJECTED, Soup.NOT_AUTHORIZED);
    private static final DirectBuffer NOT_AVAILABLE = Soup.packet(Soup.LOGIN_REJECTED, Soup.SESSION_NOT_AVAILABLE);

    private final Link link;
    private final Connections connections;
    /** Null if it has the socket to itself. */
    private final SharedConnection shared;

    private final Object source;
    private final long openedNanos;

    private boolean loginRequested;
    private String requestedName;
    private boolean accepted;
    private boolean closed;
    private boolean unflushed;
    /** False if the socket is known to have taken everything. It spares nearly every visit a look at the link. */
    private boolean mayHoldBytes;

    private boolean paused;
    private boolean toldUnavailable;
    private long toldHaltedAt;
    /** Null unless the client has been told to ask the others, and not yet that all is well again. */
    private Notice toldToAskOthers;
    /** What a client that has asked, before logging in, was last told of this front end. */
    private Notice toldScout;

    private int earlyChatter;
    private long chatterSinceNanos;
    private LiveSession session;
    /** Null unless it follows an account. */
    private Runnable endFollowing;

    private long heardNanos;
    private long sentNanos;
    private long heartbeatNanos = Soup.HEARTBEAT_NANOS;

    /** Null unless the client has asked for one. */
    private SilenceLimit silenceLimit;
    /** When the client was last owed nothing, or was shown that it has been heard. A fill does not show that. */
    private long reassuredNanos;

    private long roomNanos;

    /** Until then a visit would find nothing to do, unless a packet comes or goes, or the desk has news. */
    private long restsUntilNanos;

    private long restsSinceNanos;
    private boolean rests;
    private int visitsSpared;

    Connection(Link link, Connections connections) {
        this.link = link;
        this.connections = connections;
        shared = SharedConnection.of(link);
        source = Newcomers.source(link.remoteAddress().getAddress());
        openedNanos = connections.nowNanos();
        heardNanos = sentNanos = reassuredNanos = roomNanos = chatterSinceNanos = openedNanos;
    }

    Link link() {
        return link;
    }

    boolean isShared() {
        return shared != null;
    }

    /** Whether somebody who has logged in has a place for its socket already. */
    boolean hasCompany() {
        return shared != null && shared.hasLogins();
    }

    /** Neighbouring connections have neighbouring numbers. */
    long ordinal() {
        return link.remoteAddress().getPort() + (link instanceof SharedChannel channel ? channel.number() : 0);
    }

    /** Whether it has yet to send or be sent anything. */
    boolean isUntouched() {
        return !loginRequested && toldScout == null;
    }

    @Override
    Object source() {
        return source;
    }

    @Override
    boolean isClosed() {
        return closed;
    }

    boolean loginRequested() {
        return loginRequested;
    }

    @Override
    boolean accepted() {
        return accepted;
    }

    /** Null until its login has been sequenced. */
    LiveSession session() {
        return session;
    }

    void onHeard() {
        heardNanos = connections.nowNanos();
        endRest();
    }

    private void endRest() {
        if (rests) {
            rests = false;
            reassuredNanos = roomNanos = connections.nowNanos();
        }
    }

    /** Only under TLS is another try dear. */
    @Override
    boolean isStillWaiting(long withinNanos, long nowNanos) {
        return connections.areEncrypted() && nowNanos - heardNanos <= withinNanos;
    }

    /** Counts a heartbeat or debug packet from a client that has not been accepted. */
    boolean toleratesChatter(int units) {
        if (heardNanos - chatterSinceNanos >= CHATTER_PERIOD_NANOS) {
            chatterSinceNanos = heardNanos;
            earlyChatter = 0;
        }
        earlyChatter += units;
        return earlyChatter <= MOST_EARLY_CHATTER;
    }

    /** A heartbeat before any Login Request asks whether this front end would be a good one to move to. */
    void onScoutAsks() {
        if (!isKeptScout() || !unflushed) {
            answerScout();
        }
        if (isKeptScout()) {
            connections.onScoutKept(this, earlyChatter <= MOST_CHATTER_OF_A_STANDBY);
        }
    }

    /** It need not log in, and stays for as long as it sends heartbeats. */
    private boolean isKeptScout() {
        return toldScout != null && !loginRequested;
    }

    private void tellOfZone(Code code) {
        for (Notice notice : connections.zone()) {
            if (notice.code() == code) {
                tell(code, notice.number(), notice.text());
            }
        }
    }

    private void tellZoneOnce() {
        if (toldScout == null) {
            tellOfZone(Code.ZONE);
        }
    }

    private void answerScout() {
        tellZoneOnce();
        toldScout = connections.adviceToScouts();
        tell(toldScout.code(), toldScout.number(), toldScout.text());
    }

    static boolean isNewsToScouts(Notice advice, Notice before) {
        return advice.code() != before.code()
                || (advice.number() == 0) != (before.number() == 0)
                || OrderEntry.saysAwake(advice) != OrderEntry.saysAwake(before);
    }

    private void updateScout() {
        if (isNewsToScouts(connections.adviceToScouts(), toldScout)) {
            answerScout();
        }
    }

    void onLoginRequested(String sessionName) {
        requestedName = sessionName;
        loginRequested = true;
        connections.onLoginRequested(this);
    }

    @Override
    void onLoginSequenced(LiveSession started) {
        session = started;
        onLoggedIn();
    }

    void onFollowing(Runnable onClose) {
        endFollowing = onClose;
        onLoggedIn();
    }

    private void onLoggedIn() {
        connections.onLoginSequenced(this);
        if (!closed && link instanceof SharedChannel channel) {
            channel.expectTraffic();
            shared.onLoggedIn(session == null);
        }
    }

    @Override
    void accept(long timelineId, long firstResponse, int epoch) {
        accept(timelineId, firstResponse);
        tell(Code.LOGGED_IN, epoch, "resend from the next client order ID in this epoch's LoggedIn");
        tellZoneOnce();
        tellOfZone(Code.NEIGHBOURS);
    }

    void accept(long timelineId, long firstResponse) {
        accepted = true;
        DirectBuffer packet = LoginAccepted.answering(requestedName, timelineId, firstResponse)
                .encode();
        send(packet, packet.capacity());
    }

    @Override
    void respond(DirectBuffer response, int offset, int length) {
        ExpandableArrayBuffer packet = connections.scratch();
        send(packet, Soup.data(packet, Soup.SEQUENCED_DATA, response, offset, length));
        if (Envelope.outcomeId(response, offset) != 0) {
            reassuredNanos = connections.nowNanos();
        }
    }

    void sendPackets(DirectBuffer packets) {
        for (int at = 0; at < packets.capacity(); at = Packets.next(packets, at)) {
            link.send(packets, at + Short.BYTES, Packets.next(packets, at) - at - Short.BYTES);
        }
        onSent();
    }

    private void send(DirectBuffer packet, int length) {
        link.send(packet, 0, length);
        onSent();
    }

    private void onSent() {
        endRest();
        mayHoldBytes = true;
        sentNanos = connections.nowNanos();
        if (!unflushed) {
            unflushed = true;
            connections.flushSoon(this);
        }
    }

    void flush() {
        unflushed = false;
        link.flush();
        mayHoldBytes = link.queuedBytes() > 0;
    }

    @Override
    void tell(Code code, long number, String text) {
        DirectBuffer packet = new Notice(code, number, text).encode();
        send(packet, packet.capacity());
    }

    @Override
    boolean full() {
        return holdsAtLeast(FULL_BYTES);
    }

    @Override
    boolean hasRoom() {
        return !holdsAtLeast(FULL_BYTES / 2);
    }

    /** Only what the socket has refused counts, or one long cycle would make a busy client look like a slow one. */
    private boolean holdsAtLeast(int bytes) {
        if (!mayHoldBytes || link.queuedBytes() < bytes) {
            return false;
        }
        link.flush();
        return link.queuedBytes() >= bytes;
    }

    @Override
    boolean paused() {
        return paused;
    }

    @Override
    void pause(boolean pause) {
        paused = pause;
        heardNanos = connections.nowNanos();
        link.pauseReading(pause);
    }

    /** Starts bringing what a {@link #visit} reads into the cache, and returns nothing of use. */
    long touch() {
        return restsUntilNanos + (rests || session == null ? 0 : session.touch());
    }

    /** Most of a crowd is idle at any moment, and a visit fetches half a dozen objects from memory. */
    boolean sleepsThroughVisit(long newsNanos, long nowNanos) {
        if (rests && restsSinceNanos - newsNanos > 0 && nowNanos - restsUntilNanos < 0) {
            visitsSpared++;
            return true;
        }
        endRest();
        return false;
    }

    private void restIfIdle(long nowNanos) {
        rests = !mayHoldBytes
                && !paused
                && silenceLimit == null
                && (isKeptScout() || (accepted && session != null && session.isIdle()));
        restsSinceNanos = nowNanos;
        restsUntilNanos = heardNanos + Soup.SILENCE_LIMIT_NANOS;
        if (accepted && sentNanos + heartbeatNanos - restsUntilNanos < 0) {
            restsUntilNanos = sentNanos + heartbeatNanos;
        }
    }

    /**
     * Everything that depends on time alone. Called about twenty times a second, unless it rests.
     *
     * @param askOthers null unless clients should scout
     */
    void visit(long nowNanos, boolean venueUnavailable, Notice askOthers) {
        if (hasRoom()) {
            roomNanos = nowNanos;
        }
        if (paused && link.isEnding()) {
            close(); // Cancel-on-disconnect must not wait for the requests that were held back.
        } else if (nowNanos - roomNanos > FULL_LIMIT_NANOS) {
            close(Code.SLOW_READER, 0, "responses are not being read; resume from the first that is missing");
        } else if (!loginRequested && !isKeptScout() && nowNanos - openedNanos > LOGIN_LIMIT_NANOS) {
            close(Code.TIMED_OUT, 0, "no Login Request arrived");
        } else if ((accepted || isKeptScout()) && !paused && nowNanos - heardNanos > Soup.SILENCE_LIMIT_NANOS) {
            close(Code.TIMED_OUT, 0, "not even a heartbeat has arrived for 15 s");
        } else if (silenceLimit != null && silenceLimit.hasPassed(paused ? nowNanos : heardNanos, nowNanos)) {
            close(Code.TIMED_OUT, 0, "not even a heartbeat has arrived for as long as you have allowed");
        } else if (loginRequested) {
            reportAvailability(venueUnavailable, askOthers);
            if (session != null) {
                session.flow().onVisitsSpared(visitsSpared, nowNanos);
                session.visit(nowNanos);
            }
            heartbeat(nowNanos);
        } else if (toldScout != null) {
            updateScout();
        }
        visitsSpared = 0;
        restIfIdle(nowNanos);
    }

    void reportHalt(long haltedAt) {
        if (toldUnavailable && haltedAt > toldHaltedAt) {
            toldHaltedAt = haltedAt;
            tell(Code.HALTED, haltedAt, "trading is halted until an operator acts; requests are pending, not rejected");
        }
    }

    private void reportAvailability(boolean unavailable, Notice askOthers) {
        if (unavailable && !toldUnavailable) {
            tell(Code.UNAVAILABLE, 0, "the venue cannot give outcomes; requests are pending, not rejected");
        } else if (!unavailable && (toldUnavailable || (toldToAskOthers != null && askOthers == null))) {
            tell(Code.AVAILABLE, 0, "the venue is giving outcomes again");
            toldToAskOthers = null;
        }
        toldUnavailable = unavailable;
        if (askOthers != null && (toldToAskOthers == null || isWorse(askOthers, toldToAskOthers))) {
            toldToAskOthers = askOthers;
            tell(askOthers.code(), askOthers.number(), askOthers.text());
        }
    }

    /** By enough to be worth another notice. The number is the time that outcomes take, or 0 if there are none. */
    private static boolean isWorse(Notice now, Notice before) {
        return before.number() != 0 && (now.number() == 0 || now.number() > before.number() * 3 / 2);
    }

    void limitSilence(long millis) {
        silenceLimit = new SilenceLimit(MILLISECONDS.toNanos(millis));
    }

    void spaceHeartbeats(long millis) {
        heartbeatNanos = Math.max(
                Soup.HEARTBEAT_NANOS, Math.min(MILLISECONDS.toNanos(millis), OrderEntry.SPARSE_HEARTBEAT_NANOS));
    }

    private void heartbeat(long nowNanos) {
        if (accepted && !paused && session != null && session.isSettled()) {
            reassuredNanos = nowNanos;
        }
        if (nowNanos - sentNanos >= heartbeatNanos || nowNanos - reassuredNanos >= OrderEntry.WAITING_HEARTBEAT_NANOS) {
            reassuredNanos = nowNanos;
            send(HEARTBEAT, HEARTBEAT.capacity());
        }
    }

    /** Says why, in a notice and, if a login is unanswered, in the form that stock clients understand. */
    @Override
    void close(Code code, long number, String text) {
        if (closed) {
            return;
        }
        tell(code, number, text);
        if (loginRequested && !accepted) {
            DirectBuffer rejection = code == Code.NOT_AUTHORIZED ? NOT_AUTHORIZED : NOT_AVAILABLE;
            send(rejection, rejection.capacity());
        }
        connections.countClosing(code);
        close();
    }

    void onClosedByClient() {
        if (!closed && session != null) {
            session.onHangUp();
        }
        close();
    }

    /** Its socket goes on as a {@link SharedConnection}. */
    void giveUpLink() {
        closed = true;
        connections.onClosed(this);
    }

    void close() {
        if (!closed) {
            closed = true;
            connections.onClosed(this);
            if (shared != null) {
                shared.onChannelClosed(session != null, endFollowing != null);
            }
            link.close();
            if (session != null) {
                session.end();
            } else if (endFollowing != null) {
                endFollowing.run();
            }
        }
    }
}
