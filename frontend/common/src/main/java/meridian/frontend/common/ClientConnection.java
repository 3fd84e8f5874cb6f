package meridian.frontend.common;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import meridian.delivery.LoginClaim;
import meridian.delivery.LoginVerdict;
import meridian.platform.Allowance;
import meridian.platform.Miniature;
import meridian.platform.net.Link;
import meridian.platform.net.Newcomers;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.soup.Notice;
import org.agrona.DirectBuffer;

/** One client of a {@link FrontEnd}. It is never waited for: if it reads slowly it falls behind, and then is dropped. */
public abstract class ClientConnection {
    private static final long MAX_QUEUED_BYTES = Miniature.size(128 << 10, 2 << 10);

    /** So that a client can be sent twice what a cycle takes in. */
    private static final int LEAST_FLUSHES = 8;

    private static final long MAX_BACKED_UP_NANOS = SECONDS.toNanos(5);
    private static final long LOGIN_TIMEOUT_NANOS = SECONDS.toNanos(5);

    /** What a client sends is measured in time: 100 µs for a frame, and 2 µs for each of its bytes. */
    private static final long FRAME_COST_NANOS = MICROSECONDS.toNanos(100);

    private static final long BYTE_COST_NANOS = MICROSECONDS.toNanos(2);

    /** Enough for the longest FIX Logon, and a heartbeat each second. A stranger who sends more is dropped. */
    private static final long STRANGERS_ALLOWANCE_NANOS = MILLISECONDS.toNanos(5);

    /** Enough to subscribe to every book at once. A client that sends more is read more slowly. */
    private static final long BURST_NANOS = MILLISECONDS.toNanos(200);

    final Link link;
    final Object source;

    final Replays.Turns replayTurns;

    // These two belong to Connections.
    int index;
    boolean due;

    private final FrontEnd frontEnd;
    private final Allowance input;
    private final long openedAtNanos;
    private long spentAsStrangerNanos;
    private long heardAtNanos;
    private long sentAtNanos;
    private long hadRoomAtNanos;
    private int flushesLeft;
    private boolean unflushed;
    private boolean placed;
    private boolean retired;
    private boolean costWaived;
    private Login login;

    protected ClientConnection(FrontEnd frontEnd, Link link) {
        this.frontEnd = frontEnd;
        this.link = link;
        source = Newcomers.source(link.remoteAddress().getAddress());
        openedAtNanos =
                heardAtNanos = sentAtNanos = hadRoomAtNanos = frontEnd.clock().nanoTime();
        input = new Allowance(BURST_NANOS, openedAtNanos);
        replayTurns = frontEnd.replays.new Turns();
    }

    protected abstract void onFrame(DirectBuffer frame, int offset, int length);

    /** The answer to {@link #logIn}. */
    protected abstract void onVerdict(LoginVerdict verdict);

    /**
     * Does a bounded amount of work for this client, and returns how much. It is called after {@link #serveSoon}, and otherwise
     * every few hundredths of a second, but only while the login holds. So output must be sent from here alone.
     */
    protected abstract int serve(long nowNanos);

    protected abstract boolean loggedIn();

    /** Closes the connection, first giving the reason if the protocol has a way to. */
    protected void drop(Notice.Code code, String reason) {
        close();
    }

    /** The supply has changed, or is not prompt at a login. A client that cannot ask the other front ends may have to try them. */
    protected void onSupply(Supply supply, boolean anotherMayBeBetter) {
        if (anotherMayBeBetter) {
            sendAway();
        }
    }

    /** The login has been checked again, and still holds. */
    protected void onAccessConfirmed() {}

    /** In place of {@link #serve}, while a login is being checked. */
    protected void awaitVerdict(long nowNanos) {}

    /** Whether it is let in even if its owner has as many connections here as it may. */
    protected boolean isOwedAPlace() {
        return false;
    }

    /** Whether so many requests wait that no more are to be read. */
    protected boolean isBacklogged() {
        return false;
    }

