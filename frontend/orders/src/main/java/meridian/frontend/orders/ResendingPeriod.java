package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** The time after a login in which a client may be sending again what it had sent on an earlier connection. */
final class ResendingPeriod {
    /** It does not run out while the client is held up. */
    private static final long NANOS = MILLISECONDS.toNanos(1_000);

    private long sinceNanos;
    private boolean over;

    ResendingPeriod(long nowNanos) {
        sinceNanos = nowNanos;
    }

    /** @param heldUp whether the client is still being sent what it missed, or is not being read */
    void visit(long nowNanos, boolean heldUp) {
        sinceNanos = heldUp ? nowNanos : sinceNanos;
        over |= nowNanos - sinceNanos > NANOS;
    }

    boolean isOver() {
        return over;
    }
}
