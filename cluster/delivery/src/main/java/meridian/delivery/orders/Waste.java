package meridian.delivery.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.EnumSet;
import java.util.Set;
import meridian.protocol.Envelope;
import meridian.protocol.Quotes;
import meridian.protocol.sbe.CancelAccountOrderDecoder;
import meridian.protocol.sbe.ExtendedOrderDecoder;
import meridian.protocol.sbe.FixRequestDecoder;
import meridian.protocol.sbe.MassQuoteDecoder;
import meridian.protocol.sbe.NewOrderDecoder;
import meridian.protocol.sbe.OnceDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.RejectedDecoder;
import meridian.protocol.sbe.ReplaceAccountOrderDecoder;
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
    private static final int OPERATORS_REQUEST_BYTES = 3 * UNIT_BYTES;

    /** The sequence charges nothing for the first four. The next two are not requests at all, and a session may have no rate limit. The last has claimed the privileges of a close. */
    private static final Set<RejectReason> REFUSALS = EnumSet.of(
            RejectReason.SessionDisabled,
            RejectReason.LoginEnded,
            RejectReason.AccountBlocked,
            RejectReason.Replayed,
            RejectReason.Malformed,
            RejectReason.UnknownRequest,
            RejectReason.WouldNotReduce);

    private static final int REASON_OFFSET = Envelope.HEADER_BYTES + RejectedDecoder.reasonEncodingOffset();

    /** Bytes beyond any real request are waste whatever the outcome, so they are counted before thousands can be in flight. */
    public static int unitsOfPadding(DirectBuffer request, int offset, int length, boolean runsTheVenue) {
        return length <= UNIT_BYTES
                ? 0
                : Math.max(
                        0,
                        units(length)
                                - units(
                                        runsTheVenue
                                                ? OPERATORS_REQUEST_BYTES
                                                : tradersRequestBytes(request, offset, length)));
    }

    /** At least one. */
    public static int units(int bytes) {
        return Math.max(1, (bytes + UNIT_BYTES - 1) / UNIT_BYTES);
    }

    private static int tradersRequestBytes(DirectBuffer request, int offset, int length) {
        return Envelope.HEADER_BYTES
                + switch (Envelope.templateId(request, offset)) {
                    case ExtendedOrderDecoder.TEMPLATE_ID -> ExtendedOrderDecoder.BLOCK_LENGTH;
                    case CancelAccountOrderDecoder.TEMPLATE_ID -> CancelAccountOrderDecoder.BLOCK_LENGTH;
                    case ReplaceAccountOrderDecoder.TEMPLATE_ID -> ReplaceAccountOrderDecoder.BLOCK_LENGTH;
                    case MassQuoteDecoder.TEMPLATE_ID ->
                        Quotes.blockLength(Math.min(Quotes.MAX_ENTRIES, Quotes.entries(request, offset, length)));
                    case FixRequestDecoder.TEMPLATE_ID -> Envelope.FIX_CARGO_OFFSET + ExtendedOrderDecoder.BLOCK_LENGTH;
                    case OnceDecoder.TEMPLATE_ID -> Envelope.ONCE_CARGO_OFFSET + ExtendedOrderDecoder.BLOCK_LENGTH;
                    default -> NewOrderDecoder.BLOCK_LENGTH;
                };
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
