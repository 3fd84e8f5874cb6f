package meridian.replica.serve;

import java.util.concurrent.TimeUnit;
import meridian.core.view.SessionView;
import meridian.platform.net.Link;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.soup.Notice;
import meridian.replica.ReplicaContext;
import org.agrona.DirectBuffer;

/** One client of a {@link ClientServer}. It is never waited for: if it reads slowly it falls behind, and then is dropped. */
public abstract class ClientConnection {
    private static final long LOW_WATER_BYTES = 512 * 1024;
    private static final long HIGH_WATER_BYTES = 2 * 1024 * 1024;
    private static final long MAX_BACKED_UP_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long LOGIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    protected final ReplicaContext replica;
    final Link link;

    private final ClientServer server;
    private final long openedAtNanos;
    private long heardAtNanos;
    private long sentAtNanos;
    private long hadRoomAtNanos;
    private boolean unflushed;
    private Admission admitted;
    private SessionView owner;

    protected ClientConnection(ClientServer server, Link link) {
        this.server = server;
        this.replica = server.replica();
        this.link = link;
        openedAtNanos = server.nowNanos();
        heardAtNanos = openedAtNanos;
        sentAtNanos = openedAtNanos;
        hadRoomAtNanos = openedAtNanos;
    }

    protected abstract void onFrame(DirectBuffer frame, int offset, int length);

    /** Does a bounded amount of work for this client, and returns how much. */
    protected abstract int serve(long nowNanos);

    protected abstract boolean loggedIn();

    /** Closes the connection, first giving the reason if the protocol has a way to. */
    protected void drop(Notice.Code code, String reason) {
        close();
    }

    /** The time to forget the client. */
    protected void onClosed() {}

    /** Whether to start on something that can wait, such as a snapshot or a replay. */
    public final boolean hasRoom() {
        return link.isOpen() && link.queuedBytes() < LOW_WATER_BYTES;
    }

    /** Whether even live output must wait. It is then read from history, so a client's backlog costs no memory. */
    public final boolean full() {
        return !link.isOpen() || link.queuedBytes() >= HIGH_WATER_BYTES;
    }

    /** Output from after a loss of access can get here in the same cycle as the loss, before {@link #poll}. */
    protected final void sendFrame(DirectBuffer frame, int offset, int length) {
        if (!hasLostAccess()) {
            link.send(frame, offset, length);
            unflushed = true;
        }
    }

    private boolean hasLostAccess() {
        return admitted != null && admitted.outdated();
    }

    protected final Admission admit(String username, String password) {
        admitted = new Admission(replica, server.throttle(), link.remoteAddress(), username, password);
        return admitted;
    }

    /** Counts this connection against the limit of the session that has logged in. Returns why it cannot, or null. */
    protected final String takePlace(SessionView session) {
        if (server.tryTakePlace(session)) {
            owner = session;
            return null;
        }
        return (session.kind() == SessionKind.Trader ? "this account has " : "this session has ")
                + server.maxPerAccount() + " connections here already";
    }

    /** Null unless it has taken a place. */
    final SessionView owner() {
        return owner;
    }

    protected final long nanosSinceHeard(long nowNanos) {
        return nowNanos - heardAtNanos;
    }

    protected final long nanosSinceSent(long nowNanos) {
        return unflushed ? 0 : nowNanos - sentAtNanos;
    }

    final void receive(DirectBuffer frame, int offset, int length) {
        heardAtNanos = server.nowNanos();
        onFrame(frame, offset, length);
    }

    final int poll(long nowNanos) {
        if (!link.isOpen()) {
            return 0;
        }
        if (hasLostAccess()) {
            admitted = null; // So that the notice gets out.
            drop(Notice.Code.TRY_AGAIN, "the password has been changed, or the session disabled");
            return 1;
        }
        if (hasRoom()) {
            hadRoomAtNanos = nowNanos;
        }
        int work = serve(nowNanos);
        if (unflushed) {
            link.flush();
            unflushed = false;
            sentAtNanos = nowNanos;
        }
        if (nowNanos - hadRoomAtNanos > MAX_BACKED_UP_NANOS && !hasRoom()) {
            server.countSlowClient();
            drop(Notice.Code.SLOW_READER, "too slow: log in again and resume");
        } else if (!loggedIn() && nowNanos - openedAtNanos > LOGIN_TIMEOUT_NANOS) {
            drop(Notice.Code.TIMED_OUT, "not logged in in time");
        }
        return work;
    }

    public final void close() {
        link.close();
    }
}
