package meridian.replica.archive;

import static meridian.replica.archive.PageEncoder.KINDS;
import static meridian.replica.archive.PageEncoder.NEW_RUN;
import static meridian.replica.archive.PageEncoder.NEW_SHAPE;
import static meridian.replica.archive.PageEncoder.WORD;
import static meridian.replica.archive.PageEncoder.WORDS_PER_KIND;

import java.util.Arrays;
import java.util.stream.IntStream;
import meridian.platform.memory.WordSum;

/** Unpacks what a {@link PageEncoder} has made, and holds the messages of that one page. */
final class PageDecoder {
    private static final int NUMBER = 8;
    private static final int LENGTH = 16;
    private static final int MESSAGE = 24;
    private static final long[] MASKS = IntStream.range(0, 16)
            .mapToLong(size -> size == Long.BYTES ? -1 : (1L << (Byte.SIZE * bytesOf(size))) - 1)
            .toArray();

    private final long[] previous = new long[KINDS * WORDS_PER_KIND];
    private byte[] messages = new byte[0];
    private int end;
    private int count;
    private int position;
    private long first;
    private long second;

    /**
     * Returns the total of the messages' {@link MessageSum}s. The array must go on for a word after the page.
     *
     * @throws IndexOutOfBoundsException if the page makes no sense
     */
    long decode(byte[] page, int pageBytes) {
        Arrays.fill(previous, 0);
        long stream = 0;
        long number = 0;
        long sum = 0;
        for (position = 0, end = 0, count = 0; position < pageBytes; number++, count++) {
            int tag = page[position++];
            int last = (tag & (KINDS - 1)) * WORDS_PER_KIND;
            if ((tag & NEW_RUN) != 0) {
                takePair(page);
                stream += first;
                number += second;
            }
            if ((tag & NEW_SHAPE) != 0) {
                takePair(page);
                previous[last] = first;
                previous[last + 1] = second;
            }
            int length = (int) previous[last + 1];
            if (length < Long.BYTES || length > PageEncoder.MAX_MESSAGE_BYTES) {
                throw new IndexOutOfBoundsException("a message of " + length + " bytes");
            }
            if (end + MESSAGE + PageEncoder.MAX_PACKED_BYTES > messages.length) {
                messages = Arrays.copyOf(messages, 2 * (end + MESSAGE + PageEncoder.MAX_PACKED_BYTES));
            }
            WORD.set(messages, end, stream);
            WORD.set(messages, end + NUMBER, number);
            WORD.set(messages, end + LENGTH, (long) length);
            sum += takeWords(page, last, length, MessageSum.begin(stream, number, length));
            end += MESSAGE + length;
        }
        return sum;
    }

    int count() {
        return count;
    }

    /** Returns whether the visitor wants more. */
    boolean visit(long stream, long fromNumber, ChunkReader.Visitor visitor) {
        for (int at = 0; at < end; at += MESSAGE + (int) wordAt(at + LENGTH)) {
            long number = wordAt(at + NUMBER);
            if (wordAt(at) == stream
                    && number >= fromNumber
                    && !visitor.onMessage(number, messages, at + MESSAGE, (int) wordAt(at + LENGTH))) {
                return false;
            }
        }
        return true;
    }

    private long wordAt(int at) {
        return (long) WORD.get(messages, at);
    }

    /** Returns the message's sum. */
    private long takeWords(byte[] page, int last, int length, long seed) {
        int message = end + MESSAGE;
        WORD.set(messages, message, previous[last]);
        long sum = WordSum.mix(seed, previous[last]);
        int at = position;
        for (int word = Long.BYTES, place = last + 2; word < length; word += 2 * Long.BYTES, place += 2) {
            int firstSize = page[at] & 0xF;
            int secondSize = (page[at] >>> 4) & 0xF;
            long firstWord = previous[place] + difference(page, at + 1, firstSize);
            long secondWord = previous[place + 1] + difference(page, at + 1 + bytesOf(firstSize), secondSize);
            at += 1 + bytesOf(firstSize) + bytesOf(secondSize);
            previous[place] = firstWord;
            previous[place + 1] = secondWord;
            WORD.set(messages, message + word, firstWord);
            WORD.set(messages, message + word + Long.BYTES, secondWord);
            sum = WordSum.mix(sum, firstWord);
            sum = word + Long.BYTES < length ? WordSum.mix(sum, secondWord) : sum;
        }
        position = at;
        return sum;
    }

    private void takePair(byte[] page) {
        int firstSize = page[position] & 0xF;
        int secondSize = (page[position] >>> 4) & 0xF;
        first = difference(page, position + 1, firstSize);
        second = difference(page, position + 1 + bytesOf(firstSize), secondSize);
        position += 1 + bytesOf(firstSize) + bytesOf(secondSize);
    }

    private static long difference(byte[] page, int at, int size) {
        long folded = (long) WORD.get(page, at) & MASKS[size];
        return ((folded >>> 1) ^ -(folded & 1)) << (isInUpperHalf(size) * Integer.SIZE);
    }

    private static int bytesOf(int size) {
        return size - isInUpperHalf(size) * PageEncoder.UPPER_HALF;
    }

    /** 1 or 0, with no branch to mispredict. */
    private static int isInUpperHalf(int size) {
        return (PageEncoder.UPPER_HALF - size) >>> (Integer.SIZE - 1);
    }
}
