package meridian.sequencer.raft;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32C;

/**
 * How much of one of Ratis's segment files is intact, and whether an interrupted write can explain the rest. The file is
 * a header and then entries, each a varint length, that many bytes, and a CRC-32C of both. Ratis writes them over zeros.
 *
 * <p>A disk writes a sector wholly or not at all, so an entry that was torn has a sector that is still zeros. One that
 * is bad without such a sector was once complete, and may have been acknowledged. See {@code journal/014}.
 */
record SegmentScan(int entries, int intactBytes, boolean damaged) {
    static final int SECTOR_BYTES = 512;

    static final byte[] HEADER = "RaftLog1".getBytes(StandardCharsets.US_ASCII);
    private static final int MAX_LENGTH_BYTES = 4;
    private static final int NOWHERE = -1;

    /** Every entry begins with its term, which is field 1. */
    private static final byte TERM_TAG = 0x08;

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
        // A damaged length can make an entry seem to reach the zeros. Then the next entry begins before them.
        for (int at = start + 1; at < unwritten; at++) {
            if (isIntact(file, at)) {
                return false;
            }
        }
        return true;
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
        return (int) crc.getValue() == file.getInt(end - Integer.BYTES);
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
