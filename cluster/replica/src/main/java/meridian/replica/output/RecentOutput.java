package meridian.replica.output;

import static meridian.replica.output.Entries.CHECKSUM;
import static meridian.replica.output.Entries.LENGTH;
import static meridian.replica.output.Entries.MESSAGE;
import static meridian.replica.output.Entries.NUMBER;
import static meridian.replica.output.Entries.SEQUENCE;
import static meridian.replica.output.Entries.STREAM;
import static meridian.replica.output.Entries.TO_MILESTONE;
import static meridian.replica.output.Entries.TO_PREVIOUS;

import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import meridian.core.DamagedStateException;
import meridian.platform.Miniature;
import meridian.platform.memory.WordSum;
import meridian.protocol.Channel;
import meridian.protocol.OutputHandler;
import org.agrona.BitUtil;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.Hashing;
import org.agrona.collections.IntArrayList;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The role's end of an {@link OutputRing}, for the role's thread alone. It holds messages back until they are certified, and
 * links each to its stream, so that the ring afterwards serves as the history that a resuming client reads.
 */
public final class RecentOutput {
    public static final long ANSWERED = 0;

    /** Each entry also points back to its stream's last multiple of this, so a busy stream is searched in strides. */
    private static final int MILESTONE = Miniature.size(256, 8);

    /** Few enough that their places in the index are still in the cache when they are linked. */
    private static final int LINKED_TOGETHER_BYTES = 16 << 10;

    private static final int SMALL_ENTRY_BYTES = 64;

    private final OutputRing ring;
    private final UnsafeBuffer entries;
    /** For each of the ring's channels, two places to a key: the positions of its newest entry and newest milestone. */
    private final long[][] newest = new long[Channel.values().length][];

    /** Positions of milestones, by stream and number. A place may have been taken by another, so what it points to is checked. */
    private final long[] milestones;

    private ExpandableArrayBuffer spareCopies;
    private long released;
    private long linked;
    private long fetchedSum; // Only keeps the compiler from dropping the loads.

    public RecentOutput(OutputRing ring) {
        this.ring = ring;
        entries = ring.buffer();
        milestones = new long[ring.capacity() / MILESTONE / SMALL_ENTRY_BYTES + 1];
        released = ring.taken();
        linked = released;
        ring.channels().forEach(channel -> newest[channel.ordinal()] = new long[0]);
    }

    /**
     * Hands over, in order, the output of the records up to {@code through}, which must all have been published. After
     * {@code limit} messages it stops at the end of a record.
     *
     * @return the number up to which all output has now been handed over
     */
    public long release(long through, int limit, OutputHandler handler) {
        long head = ring.published();
        long reached = through;
        long previous = 0;
        for (int count = 0; released < head; count++) {
            int at = nextLinked(head);
            Entries.verify(entries, at);
            long sequence = entries.getLong(at + SEQUENCE);
            if (sequence > through || (count >= limit && sequence != previous)) {
                reached = Math.min(through, sequence - 1);
                break;
            }
            previous = sequence;
            released += Entries.sizeOf(entries.getInt(at + LENGTH));
            Entries.deliver(entries, at, handler);
        }
        giveBackRoom();
        return reached;
    }

    /** Lets the output of the records up to this one become history, unseen. */
    public void skip(long through) {
        long head = ring.published();
        for (int at; released < head && entries.getLong((at = nextLinked(head)) + SEQUENCE) <= through; ) {
            released += Entries.sizeOf(entries.getInt(at + LENGTH));
        }
        giveBackRoom();
    }

    /** It grows with each message that is released or skipped. */
    public long releasedBytes() {
        return released;
    }

    private void giveBackRoom() {
        if (released != ring.taken()) {
            ring.take(released);
            ring.prepareMemory();
        }
    }

    private int nextLinked(long head) {
        if (released == linked) {
            link(Math.min(head, linked + LINKED_TOGETHER_BYTES));
        }
        return ring.index(released);
    }

