package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.SECONDS;

import meridian.delivery.Replay;
import meridian.delivery.orders.Standing;
import meridian.protocol.soup.Notice.Code;
import org.agrona.DirectBuffer;

/**
 * A connection's place among its session's responses. It sends the next number from whichever source offers it, live or
 * replayed, and ignores all others. So resuming and reading slowly are one case, and neither can skip or repeat.
 */
final class ResponseCursor implements Replay.Reader {
    private static final long REPLAY_LIMIT_NANOS = SECONDS.toNanos(1);

    private final Sessions sessions;
    private final Client connection;
    private final int sessionId;
    private final int epoch;

    private long next;
    private long newest;
    private long last = Long.MAX_VALUE;
    private boolean open;
    private long timelineId;

    /** 0 unless a replay is on its way. */
    private long replayFrom;

    private long suppliedNanos;

    /** It doubles while replays come back full, or a session that is sent more than one in a round trip would never catch up. */
    private int longestReplay = Replays.LONG;

    /** The cancellations that the end of its last connection caused, and what was on its way then. */
    private long urgentFrom;

    private long urgentThrough;

    ResponseCursor(Sessions sessions, Client connection, int sessionId, int epoch, long first) {
        this.sessions = sessions;
        this.connection = connection;
        this.sessionId = sessionId;
        this.epoch = epoch;
        next = first;
        suppliedNanos = sessions.nowNanos();
    }

    /** Nothing is sent before this. */
    void open(long loggedInNumber, Standing standing) {
        open = true;
        timelineId = standing.verdict().timelineId();
        int ordersLost = standing.ordersLost();
        if (ordersLost > 0) {
            urgentFrom = loggedInNumber - ordersLost - Replays.LONG;
            urgentThrough = loggedInNumber;
        }
        catchUp();
    }

    boolean isBehind() {
        return next <= newest;
    }

    void onLive(long number, DirectBuffer message, int offset, int length) {
        newest = number;
        if (number == next && !connection.full()) {
            offer(number, message, offset, length);
        }
    }

    /** What follows a logout is not for this connection, whose password may no longer be the session's. */
    void endAt(long number) {
        last = number;
    }

    private void offer(long number, DirectBuffer message, int offset, int length) {
        if (!open || number != next || number > last || connection.isClosed()) {
            return;
        }
        // Only now is it certain that the first response can be had, and until now the login could still be refused.
        if (!connection.accepted()) {
            connection.accept(timelineId, next, epoch);
        }
        connection.respond(message, offset, length);
        next++;
    }

    void catchUp() {
        if (!open || !isBehind() || !connection.hasRoom()) {
            suppliedNanos = sessions.nowNanos();
        } else if (replayFrom == 0) {
            replayFrom = next;
            boolean urgent = next >= urgentFrom && next <= urgentThrough;
            // A busy session will have been sent many more by the time that a replica is asked.
            long wanted = longestReplay > Replays.LONG && !urgent ? longestReplay : newest + 1 - next;
            // A session that has moved trades again only when it has all that it missed.
            boolean fitsOne = !connection.accepted() && wanted <= Replays.LONGEST;
            sessions.replays()
                    .request(sessionId, next, wanted, fitsOne ? Replays.LONGEST : longestReplay, urgent, this);
        }
    }

    /** A replay is asked for only when there is room, and is then taken whole. Asking again for its rest would cost a round trip. */
    @Override
    public void onMessage(int key, long number, DirectBuffer message, int offset, int length) {
        offer(number, message, offset, length);
    }

    @Override
    public void onEnd() {
        onReplayed(0);
    }

    @Override
    public void onGone(long oldestRetained) {
        onReplayed(oldestRetained);
    }

    @Override
    public boolean isWanted() {
        return !connection.isClosed();
    }

    /** A slow replay is waited for. Giving up on it would only add the client's next one to the same queue. */
    private void onReplayed(long oldestRetained) {
        long from = replayFrom;
        replayFrom = 0;
        if (!isBehind()) {
            longestReplay = Replays.LONG;
        } else if (next - from >= longestReplay) {
            longestReplay = Math.min(Replays.LONGEST, 2 * longestReplay);
        }
        if (next > from && !connection.isClosed()) {
            suppliedNanos = sessions.nowNanos();
            catchUp();
        } else if (oldestRetained != 0) {
            connection.close(Code.GONE, oldestRetained, "response " + from + " is no longer retained");
        } else if (sessions.nowNanos() - suppliedNanos > REPLAY_LIMIT_NANOS) {
            connection.close(Code.TRY_AGAIN, 0, "response " + from + " cannot be had here just now");
        }
    }
}
