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
    static void copyWords(DirectBuffer source, int offset, byte[] bytes, int at, int words) {
        int length = words * Long.BYTES;
        if ((offset | at) < 0 || offset > source.capacity() - length || at > bytes.length - length) {
            throw new IndexOutOfBoundsException();
        }
        byte[] array = source.byteArray();
        long from = source.addressOffset() + offset;
        for (int place = 0; place < length; place += Long.BYTES) {
            UnsafeApi.putLong(bytes, BASE + at + place, UnsafeApi.getLong(array, from + place));
        }
    }

    private static long address(byte[] bytes, long at, int length) {
        // Unless the compiler knows that it is no null, it fences every unchecked access.
        Objects.requireNonNull(bytes);
        assert at >= 0 && at + length <= bytes.length;
        return BASE + at;
    }
}
