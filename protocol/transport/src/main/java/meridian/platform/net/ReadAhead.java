package meridian.platform.net;

import io.netty.buffer.ByteBuf;

/**
 * A client's goodbye comes behind all that it has sent. So its socket is still read for a while during a pause, and a Logout Request, a
 * close_notify or the end of TCP is noticed before the packets ahead of it are delivered.
 */
final class ReadAhead {
    /** More than the 32,768 orders that the Java library has on the wire at most. */
    private static final int MOST_BYTES = 2 << 20;

    private static final int MOST_BYTES_PER_THREAD = 16 << 20;
    private static final byte LOGOUT_REQUEST = 'O';

    /** Shared by the links of one thread. */
    static final class Budget {
        private long keptBytes;
    }

    private final Budget budget;
    private int keptBytes;
    /** At the end of what is unread. They begin with a packet, unless that has been delivered meanwhile. */
    private long unscannedBytes;

    private boolean seenLogout;

    ReadAhead(Budget budget) {
        this.budget = budget;
    }

    void onBytes(int count) {
        unscannedBytes += count;
    }

    /** Takes what waits for a pause to end, or null. Returns whether more may be read. */
    boolean keep(ByteBuf waiting) {
        int bytes = waiting == null ? 0 : waiting.readableBytes();
        budget.keptBytes += bytes - keptBytes;
        keptBytes = bytes;
        if (bytes > 0) {
            scan(waiting);
        }
        return bytes < MOST_BYTES && budget.keptBytes < MOST_BYTES_PER_THREAD;
    }

    boolean hasSeenLogout() {
        return seenLogout;
    }

    private void scan(ByteBuf waiting) {
        int end = waiting.writerIndex();
        int at = (int) Math.max(waiting.readerIndex(), end - unscannedBytes);
        while (at + Short.BYTES <= end && at + Short.BYTES + waiting.getUnsignedShort(at) <= end) {
            int length = waiting.getUnsignedShort(at);
            seenLogout |= length > 0 && waiting.getByte(at + Short.BYTES) == LOGOUT_REQUEST;
            at += Short.BYTES + length;
        }
        unscannedBytes = (long) end - at;
    }
}
