package meridian.reference.record;

/**
 * Stores only the bytes in which an event differs from the last one like it: for every eight bytes, a mask and those
 * that changed. Nothing is lost, so the checker can show a wrong message and not merely that there was one.
 */
final class EventCodec {
    static final int MAX_ENCODED_BYTES = 1 + Event.MAX_BYTES * 9 / 8 + Long.BYTES;

    private static final int SHAPES = 256;
    private static final int TEMPLATE_OFFSET = Event.MESSAGE + 2;

    private final long[][] previousByShape = new long[SHAPES][Event.MAX_BYTES / Long.BYTES];

    /** Returns the position after the event. */
    int encode(Event event, byte[] target, int position) {
        int shape = (event.bytes.getByte(Event.KIND) * 37 + event.bytes.getByte(TEMPLATE_OFFSET)) & (SHAPES - 1);
        long[] previous = previousByShape[shape];
        target[position++] = (byte) shape;
        for (int word = 0, words = event.words(); word < words; word++) {
            long value = event.bytes.getLong(word * Long.BYTES);
            long changes = value ^ previous[word];
            previous[word] = value;
            int maskPosition = position++;
            int mask = 0;
            while (changes != 0) {
                int shift = Long.numberOfTrailingZeros(changes) & -Byte.SIZE;
                target[position++] = (byte) (changes >>> shift);
                mask |= 1 << (shift / Byte.SIZE);
                changes &= ~(0xFFL << shift);
            }
            target[maskPosition] = (byte) mask;
        }
        return position;
    }

    /** Returns the position after the event, which is beyond the data if those end too soon. */
    int decode(byte[] source, int position, Event event) {
        long[] previous = previousByShape[source[position++] & 0xFF];
        // The first word holds the length, so it is known from the second turn on.
        for (int word = 0, words = 1; word < words; word++) {
            long value = previous[word];
            for (int mask = source[position++] & 0xFF; mask != 0; mask &= mask - 1) {
                value ^= (source[position++] & 0xFFL) << (Integer.numberOfTrailingZeros(mask) * Byte.SIZE);
            }
            previous[word] = value;
            event.bytes.putLong(word * Long.BYTES, value);
            if (word == 0) {
                words = event.words();
            }
        }
        return position;
    }
}
