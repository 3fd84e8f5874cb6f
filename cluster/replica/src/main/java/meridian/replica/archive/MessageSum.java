package meridian.replica.archive;

import org.agrona.DirectBuffer;

/**
 * A checksum of one message with its stream and number. The sums of many can be added in any order, so one total follows
 * them from the core, through sorting, into a page of the archive and out of it again.
 */
final class MessageSum {
    private MessageSum() {}

    /** A message has at least eight bytes. */
    static long of(long stream, long number, DirectBuffer message, int offset, int length) {
        long sum = begin(stream, number, length);
        for (int word = 0; word < length - Long.BYTES; word += Long.BYTES) {
            sum = mix(sum, message.getLong(offset + word, PageEncoder.ORDER));
        }
        return mix(sum, lastWord(message, offset, length));
    }

    /** Filled up with zeros. */
    static long lastWord(DirectBuffer message, int offset, int length) {
        int missingBytes = -length & (Long.BYTES - 1);
        return message.getLong(offset + length - Long.BYTES, PageEncoder.ORDER) >>> (missingBytes * Byte.SIZE);
    }

    /** Each word of the message is then mixed in. */
    static long begin(long stream, long number, int length) {
        return mix(mix(length, stream), number);
    }

    /** One-to-one in each argument, so that a difference in one word cannot vanish. */
    static long mix(long sum, long word) {
        return Long.rotateLeft((sum ^ word) * 0x9E3779B97F4A7C15L, 29);
    }
}
