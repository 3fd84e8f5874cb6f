package meridian.sequencer.raft;

import meridian.platform.Miniature;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The bytes of the log's newest entries, in a ring in which none is split. It grows to its usual size, and beyond that only for entries
 * that the disk does not have yet.
 */
final class RecentEntries {
    private static final int USUAL_BYTES = Miniature.size(8 << 20, 4 << 10);
    private static final int USUAL_ENTRIES = Miniature.size(8 << 10, 64);
    private static final int NO_ROOM = -1;

    private final UnsafeBuffer ring = new UnsafeBuffer(new byte[4 << 10]);

    /** For each index, modulo their length, which is a power of two. */
    private int[] offsets = new int[64];

    private int[] lengths = new int[offsets.length];
    private long firstIndex;
    private long nextIndex;

    RecentEntries(long nextIndex) {
        this.firstIndex = nextIndex;
        this.nextIndex = nextIndex;
    }

    /**
     * Returns where in the {@link #buffer} the next entry may be written. Any earlier entry may have moved.
     *
     * @param syncedIndex entries up to this one may be forgotten
     */
    int makeRoom(int mostBytes, long syncedIndex) {
        while (true) {
            boolean slotsAreFull = nextIndex - firstIndex == offsets.length;
            int offset = slotsAreFull ? NO_ROOM : findRoom(mostBytes);
            if (offset != NO_ROOM) {
                return offset;
            }
            boolean isLargeEnough = slotsAreFull ? offsets.length >= USUAL_ENTRIES : ring.capacity() >= USUAL_BYTES;
            if (isLargeEnough && firstIndex < nextIndex && firstIndex <= syncedIndex) {
                firstIndex++;
            } else if (slotsAreFull) {
                moveTo(ring.capacity(), 2 * offsets.length);
            } else {
                moveTo(2 * ring.capacity(), offsets.length);
            }
        }
    }

    private int findRoom(int bytes) {
        int start = firstIndex == nextIndex ? 0 : offset(firstIndex);
        int end = firstIndex == nextIndex ? 0 : offset(nextIndex - 1) + length(nextIndex - 1);
        if (firstIndex < nextIndex && end <= start) {
            return end + bytes <= start ? end : NO_ROOM;
        } else if (end + bytes <= ring.capacity()) {
            return end;
        }
        return bytes <= start ? 0 : NO_ROOM;
    }

    private void moveTo(int bytes, int slots) {
        byte[] newRing = new byte[bytes];
        int[] newOffsets = new int[slots];
        int[] newLengths = new int[slots];
        int end = 0;
        for (long index = firstIndex; index < nextIndex; index++) {
            ring.getBytes(offset(index), newRing, end, length(index));
            newOffsets[slot(index, slots)] = end;
            newLengths[slot(index, slots)] = length(index);
            end += length(index);
        }
        ring.wrap(newRing);
        offsets = newOffsets;
        lengths = newLengths;
    }

    /** Once it has been written where {@link #makeRoom} said. */
    void add(int offset, int length) {
        offsets[slot(nextIndex, offsets.length)] = offset;
        lengths[slot(nextIndex++, offsets.length)] = length;
    }

    void forgetFrom(long index) {
        nextIndex = index;
        firstIndex = Math.min(firstIndex, index);
    }

    boolean holds(long index) {
        return index >= firstIndex && index < nextIndex;
    }

    MutableDirectBuffer buffer() {
        return ring;
    }

    int offset(long index) {
        return offsets[slot(index, offsets.length)];
    }

    int length(long index) {
        return lengths[slot(index, offsets.length)];
    }

    private static int slot(long index, int slots) {
        return (int) index & (slots - 1);
    }
}
