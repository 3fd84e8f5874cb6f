package meridian.stream.block;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import meridian.protocol.RecordKind;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.LongArrayList;

/** Builds one block at a time, in storage that it reuses. */
public final class BlockBuilder {
    private static final int MAX_PAYLOAD_BYTES = 0xFFFF;

    private final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer(64 << 10);
    private final Block block = new Block();
    private final LongArrayList origins = new LongArrayList();
    private int length = Block.HEADER_BYTES;
    private int count;
    private long timelineId = Timelines.NO_ID;

    /** Holds for every block that is finished from now on. */
    public BlockBuilder inTimeline(long id) {
        timelineId = id;
        return this;
    }

    public BlockBuilder begin(long firstSequence, long previousDigest) {
        buffer.putLong(Block.FIRST_SEQUENCE, firstSequence, LITTLE_ENDIAN);
        buffer.putLong(Block.PREVIOUS_DIGEST, previousDigest, LITTLE_ENDIAN);
        length = Block.HEADER_BYTES;
        origins.clear();
        count = 0;
        return this;
    }

    public BlockBuilder add(RecordKind kind, int writerId, DirectBuffer payload, int offset, int payloadLength) {
        if (payloadLength > MAX_PAYLOAD_BYTES
                || length + Block.RECORD_HEADER_BYTES + payloadLength > Block.MAX_BYTES - Block.TRAILER_BYTES) {
            throw new IllegalArgumentException(payloadLength + " more bytes do not fit a block of " + length);
        }
        buffer.putShort(length, (short) payloadLength, LITTLE_ENDIAN);
        buffer.putByte(length + Block.RECORD_KIND, kind.code());
        buffer.putInt(length + Block.RECORD_WRITER, writerId, LITTLE_ENDIAN);
        length += Block.RECORD_HEADER_BYTES;
        if (payloadLength > 0) {
            buffer.putBytes(length, payload, offset, payloadLength);
            length += payloadLength;
        }
        count++;
        return this;
    }

    /** Names a batch from which a node's own messages in this block came. */
    public BlockBuilder addOrigin(long origin, long batchNumber) {
        origins.addLong(origin);
        origins.addLong(batchNumber);
        return this;
    }

    public int count() {
        return count;
    }

    /** The result is valid until the next {@link #begin}. An entry that numbered nothing has no block. */
    public Block finish(long timeNanos, long retainFrom) {
        if (count == 0) {
            throw new IllegalStateException("a block has at least one record");
        }
        int end = length;
        for (int i = 0; i < origins.size(); i++, end += Long.BYTES) {
            buffer.putLong(end, origins.getLong(i), LITTLE_ENDIAN);
        }
        buffer.putLong(end, timelineId, LITTLE_ENDIAN);
        buffer.putInt(Block.LENGTH, end + Block.TRAILER_BYTES, LITTLE_ENDIAN);
        buffer.putLong(Block.TIME, timeNanos, LITTLE_ENDIAN);
        buffer.putLong(Block.RETAIN_FROM, retainFrom, LITTLE_ENDIAN);
        buffer.putInt(Block.COUNT, count, LITTLE_ENDIAN);
        block.wrap(buffer.byteArray(), 0);
        buffer.putLong(Block.DIGEST, block.computeDigest(), LITTLE_ENDIAN);
        buffer.putInt(Block.CHECKSUM, block.computeChecksum(), LITTLE_ENDIAN);
        return block;
    }
}
