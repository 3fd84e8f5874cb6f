package meridian.replica.host;

import java.util.concurrent.TimeUnit;
import meridian.replica.output.OutputRing;

/**
 * How long the core waits for a role to make room in its ring. A burst reaches every replica at once, so without this it could
 * close the same role in all of them merely because their threads were slow to wake. The time is granted again only once the
 * role has caught up, so one that is stuck, or always too slow, holds the core up once.
 */
final class GraceForRole {
    /** While the core waits, so do a witness's attestations and the replica's other roles. */
    static final long NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final OutputRing ring;
    private final long graceNanos;
    private long waitedNanos;
    private long askedAtNanos;
    private boolean waiting;

    GraceForRole(OutputRing ring, long graceNanos) {
        this.graceNanos = graceNanos;
        this.ring = ring;
    }

    /** For the replica's thread, before each cycle. */
    boolean holdsCoreBack(long nowNanos) {
        if (!ring.isFillingUp()) {
            waitedNanos = 0;
        } else if (waiting) {
            waitedNanos += nowNanos - askedAtNanos;
        }
        askedAtNanos = nowNanos;
        waiting = waitedNanos < graceNanos && ring.isNearlyFull();
        return waiting;
    }
}
