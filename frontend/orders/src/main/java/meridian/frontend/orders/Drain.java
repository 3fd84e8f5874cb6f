package meridian.frontend.orders;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import meridian.protocol.soup.Notice;

/** Sends clients away a few at a time, each once it has had its outcomes or has waited long enough for them. */
final class Drain {
    private static final Notice FIND_ANOTHER =
            new Notice(Notice.Code.ASK_OTHERS, 0, "this front end is about to be stopped; find another");

    /** Once nobody has left for this long, the rest are taken not to be looking. */
    private static final long LULL_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final long LONGEST_NOTICE_NANOS = TimeUnit.SECONDS.toNanos(60);

    /** Those who are left after a notice wait for their handshakes, so they go this many times further apart. */
    private static final int SPREAD_AFTER_NOTICE = 4;

    private final Notice farewell;
    private final long startNanos;
    private final long spreadNanos;
    private final long settlingNanos;
    private final CompletableFuture<Void> finished = new CompletableFuture<>();
    private boolean givesNotice;
    /** From the start. It grows for as long as clients keep leaving. */
    private long noticeNanos;

    private int sessionsLeft = Integer.MAX_VALUE;

    Drain(Notice farewell, long startNanos, long spreadNanos, long settlingNanos) {
        this.farewell = farewell;
        this.startNanos = startNanos;
        this.spreadNanos = spreadNanos;
        this.settlingNanos = settlingNanos;
    }

    /** For a move that costs a handshake: each client is first told to find another front end, and is served while it does. */
    Drain givingNotice(boolean gives) {
        givesNotice = gives;
        noticeNanos = gives ? spreadNanos + LULL_NANOS : 0;
        return this;
    }

    /** Null unless this client should be looking for another front end. */
    Notice adviceTo(Connection connection, long nowNanos) {
        return givesNotice && nowNanos - startNanos >= turnNanos(connection, spreadNanos) ? FIND_ANOTHER : null;
    }

    void onSessionsLeft(int sessions, long nowNanos) {
        long elapsedNanos = nowNanos - startNanos;
        if (givesNotice && sessions < sessionsLeft && elapsedNanos < noticeNanos) {
            noticeNanos = Math.max(noticeNanos, Math.min(elapsedNanos + LULL_NANOS, LONGEST_NOTICE_NANOS));
        }
        sessionsLeft = sessions;
    }

    /** By then every client's turn to be sent away has come. For any thread. */
    long longestNanos() {
        return (givesNotice ? Math.max(spreadNanos + LULL_NANOS, LONGEST_NOTICE_NANOS) : 0) + closingNanos();
    }

    CompletableFuture<Void> finished() {
        return finished;
    }

    void visit(Connection connection, long nowNanos) {
        long dueNanos = connection.session() == null
                ? turnNanos(connection, spreadNanos)
                : noticeNanos + turnNanos(connection, closingNanos());
        long overdueNanos = nowNanos - startNanos - dueNanos;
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

    private long closingNanos() {
        return givesNotice ? SPREAD_AFTER_NOTICE * spreadNanos : spreadNanos;
    }

    /** Multiplying by the golden ratio spreads any run of ports evenly. */
    private static long turnNanos(Connection connection, long roundNanos) {
        return (long) (connection.ordinal() * 0.6180339887 % 1 * roundNanos);
    }
}
