package meridian.operator.durability;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.zip.CRC32C;

/**
 * A file of a Raft log as its writes have made it, under whichever names. It is a header of eight bytes and then entries, each a
 * varint length, that many bytes and a CRC-32C. This reading of the format shares no code with the sequencer's.
 */
final class TracedFile {
    private static final int HEADER_BYTES = 8;

    private byte[] bytes = {};
    private int position;
    private int syncedBytes = HEADER_BYTES;
    private final BitSet syncedOrders = new BitSet();
    private boolean reused;
    private boolean nameSynced;

    /** What a plain write does, as opposed to one that gives an offset. */
    void append(byte[] written, int length) {
        write(position, written, length);
        position += length;
    }

    /** A write may repeat bytes that are on disk. If it changes them, their orders count no longer. */
    void write(int offset, byte[] written, int length) {
        if (offset + length > bytes.length) {
            bytes = Arrays.copyOf(bytes, offset + length);
        }
        int changed = Arrays.mismatch(bytes, offset, offset + length, written, 0, length);
        System.arraycopy(written, 0, bytes, offset, length);
        if (changed >= 0) {
            forgetFrom(offset + changed);
        }
    }

    void truncate(int length) {
        bytes = Arrays.copyOf(bytes, length);
        forgetFrom(length);
    }

    private void forgetFrom(int offset) {
        if (offset < syncedBytes) {
            syncedBytes = HEADER_BYTES;
            syncedOrders.clear();
            onSynced(endOfEntries(offset));
        }
    }

    /** How far a start could read, if everything written so far were on disk. */
    int endOfEntries() {
        return endOfEntries(bytes.length);
    }

    private int endOfEntries(int limit) {
        int end = syncedBytes;
        for (int next = endOfEntryAt(end, limit); next > end; next = endOfEntryAt(end, limit)) {
            end = next;
        }
        return end;
    }

    /** The start again, unless a whole entry with a good checksum lies there. */
    private int endOfEntryAt(int start, int limit) {
        int at = start;
        long length = 0;
        for (int shift = 0; at < limit && shift < Integer.SIZE; shift += 7) {
            length |= (bytes[at] & 0x7FL) << shift;
            if (bytes[at++] >= 0) {
                break;
            }
        }
        if (length == 0 || at + length + Integer.BYTES > limit) {
            return start;
        }
        int checksumAt = at + (int) length;
        CRC32C crc = new CRC32C();
        crc.update(bytes, start, checksumAt - start);
        return (int) crc.getValue() == ByteBuffer.wrap(bytes).getInt(checksumAt) ? checksumAt + Integer.BYTES : start;
    }

    /** An fsync has ended that began when the entries reached this far. */
    void onSynced(int end) {
        TracedVenue.findOrders(bytes, syncedBytes, end, syncedOrders::set);
        syncedBytes = Math.max(syncedBytes, end);
    }

    void onNameSynced() {
        nameSynced = true;
    }

    /** Compaction has taken it out of the log. If it comes back, it needs its name forced again. */
    void onRetired() {
        reused = true;
        nameSynced = false;
    }

    boolean isReused() {
        return reused;
    }

    /** Whether a start after a power cut would find the order, given that the file is in the log. */
    boolean keeps(int order) {
        return nameSynced && syncedOrders.get(order);
    }
}