    /** How many times as much it may send as a client that only subscribes and asks. */
    protected int readingShare() {
        return 1;
    }

    /** Whether what the client has sent matters even once it has gone. */
    protected boolean mustBeHeardOut() {
        return false;
    }

    /** Whether a connection that is {@linkplain #retire retired} can be closed though the client has not done so. */
    protected boolean hasSaidAll(long nowNanos) {
        return false;
    }

    /** The time to forget the client. */
    protected void onClosed() {}

    /** While there is none, nothing more is queued, so a client's backlog costs no memory. */
    public final boolean hasRoom() {
        return link.isOpen() && link.queuedBytes() < MAX_QUEUED_BYTES;
    }

    /** The same, once the socket has taken what it can. Otherwise a thread with long cycles would take in more in each than it could send. */
    public final boolean makeRoom() {
        if (!hasRoom() && flushesLeft > 0) {
            flushesLeft--;
            link.flush();
        }
        return hasRoom();
    }

    public final boolean isOpen() {
        return link.isOpen();
    }

    public final boolean isServed() {
        return link.isOpen() && !retired;
    }

    /** From now on it is only read, and has no place. */
    protected final void retire() {
        leavePlace();
        retired = true;
    }

    protected final boolean isRetired() {
        return retired;
    }

    /** For {@link #onFrame}, if the frame is something that the protocol limits by other means. */
    protected final void waiveCostOfFrame() {
        costWaived = true;
    }

    public final void serveSoon() {
        frontEnd.connections.serveSoon(this);
    }

    public final void close() {
        link.close();
    }

    protected final void sendFrame(DirectBuffer frame, int offset, int length) {
        link.send(frame, offset, length);
        unflushed = true;
    }

    /** SoupBinTCP packets that have their lengths already. */
    public final void sendPackets(DirectBuffer packets, int offset, int length) {
        link.sendPackets(packets, offset, length);
        unflushed = true;
    }

    protected final void logIn(String username, String password) {
        logIn(username, password, false);
    }

    final void logIn(String username, String password, boolean takesAnyState) {
        login = new Login(this, frontEnd, username, password, takesAnyState, this::onVerdict);
        frontEnd.connections.onClaim(this);
        frontEnd.earlyLogins.add(login);
        if (frontEnd.supply() != Supply.PROMPT) {
            onSupplyChanged();
        }
    }

    /** Null until the client has asked to log in. */
    protected final LoginClaim claim() {
        return login == null ? null : login.claim;
    }

    /** The first on its login, once there is one. */
    public final LoginVerdict verdict() {
        return login.verdict();
    }

    protected static String refusal(LoginVerdict verdict) {
        return verdict.access() == LoginVerdict.Access.DISABLED
                ? "the session is disabled"
                : "wrong session or password";
    }

    /** Counts this connection against the limits, once it has been admitted. Returns why it cannot, or null. */
    protected final String takePlace() {
        String whyNot = frontEnd.port.takePlace(login.claim.sessionId(), login.verdict(), isOwedAPlace());
        placed = whyNot == null;
        if (placed) {
            frontEnd.connections.removeStranger(this);
        }
        return whyNot;
    }

    /** Nothing more is sent until a replica has confirmed the login. */
    protected final void checkAccess() {
        if (login != null) {
            login.checkAgain();
        }
    }

    /** What to answer a scout. */
    protected final boolean isAvailable() {
        return frontEnd.isAvailable();
    }

    protected final void sendAway() {
        drop(Notice.Code.CUT_OFF, "this front end is behind; use another");
    }

    public final void dropAsTooSlow() {
        frontEnd.port.countSlowClient();
        drop(Notice.Code.SLOW_READER, "too slow: log in again and resume");
    }

    /** Whom it counts against, once it has logged in: an account, or a session that has none. */
    protected final int owner() {
        return ClientPort.owner(login.claim.sessionId(), login.verdict());
    }

    /** Once it has logged in. */
    protected final boolean isOperator() {
        return login.verdict().kind() == SessionKind.Operator;
    }

