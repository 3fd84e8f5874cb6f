package meridian.platform.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Ends a network's links that were made under an authority which is now retired. That is nearly all of them, and losing all
 * at once would cost every client its connection. So whoever dialled ends them one by one, and dials again. A
 * caller that does not is hung up on a little later.
 */
final class RetiredLinks {
    static final String REASON = "its key's authority has been retired";

    private static final long SPACING_NANOS = MILLISECONDS.toNanos(700);
    private static final long GRACE_NANOS = SECONDS.toNanos(8);

    private final Queue<FramedLink> dialled = new ArrayDeque<>();
    private final Queue<FramedLink> accepted = new ArrayDeque<>();
    private long nextDialledNanos;
    private long graceEndNanos;

    void add(FramedLink link, long nowNanos) {
        if (dialled.isEmpty()) {
            nextDialledNanos = nowNanos;
        }
        if (accepted.isEmpty()) {
            graceEndNanos = nowNanos + GRACE_NANOS;
        }
        (link.accepted ? accepted : dialled).add(link);
    }

    void poll() {
        if (!dialled.isEmpty() && System.nanoTime() - nextDialledNanos >= 0) {
            nextDialledNanos = System.nanoTime() + SPACING_NANOS;
            dialled.remove().close(REASON);
        }
        while (!accepted.isEmpty() && System.nanoTime() - graceEndNanos >= 0) {
            accepted.remove().close(REASON);
        }
    }
}
