package meridian.sequencer.raft.wire;

import org.agrona.DirectBuffer;

/** Steps through the fields of one Protobuf message. Every method throws {@link IllegalArgumentException} at bytes that are not one. */
public final class ProtoReader {
    static final int NUMBER = 0;
    static final int BYTES = 2;
    static final int TYPE_BITS = 3;

    private DirectBuffer buffer;
    private int position;
    private int limit;
    private int field;
    private boolean hasBytes;

    /** The present field's number, or the length of its bytes, which end at the position. */
    private long value;

    public ProtoReader wrap(DirectBuffer message, int offset, int length) {
        buffer = message;
        position = offset;
        limit = offset + length;
        return this;
    }

    /** Reads the message that is the other reader's present field. */
    ProtoReader enter(ProtoReader outer) {
        return wrap(outer.buffer, outer.bytesOffset(), outer.bytesLength());
    }

    /** Moves to the next field, if there is one. */
    boolean next() {
        if (position == limit) {
            return false;
        }
        long tag = varint();
        field = (int) (tag >>> TYPE_BITS);
        hasBytes = isOfBytes(tag);
        require(hasBytes || tag == (long) field << TYPE_BITS, "a field is of an unknown type");
        value = varint();
        if (hasBytes) {
            require(value >= 0 && value <= limit - position, "a field is longer than its message");
            position += (int) value;
        }
        return true;
    }

    public static boolean isOfBytes(long tag) {
        return (tag & ((1 << TYPE_BITS) - 1)) == BYTES;
    }

    int field() {
        return field;
    }

    long number() {
        require(!hasBytes, "a field is no number");
        return value;
    }

    int bytesLength() {
        require(hasBytes, "a field has no bytes");
        return (int) value;
    }

    int bytesOffset() {
        return position - bytesLength();
    }

    /** A node ID is written in decimal. */
    int nodeId() {
        long id = 0;
        for (int at = bytesOffset(); at < position; at++) {
            int digit = buffer.getByte(at) - '0';
            id = 10 * id + digit;
            require(digit >= 0 && digit <= 9 && id <= Short.MAX_VALUE, "a field is no node ID");
        }
        return (int) id;
    }

    boolean hasSameBytesAs(byte[] expected) {
        boolean same = bytesLength() == expected.length;
        for (int i = 0; same && i < expected.length; i++) {
            same = buffer.getByte(position - expected.length + i) == expected[i];
        }
        return same;
    }

    /** Takes one number, whatever it stands for. */
    public long varint() {
        long number = 0;
        for (int shift = 0; ; shift += 7) {
            require(position < limit && shift < Long.SIZE, "a number does not end");
            byte next = buffer.getByte(position++);
            number |= (long) (next & 0x7F) << shift;
            if (next >= 0) {
                return number;
            }
        }
    }

    public int position() {
        return position;
    }

    static void require(boolean condition, String otherwise) {
        if (!condition) {
            throw new IllegalArgumentException(otherwise);
        }
    }
}
