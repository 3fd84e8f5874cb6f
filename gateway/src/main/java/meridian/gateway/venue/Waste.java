package meridian.gateway.venue;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.LoggedInDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.RejectedDecoder;
import org.agrona.DirectBuffer;

/**
 * What a session sends that achieves nothing, in units of up to 64 bytes. Only the sequence may reject a request, so all that a
 * gateway can do about waste is to read the session more slowly, until time has paid for it.
 *
 * <p>A connection keeps its own count. This class keeps one for every session, from the responses that all gateways see alike, and
 * a new connection starts from it: so nothing is gained by reconnecting, here or elsewhere. See {@code journal/126}.
 */
public final class Waste {
    /** So much is free in each period, which makes about 2,500 units or 160 KB a second. */
    public static final int UNITS_PER_PERIOD = 128;

    private static final long UNIT_NANOS = MILLISECONDS.toNanos(50) / UNITS_PER_PERIOD;
    /** Whoever has taken a session back from a thief must not pay for hours of the thief's logins. */
    private static final long LONGEST_DEBT_NANOS = MILLISECONDS.toNanos(1_500);

    private static final int UNIT_BYTES = 64;
    private static final int TRADERS_REQUEST_BYTES = UNIT_BYTES;
    private static final int OPERATORS_REQUEST_BYTES = 3 * UNIT_BYTES;

    /** The sequence charges nothing for the first four. The others are not requests at all, and a session may have no rate limit. */
    private static final Set<RejectReason> REFUSALS = EnumSet.of(
            RejectReason.SessionDisabled,
            RejectReason.PasswordChanged,
            RejectReason.AccountBlocked,
            RejectReason.RateLimit,
            RejectReason.Malformed,
            RejectReason.UnknownRequest);

    private static final int REASON_OFFSET = Envelope.HEADER_BYTES + RejectedDecoder.reasonEncodingOffset();

    /** By session ID, the venue time by which its waste is paid for. */
    private long[] paidByNanos = new long[0];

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

    /** For every response of the venue. A login is charged for what its connection may waste before it is first held back. */
    void onResponse(int sessionId, DirectBuffer response, int offset) {
        int templateId = Envelope.templateId(response, offset);
        if (templateId == LoggedInDecoder.TEMPLATE_ID) {
            charge(sessionId, UNITS_PER_PERIOD, Envelope.timeNanos(response, offset));
        } else if (isRefusal(templateId, response, offset)) {
            charge(sessionId, 1, Envelope.timeNanos(response, offset));
        }
    }

    int unitsOwed(int sessionId, long venueNanos) {
        return sessionId < paidByNanos.length
                ? (int) (Math.max(0, paidByNanos[sessionId] - venueNanos) / UNIT_NANOS)
                : 0;
    }

    private void charge(int sessionId, int units, long venueNanos) {
        if (sessionId >= paidByNanos.length) {
            paidByNanos = Arrays.copyOf(paidByNanos, 2 * Integer.highestOneBit(sessionId));
        }
        long dueNanos = Math.max(paidByNanos[sessionId], venueNanos) + units * UNIT_NANOS;
        paidByNanos[sessionId] = Math.min(dueNanos, venueNanos + LONGEST_DEBT_NANOS);
    }
}