    /** Joins to their streams the entries that start before this position. */
    private void link(long before) {
        fetchPlaces(before);
        while (linked < before) {
            int at = ring.index(linked);
            int stream = entries.getInt(at + STREAM);
            long[] positions = positionsOf(stream);
            int place = 2 * Entries.keyOf(stream);
            long links = distanceTo(positions[place]) | (long) distanceTo(positions[place + 1]) << Integer.SIZE;
            entries.putLong(at + TO_PREVIOUS, links);
            entries.putLong(at + CHECKSUM, WordSum.mix(entries.getLong(at + CHECKSUM), links));
            positions[place] = linked;
            if (entries.getLong(at + NUMBER) % MILESTONE == 0) {
                positions[place + 1] = linked;
                milestones[placeOfMilestone(stream, entries.getLong(at + NUMBER) / MILESTONE)] = linked;
            }
            linked += Entries.sizeOf(entries.getInt(at + LENGTH));
        }
    }

    /**
     * Each line that another thread wrote is a wait for memory, and so is each place in the index. In loops this short the waits
     * overlap. The lines come first, since each entry says where the next begins.
     */
    private void fetchPlaces(long before) {
        long sum = 0;
        for (long position = linked; position < before; position += BitUtil.CACHE_LINE_LENGTH) {
            sum += entries.getByte(ring.index(position));
        }
        for (long position = linked; position < before; ) {
            int at = ring.index(position);
            int stream = entries.getInt(at + STREAM);
            sum += positionsOf(stream)[2 * Entries.keyOf(stream)];
            position += Entries.sizeOf(entries.getInt(at + LENGTH));
        }
        fetchedSum += sum;
    }

    /**
     * Hands over up to {@code limit} released messages of a stream and returns {@link #ANSWERED}. If the first is older
     * than what the ring holds, it hands over none, and returns a number that it does hold, or {@code Long.MAX_VALUE}.
     */
    public long read(Channel channel, int key, long from, int limit, OutputHandler handler) {
        // The handler may read again, and must not be given the same buffer.
        ExpandableArrayBuffer copies = spareCopies == null ? new ExpandableArrayBuffer() : spareCopies;
        spareCopies = null;
        IntArrayList found = new IntArrayList();
        long heldFrom = copyBackTo(Entries.stream(channel, key), from, limit, copies, found);
        for (int i = found.size() - 1; i >= 0 && heldFrom == ANSWERED; i--) {
            Entries.deliver(copies, found.getInt(i), handler);
        }
        spareCopies = copies;
        return heldFrom;
    }

    /** Hands over the newest released messages of several streams together, oldest first, if the ring holds so many. */
    public boolean readNewest(Channel channel, int[] keys, int count, OutputHandler handler) {
        long lostThrough = ring.lostThrough();
        Queue<Long> newestFirst = new PriorityQueue<>(Comparator.reverseOrder());
        for (int key : keys) {
            newestFirst.add(positionsOf(Entries.stream(channel, key))[2 * key]);
        }
        ExpandableArrayBuffer copies = new ExpandableArrayBuffer();
        IntArrayList found = new IntArrayList();
        for (int at = 0; found.size() < count; ) {
            long position = newestFirst.remove();
            if (!copy(position, copies, at) || copies.getLong(at + SEQUENCE) <= lostThrough) {
                return false;
            }
            newestFirst.add(position - copies.getInt(at + TO_PREVIOUS));
            if (position < released) {
                found.addInt(at);
                at += Entries.sizeOf(copies.getInt(at + LENGTH));
            }
        }
        for (int i = count - 1; i >= 0; i--) {
            Entries.deliver(copies, found.getInt(i), handler);
        }
        return true;
    }

    /**
     * Hands over again, in order, the output of released records. After {@code limit} messages it stops at the end of a record.
     *
     * @return the number up to which it has handed over all output. If that is {@code after}, whatever it has handed over is void
     */
    public long readRecords(long after, long through, int limit, OutputHandler handler) {
        ExpandableArrayBuffer entry = new ExpandableArrayBuffer();
        long position = ring.positionBefore(after);
        long previous = after;
        for (int count = 0; position < released; position += Entries.sizeOf(entry.getInt(LENGTH))) {
            if (!copy(position, entry, 0)) {
                return after;
            }
            long sequence = entry.getLong(SEQUENCE);
            if (sequence > through || (count >= limit && sequence != previous)) {
                return Math.min(through, sequence - 1);
            }
            if (sequence > after) {
                Entries.deliver(entry, 0, handler);
                previous = sequence;
                count++;
            }
        }
        return through;
    }

