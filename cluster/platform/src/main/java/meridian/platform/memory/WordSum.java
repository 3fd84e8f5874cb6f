package meridian.platform.memory;

import java.lang.ref.Reference;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.UnsafeApi;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A checksum for single messages, which are too short for CRC-32C to be quick. A message has at least one word. Its bounds are
 * checked once, since a check for each word costs more than the sum does ({@code journal/332}).
 */
@SuppressWarnings("ReachabilityFenceUsage") // Nothing between the first access and the fence can throw.
public final class WordSum {
    private static final boolean LITTLE_ENDIAN = ByteOrder.nativeOrder() == ByteOrder.LITTLE_ENDIAN;

    private WordSum() {}

    /** One-to-one in each argument, so that a difference in one word cannot vanish. */
    public static long mix(long sum, long word) {
        return Long.rotateLeft((sum ^ word) * 0x9E3779B97F4A7C15L, 29);
    }

    /** Mixes in each little-endian word of the message, of which the last is filled up with zeros. */
    public static long of(long seed, DirectBuffer message, int offset, int length) {
        requireWords(message, offset, length);
        byte[] array = message.byteArray();
        long from = message.addressOffset() + offset;
        long last = from + length - Long.BYTES;
        long sum = seed;
        for (; from < last; from += Long.BYTES) {
            sum = mix(sum, inOrder(UnsafeApi.getLong(array, from)));
        }
        sum = mix(sum, inOrder(UnsafeApi.getLong(array, last)) >>> ((from - last) * Byte.SIZE));
        Reference.reachabilityFence(message);
        return sum;
    }

    /** The same, of the very words that it copies. That is cheaper than two passes ({@code journal/164}). */
    public static long copy(long seed, DirectBuffer message, int offset, int length, UnsafeBuffer target, int at) {
        requireWords(message, offset, length);
        target.boundsCheck(at, length);
        byte[] array = message.byteArray();
        byte[] targetArray = target.byteArray();
        long from = message.addressOffset() + offset;
        long distance = target.addressOffset() + at - from;
        long last = from + length - Long.BYTES;
        long sum = seed;
        for (; from < last; from += Long.BYTES) {
            long word = UnsafeApi.getLong(array, from);
            UnsafeApi.putLong(targetArray, from + distance, word);
            sum = mix(sum, inOrder(word));
        }
        long word = UnsafeApi.getLong(array, last);
        UnsafeApi.putLong(targetArray, last + distance, word);
        Reference.reachabilityFence(message);
        Reference.reachabilityFence(target);
        return mix(sum, inOrder(word) >>> ((from - last) * Byte.SIZE));
    }

    private static void requireWords(DirectBuffer message, int offset, int length) {
        if (length < Long.BYTES) {
            throw new IndexOutOfBoundsException("a message of " + length + " bytes");
        }
        message.boundsCheck(offset, length);
    }

    private static long inOrder(long word) {
        return LITTLE_ENDIAN ? word : Long.reverseBytes(word);
    }
}
