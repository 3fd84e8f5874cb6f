package meridian.frontend.orders;

import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;

/**
 * Allows one wrong password a second for each pair of host and session. Counting by session alone would let anybody
 * lock a trader out, and by host alone would let one mistake stop a whole firm. The table has a fixed size, so pairs
 * may share a place, which costs an innocent one a wait.
 */
final class LoginThrottle {
    private static final long PENALTY_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int PLACES = 1 << 14;

    private final long[] failedAtNanos = new long[PLACES];
    private final boolean[] failed = new boolean[PLACES];

    public boolean mayTry(InetSocketAddress client, int sessionId, long nowNanos) {
        int place = place(client, sessionId);
        return !failed[place] || nowNanos - failedAtNanos[place] >= PENALTY_NANOS;
    }

    public void onFailure(InetSocketAddress client, int sessionId, long nowNanos) {
        int place = place(client, sessionId);
        failed[place] = true;
        failedAtNanos[place] = nowNanos;
    }

    private static int place(InetSocketAddress client, int sessionId) {
        return (client.getHostString().hashCode() * 7919 + sessionId) & (PLACES - 1);
    }
}
