package meridian.replica;

import java.util.concurrent.Executor;
import meridian.core.Core;
import meridian.core.store.Scrub;

/**
 * Finds damage in state that no message touches, a little at a time. A large state is read in the background, where that neither holds up
 * orders nor empties their cache, and the core's thread looks only at what did not add up there.
 */
final class Scrubber {
    private static final int RECORDS_OF_A_LARGE_STATE = 500_000;
    private static final int LOTS_PER_PASS = 200;
    /** If the background is so far behind, the core's thread does its work. */
    private static final int MOST_LOTS_OWED = LOTS_PER_PASS / 5;

    private final Core core;
    private final Scrub scrub;
    private final ScrubPace pace = new ScrubPace();
    private final Runnable read = this::read;
    private int owed;
    private volatile boolean reading;

    Scrubber(Core core) {
        this.core = core;
        this.scrub = core.newScrub();
    }

    /** For the core's thread. */
    void poll(long nowNanos, Executor background) {
        if (!pace.isDue(nowNanos)) {
            return;
        }
        long records = core.records();
        long lot = records / LOTS_PER_PASS;
        int step = pace.step(nowNanos, records);
        if (records < RECORDS_OF_A_LARGE_STATE || owed > MOST_LOTS_OWED * lot) {
            core.scrub(step);
        } else {
            owed += step;
        }
        if (!reading) {
            scrub.check();
            if (owed > lot) {
                scrub.plan(owed);
                owed = 0;
                reading = true;
                background.execute(read);
            }
        }
    }

    long idleNanos() {
        return ScrubPace.idleNanos(Math.min(core.records(), RECORDS_OF_A_LARGE_STATE));
    }

    private void read() {
        try {
            scrub.clearWhole();
        } finally {
            reading = false;
        }
    }
}