    private long copyBackTo(int stream, long from, int limit, ExpandableArrayBuffer copies, IntArrayList found) {
        // A stream may have a gap among the records that lost output, so theirs counts as gone.
        long lostThrough = ring.lostThrough();
        long position = startOfSearch(stream, from / MILESTONE + limit / MILESTONE + 2, lostThrough, copies);
        long number = Long.MAX_VALUE;
        for (int at = 0; copy(position, copies, at) && copies.getLong(at + SEQUENCE) > lostThrough; ) {
            if (copies.getInt(at + STREAM) != stream) {
                throw new DamagedStateException("the index of retained output points into another stream");
            }
            number = copies.getLong(at + NUMBER);
            boolean stride = (number - 1) / MILESTONE * MILESTONE - from >= limit;
            int distance = copies.getInt(at + (stride ? TO_MILESTONE : TO_PREVIOUS));
            if (number >= from && number - from < limit && position < released) {
                found.addInt(at);
                at += Entries.sizeOf(copies.getInt(at + LENGTH));
            }
            if (number <= from) {
                return ANSWERED;
            }
            position -= distance;
        }
        return number;
    }

    /**
     * Bisects for the oldest milestone that is held, from the given one on, and otherwise returns the newest entry. Striding
     * back through a busy stream takes a millisecond, and any client could have this thread do that over and over.
     */
    private long startOfSearch(int stream, long lowest, long lostThrough, ExpandableArrayBuffer copies) {
        long start = positionsOf(stream)[2 * Entries.keyOf(stream)];
        long low = lowest;
        long high = copy(start, copies, 0) ? copies.getLong(NUMBER) / MILESTONE : 0;
        while (low <= high) {
            long middle = (low + high) / 2;
            long position = milestones[placeOfMilestone(stream, middle)];
            if (copy(position, copies, 0)
                    && copies.getInt(STREAM) == stream
                    && copies.getLong(NUMBER) == middle * MILESTONE
                    && copies.getLong(SEQUENCE) > lostThrough) {
                start = position;
                high = middle - 1;
            } else {
                low = middle + 1;
            }
        }
        return start;
    }

    private int placeOfMilestone(int stream, long milestone) {
        return Math.floorMod(Hashing.hash(stream) + milestone, milestones.length);
    }

    /** False if the entry is gone. The replica's thread may be writing over it at this moment, so only a copy can be trusted. */
    private boolean copy(long position, ExpandableArrayBuffer copies, int to) {
        if (!ring.holds(position)) {
            return false;
        }
        int at = ring.index(position);
        int length = Math.max(0, Math.min(entries.getInt(at + LENGTH), Entries.MAX_BYTES - MESSAGE));
        copies.putBytes(to, entries, at, MESSAGE + length);
        if (!ring.holds(position)) {
            return false;
        }
        Entries.verify(copies, to);
        return true;
    }

    /** Fault injection: flips a bit in the newest message of a stream. Returns false if the ring holds none. */
    public boolean corrupt(Channel channel, int key) {
        link(ring.published());
        long position = positionsOf(Entries.stream(channel, key))[2 * key];
        if (!ring.holds(position)) {
            return false;
        }
        int last = ring.index(position) + MESSAGE + entries.getInt(ring.index(position) + LENGTH) - 1;
        entries.putByte(last, (byte) (entries.getByte(last) ^ 1));
        return true;
    }

    private int distanceTo(long position) {
        return (int) Math.min(linked - position, ring.capacity());
    }

    private long[] positionsOf(int stream) {
        int channel = Entries.channelOf(stream);
        if (channel >= newest.length || newest[channel] == null) {
            throw new DamagedStateException("retained output claims to be of channel " + channel);
        }
        int places = 2 * (Entries.keyOf(stream) + 1);
        if (newest[channel].length < places) {
            newest[channel] = Arrays.copyOf(newest[channel], BitUtil.findNextPositivePowerOfTwo(places));
        }
        return newest[channel];
    }
}
