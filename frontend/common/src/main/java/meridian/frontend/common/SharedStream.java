package meridian.frontend.common;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Deque;
import meridian.platform.Miniature;
import meridian.protocol.Envelope;
import org.agrona.DirectBuffer;

/**
 * The newest messages of one stream, encoded once for all of a thread's clients that follow it. It holds enough for a client that
 * has waited out a silent front end before coming here. It is also what lets a replay join up with live output, which is always
 * ahead of it.
 *
 * <p>It always has two runs. As far as its {@link Reserve} allows, it also keeps earlier ones that are young, or that a client has yet to
 * be sent. Clients that have fallen behind on a busy stream would otherwise each need replays faster than a thread makes them (journal/1202).
 */
public final class SharedStream {
    private static final long RUN_NANOS = MILLISECONDS.toNanos(1500);
    private static final int MAX_RUN_BYTES = Miniature.size(8 << 20, 1 << 10);
    private static final long UNKNOWN = -1;

    /** A client that is further behind does not hold on to the reserve. */
    private static final long LONGEST_WAIT_NANOS = MILLISECONDS.toNanos(10_000);

    /** The memory that a thread's streams share for their earlier runs. */
    public static final class Reserve {
        private long bytesLeft;

        public Reserve(long bytes) {
            bytesLeft = bytes;
        }
    }

    /** @param bytes what it has taken from the reserve. A run that turns out to be damaged is emptied */
    private record Earlier(MessageRun run, int bytes, long endedVenueNanos) {}

    final int key;
    final MessageRun.Encoding encoding;

    private final Reserve reserve;
    /** Oldest first. */
    private final Deque<Earlier> earlier = new ArrayDeque<>(0);

    // The lowest numbers that clients have waited for since the last review, and in the period before.
    private long lowestWanted = Long.MAX_VALUE;
    private long lowestWantedBefore = Long.MAX_VALUE;

    private MessageRun older = new MessageRun();
    private MessageRun newer = new MessageRun();
    private long newerSinceVenueNanos;
    private long lastNumber = UNKNOWN;

    public SharedStream(int key, MessageRun.Encoding encoding) {
        this(key, encoding, new Reserve(0));
    }

    public SharedStream(int key, MessageRun.Encoding encoding, Reserve reserve) {
        this.reserve = reserve;
        this.key = key;
        this.encoding = encoding;
    }

    /**
     * The same messages in another encoding.
     *
     * @param prefixBytes what this stream's own encoding puts before each message, which it otherwise leaves as it is
     */
    public SharedStream in(MessageRun.Encoding other, int prefixBytes) {
        SharedStream copy = new SharedStream(key, other, reserve);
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
            forget();
            lastNumber = number;
        }
    }

    /** Messages may have been missed, and nobody knows how many. */
    public void forget() {
        while (!earlier.isEmpty()) {
            dropOldest();
        }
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
            earlier.add(new Earlier(older, older.length(), newerSinceVenueNanos));
            reserve.bytesLeft -= older.length();
            MessageRun emptied = trim(venueNanos);
            older = newer;
            newer = emptied == null ? new MessageRun() : emptied.recycle();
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
        MessageRun found = newer.holds(number) ? newer : older.holds(number) ? older : null;
        if (found == null && !earlier.isEmpty()) {
            for (Earlier each : earlier) {
                found = each.run.holds(number) ? each.run : found;
            }
        }
        return found;
    }

    /** A client that is behind says so at least once between two reviews. */
    void want(long number) {
        lowestWanted = Math.min(lowestWanted, number);
    }

    /** For a stream with a reserve, a few times a second. */
    public void review(long venueNanos) {
        trim(venueNanos);
        lowestWantedBefore = lowestWanted;
        lowestWanted = Long.MAX_VALUE;
    }

    /** Returns the last run that it has dropped, or null. */
    private MessageRun trim(long venueNanos) {
        MessageRun dropped = null;
        while (!earlier.isEmpty() && (reserve.bytesLeft < 0 || !isWorthKeeping(earlier.element(), venueNanos))) {
            dropped = dropOldest();
        }
        return dropped;
    }

    private boolean isWorthKeeping(Earlier oldest, long venueNanos) {
        boolean isWanted = oldest.run.end() > Math.min(lowestWanted, lowestWantedBefore);
        return oldest.run.length() > 0
                && venueNanos - oldest.endedVenueNanos < (isWanted ? LONGEST_WAIT_NANOS : RUN_NANOS);
    }

    private MessageRun dropOldest() {
        Earlier oldest = earlier.remove();
        reserve.bytesLeft += oldest.bytes;
        return oldest.run;
    }
}
