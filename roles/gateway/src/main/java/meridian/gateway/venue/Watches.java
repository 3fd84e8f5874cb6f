package meridian.gateway.venue;

import meridian.platform.Miniature;
import org.agrona.collections.Int2IntCounterMap;

/** Which desks want each session's responses. A desk may hold several watches on one session, while logins race. */
final class Watches {
    private static final int SESSION_IDS = Miniature.size(1_000_000, 256);

    /** A bit for each desk. Every response of the venue is looked up here, so it is small enough to stay in the cache. */
    private final byte[] desksBySession = new byte[SESSION_IDS];

    private final Int2IntCounterMap counts = new Int2IntCounterMap(0);

    /** Bit n is set if desk n is watching. */
    int desks(int sessionId) {
        return Byte.toUnsignedInt(desksBySession[sessionId]);
    }

    void start(int sessionId, int desk) {
        counts.incrementAndGet(sessionId * Byte.SIZE + desk);
        desksBySession[sessionId] |= (byte) (1 << desk);
    }

    void end(int sessionId, int desk) {
        if (counts.decrementAndGet(sessionId * Byte.SIZE + desk) == 0) {
            desksBySession[sessionId] &= (byte) ~(1 << desk);
        }
    }
}
