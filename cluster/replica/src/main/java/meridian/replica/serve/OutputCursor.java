package meridian.replica.serve;

import java.util.concurrent.TimeUnit;
import meridian.protocol.Channel;
import meridian.replica.History;
import meridian.replica.ReplicaContext;
import org.agrona.DirectBuffer;

/**
 * A client's place in one output stream. It takes the next number from whichever source offers it first, live output or
 * history, and ignores every other. So joining late, replaying and falling behind are one case, and none of them can
 * skip or repeat a message.
 */
public final class OutputCursor {
    private static final int MESSAGES_PER_READ = 1024;
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    public interface Sink {
        /** May move the cursor. The message is valid only during the call. */
        void deliver(long number, DirectBuffer message, int offset, int length);

        /** The next number is no longer retained. The cursor has stopped. */
        void onGone(long oldestRetained);
    }

    private final ReplicaContext replica;
    private final ClientConnection connection;
    private final Channel channel;
    private final int key;
    private final Sink sink;
    private final Replay replay = new Replay();

    /** 0 while stopped. */
    private long next;

    private boolean behind;

    public OutputCursor(ClientConnection connection, Channel channel, int key, Sink sink) {
        this.replica = connection.replica;
        this.connection = connection;
        this.channel = channel;
        this.key = key;
        this.sink = sink;
    }

    /** Starts or moves the cursor. The number may be one that this replica has not reached yet. */
    public void seek(long number) {
        next = number;
        behind = true;
    }

    public long next() {
        return next;
    }

    public boolean behind() {
        return behind;
    }

    public void stop() {
        next = 0;
        behind = false;
    }

    /** Takes the stream's live output. */
    public void offer(long number, DirectBuffer message, int offset, int length) {
        if (next > 0 && number >= next) {
            behind = number > next || connection.full();
            if (!behind) {
                next++;
                sink.deliver(number, message, offset, length);
            }
        }
    }

    /** Asks history for what live output has passed by. Returns the work done. */
    public int poll(long nowNanos) {
        if (!behind || replay.busy(nowNanos) || !connection.hasRoom()) {
            return 0;
        }
        if (next > replica.core().lastNumber(channel, key)) {
            behind = false;
            return 0;
        }
        replay.start(nowNanos);
        return 1;
    }

    private final class Replay implements History.Reader {
        private boolean reading;
        private boolean fruitless;
        private long from;
        private long startedAtNanos;

        boolean busy(long nowNanos) {
            return reading || (fruitless && nowNanos - startedAtNanos < RETRY_NANOS);
        }

        void start(long nowNanos) {
            reading = true;
            fruitless = true;
            from = next;
            startedAtNanos = nowNanos;
            replica.history().read(channel, key, from, MESSAGES_PER_READ, this);
        }

        @Override
        public void onOutput(Channel ofChannel, int ofKey, long number, DirectBuffer message, int offset, int length) {
            if (number == next && !connection.full()) {
                fruitless = false;
                next++;
                sink.deliver(number, message, offset, length);
            }
        }

        @Override
        public void onEnd() {
            reading = false;
        }

        @Override
        public void onGone(long oldestRetained) {
            reading = false;
            if (next == from) {
                stop();
                sink.onGone(oldestRetained);
            }
        }
    }
}