    protected final void onAccessLost() {
        drop(Notice.Code.TRY_AGAIN, "the password has been changed, or the session disabled");
    }

    /** For damaged output that cannot be replaced in the middle of a subscription. */
    public final void dropForDamage() {
        onDamagedOutput();
        drop(Notice.Code.TRY_AGAIN, "a book was damaged in this front end: log in again and resume");
    }

    final void onDamagedOutput() {
        frontEnd.port
                .node
                .admin()
                .event("output_damaged", 0, "output changed in this front end's memory, and is fetched again");
    }

    protected final long nanosSinceHeard(long nowNanos) {
        return nowNanos - heardAtNanos;
    }

    protected final long nanosSinceSent(long nowNanos) {
        return unflushed ? 0 : nowNanos - sentAtNanos;
    }

    final void onSupplyChanged() {
        if (login != null) {
            onSupply(frontEnd.supply(), frontEnd.anotherMayBeBetter());
        }
    }

    final void onAccessChanging(int sessionId) {
        if (login != null && login.claim.sessionId() == sessionId) {
            checkAccess();
        }
    }

    final void receive(DirectBuffer frame, int offset, int length) {
        heardAtNanos = frontEnd.clock().nanoTime();
        long costNanos = (FRAME_COST_NANOS + length * BYTE_COST_NANOS) / readingShare();
        if (!placed && !retired && (spentAsStrangerNanos += costNanos) > STRANGERS_ALLOWANCE_NANOS) {
            drop(Notice.Code.PROTOCOL_ERROR, "too much was sent before the login was accepted");
            return;
        }
        costWaived = false;
        onFrame(frame, offset, length);
        input.spend(costWaived ? 0 : costNanos, heardAtNanos);
        paceReading(heardAtNanos);
    }

    final int poll(long nowNanos) {
        if ((link.isEnding() && !mustBeHeardOut()) || (retired && hasSaidAll(nowNanos))) {
            close(); // Nobody is left to hear the answers to what it still asks.
        }
        if (!link.isOpen()) {
            return 0;
        }
        if (hasRoom() || retired) {
            hadRoomAtNanos = nowNanos;
        }
        int work = 0;
        if (login != null) {
            login.poll();
            if (!login.holds()) {
                awaitVerdict(nowNanos);
            } else if (!retired) {
                flushesLeft = Math.max(LEAST_FLUSHES, frontEnd.turns());
                work = serve(nowNanos);
            }
        }
        if (unflushed) {
            link.flush();
            unflushed = false;
            sentAtNanos = nowNanos;
        }
        paceReading(nowNanos);
        if (nowNanos - hadRoomAtNanos > MAX_BACKED_UP_NANOS && link.isOpen()) {
            dropAsTooSlow();
        } else if (login != null && login.hasAwaitedOutputInVain(nowNanos)) {
            drop(
                    Notice.Code.TRY_AGAIN,
                    "this front end cannot check the password: it is behind the venue, or the venue has stopped");
        } else if (isLateToLogIn(nowNanos)) {
            drop(
                    Notice.Code.TIMED_OUT,
                    login == null
                            ? "not logged in in time"
                            : "no replica behind this front end has checked the login; are they down?");
        }
        return work;
    }

    final boolean isLateToLogIn(long nowNanos) {
        return !loggedIn() && nowNanos - openedAtNanos > LOGIN_TIMEOUT_NANOS;
    }

    final void end() {
        if (login != null) {
            login.endFirstCheck();
        }
        leavePlace();
        endGuests();
        onClosed();
    }

    /** For a connection that other sessions can share. */
    void endGuests() {}

    private void leavePlace() {
        if (placed) {
            placed = false;
            frontEnd.port.leavePlace(login.claim.sessionId(), login.verdict());
        }
    }

    private void paceReading(long nowNanos) {
        if (link.isOpen()) {
            link.pauseReading(isBacklogged() || !input.isLeft(nowNanos));
        }
    }
}
