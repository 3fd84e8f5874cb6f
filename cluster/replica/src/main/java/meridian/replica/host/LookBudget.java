package meridian.replica.host;

import java.util.concurrent.TimeUnit;
import meridian.core.Core;
import meridian.platform.Clock;

/**
 * Takes the roles' looks at the core. While records are waiting, looks get at most a fifth of the core's thread, however many there
 * are, and a record waits for one slice and one look at most. Roles share that time equally. If they took turns, a thousand logins
 * would wait for a thousand readings of books, each hundreds of times as long (journal/1850).
 */
public final class LookBudget {
    private static final long SLICE_NANOS = TimeUnit.MICROSECONDS.toNanos(100);
    private static final int MOST_PER_SLICE = 256;
    private static final int PARTS_FOR_RECORDS = 4;

    private final Clock clock;
    private long allowedFromNanos;

    /** What the role that was served last had had by then. A role that has been idle counts as having had as much. */
    private long fairNanos;

    public LookBudget(Clock clock) {
        this.clock = clock;
        allowedFromNanos = clock.nanoTime();
    }

    /** Returns how many it took. */
    public int takeLooks(RoleLine[] lines, Core core, boolean recordsMayWait) {
        RoleLine line = leastServed(lines);
        if (line == null) {
            return 0;
        }
        long startNanos = clock.nanoTime();
        if (recordsMayWait && startNanos - allowedFromNanos < 0) {
            return 0;
        }
        int taken = 0;
        long spentNanos = 0;
        for (; line != null && taken < MOST_PER_SLICE && spentNanos < SLICE_NANOS; line = leastServed(lines)) {
            taken += line.takeOneLook(core) ? 1 : 0;
            long lookNanos = clock.nanoTime() - startNanos - spentNanos;
            spentNanos += lookNanos;
            fairNanos = Math.max(fairNanos, line.lookedNanos);
            line.lookedNanos = fairNanos + Math.max(1, lookNanos);
        }
        allowedFromNanos = startNanos + (1 + PARTS_FOR_RECORDS) * spentNanos;
        return taken;
    }

    /** Null if no look waits. */
    private static RoleLine leastServed(RoleLine[] lines) {
        RoleLine least = null;
        for (RoleLine line : lines) {
            if (line.hasLooks() && (least == null || line.lookedNanos < least.lookedNanos)) {
                least = line;
            }
        }
        return least;
    }
}
