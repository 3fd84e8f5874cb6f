package meridian.delivery.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.EnumSet;
import java.util.Set;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.RejectedDecoder;
import org.agrona.DirectBuffer;

/**
 * What a session sends that achieves nothing, in units of up to 64 bytes. Only the sequence may reject a request, so all that a
 * gateway can do about waste is to read the session more slowly, until time has paid for it.
 *
 * <p>A connection keeps its own count. Gateway replicas keep one for every session, and
 * a new connection starts from it: so nothing is gained by reconnecting, here or elsewhere. See {@code journal/126}.
 */
public final class Waste {
    /** So much is free in each period, which makes about 2,500 units or 160 KB a second. */
    public static final int UNITS_PER_PERIOD = 128;

    /**
     * What is in flight when a newer login takes the session is dropped without an outcome, after it has reached the sequencers'
     * disks. So if a session logs in often, its connections may at first have only a period's units in flight.
     */
    public static final long PROBATION_NANOS = MILLISECONDS.toNanos(1_500);

    /** So many in a row start without probation, which is enough to try every gateway in a failover. */
    public static final int QUICK_LOGINS = 4;

    private static final int UNIT_BYTES = 64;
    private static final int TRADERS_REQUEST_BYTES = UNIT_BYTES;
    private static final int OPERATORS_REQUEST_BYTES = 3 * UNIT_BYTES;

    /** The sequence charges nothing for the first three. The next two are not requests at all, and a session may have no rate limit. The last has claimed the privileges of a close. */
    private static final Set<RejectReason> REFUSALS = EnumSet.of(
            RejectReason.SessionDisabled,
            RejectReason.LoginEnded,
            RejectReason.AccountBlocked,
            RejectReason.Malformed,
            RejectReason.UnknownRequest,
            RejectReason.WouldNotReduce);

    private static final int REASON_OFFSET = Envelope.HEADER_BYTES + RejectedDecoder.reasonEncodingOffset();

    /** Bytes beyond any real request are waste whatever the outcome, so they are counted before thousands can be in flight. */
    public static int unitsOfPadding(int requestBytes, boolean runsTheVenue) {
        int excessBytes = requestBytes - (runsTheVenue ? OPERATORS_REQUEST_BYTES : TRADERS_REQUEST_BYTES);
        return excessBytes <= 0 ? 0 : (excessBytes + UNIT_BYTES - 1) / UNIT_BYTES;
    }

    /** Whether this response shows that its request was a unit of waste. */
    public static boolean isRefusal(int templateId, DirectBuffer response, int offset) {
        return templateId == RejectedDecoder.TEMPLATE_ID
                && REFUSALS.contains(RejectReason.get(response.getByte(offset + REASON_OFFSET)));
    }

    /** Such a rejection is waste only if the session sent too fast. A stall brings the same about, by bunching its requests. */
    public static boolean isOverRateLimit(int templateId, DirectBuffer response, int offset) {
        return templateId == RejectedDecoder.TEMPLATE_ID
                && response.getByte(offset + REASON_OFFSET) == RejectReason.RateLimit.value();
    }

    private Waste() {}
}
