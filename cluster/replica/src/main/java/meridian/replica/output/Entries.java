package meridian.replica.output;

import meridian.core.DamagedStateException;
import meridian.platform.Miniature;
import meridian.platform.memory.WordSum;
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

    /** All but the links. */
    static void write(
            UnsafeBuffer entries, int at, int stream, long number, DirectBuffer message, int offset, int length) {
        long lengthAndStream = length | (long) stream << Integer.SIZE;
        entries.putLong(at + LENGTH, lengthAndStream);
        entries.putLong(at + NUMBER, number);
        long sum = WordSum.copy(seed(lengthAndStream, number), message, offset, length, entries, at + MESSAGE);
        entries.putLong(at + CHECKSUM, sum);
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
        long sum = WordSum.of(
                seed(entries.getLong(at + LENGTH), entries.getLong(at + NUMBER)), entries, at + MESSAGE, length);
        if (entries.getLong(at + CHECKSUM) != WordSum.mix(sum, entries.getLong(at + TO_PREVIOUS))) {
            throw new DamagedStateException("retained output fails its checksum");
        }
    }

    /** The links are mixed in last, when they are known. */
    private static long seed(long lengthAndStream, long number) {
        return WordSum.mix(WordSum.mix(0, lengthAndStream), number);
    }

    private static int plausible(int messageLength) {
        if (messageLength < Long.BYTES || messageLength > MAX_BYTES - MESSAGE) {
            throw new DamagedStateException("retained output claims a length of " + messageLength);
        }
        return messageLength;
    }
}
