package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.SECONDS;

/** Whether a session's socket may still hold what came while its desk stood still. One read takes only so much, and the rest is no younger. */
final class StalledInput {
    /** Well below what one read brings, even under TLS and among cancels. */
    private static final int FULL_READ_BYTES = 4_096;

    /** After so long without another read, the last had emptied the socket. */
    private static final long NEXT_READ_NANOS = SECONDS.toNanos(1);

    private long cycleNanos;
    private int bytesInCycle;
    private boolean hasWaited;

    /** @param nowNanos is the same throughout a cycle */
    boolean mayHaveWaited(int length, long nowNanos, boolean justWoke) {
        if (nowNanos != cycleNanos) {
            hasWaited &= bytesInCycle >= FULL_READ_BYTES && nowNanos - cycleNanos < NEXT_READ_NANOS;
            cycleNanos = nowNanos;
            bytesInCycle = 0;
        }
        bytesInCycle += length;
        hasWaited |= justWoke;
        return hasWaited;
    }
}
