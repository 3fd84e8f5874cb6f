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

    private static final int KEY_BITS = Miniature.size(20, 8);
    private static final Channel[] CHANNELS = Channel.values();

    private final UnsafeBuffer ring;
    private final int capacity;
    /** For each wanted channel, two places to a key: the positions of its newest entry and newest milestone. */
    private final long[][] newest = new long[CHANNELS.length][];

    private long tail;
    private long released;
    private long head;
    private long lostThrough;
    private long forgottenThrough;

    public RecentOutput(Set<Channel> channels, int capacityBytes) {
        capacity = channels.isEmpty() ? MAX_ENTRY_BYTES : Integer.highestOneBit(capacityBytes);
        ring = new UnsafeBuffer(new byte[capacity + MAX_ENTRY_BYTES]);
        channels.forEach(channel -> newest[channel.ordinal()] = new long[2 << KEY_BITS]);
        restartAfter(0);
    }

    /** Forgets everything, for a core that has applied this much. */
    public void restartAfter(long sequence) {
        // Moving on by a whole lap puts every remembered position, and the arrays' zeroes, behind the tail.
        head += capacity;
        tail = head;
        released = head;
        lostThrough = 0;
        forgottenThrough = sequence;
    }

    @Override
    public void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
        long[] positions = newest[channel.ordinal()];
        if (positions == null) {
            return;
        }
        int size = sizeOf(length);
        makeRoom(size);
        int at = index(head);
        long identity = length | (long) (channel.ordinal() << KEY_BITS | key) << Integer.SIZE;
        long links = distanceTo(positions[2 * key]) | (long) distanceTo(positions[2 * key + 1]) << Integer.SIZE;
        ring.putLong(at + LENGTH, identity);
        ring.putLong(at + NUMBER, number);
        ring.putLong(at + TO_PREVIOUS, links);
        // From the original: reading the copy back would wait for its cache lines, which are a whole lap old.
        ring.putLong(at + CHECKSUM, checksum(identity, number, links, message, offset, length));
        ring.putBytes(at + MESSAGE, message, offset, length);
        positions[2 * key] = head;
        if (number % MILESTONE == 0) {
            positions[2 * key + 1] = head;
        }
        head += size;
    }

    /** Hands over, in order, what was held of the records up to the certified number. */
    public int release(long certified, OutputHandler handler) {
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
        long position = newest[channel.ordinal()][2 * key];
        if (position < tail) {
            return false;
        }
        int last = index(position) + MESSAGE + ring.getInt(index(position) + LENGTH) - 1;
        ring.putByte(last, (byte) (ring.getByte(last) ^ 1));
        return true;
    }

    private void makeRoom(int size) {
        while (head + size - tail > capacity) {
            int at = index(tail);
            tail += sizeOf(ring.getInt(at + LENGTH));
            forgottenThrough = ring.getLong(at + SEQUENCE);
            if (released < tail) {
                released = tail;
                lostThrough = forgottenThrough;
            }
        }
    }

    private void deliver(int at, OutputHandler handler) {
        int stream = ring.getInt(at + STREAM);
        int key = stream & ((1 << KEY_BITS) - 1);
        long number = ring.getLong(at + NUMBER);
        handler.onOutput(CHANNELS[stream >>> KEY_BITS], key, number, ring, at + MESSAGE, ring.getInt(at + LENGTH));
    }

    /** The witnesses vouch for what the core produced; this vouches for what has happened to the bytes since. */
    private int verified(long position) {
        int at = index(position);
        int length = plausible(ring.getInt(at + LENGTH));
        long identity = ring.getLong(at + LENGTH);
        long sum = checksum(
                identity, ring.getLong(at + NUMBER), ring.getLong(at + TO_PREVIOUS), ring, at + MESSAGE, length);
        if (ring.getLong(at + CHECKSUM) != sum) {
            throw new DamagedStateException("retained output fails its checksum");
        }
        return at;
    }

    private static long checksum(long identity, long number, long links, DirectBuffer message, int offset, int length) {
        long sum = mix(mix(mix(0, identity), number), links);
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
        return (int) Math.min(head - position, capacity);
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
