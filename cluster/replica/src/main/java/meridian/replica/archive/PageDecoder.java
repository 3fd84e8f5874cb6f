package meridian.replica.archive;

import static meridian.replica.archive.PageEncoder.KINDS;
import static meridian.replica.archive.PageEncoder.NEW_RUN;
import static meridian.replica.archive.PageEncoder.NEW_SHAPE;
import static meridian.replica.archive.PageEncoder.ORDER;
import static meridian.replica.archive.PageEncoder.WORDS_PER_KIND;

import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/** Unpacks what a {@link PageEncoder} has made, and holds the messages of that one page. */
final class PageDecoder {
    private static final int NUMBER = 8;
    private static final int LENGTH = 16;
    private static final int MESSAGE = 20;

    private final long[] previous = new long[KINDS * WORDS_PER_KIND];
    private final ExpandableArrayBuffer messages = new ExpandableArrayBuffer();
    private int end;
    private int count;
    private int position;
    private long first;
    private long second;

    /**
     * Returns the total of the messages' {@link MessageSum}s. The buffer must go on for a word after the page.
     *
     * @throws IndexOutOfBoundsException if the page makes no sense
     */
    long decode(DirectBuffer page, int pageBytes) {
        Arrays.fill(previous, 0);
        long stream = 0;
        long number = 0;
        long sum = 0;
        for (position = 0, end = 0, count = 0; position < pageBytes; number++, count++) {
            int tag = page.getByte(position++);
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
            messages.putLong(end, stream);
            messages.putLong(end + NUMBER, number);
            messages.putInt(end + LENGTH, length);
            takeWords(page, last, length);
            sum += MessageSum.of(stream, number, messages, end + MESSAGE, length);
            end += MESSAGE + length;
        }
        return sum;
    }

    int count() {
        return count;
    }

    /** Returns whether the visitor wants more. */
    boolean visit(long stream, long fromNumber, ChunkReader.Visitor visitor) {
        for (int at = 0; at < end; at += MESSAGE + messages.getInt(at + LENGTH)) {
            long number = messages.getLong(at + NUMBER);
            if (messages.getLong(at) == stream
                    && number >= fromNumber
                    && !visitor.onMessage(number, messages.byteArray(), at + MESSAGE, messages.getInt(at + LENGTH))) {
                return false;
            }
        }
        return true;
    }

    private void takeWords(DirectBuffer page, int last, int length) {
        int message = end + MESSAGE;
        messages.putLong(message, previous[last], ORDER);
        for (int word = Long.BYTES, place = last + 2; word < length; word += 2 * Long.BYTES, place += 2) {
            takePair(page);
            previous[place] += first;
            previous[place + 1] += second;
            messages.putLong(message + word, previous[place], ORDER);
            messages.putLong(message + word + Long.BYTES, previous[place + 1], ORDER);
        }
    }

    private void takePair(DirectBuffer page) {
        int sizes = page.getByte(position++);
        first = take(page, sizes & 0xF);
        second = take(page, (sizes >>> 4) & 0xF);
    }

    private long take(DirectBuffer page, int size) {
        boolean upper = size > PageEncoder.UPPER_HALF;
        int bytes = upper ? size - PageEncoder.UPPER_HALF : size;
        int halfBits = bytes * Byte.SIZE / 2; // A shift by all 64 bits would do nothing.
        long folded = page.getLong(position, ORDER) & ~(-1L << halfBits << halfBits);
        position += bytes;
        long difference = (folded >>> 1) ^ -(folded & 1);
        return upper ? difference << Integer.SIZE : difference;
    }
}
