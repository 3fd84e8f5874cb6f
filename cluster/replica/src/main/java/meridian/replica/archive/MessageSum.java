package meridian.replica.archive;

import org.agrona.DirectBuffer;

/**
 * A checksum of one message with its stream and number. The sums of many can be added in any order, so one total follows
 * them from the core, through sorting, to the pages whose own checksums take over.
 */
final class MessageSum {
    private MessageSum() {}

    /** A message has at least eight bytes. */
    static long of(long stream, long number, DirectBuffer message, int offset, int length) {
        long sum = mix(mix(length, stream), number);
        int lastWord = length - Long.BYTES;
        for (int word = 0; word < lastWord; word += Long.BYTES) {
            sum = mix(sum, message.getLong(offset + word));
        }
        return mix(sum, message.getLong(offset + lastWord));
    }

    /** One-to-one in each argument, so that a difference in one word cannot vanish. */
    static long mix(long sum, long word) {
        return Long.rotateLeft((sum ^ word) * 0x9E3779B97F4A7C15L, 29);
    }
}
