package meridian.replica.archive;

import meridian.protocol.Channel;
import meridian.replica.peer.OutputKind;

/** A channel and a key as one sortable number. */
final class StreamId {
    static final int BITS = 35;

    private static final int CHANNELS = Channel.values().length;
    private static final int KEY_BITS_IN_A_SET = 18;

    private StreamId() {}

    static long of(Channel channel, int key) {
        return (long) channel.ordinal() << Integer.SIZE | Integer.toUnsignedLong(key);
    }

    static OutputKind kindOf(long stream) {
        return stream >>> Integer.SIZE == Channel.FEED.ordinal() ? OutputKind.MARKET_DATA : OutputKind.PRIVATE;
    }

    /** Its place in a set of streams. Very high keys share places with low ones, so that a set stays small. */
    static int bit(long stream) {
        int key = (int) stream & ((1 << KEY_BITS_IN_A_SET) - 1);
        return key * CHANNELS + (int) ((stream >>> Integer.SIZE) % CHANNELS);
    }
}
