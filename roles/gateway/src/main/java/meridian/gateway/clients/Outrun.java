package meridian.gateway.clients;

import org.agrona.collections.LongArrayQueue;

/** Counts the requests that have had their outcomes here, but that the last gateway of the {@link Convoy} has yet to apply. */
final class Outrun {
    private final LongArrayQueue venueTimes = new LongArrayQueue();
    private final LongArrayQueue answeredCounts = new LongArrayQueue();

    private long notedVenueNanos;
    private long answeredAtRear;

    /** @param answered how many requests had ever been answered here by that venue time */
    int count(long venueNanos, long answered, long rearNanos) {
        if (venueNanos != notedVenueNanos) {
            notedVenueNanos = venueNanos;
            venueTimes.addLong(venueNanos);
            answeredCounts.addLong(answered);
        }
        while (!venueTimes.isEmpty() && venueTimes.peekLong() <= rearNanos) {
            venueTimes.pollLong();
            answeredAtRear = answeredCounts.pollLong();
        }
        return venueTimes.isEmpty() ? 0 : (int) (answered - answeredAtRear);
    }
}
