package meridian.replica.output;

import meridian.core.DamagedStateException;
import meridian.platform.Miniature;
import meridian.protocol.Channel;
import meridian.protocol.OutputHandler;
import meridian.protocol.sbe.MessageHeaderDecoder;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** How a message lies in an {@link OutputRing}: its stream and number, links to earlier ones, a checksum, and its bytes. */
final class Entries {
    static final int LENGTH = 0;
    static final int STREAM = 4;
    static final int NUMBER = 8;
    static final int TO_PREVIOUS = 16;
    static final int TO_MILESTONE = 20;
    static final int CHECKSUM = 24;
    static final int MESSAGE = 32;
    static final int SEQUENCE = MESSAGE + MessageHeaderDecoder.ENCODED_LENGTH;
    static final int MAX_BYTES = 512;

    private static final int KEY_BITS = Miniature.size(20, 8);
    private static final Channel[] CHANNELS = Channel.values();

    private Entries() {}

    static int stream(Channel channel, int key) {
        return channel.ordinal() << KEY_BITS | key;
    }

    static int channelOf(int stream) {
        return stream >>> KEY_BITS;
    }

    static int keyOf(int stream) {
        return stream & ((1 << KEY_BITS) - 1);
    }

    static int sizeOf(int messageLength) {
        return BitUtil.align(MESSAGE + plausible(messageLength), Long.BYTES);
    }

    /** All but the links. It sums each word as it copies it, which is cheaper than two passes ({@code journal/164}). */
    static void write(
            UnsafeBuffer entries, int at, int stream, long number, DirectBuffer message, int offset, int length) {
        long lengthAndStream = length | (long) stream << Integer.SIZE;
        entries.putLong(at + LENGTH, lengthAndStream);
        entries.putLong(at + NUMBER, number);
        long sum = mix(mix(0, lengthAndStream), number);
        int lastWord = length - Long.BYTES;
        for (int word = 0; word < lastWord; word += Long.BYTES) {
            long value = message.getLong(offset + word);
            entries.putLong(at + MESSAGE + word, value);
            sum = mix(sum, value);
        }
        long last = message.getLong(offset + lastWord);
        entries.putLong(at + MESSAGE + lastWord, last);
        entries.putLong(at + CHECKSUM, mix(sum, last));
    }

    static void deliver(DirectBuffer entries, int at, OutputHandler handler) {
        int stream = entries.getInt(at + STREAM);
        long number = entries.getLong(at + NUMBER);
        int length = entries.getInt(at + LENGTH);
        handler.onOutput(CHANNELS[channelOf(stream)], keyOf(stream), number, entries, at + MESSAGE, length);
    }

    /** The witnesses vouch for what the core produced; this vouches for what has happened to the bytes since. */
    static void verify(DirectBuffer entries, int at) {
        int length = plausible(entries.getInt(at + LENGTH));
        long sum = checksum(entries.getLong(at + LENGTH), entries.getLong(at + NUMBER), entries, at + MESSAGE, length);
        if (entries.getLong(at + CHECKSUM) != mix(sum, entries.getLong(at + TO_PREVIOUS))) {
            throw new DamagedStateException("retained output fails its checksum");
        }
    }

    /** As {@link #write} makes it. The links are mixed in when they are known. */
    private static long checksum(long lengthAndStream, long number, DirectBuffer message, int offset, int length) {
        long sum = mix(mix(0, lengthAndStream), number);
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

    private static int plausible(int messageLength) {
        if (messageLength < Long.BYTES || messageLength > MAX_BYTES - MESSAGE) {
            throw new DamagedStateException("retained output claims a length of " + messageLength);
        }
        return messageLength;
    }
}
