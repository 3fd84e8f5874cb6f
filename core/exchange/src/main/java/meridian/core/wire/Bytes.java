package meridian.core.wire;

import java.nio.ByteOrder;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.UnsafeApi;

/**
 * Little-endian fields in a plain array, for the few messages that make up nearly all traffic. A generated codec spends
 * some fifteen instructions on a field, to allow for any buffer at any offset; these spend one.
 *
 * <p>Bounds are checked only when assertions are on. Every offset is a constant of the schema, in an array that was made
 * long enough for the message.
 */
final class Bytes {
    private static final long BASE = UnsafeApi.arrayBaseOffset(byte[].class);
    private static final boolean LITTLE_ENDIAN = ByteOrder.nativeOrder() == ByteOrder.LITTLE_ENDIAN;

    private static final int LINE = 64;

    private Bytes() {}

    static long int64(byte[] bytes, long at) {
        long value = UnsafeApi.getLong(bytes, address(bytes, at, Long.BYTES));
        return LITTLE_ENDIAN ? value : Long.reverseBytes(value);
    }

    static short int16(byte[] bytes, long at) {
        short value = UnsafeApi.getShort(bytes, address(bytes, at, Short.BYTES));
        return LITTLE_ENDIAN ? value : Short.reverseBytes(value);
    }

    static int uint8(byte[] bytes, long at) {
        return Byte.toUnsignedInt(UnsafeApi.getByte(bytes, address(bytes, at, 1)));
    }

    static void putInt64(byte[] bytes, long at, long value) {
        UnsafeApi.putLong(bytes, address(bytes, at, Long.BYTES), LITTLE_ENDIAN ? value : Long.reverseBytes(value));
    }

    static void putInt32(byte[] bytes, long at, int value) {
        UnsafeApi.putInt(bytes, address(bytes, at, Integer.BYTES), LITTLE_ENDIAN ? value : Integer.reverseBytes(value));
    }

    static void putInt16(byte[] bytes, long at, short value) {
        UnsafeApi.putShort(bytes, address(bytes, at, Short.BYTES), LITTLE_ENDIAN ? value : Short.reverseBytes(value));
    }

    static void putInt8(byte[] bytes, long at, byte value) {
        UnsafeApi.putByte(bytes, address(bytes, at, 1), value);
    }

    /** This one does check its bounds. */
    static void copyLine(DirectBuffer source, int offset, byte[] bytes, int at) {
        if ((offset | at | source.capacity() - LINE - offset | bytes.length - LINE - at) < 0) {
            throw new IndexOutOfBoundsException();
        }
        copyLine(source.byteArray(), source.addressOffset() + offset, bytes, BASE + at);
    }

    static void copyLine(byte[] source, int offset, byte[] bytes, int at) {
        copyLine(source, address(source, offset, LINE), bytes, address(bytes, at, LINE));
    }

    /** Word by word, since a loop takes four times as long. */
    private static void copyLine(byte[] source, long from, byte[] bytes, long to) {
        copyFourWords(source, from, bytes, to);
        copyFourWords(source, from + LINE / 2, bytes, to + LINE / 2);
    }

    private static void copyFourWords(byte[] source, long from, byte[] bytes, long to) {
        UnsafeApi.putLong(bytes, to, UnsafeApi.getLong(source, from));
        UnsafeApi.putLong(bytes, to + 8, UnsafeApi.getLong(source, from + 8));
        UnsafeApi.putLong(bytes, to + 16, UnsafeApi.getLong(source, from + 16));
        UnsafeApi.putLong(bytes, to + 24, UnsafeApi.getLong(source, from + 24));
    }

    private static long address(byte[] bytes, long at, int length) {
        // Unless the compiler knows that it is no null, it fences every unchecked access.
        Objects.requireNonNull(bytes);
        assert at >= 0 && at + length <= bytes.length;
        return BASE + at;
    }
}
