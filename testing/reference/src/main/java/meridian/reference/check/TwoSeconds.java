package meridian.reference.check;

import java.util.List;
import java.util.concurrent.TimeUnit;

/** The longest that anybody may be kept waiting. */
public final class TwoSeconds {
    public static final long NANOS = TimeUnit.SECONDS.toNanos(2);

    private TwoSeconds() {}

    /**
     * When the two seconds that began at this time run out. They start afresh when an outage that began within them ends.
     *
     * @param outages in the order in which they began
     */
    public static long end(long startNanos, List<Evidence.Outage> outages) {
        for (Evidence.Outage outage : outages) {
            if (outage.fromNanos() - NANOS <= startNanos) {
                startNanos = Math.max(startNanos, outage.toNanos());
            }
        }
        return startNanos > Long.MAX_VALUE - NANOS ? Long.MAX_VALUE : startNanos + NANOS;
    }
}
