package meridian.replica.output;

import java.lang.invoke.VarHandle;
import java.util.Set;
import meridian.core.DamagedStateException;
import meridian.platform.Miniature;
import meridian.platform.memory.SparseMemory;
import meridian.protocol.Channel;
import meridian.protocol.OutputHandler;
import meridian.protocol.sbe.MessageHeaderDecoder;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Carries one core's output to one role's thread, which reads it through {@link RecentOutput}. Positions count bytes for ever.
 *
 * <ul>
 *   <li>The writer never waits. It never overwrites what the reader has yet to take: if there is no other room, messages
 *       wait in an {@link Overflow}. If that is full too, it drops them, and raises {@link #lostThrough} before it publishes anything later.
 *   <li>What has been taken stays as history until its room is needed. The tail moves past an entry before any of its bytes
 *       change, so a reader that copies one and then finds it still {@link #holds held} has a true copy.
 * </ul>
 *
 * <p>The core's rows push everything else out of the cache, so adding a message reads nothing but the message
 * ({@code journal/023}).
 */
public final class OutputRing implements OutputHandler {
    /** Room is made a page at a time, from a note of where each page's entries end, without reading them. */
    private static final int PAGE_BYTES = Miniature.size(16 << 10, Entries.MAX_BYTES);

    private static final int MOST_FETCHED_AHEAD_BYTES = 32 << 10;

    private final Set<Channel> channels;
    private final Overflow overflow;
    private final SparseMemory memory;
    private final UnsafeBuffer ring;
    private final int capacity;
    private final long[] pageEnds;
    private final long[] pageLastSequences;

    private long head;
    private long newestInOverflow;
    private long fetched;
    private long fetchedSum; // Only keeps the compiler from dropping the loads.

    private volatile long published;
    private volatile long tail;
    private volatile long forgottenThrough;
    private volatile long lostThrough;
    private volatile long wholeThrough = Long.MAX_VALUE;
    private volatile long taken; // The only one that the reader writes.

    /** With no overflow. */
    public OutputRing(Set<Channel> channels, int capacityBytes, long afterSequence) {
        this(channels, capacityBytes, 0, afterSequence);
    }

    /** For the output of a core that has applied this much. */
    public OutputRing(Set<Channel> channels, int capacityBytes, int overflowBytes, long afterSequence) {
        this.channels = channels;
        capacity = channels.isEmpty() ? PAGE_BYTES : Integer.highestOneBit(capacityBytes);
        // An entry that starts near the end runs on into the slack, so none is ever split.
        memory = new SparseMemory(capacity + Entries.MAX_BYTES);
        ring = memory.buffer();
        overflow = new Overflow(Integer.highestOneBit(overflowBytes));
        pageEnds = new long[capacity / PAGE_BYTES];
        pageLastSequences = new long[capacity / PAGE_BYTES];
        // Starting a lap in puts position 0, which an index has for a stream that it has never seen, behind the tail.
        head = capacity;
        published = head;
        tail = head;
        taken = head;
        forgottenThrough = afterSequence;
    }

    public Set<Channel> channels() {
        return channels;
    }

    @Override
    public void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
        long end = head + Entries.sizeOf(length);
        long sequence = sequenceOf(message, offset);
        if (overflow.isEmpty()) {
            if (makeRoomTo(end)) {
                Entries.write(ring, index(head), Entries.stream(channel, key), number, message, offset, length);
                advanceTo(end, sequence);
                return;
            }
            wholeThrough = sequence - 1;
        }
        newestInOverflow = sequence;
        if (!overflow.add(Entries.stream(channel, key), number, message, offset, length)) {
            dropOverflow();
        }
    }

    /** For the writer, between batches, while it {@link #overflows}. Moves what waits into the room that the reader has made. */
    public void refill() {
        long until = head + capacity / 4;
        while (!overflow.isEmpty() && head < until) {
            long end = head + overflow.oldestBytes();
            long sequence = overflow.oldestSequence();
            long untaken = taken;
            if (!makeRoomTo(end)) {
                if (ring.getLong(index(untaken) + Entries.SEQUENCE) == sequence) {
                    dropOverflow(); // A reader takes only whole records, and this one is larger than the ring.
                }
                break;
            }
            overflow.moveOldestTo(ring, index(head));
            advanceTo(end, sequence);
        }
        publish();
        if (overflow.isEmpty()) {
            overflow.clear();
        }
        wholeThrough = overflow.isEmpty() ? Long.MAX_VALUE : overflow.oldestSequence() - 1;
    }

    /** For the writer, while it {@link #overflows}. */
    public void dropOverflow() {
        overflow.clear();
        lostThrough = newestInOverflow;
        wholeThrough = Long.MAX_VALUE;
    }

    /** For any thread. */
    public boolean overflows() {
        return wholeThrough != Long.MAX_VALUE;
    }

    /** None of the output up to this record still waits for room. Read {@link #lostThrough} after it. */
    public long wholeThrough() {
        return wholeThrough;
    }

    /** The head stays out of the tail's page, whose note is still needed. */
    private boolean makeRoomTo(long end) {
        while (end - tail > capacity - PAGE_BYTES) {
            if (!forgetOldestPage()) {
                return false;
            }
        }
        return true;
    }

    private void advanceTo(long end, long sequence) {
        if (page(end) != page(head)) {
            pageEnds[page(head)] = end;
            pageLastSequences[page(head)] = sequence;
        }
        head = end;
    }

    /** For the writer. Shows the reader what has been added, and fetches the memory that twice as much will go to. */
    public void publish() {
        long added = head - published;
        if (added == 0) {
            return;
        }
        published = head;
        long sum = 0;
        long fetchThrough = head + Math.min(2 * added, MOST_FETCHED_AHEAD_BYTES);
        for (fetched = Math.max(fetched, head); fetched < fetchThrough; fetched += BitUtil.CACHE_LINE_LENGTH) {
            sum += ring.getLong(index(fetched));
        }
        fetchedSum += sum;
    }

    /** For the writer. Whether half of the ring holds output of records after this one. */
    public boolean isHalfFullAfter(long sequence) {
        long middle = head - capacity / 2 - PAGE_BYTES / 2;
        return middle >= taken && page(middle) != page(head) && pageLastSequences[page(middle)] > sequence;
    }

    /** For any thread. */
    public boolean hasUntaken() {
        return published > taken;
    }

    /** For any thread. */
    public boolean isFillingUp() {
        return published - taken > capacity / 4;
    }

    /** For any thread. Until then there is room for a cycle's output, and for a large record at its end. */
    public boolean isNearlyFull() {
        return published - taken > capacity / 8 * 5;
    }

    /** The last record some of whose output was dropped; 0 if none. */
    public long lostThrough() {
        return lostThrough;
    }

    /** What has been dropped or overwritten came from this record or an earlier one. */
    public long forgottenThrough() {
        return Math.max(forgottenThrough, lostThrough);
    }

    private boolean forgetOldestPage() {
        int page = page(tail);
        long end = pageEnds[page];
        if (end <= tail || end > tail + PAGE_BYTES + Entries.MAX_BYTES) {
            throw new DamagedStateException("a page of retained output ends at " + end + ", not soon after " + tail);
        }
        if (end > taken) {
            return false;
        }
        forgottenThrough = pageLastSequences[page];
        tail = end;
        VarHandle.storeStoreFence();
        return true;
    }

    long published() {
        return published;
    }

    long taken() {
        return taken;
    }

    void take(long throughPosition) {
        taken = throughPosition;
    }

    /** Whether the entry here is still whole, and so was whole for all that the caller has read of it. */
    boolean holds(long position) {
        VarHandle.loadLoadFence();
        return position >= tail;
    }

    /**
     * For the reader. Finds an entry that is no later than the first of the records after this one, and near it. Unless that position is
     * still {@link #holds held}, some of their output is gone.
     */
    long positionBefore(long afterSequence) {
        long found = tail;
        if (forgottenThrough() > afterSequence) {
            return 0;
        }
        for (long low = found / PAGE_BYTES, high = taken / PAGE_BYTES - 1; low <= high; ) {
            long middle = (low + high) / 2;
            long lastByte = (middle + 1) * PAGE_BYTES - 1;
            long end = pageEnds[page(lastByte)];
            boolean isBefore = pageLastSequences[page(lastByte)] <= afterSequence;
            boolean isHeld = holds(lastByte);
            if (isBefore || !isHeld) {
                found = isHeld ? end : 0;
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return found;
    }

    /** Only for a ring that one thread both writes and reads. */
    void free() {
        memory.free();
    }

    void prepareMemory() {
        memory.prepareAfter(published - capacity);
    }

    UnsafeBuffer buffer() {
        return ring;
    }

    public int capacity() {
        return capacity;
    }

    int index(long position) {
        return (int) position & (capacity - 1);
    }

    private int page(long position) {
        return index(position) / PAGE_BYTES;
    }

    private static long sequenceOf(DirectBuffer message, int offset) {
        return message.getLong(offset + MessageHeaderDecoder.ENCODED_LENGTH);
    }
}
