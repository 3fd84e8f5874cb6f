package meridian.frontend.common;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import meridian.platform.Miniature;
import meridian.protocol.Envelope;
import org.agrona.DirectBuffer;

/**
 * The newest messages of one stream, encoded once for all of a thread's clients that follow it. It holds enough for a client that
 * has waited out a silent front end before coming here. It is also what lets a replay join up with live output, which is always
 * ahead of it.
 */
public final class SharedStream {
    private static final long RUN_NANOS = MILLISECONDS.toNanos(1500);
    private static final int MAX_RUN_BYTES = Miniature.size(8 << 20, 1 << 10);
    private static final long UNKNOWN = -1;

    final int key;
    final MessageRun.Encoding encoding;

    private MessageRun older = new MessageRun();
    private MessageRun newer = new MessageRun();
    private long newerSinceVenueNanos;
    private long lastNumber = UNKNOWN;

    public SharedStream(int key, MessageRun.Encoding encoding) {
        this.key = key;
        this.encoding = encoding;
    }

    /**
     * The same messages in another encoding.
     *
     * @param prefixBytes what this stream's own encoding puts before each message, which it otherwise leaves as it is
     */
    public SharedStream in(MessageRun.Encoding other, int prefixBytes) {
        SharedStream copy = new SharedStream(key, other);
        copy.older = older.in(other, prefixBytes);
        copy.newer = newer.in(other, prefixBytes);
        copy.newerSinceVenueNanos = newerSinceVenueNanos;
        copy.lastNumber = lastNumber;
        return copy;
    }

    /** Every message after this one has been appended, or will be. */
    public void hasReached(long number) {
        lastNumber = Math.max(lastNumber, number);
    }

    /** For a stream that can have holes. What lies before one is let go, and can be had from a replica. */
    public void skipThrough(long number) {
        if (number > lastNumber) {
            older = older.recycle();
            newer = newer.recycle();
            lastNumber = number;
        }
    }

    /** Messages may have been missed, and nobody knows how many. */
    public void forget() {
        older = older.recycle();
        newer = newer.recycle();
        lastNumber = UNKNOWN;
    }

    /** Gives back the memory of a stream that has fallen quiet. What it held can be had from a replica. */
    public void letGoIfQuiet(long venueNanos) {
        if (venueNanos - newerSinceVenueNanos > 2 * RUN_NANOS && newer.length() > 0) {
            older = new MessageRun();
            newer = new MessageRun();
        }
    }

    /** Negative if it is not known. */
    public long lastNumber() {
        return lastNumber;
    }

    public boolean holds(long number) {
        return runWith(number) != null;
    }

    public void append(long number, DirectBuffer message, int offset, int length) {
        long venueNanos = Envelope.timeNanos(message, offset);
        if (venueNanos - newerSinceVenueNanos >= RUN_NANOS || newer.length() >= MAX_RUN_BYTES) {
            MessageRun emptied = older.recycle();
            older = newer;
            newer = emptied;
            newerSinceVenueNanos = venueNanos;
        }
        newer.append(number, message, offset, length, encoding);
        lastNumber = number;
    }

    /** Whether this message is known to be still to come. */
    boolean isBefore(long number) {
        return lastNumber != UNKNOWN && lastNumber < number;
    }

    /** Null if it is not here. */
    MessageRun runWith(long number) {
        return newer.holds(number) ? newer : older.holds(number) ? older : null;
    }
}
