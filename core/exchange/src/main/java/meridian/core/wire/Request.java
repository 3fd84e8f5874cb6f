package meridian.core.wire;

import java.util.Objects;
import meridian.protocol.sbe.MessageHeaderDecoder;
import org.agrona.DirectBuffer;

/** Reads the header of a request that lies in an array, and for its subclasses the fields. */
public class Request {
    /** A reader may be pointed only at a place that has this many bytes. */
    public static final int MAX_LENGTH = 64;

    private static final int HEADER = MessageHeaderDecoder.ENCODED_LENGTH;

    private final byte[] bytes;
    private long start;

    public Request(byte[] bytes) {
        this.bytes = bytes;
        moveTo(0);
    }

    /**
     * Copies a payload, which may be null if it is empty. A short one may bring along what follows it, up to
     * {@link #MAX_LENGTH} in all: the length of the next request is a coin toss, and a fixed copy need not guess it.
     */
    public static void copy(DirectBuffer payload, int offset, int length, byte[] bytes, int at) {
        if (length > 0 && length <= MAX_LENGTH && offset <= payload.capacity() - MAX_LENGTH) {
            Bytes.copyLine(payload, offset, bytes, at);
        } else if (length > 0) {
            payload.getBytes(offset, bytes, at, length);
        }
    }

    public final void moveTo(int start) {
        this.start = Objects.checkFromIndexSize(start, MAX_LENGTH, bytes.length);
    }

    public final int templateId() {
        return Short.toUnsignedInt(Bytes.int16(bytes, start + MessageHeaderDecoder.templateIdEncodingOffset()));
    }

    final int schemaId() {
        return Short.toUnsignedInt(Bytes.int16(bytes, start + MessageHeaderDecoder.schemaIdEncodingOffset()));
    }

    public final int blockLength() {
        return Short.toUnsignedInt(Bytes.int16(bytes, start + MessageHeaderDecoder.blockLengthEncodingOffset()));
    }

    final long int64(int blockOffset) {
        return Bytes.int64(bytes, start + HEADER + blockOffset);
    }

    final short int16(int blockOffset) {
        return Bytes.int16(bytes, start + HEADER + blockOffset);
    }

    final int uint8(int blockOffset) {
        return Bytes.uint8(bytes, start + HEADER + blockOffset);
    }
}
