package meridian.migration.format6;

import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import meridian.protocol.RecordHandler;
import meridian.protocol.RecordKind;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The records of one Raft entry. Little-endian: length (4), CRC (4), digest (8), the previous digest (8), first number (8),
 * time (8), retain from (8), count (4), and for each record its length (2), kind (1), writer (4) and payload.
 */
final class OldBlock {
    static final List<RecordKind> KINDS =
            List.of(RecordKind.REQUEST, RecordKind.LOGIN, RecordKind.LOGOUT, RecordKind.SERVICE, RecordKind.TICK);

    private static final int HEADER_BYTES = 52;
    private static final int RECORD_HEADER_BYTES = 7;
    private static final int MAX_BYTES = 2 << 20;

    private final ByteBuffer bytes;

    OldBlock(byte[] bytes) {
        this.bytes = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Empty at the end of a file, and where what follows is torn, stale or damaged. */
    static Optional<OldBlock> read(InputStream in) throws IOException {
        byte[] header = in.readNBytes(HEADER_BYTES);
        int length = header.length < HEADER_BYTES ? 0 : new OldBlock(header).bytes.getInt(0);
        if (length <= HEADER_BYTES || length > MAX_BYTES) {
            return Optional.empty();
        }
        byte[] whole = Arrays.copyOf(header, length);
        boolean complete = in.readNBytes(whole, HEADER_BYTES, length - HEADER_BYTES) == length - HEADER_BYTES;
        return Optional.of(new OldBlock(whole)).filter(block -> complete && block.isAuthentic());
    }

    private boolean isAuthentic() {
        return Checksums.of(bytes.slice(8, bytes.limit() - 8)) == bytes.getInt(4)
                && Hashing.xxh3_64().hashBytesToLong(bytes(), 16, bytes.limit() - 16) == digest();
    }

    byte[] bytes() {
        return bytes.array();
    }

    long digest() {
        return bytes.getLong(8);
    }

    long previousDigest() {
        return bytes.getLong(16);
    }

    long firstSequence() {
        return bytes.getLong(24);
    }

    long lastSequence() {
        return firstSequence() + bytes.getInt(48) - 1;
    }

    long timeNanos() {
        return bytes.getLong(32);
    }

    /** Hands over those of its records that lie in the range. */
    void deliver(long fromSequence, long toSequence, RecordHandler handler) {
        UnsafeBuffer payloads = new UnsafeBuffer(bytes());
        int at = HEADER_BYTES;
        for (long sequence = firstSequence(); sequence <= Math.min(toSequence, lastSequence()); sequence++) {
            int length = bytes.getChar(at);
            if (sequence >= fromSequence) {
                RecordKind kind = KINDS.get(bytes.get(at + 2));
                handler.onRecord(
                        sequence, timeNanos(), kind, bytes.getInt(at + 3), payloads, at + RECORD_HEADER_BYTES, length);
            }
            at += RECORD_HEADER_BYTES + length;
        }
    }
}
