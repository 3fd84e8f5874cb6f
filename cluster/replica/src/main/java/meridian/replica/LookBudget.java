package meridian.replica;

import java.util.concurrent.TimeUnit;
import meridian.core.Core;
import meridian.platform.Clock;
import meridian.replica.host.RoleLine;

/**
 * Takes the roles' looks at the core, in turns. While records are waiting, looks get at most a fifth of the core's thread,
 * however many there are, and a record waits for one slice and one look at most.
 */
final class LookBudget {
    private static final long SLICE_NANOS = TimeUnit.MICROSECONDS.toNanos(100);
    private static final int MOST_PER_SLICE = 256;
    private static final int PARTS_FOR_RECORDS = 4;

    private final Clock clock;
    private long allowedFromNanos;
    private int turn;

    LookBudget(Clock clock) {
        this.clock = clock;
        allowedFromNanos = clock.nanoTime();
    }

    /** Returns how many it took. */
    int takeLooks(RoleLine[] lines, Core core, boolean recordsMayWait) {
        if (!anyWaits(lines)) {
            return 0;
        }
        long startNanos = clock.nanoTime();
        if (recordsMayWait && startNanos - allowedFromNanos < 0) {
            return 0;
        }
        int taken = 0;
        long spentNanos = 0;
        while (taken < MOST_PER_SLICE && spentNanos < SLICE_NANOS && anyWaits(lines)) {
            turn = (turn + 1) % lines.length;
            if (lines[turn].takeOneLook(core)) {
                taken++;
                spentNanos = clock.nanoTime() - startNanos;
            }
        }
        allowedFromNanos = startNanos + (1 + PARTS_FOR_RECORDS) * spentNanos;
        return taken;
    }

    private static boolean anyWaits(RoleLine[] lines) {
        for (RoleLine line : lines) {
            if (line.hasLooks()) {
                return true;
            }
        }
        return false;
    }
}
