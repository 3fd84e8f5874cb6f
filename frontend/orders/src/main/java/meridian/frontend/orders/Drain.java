package meridian.frontend.orders;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import meridian.protocol.soup.Notice;

/** Sends clients away a few at a time, each once it has had its outcomes or has waited long enough for them. */
final class Drain {
    private static final Notice FIND_ANOTHER =
            new Notice(Notice.Code.ASK_OTHERS, 0, "this front end is about to be stopped; find another");

    /** Later clients get longer, since their handshakes queue behind the earlier ones'. */
    private static final long FIRST_NOTICE_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long LAST_NOTICE_NANOS = TimeUnit.SECONDS.toNanos(15);

    private final Notice farewell;
    private final long startNanos;
    private final long spreadNanos;
    private final long settlingNanos;
    private final CompletableFuture<Void> finished = new CompletableFuture<>();
    private boolean givesNotice;

    Drain(Notice farewell, long startNanos, long spreadNanos, long settlingNanos) {
        this.farewell = farewell;
        this.startNanos = startNanos;
        this.spreadNanos = spreadNanos;
        this.settlingNanos = settlingNanos;
    }

    /** For a move that costs a handshake: each client is first told to find another front end, and is served while it does. */
    Drain givingNotice(boolean gives) {
        givesNotice = gives;
        return this;
    }

    /** Null unless this client should be looking for another front end. */
    Notice adviceTo(Connection connection, long nowNanos) {
        return givesNotice && sinceTurnNanos(connection, nowNanos) >= 0 ? FIND_ANOTHER : null;
    }

    CompletableFuture<Void> finished() {
        return finished;
    }

    void visit(Connection connection, long nowNanos) {
        long overdueNanos = sinceTurnNanos(connection, nowNanos) - noticeNanos(connection);
        if (overdueNanos < 0) {
            return;
        }
        if (!connection.accepted()
                || connection.session() == null
                || connection.session().isSettled()
                || overdueNanos >= settlingNanos) {
            connection.close(farewell.code(), farewell.number(), farewell.text());
        } else {
            connection.session().flow().startLeaving();
        }
    }

    private long sinceTurnNanos(Connection connection, long nowNanos) {
        return nowNanos - startNanos - (long) (turn(connection) * spreadNanos);
    }

    private long noticeNanos(Connection connection) {
        return givesNotice && connection.session() != null
                ? FIRST_NOTICE_NANOS + (long) (turn(connection) * (LAST_NOTICE_NANOS - FIRST_NOTICE_NANOS))
                : 0;
    }

    /** From 0 to 1. Multiplying by the golden ratio spreads any run of ports evenly. */
    private static double turn(Connection connection) {
        return connection.link().remoteAddress().getPort() * 0.6180339887 % 1;
    }
}
