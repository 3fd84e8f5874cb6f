package meridian.reference.record;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.agrona.DirectBuffer;

/**
 * Stores only the bytes in which an event differs from the last one like it: for every eight bytes, where the changes
 * begin, how far they reach, and those bytes. Nothing is lost, so the checker can show a wrong message and not merely
 * that there was one. No branch depends on the changes, since the processor could not predict it.
 */
final class EventCodec {
    static final int MAX_ENCODED_BYTES = 1 + Event.MAX_BYTES * 9 / 8 + Long.BYTES;

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);
    private static final int SHAPES = 256;
    private static final int TEMPLATE_OFFSET = 2;
    private static final int COUNT_BITS = 4;

    private final long[][] previousByShape = new long[SHAPES][Event.MAX_BYTES / Long.BYTES];

    /** Returns the position after the event. */
    int encode(
            EventKind kind,
            int party,
            long timeNanos,
            long first,
            long second,
            DirectBuffer message,
            int offset,
            int length,
            byte[] target,
            int position) {
        int template = length > TEMPLATE_OFFSET ? message.getByte(offset + TEMPLATE_OFFSET) : 0;
        int shape = (kind.ordinal() * 37 + template) & (SHAPES - 1);
        long[] previous = previousByShape[shape];
        target[position++] = (byte) shape;
        int word = 0;
        position = put(Event.firstWord(kind, length, party), previous, word++, target, position);
        position = put(timeNanos, previous, word++, target, position);
        position = put(first, previous, word++, target, position);
        position = put(second, previous, word++, target, position);
        int end = offset + length;
        for (; offset + Long.BYTES <= end; offset += Long.BYTES) {
            position = put(message.getLong(offset, LITTLE_ENDIAN), previous, word++, target, position);
        }
        return offset == end ? position : put(lastBytes(message, offset, end), previous, word, target, position);
    }

    private static long lastBytes(DirectBuffer message, int from, int to) {
        long value = 0;
        for (int at = to - 1; at >= from; at--) {
            value = value << Byte.SIZE | message.getByte(at) & 0xFF;
        }
        return value;
    }

    private static int put(long value, long[] previous, int word, byte[] target, int position) {
        long changes = value ^ previous[word];
        previous[word] = value;
        int skipped = (Long.numberOfTrailingZeros(changes) >>> 3) & (Long.BYTES - 1);
        long stored = changes >>> (skipped * Byte.SIZE);
        int count = Long.BYTES - (Long.numberOfLeadingZeros(stored) >>> 3);
        target[position] = (byte) (skipped << COUNT_BITS | count);
        WORD.set(target, position + 1, stored); // What follows overwrites the bytes beyond the count.
        return position + 1 + count;
    }

    /** Returns the position after the event, which is beyond the data if those end too soon. */
    int decode(byte[] source, int position, Event event) {
        long[] previous = previousByShape[source[position++] & 0xFF];
        // The first word holds the length, so it is known from the second turn on.
        for (int word = 0, words = 1; word < words; word++) {
            int skipped = source[position] >>> COUNT_BITS;
            int count = source[position++] & ((1 << COUNT_BITS) - 1);
            long beyondCount = -1L << (count * 4) << (count * 4); // In two steps, since a shift by 64 does nothing.
            previous[word] ^= ((long) WORD.get(source, position) & ~beyondCount) << (skipped * Byte.SIZE);
            position += count;
            event.bytes.putLong(word * Long.BYTES, previous[word], LITTLE_ENDIAN);
            if (word == 0) {
                words = event.words();
            }
        }
        return position;
    }
}
