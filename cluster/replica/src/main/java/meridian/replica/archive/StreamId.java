package meridian.replica.archive;

import meridian.protocol.Channel;

/** A channel and a key as one sortable number. */
final class StreamId {
    static final int BITS = 35;

    private StreamId() {}

    static long of(Channel channel, int key) {
        return (long) channel.ordinal() << Integer.SIZE | Integer.toUnsignedLong(key);
    }
}
