package meridian.frontend.web;

import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import meridian.client.Response;
import meridian.client.query.AccountStatement;
import meridian.protocol.Quotes;

/** When this server's latest orders were accepted. The core does not keep that, and the history has it only a second later. For any thread. */
final class AcceptanceTimes {
    private static final int PLACES = 1 << 16;

    /** An order's ID and then its time. */
    private final long[] times = new long[2 * PLACES];

    /** The times of some records, by their numbers. */
    private final NavigableMap<Long, Long> landmarks = new TreeMap<>();

    private long timeline;

    synchronized void add(long itsTimeline, Response.Header acceptance) {
        moveTo(itsTimeline);
        times[placeOf(acceptance.sequence())] = acceptance.sequence();
        times[placeOf(acceptance.sequence()) + 1] = acceptance.timeNanos();
    }

    /** 0 if it is not known. */
    synchronized long nanosOf(long presentTimeline, long orderId) {
        return presentTimeline == timeline && times[placeOf(orderId)] == orderId ? times[placeOf(orderId) + 1] : 0;
    }

    /**
     * A time by which the order had been accepted. It does not move on from one read to the next.
     *
     * @param later as of a record no earlier than the order's
     */
    synchronized long latestNanosOf(long presentTimeline, long orderId, AccountStatement later) {
        moveTo(presentTimeline);
        if (landmarks.ceilingKey(Quotes.sequenceOf(orderId)) == null) {
            landmarks.put(later.sequence(), later.timeNanos());
        }
        if (landmarks.size() > PLACES) {
            landmarks.pollFirstEntry();
        }
        return landmarks.ceilingEntry(Quotes.sequenceOf(orderId)).getValue();
    }

    private void moveTo(long presentTimeline) {
        if (presentTimeline != timeline) {
            timeline = presentTimeline;
            Arrays.fill(times, 0);
            landmarks.clear();
        }
    }

    private static int placeOf(long orderId) {
        return 2 * Math.floorMod(orderId, PLACES);
    }
}
