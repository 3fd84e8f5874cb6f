package meridian.frontend.common;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import meridian.delivery.Replay;
import meridian.platform.Miniature;
import org.agrona.DirectBuffer;

/**
 * A client's place in one stream. It finds the next message among the newest, or else has a replica replay it. So joining late,
 * resuming and falling behind are one case, and none of them can skip or repeat a message.
 */
public final class Cursor {
    private static final int FIRST_REPLAY_MESSAGES = Miniature.size(512, 4);

    /** One replay is asked for at a time, so they grow until they outrun a busy feed even when a round trip takes 100 ms. */
    private static final int MOST_REPLAY_MESSAGES = Miniature.size(16_384, 32);

    private static final long FIRST_RETRY_NANOS = MILLISECONDS.toNanos(2);
    private static final long LONGEST_RETRY_NANOS = MILLISECONDS.toNanos(250);

    private final ClientConnection connection;
    private final SharedStream stream;
    private long next;
    private Replaying replay;
    private int replayMessages = FIRST_REPLAY_MESSAGES;
    private long endedAtNanos;
    private long retryNanos;
    private long oldestRetained;

    /** @param next may be a number that the stream has not reached */
    public Cursor(ClientConnection connection, SharedStream stream, long next) {
        this.connection = connection;
        this.stream = stream;
        this.next = next;
    }

    public long next() {
        return next;
    }

    public void seek(long number) {
        next = number;
        oldestRetained = 0;
    }

    /** Whether there may be a message to send. */
    public boolean isBehind() {
        return !stream.isBefore(next);
    }

    /** Not 0 once the next message has been found to be no longer retained. */
    public long oldestRetained() {
        return oldestRetained;
    }

    /** Returns a run that holds the next message, valid until the network is polled, or null if it cannot be had just now. */
    public MessageRun fetch(long nowNanos) {
        MessageRun run = find(nowNanos);
        if (run == null || run.check(next, nowNanos)) {
            return run;
        }
        connection.onDamagedOutput();
        return null; // It is empty now, so the next attempt asks a replica.
    }

    private MessageRun find(long nowNanos) {
        MessageRun run = stream.runWith(next);
        if (replay != null) {
            if (run == null && replay.holds(next)) {
                return replay.run;
            }
            if (run != null || replay.ended || !isBehind()) {
                stop();
                endedAtNanos = nowNanos;
            }
            return run; // The connection's other cursors come first for a turn that has just been given back.
        }
        boolean rested = retryNanos == 0 || nowNanos - endedAtNanos >= retryNanos;
        if (run == null && isBehind() && oldestRetained == 0 && rested && connection.replayTurns.isFree()) {
            replayMessages = Math.min(replayMessages, connection.replayTurns.share());
            replay = new Replaying(next);
            connection.replayTurns.take(new Replay(stream.key, next, replayMessages), replay);
        }
        return run;
    }

    /** Gives up any replay. Call it when the cursor is no longer behind, or no longer wanted. */
    public void stop() {
        if (replay != null) {
            connection.replayTurns.giveBack(this, replay.run);
            replay = null;
        }
    }

    private final class Replaying implements Replay.Reader {
        final long from;
        MessageRun run;
        boolean ended;

        Replaying(long from) {
            this.from = from;
        }

        boolean holds(long number) {
            return run != null && run.holds(number);
        }

        @Override
        public boolean isWanted() {
            return replay == this;
        }

        @Override
        public void onMessage(int key, long number, DirectBuffer message, int offset, int length) {
            run = run == null ? connection.replayTurns.emptyRun(Cursor.this) : run;
            run.append(number, message, offset, length, stream.encoding);
        }

        @Override
        public void onEnd() {
            ended = true;
            replayMessages = holds(from + replayMessages - 1)
                    ? Math.min(4 * replayMessages, MOST_REPLAY_MESSAGES)
                    : replayMessages;
            retryNanos = holds(from) ? 0 : Math.min(2 * retryNanos + FIRST_RETRY_NANOS, LONGEST_RETRY_NANOS);
            connection.serveSoon();
        }

        @Override
        public void onGone(long oldest) {
            ended = true;
            if (next == from) {
                oldestRetained = oldest;
            }
            connection.serveSoon();
        }
    }
}
