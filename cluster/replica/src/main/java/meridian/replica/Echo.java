package meridian.replica;

import java.util.concurrent.TimeUnit;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.NodeAliveDecoder;
import meridian.replica.host.Bearing;
import org.agrona.DirectBuffer;

/**
 * How late a replica sees the stream, judged by how long its own announcements take to come back in it. {@link Progress} cannot
 * tell that, since word of the head comes over the same link as the records. Each announcement has the sender's monotonic time, which
 * the core ignores, so no two clocks are compared.
 */
final class Echo {
    private static final int TIME_OFFSET = Envelope.HEADER_BYTES + NodeAliveDecoder.sentAtEncodingOffset();

    private static final int TIMED_BYTES = TIME_OFFSET + Long.BYTES;
    private static final long LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    record Announcement(int incarnation, long sentNanos, long venueNanos) {
        /** Null if the service record is anything else. */
        static Announcement in(long venueNanos, DirectBuffer payload, int offset, int length) {
            if (length < TIMED_BYTES || Envelope.templateId(payload, offset) != NodeAliveDecoder.TEMPLATE_ID) {
                return null;
            }
            int incarnation = offset + Envelope.HEADER_BYTES + NodeAliveDecoder.incarnationEncodingOffset();
            return new Announcement(
                    payload.getInt(incarnation, NodeAliveDecoder.BYTE_ORDER),
                    payload.getLong(offset + TIME_OFFSET, NodeAliveDecoder.BYTE_ORDER),
                    venueNanos);
        }
    }

    private final int incarnation;
    private Announcement last;
    private long sentNanos;
    private long roundTripNanos;
    private Bearing bearing = Bearing.NONE;

    Echo(int incarnation, long nowNanos) {
        this.incarnation = incarnation;
        sentNanos = nowNanos;
    }

    /** @param newest of those that the core has applied, or null. Another process's time means nothing here. */
    void update(long nowNanos, Announcement newest) {
        if (newest != null && newest.incarnation() == incarnation && !newest.equals(last)) {
            last = newest;
            sentNanos = newest.sentNanos();
            roundTripNanos = nowNanos - sentNanos;
            bearing = new Bearing(newest.venueNanos() - sentNanos, roundTripNanos);
        }
    }

    Bearing bearing() {
        return bearing;
    }

    boolean isLate(long nowNanos) {
        return delayNanos(nowNanos) > LATE_NANOS;
    }

    /** How long the last one took, or how long the next is overdue, whichever is more. */
    long delayNanos(long nowNanos) {
        return Math.max(roundTripNanos, nowNanos - sentNanos - Announcer.ALIVE_INTERVAL_NANOS);
    }
}
