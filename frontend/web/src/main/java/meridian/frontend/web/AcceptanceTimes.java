package meridian.frontend.web;

import java.util.Arrays;
import meridian.client.Response;

/** When this server's latest orders were accepted. The core does not keep that, and the history has it only a second later. For any thread. */
final class AcceptanceTimes {
    private static final int PLACES = 1 << 16;

    /** An order's ID and then its time. */
    private final long[] times = new long[2 * PLACES];

    private long timeline;

    synchronized void add(long itsTimeline, Response.Header acceptance) {
        if (itsTimeline != timeline) {
            timeline = itsTimeline;
            Arrays.fill(times, 0);
        }
        times[placeOf(acceptance.sequence())] = acceptance.sequence();
        times[placeOf(acceptance.sequence()) + 1] = acceptance.timeNanos();
    }

    /** 0 if it is not known. */
    synchronized long nanosOf(long presentTimeline, long orderId) {
        return presentTimeline == timeline && times[placeOf(orderId)] == orderId ? times[placeOf(orderId) + 1] : 0;
    }

    private static int placeOf(long orderId) {
        return 2 * Math.floorMod(orderId, PLACES);
    }
}
