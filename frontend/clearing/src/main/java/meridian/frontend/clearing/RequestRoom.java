package meridian.frontend.clearing;

import java.util.concurrent.TimeUnit;
import org.agrona.collections.LongArrayQueue;

/** Shares a front end's memory and time among its traders' requests. However many others take, each connection has room for a few. */
final class RequestRoom {
    /** About 100 MB. */
    private static final int KEPT_FOR_ALL = 131_072;

    /** Their reports take a few cycles to read, and everybody else's reports wait behind those (journal/451). */
    private static final int UNDERWAY_FOR_ALL = 4_096;

    private static final int MOST_KEPT = 4_096;
    private static final int LEAST = 64;

    /** A request whose outcome takes longer waits in the venue, and holds up no report here. */
    private static final long HELD_UP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private int kept;
    private int underway;

    void countKept(int change) {
        kept += change;
    }

    int mostKept() {
        return kept < KEPT_FOR_ALL ? MOST_KEPT : LEAST;
    }

    /**
     * One connection's. A request is underway from when it is passed on until its report has been written to the engine. It does not count
     * while it is held up, or a slow venue would leave room for so few that the busiest sessions fell ever further behind (journal/1831).
     */
    final class Share {
        /** When those without an outcome were passed on, unless they are held up. */
        private final LongArrayQueue passedNanos = new LongArrayQueue(LongArrayQueue.MIN_CAPACITY, Long.MIN_VALUE);

        private int heldUp;
        private int unreported;
        private int counted;

        /** A connection may have twice what is left. So the busy ones end up level, and use what the quiet ones do not. */
        boolean allowsAnother() {
            return counted < Math.max(LEAST, 2 * (UNDERWAY_FOR_ALL - underway));
        }

        boolean isEmpty() {
            return unreported == 0;
        }

        void onPassed(long nowNanos) {
            passedNanos.addLong(nowNanos);
            setUnreported(unreported + 1);
        }

        void review(long nowNanos) {
            while (unreported > heldUp && !passedNanos.isEmpty() && nowNanos - passedNanos.peekLong() > HELD_UP_NANOS) {
                passedNanos.pollLong();
                heldUp++;
                setUnreported(unreported);
            }
        }

        void onOutcome() {
            if (heldUp == 0) {
                passedNanos.pollLong();
            } else {
                heldUp--;
                setUnreported(unreported);
            }
        }

        /** A report may come before its outcome. */
        void onReported(int answers) {
            setUnreported(Math.max(0, unreported - answers));
        }

        void setUnreported(int requests) {
            unreported = requests;
            underway -= counted;
            counted = Math.max(0, unreported - heldUp);
            underway += counted;
        }
    }
}
