package meridian.sequencer.raft;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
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

    static SegmentScan of(Path segment) throws IOException {
        return of(Files.readAllBytes(segment));
    }

    static SegmentScan of(byte[] file) {
        if (file.length < HEADER.length || !Arrays.equals(file, 0, HEADER.length, HEADER, 0, HEADER.length)) {
            return new SegmentScan(0, 0, file.length >= HEADER.length && firstUnwritten(file, 0) > 0);
        }
        int entries = 0;
        int at = HEADER.length;
        for (; isIntact(file, at); entries++) {
            at = declaredEnd(file, at);
        }
        return new SegmentScan(entries, at, !isTornAt(file, at));
    }

    private static boolean isTornAt(byte[] file, int start) {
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
    private static int firstUnwritten(byte[] file, int start) {
        int piece = start;
        for (int at = start; at < file.length && at / SECTOR_BYTES == piece / SECTOR_BYTES; ) {
            if (file[at] == 0) {
                at++;
            } else {
                piece = at = (at / SECTOR_BYTES + 1) * SECTOR_BYTES;
            }
        }
        return Math.min(piece, file.length);
    }

    private static boolean isIntact(byte[] file, int start) {
        int end = declaredEnd(file, start);
        if (end == NOWHERE || end > file.length || file[start] == 0 || file[bodyStart(file, start)] != TERM_TAG) {
            return false;
        }
        CRC32C crc = new CRC32C();
        crc.update(file, start, end - Integer.BYTES - start);
        return (int) crc.getValue() == ByteBuffer.wrap(file).getInt(end - Integer.BYTES);
    }

    private static int declaredEnd(byte[] file, int start) {
        int body = bodyStart(file, start);
        if (body == NOWHERE) {
            return NOWHERE;
        }
        int length = 0;
        for (int at = Math.min(body, file.length) - 1; at >= start; at--) {
            length = length << 7 | file[at] & 0x7F;
        }
        return body + length + Integer.BYTES;
    }

    private static int bodyStart(byte[] file, int start) {
        for (int at = start; at < start + MAX_LENGTH_BYTES; at++) {
            if (at >= file.length || file[at] >= 0) {
                return at + 1;
            }
        }
        return NOWHERE;
    }
}
