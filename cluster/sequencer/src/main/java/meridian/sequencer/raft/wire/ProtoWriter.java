package meridian.sequencer.raft.wire;

import static meridian.sequencer.raft.wire.ProtoReader.BYTES;
import static meridian.sequencer.raft.wire.ProtoReader.NUMBER;
import static meridian.sequencer.raft.wire.ProtoReader.TYPE_BITS;

import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** Writes Protobuf fields into a buffer that has room for them, or grows. */
public final class ProtoWriter {
    private MutableDirectBuffer buffer;
    private int position;

    public ProtoWriter wrap(MutableDirectBuffer into, int offset) {
        buffer = into;
        position = offset;
        return this;
    }

    /** A zero is left out, as Protobuf has it. */
    ProtoWriter number(int field, long value) {
        return value == 0 ? this : varint(field << TYPE_BITS | NUMBER).varint(value);
    }

    ProtoWriter flag(int field, boolean value) {
        return number(field, value ? 1 : 0);
    }

    ProtoWriter bytes(int field, DirectBuffer source, int offset, int length) {
        announce(field, length);
        buffer.putBytes(position, source, offset, length);
        position += length;
        return this;
    }

    ProtoWriter bytes(int field, byte[] bytes) {
        announce(field, bytes.length);
        buffer.putBytes(position, bytes);
        position += bytes.length;
        return this;
    }

    ProtoWriter nodeId(int field, int id) {
        int start = begin(field);
        position += buffer.putIntAscii(position, id);
        return end(start);
    }

    /** Begins a field whose bytes are yet to be written. */
    ProtoWriter announce(int field, int length) {
        return varint(field << TYPE_BITS | BYTES).varint(length);
    }

    /** The same for fewer than 128 bytes, of which {@link #end} is told. */
    int begin(int field) {
        return announce(field, 0).position;
    }

    ProtoWriter end(int begun) {
        buffer.putByte(begun - 1, (byte) (position - begun));
        return this;
    }

    public ProtoWriter varint(long number) {
        long left = number;
        for (; (left & ~0x7FL) != 0; left >>>= 7) {
            buffer.putByte(position++, (byte) (left | 0x80));
        }
        buffer.putByte(position++, (byte) left);
        return this;
    }

    static int lengthOfVarint(long number) {
        return (Long.SIZE - Long.numberOfLeadingZeros(number | 1) + 6) / 7;
    }

    public int position() {
        return position;
    }
}
