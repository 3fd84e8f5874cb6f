package meridian.platform.disk;

import java.util.concurrent.TimeUnit;
import meridian.platform.Node;
import meridian.platform.Setting;

/** Paces the search for damage in stored history, which shares a disk with the order path. For one thread at a time. */
public final class ScrubBudget {
    /** A node that has just started has better things to do. */
    private static final long FIRST_PASS_NANOS = TimeUnit.MINUTES.toNanos(1);

    private static final long BETWEEN_PASSES_NANOS = TimeUnit.MINUTES.toNanos(10);
    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final long bytesPerSecond;
    private long nextPassNanos;
    private long paidUntilNanos;

    public ScrubBudget(Node node) {
        bytesPerSecond = node.cluster().bytes(Setting.SCRUB_MB_PER_S);
        paidUntilNanos = node.clock().nanoTime();
        nextPassNanos = paidUntilNanos + FIRST_PASS_NANOS;
    }

    /** Whether it is time to start again from the oldest file. */
    public boolean beginPass(long nowNanos) {
        if (nowNanos - nextPassNanos < 0) {
            return false;
        }
        nextPassNanos = nowNanos + BETWEEN_PASSES_NANOS;
        return true;
    }

    /** No more than a second's worth is saved up. */
    public boolean hasAny(long nowNanos) {
        if (nowNanos - paidUntilNanos > SECOND_NANOS) {
            paidUntilNanos = nowNanos - SECOND_NANOS;
        }
        return nowNanos - paidUntilNanos > 0;
    }

    public void spend(long bytes) {
        paidUntilNanos += bytes * SECOND_NANOS / bytesPerSecond;
    }
}
