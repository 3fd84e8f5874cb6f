package meridian.stream.block;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.zip.CRC32C;
import meridian.platform.Miniature;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongLongConsumer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A flyweight over the records of one committed entry. Its bytes are the same on every sequencer, on the wire and on
 * disk; {@code docs/formats.md} has the layout. The checksum says that the bytes are undamaged. The digest, chained over
 * all blocks, says which history they belong to.
 */
public final class Block {
    public static final int HEADER_BYTES = 52;
    public static final int RECORD_HEADER_BYTES = 7;
    public static final int TRAILER_BYTES = 8;
    public static final int MAX_BYTES = Miniature.size(2 << 20, 8 << 10);

    /** What the first block of a sequence follows. */
    public static final long INITIAL_DIGEST = 0;

    static final int LENGTH = 0;
    static final int CHECKSUM = 4;
    static final int DIGEST = 8;
    static final int PREVIOUS_DIGEST = 16;
    static final int FIRST_SEQUENCE = 24;
    static final int TIME = 32;
    static final int RETAIN_FROM = 40;
    static final int COUNT = 48;

    static final int RECORD_KIND = 2;
    static final int RECORD_WRITER = 3;

    private static final Hasher64 HASHER = Hashing.xxh3_64();

    private final CRC32C crc = new CRC32C();
    private byte[] ownBytes = new byte[HEADER_BYTES];
    private final UnsafeBuffer buffer = new UnsafeBuffer(ownBytes);
    private int offset;

    public Block wrap(byte[] bytes, int blockOffset) {
        if (buffer.byteArray() != bytes) {
            buffer.wrap(bytes);
        }
        offset = blockOffset;
        return this;
    }

    /** Points the flyweight at storage of its own, and returns that for the caller to fill from index 0. */
    public byte[] reserve(int length) {
        if (ownBytes.length < length) {
            ownBytes = new byte[BitUtil.findNextPositivePowerOfTwo(length)];
        }
        wrap(ownBytes, 0);
        return ownBytes;
    }

    public DirectBuffer buffer() {
        return buffer;
    }

    public int offset() {
        return offset;
    }

    /** Header included. */
    public int length() {
        return buffer.getInt(offset + LENGTH, LITTLE_ENDIAN);
    }

    public long digest() {
        return buffer.getLong(offset + DIGEST, LITTLE_ENDIAN);
    }

    public long previousDigest() {
        return buffer.getLong(offset + PREVIOUS_DIGEST, LITTLE_ENDIAN);
    }

    public long firstSequence() {
        return buffer.getLong(offset + FIRST_SEQUENCE, LITTLE_ENDIAN);
    }

    public long lastSequence() {
        return firstSequence() + count() - 1;
    }

    public long timeNanos() {
        return buffer.getLong(offset + TIME, LITTLE_ENDIAN);
    }

    /** Records before this number may be dropped. */
    public long retainFrom() {
        return buffer.getLong(offset + RETAIN_FROM, LITTLE_ENDIAN);
    }

    public int count() {
        return buffer.getInt(offset + COUNT, LITTLE_ENDIAN);
    }

    /** It follows the last record, so a header alone does not have it. */
    public long timelineId() {
        return buffer.getLong(offset + length() - TRAILER_BYTES, LITTLE_ENDIAN);
    }

    /** Gives what {@link BlockBuilder#addOrigin} was told, which lies between the last record and the timeline. */
    public void forEachOrigin(LongLongConsumer originAndBatchNumber) {
        int at = offset + HEADER_BYTES;
        for (int left = count(); left > 0; left--) {
            at += RECORD_HEADER_BYTES + Short.toUnsignedInt(buffer.getShort(at, LITTLE_ENDIAN));
        }
        for (; at < offset + length() - TRAILER_BYTES; at += 2 * Long.BYTES) {
            originAndBatchNumber.accept(
                    buffer.getLong(at, LITTLE_ENDIAN), buffer.getLong(at + Long.BYTES, LITTLE_ENDIAN));
        }
    }

    public boolean contains(long sequence) {
        return firstSequence() <= sequence && sequence <= lastSequence();
    }

    /** Whether the header's sizes can be used to step over the block. Needs only the header. */
    public boolean isPlausible() {
        int length = length();
        return count() > 0 && length <= MAX_BYTES && length >= HEADER_BYTES + (long) count() * RECORD_HEADER_BYTES;
    }

    public boolean checksumMatches() {
        return isPlausible()
                && length() <= buffer.capacity() - offset
                && computeChecksum() == buffer.getInt(offset + CHECKSUM, LITTLE_ENDIAN);
    }

    /** Whether the contents really have the digest that the header claims. For blocks from another process. */
    public boolean isAuthentic() {
        return checksumMatches() && computeDigest() == digest();
    }

    int computeChecksum() {
        crc.reset();
        crc.update(buffer.byteArray(), offset + DIGEST, length() - DIGEST);
        return (int) crc.getValue();
    }

    long computeDigest() {
        return HASHER.hashBytesToLong(buffer.byteArray(), offset + PREVIOUS_DIGEST, length() - PREVIOUS_DIGEST);
    }
}
