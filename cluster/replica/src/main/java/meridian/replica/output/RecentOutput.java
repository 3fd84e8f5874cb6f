package meridian.replica.output;

import java.util.Set;
import meridian.core.DamagedStateException;
import meridian.platform.Miniature;
import meridian.protocol.Channel;
import meridian.protocol.OutputHandler;
import meridian.protocol.sbe.MessageHeaderDecoder;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongArrayList;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A ring of the core's newest output. It holds messages back until they are certified, and afterwards serves as the
 * history that a resuming client reads. Positions count bytes for ever; an entry is gone once the tail has passed it.
 *
 * <p>The core's rows push everything else out of the cache, so taking a message reads nothing but the message. What has
 * to wait for memory is left to {@link #link}, where the waits of many messages overlap ({@code journal/023}).
 */
public final class RecentOutput implements OutputHandler {
    public static final long ANSWERED = 0;

    private static final int LENGTH = 0;
    private static final int STREAM = 4;
    private static final int NUMBER = 8;
    private static final int TO_PREVIOUS = 16;
    private static final int TO_MILESTONE = 20;
    private static final int CHECKSUM = 24;
    private static final int MESSAGE = 32;
    private static final int SEQUENCE = MESSAGE + MessageHeaderDecoder.ENCODED_LENGTH;

    /** An entry that starts near the end runs on into this slack, so none is ever split. */
    private static final int MAX_ENTRY_BYTES = 512;

    /** Each entry also points back to its stream's last multiple of this, so a busy stream is searched in strides. */
    private static final int MILESTONE = Miniature.size(256, 8);

    /** Room is made a page at a time, from a note of where each page's entries end, without reading them. */
    private static final int PAGE_BYTES = Miniature.size(16 << 10, MAX_ENTRY_BYTES);

    private static final int CYCLES_PER_RING = 8;
    private static final int MOST_FETCHED_AHEAD_BYTES = 32 << 10;
    private static final int KEY_BITS = Miniature.size(20, 8);
    private static final Channel[] CHANNELS = Channel.values();

    private final UnsafeBuffer ring;
    private final int capacity;
    private final int bytesPerCycle;
    /** For each wanted channel, two places to a key: the positions of its newest entry and newest milestone. */
    private final long[][] newest = new long[CHANNELS.length][];

    private final long[] pageEnds;
    private final long[] pageLastSequences;

    private long cycleBytes;
    private long tail;
    private long released;
    private long linked;
    private long head;
    private long fetched;
    private long fetchedSum; // Only keeps the compiler from dropping the loads.
    private long lostThrough;
    private long forgottenThrough;

    public RecentOutput(Set<Channel> channels, int capacityBytes) {
        capacity = channels.isEmpty() ? PAGE_BYTES : Integer.highestOneBit(capacityBytes);
        bytesPerCycle = Integer.highestOneBit(capacityBytes) / CYCLES_PER_RING;
        ring = new UnsafeBuffer(new byte[capacity + MAX_ENTRY_BYTES]);
        pageEnds = new long[capacity / PAGE_BYTES];
        pageLastSequences = new long[capacity / PAGE_BYTES];
        channels.forEach(channel -> newest[channel.ordinal()] = new long[2 << KEY_BITS]);
        restartAfter(0);
    }

    /** Forgets everything, for a core that has applied this much. */
    public void restartAfter(long sequence) {
        // Moving on by a whole lap puts every remembered position, and the arrays' zeroes, behind the tail.
        head += capacity;
        tail = head;
        released = head;
        linked = head;
        lostThrough = 0;
        forgottenThrough = sequence;
    }

    @Override
    public void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
        cycleBytes += MESSAGE + length;
        if (newest[channel.ordinal()] != null) {
            append(channel.ordinal() << KEY_BITS | key, number, message, offset, length);
        }
    }

    public void startCycle() {
        cycleBytes = 0;
    }

    /**
     * Output is certified only between cycles, ours and the witnesses', so neither may make nearly a ringful in one. That is
     * why output counts whether or not it is kept here.
     */
    public boolean hasEnoughForOneCycle() {
        return cycleBytes > bytesPerCycle;
    }

    private void append(int stream, long number, DirectBuffer message, int offset, int length) {
        long end = head + sizeOf(length);
        // The head stays out of the tail's page, whose note is still needed.
        while (end - tail > capacity - PAGE_BYTES) {
            forgetOldestPage();
        }
        int at = index(head);
        long identity = length | (long) stream << Integer.SIZE;
        ring.putLong(at + LENGTH, identity);
        ring.putLong(at + NUMBER, number);
        ring.putLong(at + CHECKSUM, checksum(identity, number, message, offset, length));
        ring.putBytes(at + MESSAGE, message, offset, length);
        if (page(end) != page(head)) {
            pageEnds[page(head)] = end;
            pageLastSequences[page(head)] = message.getLong(offset + MessageHeaderDecoder.ENCODED_LENGTH);
        }
        head = end;
    }

    /** Joins the new entries to their streams. */
    private void link() {
        fetchAhead();
        while (linked < head) {
            int at = index(linked);
            int stream = ring.getInt(at + STREAM);
            long[] positions = positionsOf(stream);
            int place = 2 * keyOf(stream);
            long links = distanceTo(positions[place]) | (long) distanceTo(positions[place + 1]) << Integer.SIZE;
            ring.putLong(at + TO_PREVIOUS, links);
            ring.putLong(at + CHECKSUM, mix(ring.getLong(at + CHECKSUM), links));
            positions[place] = linked;
            if (ring.getLong(at + NUMBER) % MILESTONE == 0) {
                positions[place + 1] = linked;
            }
            linked += sizeOf(ring.getInt(at + LENGTH));
        }
    }

    /** Fetches the new entries' places in the index, and the memory that twice as many will be written to. */
    private void fetchAhead() {
        long sum = 0;
        long fetchThrough = head + Math.min(2 * (head - linked), MOST_FETCHED_AHEAD_BYTES);
        for (fetched = Math.max(fetched, head); fetched < fetchThrough; fetched += BitUtil.CACHE_LINE_LENGTH) {
            sum += ring.getLong(index(fetched));
        }
        for (long position = linked; position < head; position += sizeOf(ring.getInt(index(position) + LENGTH))) {
            int stream = ring.getInt(index(position) + STREAM);
            sum += positionsOf(stream)[2 * keyOf(stream)];
        }
        fetchedSum += sum;
    }

    /** Hands over, in order, what was held of the records up to the certified number. */
    public int release(long certified, OutputHandler handler) {
        link();
        int count = 0;
        while (released < head && ring.getLong(index(released) + SEQUENCE) <= certified) {
            int at = verified(released);
            released += sizeOf(ring.getInt(at + LENGTH));
            deliver(at, handler);
            count++;
        }
        return count;
    }

    public boolean halfFullOfHeldOutput() {
        return head - released > capacity / 2;
    }

    /** The last record some of whose output was overwritten before it could be released; 0 if none. */
    public long lostThrough() {
        return lostThrough;
    }

    /** Whatever the ring no longer holds came from this record or an earlier one. */
    public long forgottenThrough() {
        return forgottenThrough;
    }

    /**
     * Hands over up to {@code limit} released messages of a stream and returns {@link #ANSWERED}. If the first is older
     * than what the ring holds, it hands over none, and returns a number that it does hold, or {@code Long.MAX_VALUE}.
     */
    public long read(Channel channel, int key, long from, int limit, OutputHandler handler) {
        link();
        long position = newest[channel.ordinal()][2 * key];
        LongArrayList found = new LongArrayList();
        long number = Long.MAX_VALUE;
        while (position >= tail) {
            int at = verified(position);
            if (ring.getInt(at + STREAM) != (channel.ordinal() << KEY_BITS | key)) {
                throw new DamagedStateException("the index of retained output points into another stream");
            }
            number = ring.getLong(at + NUMBER);
            if (number >= from && number - from < limit && position < released) {
                found.addLong(position);
            }
            if (number <= from) {
                for (int i = found.size() - 1; i >= 0; i--) {
                    deliver(index(found.getLong(i)), handler);
                }
                return ANSWERED;
            }
            boolean stride = (number - 1) / MILESTONE * MILESTONE - from >= limit;
            position -= ring.getInt(at + (stride ? TO_MILESTONE : TO_PREVIOUS));
        }
        return number;
    }

    /** Fault injection: flips a bit in the newest message of a stream. Returns false if the ring holds none. */
    public boolean corrupt(Channel channel, int key) {
        link();
        long position = newest[channel.ordinal()][2 * key];
        if (position < tail) {
            return false;
        }
        int last = index(position) + MESSAGE + ring.getInt(index(position) + LENGTH) - 1;
        ring.putByte(last, (byte) (ring.getByte(last) ^ 1));
        return true;
    }

    private void forgetOldestPage() {
        int page = page(tail);
        long end = pageEnds[page];
        if (end <= tail || end > tail + PAGE_BYTES + MAX_ENTRY_BYTES) {
            throw new DamagedStateException("a page of retained output ends at " + end + ", not soon after " + tail);
        }
        tail = end;
        forgottenThrough = pageLastSequences[page];
        linked = Math.max(linked, tail);
        if (released < tail) {
            released = tail;
            lostThrough = forgottenThrough;
        }
    }

    private void deliver(int at, OutputHandler handler) {
        int stream = ring.getInt(at + STREAM);
        long number = ring.getLong(at + NUMBER);
        int length = ring.getInt(at + LENGTH);
        handler.onOutput(CHANNELS[stream >>> KEY_BITS], keyOf(stream), number, ring, at + MESSAGE, length);
    }

    /** The witnesses vouch for what the core produced; this vouches for what has happened to the bytes since. */
    private int verified(long position) {
        int at = index(position);
        int length = plausible(ring.getInt(at + LENGTH));
        long identity = ring.getLong(at + LENGTH);
        long sum = checksum(identity, ring.getLong(at + NUMBER), ring, at + MESSAGE, length);
        if (ring.getLong(at + CHECKSUM) != mix(sum, ring.getLong(at + TO_PREVIOUS))) {
            throw new DamagedStateException("retained output fails its checksum");
        }
        return at;
    }

    private static long checksum(long identity, long number, DirectBuffer message, int offset, int length) {
        long sum = mix(mix(0, identity), number);
        int lastWord = length - Long.BYTES;
        for (int word = 0; word < lastWord; word += Long.BYTES) {
            sum = mix(sum, message.getLong(offset + word));
        }
        return mix(sum, message.getLong(offset + lastWord));
    }

    /** One-to-one in each argument, so that a difference in one word cannot vanish. */
    private static long mix(long sum, long word) {
        return Long.rotateLeft((sum ^ word) * 0x9E3779B97F4A7C15L, 29);
    }

    private int distanceTo(long position) {
        return (int) Math.min(linked - position, capacity);
    }

    private long[] positionsOf(int stream) {
        int channel = stream >>> KEY_BITS;
        if (channel >= newest.length || newest[channel] == null) {
            throw new DamagedStateException("retained output claims to be of channel " + channel);
        }
        return newest[channel];
    }

    private static int keyOf(int stream) {
        return stream & ((1 << KEY_BITS) - 1);
    }

    private int page(long position) {
        return index(position) / PAGE_BYTES;
    }

    private int index(long position) {
        return (int) position & (capacity - 1);
    }

    private static int sizeOf(int messageLength) {
        return BitUtil.align(MESSAGE + plausible(messageLength), Long.BYTES);
    }

    private static int plausible(int messageLength) {
        if (messageLength < Long.BYTES || messageLength > MAX_ENTRY_BYTES - MESSAGE) {
            throw new DamagedStateException("retained output claims a length of " + messageLength);
        }
        return messageLength;
    }
}
