package meridian.client.session;

import static java.util.concurrent.TimeUnit.SECONDS;

import meridian.protocol.soup.OrderEntry;

/** A session that meets silence at one gateway after another is probably behind a full link, to which each further login would add. */
final class SilentMoves {
    private static final long MEMORY_NANOS = SECONDS.toNanos(30);
    private static final int FREE = 2;
    private static final int MOST = FREE + 3;

    private int count;
    private long lastNanos;

    void onMove(long nowNanos) {
        count = Math.min(MOST, recent(nowNanos) + 1);
        lastNanos = nowNanos;
    }

    /** How much longer than usual it now puts up with silence. */
    long extraPatienceNanos(long nowNanos) {
        int moves = recent(nowNanos);
        return moves < FREE ? 0 : ((2 * OrderEntry.PATIENCE_NANOS) << (moves - FREE)) - OrderEntry.PATIENCE_NANOS;
    }

    private int recent(long nowNanos) {
        return count > 0 && nowNanos - lastNanos < MEMORY_NANOS ? count : 0;
    }
}
