package meridian.replica.archive;

import static meridian.platform.memory.WordSum.mix;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Packs one page of a {@link Chunk}. Messages of one kind have their fields in the same places, so each word is stored as its
 * difference from the same word of the last such message, without leading zeros. That is smaller than LZ4 makes them, and
 * quicker ({@code journal/331}). {@code docs/formats.md} has the layout.
 */
final class PageEncoder {
    static final ByteOrder ORDER = ByteOrder.LITTLE_ENDIAN;
    static final int KINDS = 64;
    static final int NEW_RUN = 0x40;
    static final int NEW_SHAPE = 0x80;
    /** Added to the size of a difference whose lower half is zero, as where a field lies across two words. */
    static final int UPPER_HALF = 8;

    static final int MAX_MESSAGE_BYTES = 512;
    /** A message's first word and its length come before its other words, which are packed in pairs. */
    static final int WORDS_PER_KIND = 2 + MAX_MESSAGE_BYTES / Long.BYTES;

    static final int MAX_PACKED_BYTES = 2 * MAX_MESSAGE_BYTES;

    static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ORDER);

    private final byte[] out;
    private final long[] previous = new long[KINDS * WORDS_PER_KIND];
    private int position;
    private long stream;
    private long nextNumber;
    private long sum;

    PageEncoder(byte[] out) {
        this.out = out;
    }

    void beginPageAt(int start) {
        for (int kind = 0; kind < previous.length; kind += WORDS_PER_KIND) {
            if (previous[kind + 1] != 0) {
                Arrays.fill(previous, kind, kind + WORDS_PER_KIND, 0);
            }
        }
        position = start;
        stream = 0;
        nextNumber = 0;
        sum = 0;
    }

    /** The message's last word is filled up with zeros. */
    void add(long messageStream, long number, long[] words, int offset, int length) {
        if (length < Long.BYTES || length > MAX_MESSAGE_BYTES) {
            throw new IllegalArgumentException("an output message of " + length + " bytes");
        }
        long header = words[offset];
        int tag = kindOf(header);
        int last = tag * WORDS_PER_KIND;
        int at = position + 1;
        if (messageStream != stream || number != nextNumber) {
            tag |= NEW_RUN;
            at = putPair(at, messageStream - stream, number - nextNumber);
            stream = messageStream;
        }
        nextNumber = number + 1;
        if (previous[last] != header || previous[last + 1] != length) {
            tag |= NEW_SHAPE;
            at = putPair(at, header, length);
            previous[last] = header;
            previous[last + 1] = length;
        }
        out[position] = (byte) tag;

        long messageSum = mix(MessageSum.begin(messageStream, number, length), header);
        int end = offset + (length + Long.BYTES - 1) / Long.BYTES;
        for (int word = offset + 1, place = last + 2; word < end; word += 2, place += 2) {
            long first = words[word];
            messageSum = mix(messageSum, first);
            long second = previous[place + 1];
            if (word + 1 < end) {
                second = words[word + 1];
                messageSum = mix(messageSum, second);
            }
            at = putPair(at, first - previous[place], second - previous[place + 1]);
            previous[place] = first;
            previous[place + 1] = second;
        }
        position = at;
        sum += messageSum;
    }

    int position() {
        return position;
    }

    /** The total of the {@link MessageSum}s of the very words that have been packed in this page. */
    long sum() {
        return sum;
    }

    /** Template IDs that are far apart may share a kind, which only costs room. */
    private static int kindOf(long header) {
        return (int) (header >>> Short.SIZE) & (KINDS - 1);
    }

    private int putPair(int at, long first, long second) {
        int firstUpper = isInUpperHalf(first);
        int secondUpper = isInUpperHalf(second);
        int firstBytes = put(at + 1, first >> (firstUpper * Integer.SIZE));
        int secondBytes = put(at + 1 + firstBytes, second >> (secondUpper * Integer.SIZE));
        out[at] = (byte) ((firstBytes + firstUpper * UPPER_HALF) | ((secondBytes + secondUpper * UPPER_HALF) << 4));
        return at + 1 + firstBytes + secondBytes;
    }

    /** 1 or 0, with no branch to mispredict. */
    private static int isInUpperHalf(long difference) {
        long lowerIsZero = (difference & 0xFFFF_FFFFL) - 1;
        return (int) ((lowerIsZero & (difference | -difference)) >>> (Long.SIZE - 1));
    }

    private int put(int at, long difference) {
        long folded = (difference << 1) ^ (difference >> (Long.SIZE - 1));
        WORD.set(out, at, folded);
        return Long.BYTES - (Long.numberOfLeadingZeros(folded) >>> 3);
    }
}
