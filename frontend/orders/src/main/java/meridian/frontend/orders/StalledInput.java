package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.SECONDS;

/** Whether a session's socket may still hold what came while its desk stood still. One read takes only so much, and the rest is no younger. */
final class StalledInput {
    /** Well below what one read brings, even under TLS and among cancels. A session that had less waiting has been read to its end. */
    private static final int BACKLOG_BYTES = 4_096;

    /** Time enough to reject all that a socket can hold. */
    private static final long BACKLOG_NANOS = SECONDS.toNanos(2);

    private long wokeNanos;
    private long bytesOnWaking;

    /** @param justWoke whether the desk has, at that time */
    boolean mayHaveWaited(int length, long nowNanos, boolean justWoke, long deskWokeNanos) {
        if (justWoke) {
            bytesOnWaking = (deskWokeNanos == wokeNanos ? bytesOnWaking : 0) + length;
            wokeNanos = deskWokeNanos;
        }
        return justWoke || (bytesOnWaking >= BACKLOG_BYTES && nowNanos - wokeNanos < BACKLOG_NANOS);
    }
}
