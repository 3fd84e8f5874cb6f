package meridian.core.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A buffer that the compiler knows to be an array of bytes. Agrona's may be any memory at all, so after each field of a
 * message the compiler must forget every row that it has looked up.
 */
final class ByteArrayBuffer extends UnsafeBuffer {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle SHORTS =
            MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.LITTLE_ENDIAN);

    private final byte[] bytes;

    ByteArrayBuffer(byte[] bytes) {
        super(bytes);
        this.bytes = bytes;
    }

    @Override
    public long getLong(int index, ByteOrder order) {
        return order == ByteOrder.LITTLE_ENDIAN ? (long) LONGS.get(bytes, index) : super.getLong(index, order);
    }

    @Override
    public short getShort(int index, ByteOrder order) {
        return order == ByteOrder.LITTLE_ENDIAN ? (short) SHORTS.get(bytes, index) : super.getShort(index, order);
    }

    @Override
    public byte getByte(int index) {
        return bytes[index];
    }

    @Override
    public void putLong(int index, long value, ByteOrder order) {
        LONGS.set(bytes, index, order == ByteOrder.LITTLE_ENDIAN ? value : Long.reverseBytes(value));
    }

    @Override
    public void putInt(int index, int value, ByteOrder order) {
        INTS.set(bytes, index, order == ByteOrder.LITTLE_ENDIAN ? value : Integer.reverseBytes(value));
    }

    @Override
    public void putShort(int index, short value, ByteOrder order) {
        SHORTS.set(bytes, index, order == ByteOrder.LITTLE_ENDIAN ? value : Short.reverseBytes(value));
    }

    @Override
    public void putByte(int index, byte value) {
        bytes[index] = value;
    }
}
