package meridian.stream.block;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import meridian.protocol.RecordHandler;
import meridian.protocol.RecordKind;
import org.agrona.DirectBuffer;

/** Walks the records of one block, which must stay unchanged meanwhile. */
public final class RecordCursor {
    private DirectBuffer buffer;
    private int position;
    private long timeNanos;
    private long nextSequence = 1;
    private long endSequence;

    /** Starts at the given record of the block. */
    public RecordCursor open(Block block, long sequence) {
        if (!block.contains(sequence)) {
            throw new IllegalArgumentException(sequence + " is not in the block at " + block.firstSequence());
        }
        buffer = block.buffer();
        timeNanos = block.timeNanos();
        position = block.offset() + Block.HEADER_BYTES;
        for (long skipped = block.firstSequence(); skipped < sequence; skipped++) {
            position += Block.RECORD_HEADER_BYTES + payloadLength();
        }
        nextSequence = sequence;
        endSequence = block.lastSequence() + 1;
        return this;
    }

    /** Abandons the block. A handler may call this. */
    public void moveTo(long sequence) {
        nextSequence = sequence;
        endSequence = sequence;
    }

    public long nextSequence() {
        return nextSequence;
    }

    public boolean hasNext() {
        return nextSequence < endSequence;
    }

    /** Hands over up to {@code limit} records and returns how many. */
    public int deliver(RecordHandler handler, long limit) {
        int delivered = 0;
        for (; delivered < limit && hasNext(); delivered++) {
            int code = buffer.getByte(position + Block.RECORD_KIND);
            RecordKind kind = RecordKind.of(code);
            if (kind == null) {
                throw new IllegalStateException(
                        "record " + nextSequence + " is of kind " + code + ", which needs a newer binary");
            }
            int writerId = buffer.getInt(position + Block.RECORD_WRITER, LITTLE_ENDIAN);
            int length = payloadLength();
            int payloadOffset = position + Block.RECORD_HEADER_BYTES;
            position = payloadOffset + length;
            handler.onRecord(nextSequence++, timeNanos, kind, writerId, buffer, payloadOffset, length);
        }
        return delivered;
    }

    private int payloadLength() {
        return Short.toUnsignedInt(buffer.getShort(position, LITTLE_ENDIAN));
    }
}
