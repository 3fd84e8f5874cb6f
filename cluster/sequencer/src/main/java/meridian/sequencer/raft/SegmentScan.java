package meridian.sequencer.raft;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32C;
import meridian.sequencer.numbering.Entry;
import meridian.sequencer.raft.wire.LogEntry;
import meridian.sequencer.raft.wire.ProtoReader;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * How much of a segment file is intact, and whether an interrupted write can explain the rest. The file is
 * a header and then entries, each a varint length, that many bytes, and a CRC-32C of both. They are written over zeros.
 *
 * <p>A disk writes a sector wholly or not at all, so an entry that was torn has a sector that is still zeros. One that
 * is bad without such a sector was once complete, and may have been acknowledged. Traders choose much of
 * an entry's body, so nothing in a body is ever taken as a sign of damage. See {@code journal/014} and {@code 136}.
 */
record SegmentScan(int entries, int intactBytes, boolean damaged) {
    static final int SECTOR_BYTES = 512;

    static final byte[] HEADER = "RaftLog1".getBytes(StandardCharsets.US_ASCII);
    private static final int MAX_LENGTH_BYTES = 4;
    private static final int NOWHERE = -1;

    /** An entry is its term, its index and one body, which are Protobuf's fields 1, 2 and one of 3 to 5. */
    private static final byte TERM_TAG = 0x08;

    private static final byte INDEX_TAG = 0x10;

    /** What precedes the body: the entry's length, then the term, the index and the body's length, each with a tag. */
    private static final int MAX_PREAMBLE_BYTES = MAX_LENGTH_BYTES + (1 + 9) + (1 + 9) + (1 + MAX_LENGTH_BYTES);

    /** @param file all of it, from index 0 to the limit */
    static SegmentScan of(ByteBuffer file) {
        if (file.limit() < HEADER.length || !file.slice(0, HEADER.length).equals(ByteBuffer.wrap(HEADER))) {
            return new SegmentScan(0, 0, file.limit() >= HEADER.length && firstUnwritten(file, 0) > 0);
        }
        int entries = 0;
        int at = HEADER.length;
        for (; isIntact(file, at); entries++) {
            at = declaredEnd(file, at);
        }
        return new SegmentScan(entries, at, !isTornAt(file, at));
    }

    private static boolean isTornAt(ByteBuffer file, int start) {
        int unwritten = firstUnwritten(file, start);
        if (unwritten > start && declaredEnd(file, start) <= unwritten) {
            return false;
        }
        return unwritten - start < MAX_PREAMBLE_BYTES || lengthsAgree(file.slice(start, MAX_PREAMBLE_BYTES));
    }

    /** A damaged length can make an entry seem to reach the zeros. But then its body no longer ends where it does. */
    private static boolean lengthsAgree(ByteBuffer preamble) {
        ProtoReader in = new ProtoReader().wrap(new UnsafeBuffer(preamble), 0, preamble.limit());
        try {
            long entryEnd = in.varint() + in.position();
            if (in.varint() != TERM_TAG) {
                return false;
            }
            in.varint();
            long tag = in.varint();
            if (tag == INDEX_TAG) { // Protobuf leaves out an index of 0.
                in.varint();
                tag = in.varint();
            }
            return ProtoReader.isOfBytes(tag) && in.varint() + in.position() == entryEnd;
        } catch (IllegalArgumentException notProtobuf) {
            return false;
        }
    }

    /** The start, or else the first sector boundary after it, from which a sector is all zeros; or the file's end. */
    private static int firstUnwritten(ByteBuffer file, int start) {
        int piece = start;
        for (int at = start; at < file.limit() && at / SECTOR_BYTES == piece / SECTOR_BYTES; ) {
            if (file.get(at) == 0) {
                at++;
            } else {
                piece = at = (at / SECTOR_BYTES + 1) * SECTOR_BYTES;
            }
        }
        return Math.min(piece, file.limit());
    }

    private static boolean isIntact(ByteBuffer file, int start) {
        int end = declaredEnd(file, start);
        if (end == NOWHERE
                || end > file.limit()
                || file.get(start) == 0
                || file.get(bodyStart(file, start)) != TERM_TAG) {
            return false;
        }
        CRC32C crc = new CRC32C();
        crc.update(file.slice(start, end - Integer.BYTES - start));
        return (int) crc.getValue() == file.getInt(end - Integer.BYTES) && !hasLostASector(file, start, end);
    }

    /** For an entry whose checksum holds. Only one with a whole sector of zeros needs a closer look. */
    private static boolean hasLostASector(ByteBuffer file, int start, int end) {
        ByteBuffer wholeSectors = file.slice(0, end / SECTOR_BYTES * SECTOR_BYTES);
        if (firstUnwritten(wholeSectors, start) == wholeSectors.limit()) {
            return false;
        }
        int body = bodyStart(file, start);
        try {
            UnsafeBuffer bytes = new UnsafeBuffer(file, body, end - Integer.BYTES - body);
            LogEntry entry = new LogEntry().read(bytes, 0, bytes.capacity());
            return !Entry.isWhole(new UnsafeBuffer(bytes, entry.inputOffset(), entry.inputLength()));
        } catch (IllegalArgumentException notProtobuf) {
            return true;
        }
    }

    private static int declaredEnd(ByteBuffer file, int start) {
        int body = bodyStart(file, start);
        if (body == NOWHERE) {
            return NOWHERE;
        }
        int length = 0;
        for (int at = Math.min(body, file.limit()) - 1; at >= start; at--) {
            length = length << 7 | file.get(at) & 0x7F;
        }
        return body + length + Integer.BYTES;
    }

    private static int bodyStart(ByteBuffer file, int start) {
        for (int at = start; at < start + MAX_LENGTH_BYTES; at++) {
            if (at >= file.limit() || file.get(at) >= 0) {
                return at + 1;
            }
        }
        return NOWHERE;
    }
}
