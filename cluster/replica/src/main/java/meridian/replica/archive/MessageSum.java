package meridian.replica.archive;

import meridian.platform.memory.WordSum;
import org.agrona.DirectBuffer;

/**
 * A checksum of one message with its stream and number. The sums of many can be added in any order, so one total follows
 * them from the core, through sorting, into a page of the archive and out of it again.
 */
final class MessageSum {
    private MessageSum() {}

    /** A message has at least eight bytes. */
    static long of(long stream, long number, DirectBuffer message, int offset, int length) {
        return WordSum.of(begin(stream, number, length), message, offset, length);
    }

    /** Filled up with zeros. */
    static long lastWord(DirectBuffer message, int offset, int length) {
        int missingBytes = -length & (Long.BYTES - 1);
        return message.getLong(offset + length - Long.BYTES, PageEncoder.ORDER) >>> (missingBytes * Byte.SIZE);
    }

    /** Each word of the message is then mixed in. */
    static long begin(long stream, long number, int length) {
        return WordSum.mix(WordSum.mix(length, stream), number);
    }
}
