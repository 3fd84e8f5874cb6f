package meridian.gateway;

import java.util.Arrays;
import java.util.function.IntSupplier;
import meridian.delivery.orders.Standing;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.ExtendedOrderAcceptedDecoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.LoggedInDecoder;
import meridian.protocol.sbe.LoggedOutDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.OrderAcceptedDecoder;
import meridian.protocol.sbe.OrderReplacedDecoder;
import meridian.protocol.sbe.QuoteAcceptedDecoder;
import org.agrona.DirectBuffer;

/**
 * When each session was last known to be up to date: it had an order taken in time, or logged in with nothing to resend. An order that
 * the sequence lacks was sent after that. A cancel or a rejection proves nothing, since it can have waited through an outage.
 */
final class LastOrders {
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final LoggedInDecoder loggedIn = new LoggedInDecoder();

    private final IntSupplier finalVersion;

    private long[] nanosBySession = new long[0];

    LastOrders(IntSupplier finalVersion) {
        this.finalVersion = finalVersion;
    }

    void onResponse(int sessionId, int templateId, DirectBuffer response, int offset) {
        boolean isUpToDate = switch (templateId) {
            case OrderAcceptedDecoder.TEMPLATE_ID,
                    ExtendedOrderAcceptedDecoder.TEMPLATE_ID,
                    OrderReplacedDecoder.TEMPLATE_ID,
                    QuoteAcceptedDecoder.TEMPLATE_ID -> Envelope.outcomeId(response, offset) != 0;
            case LoggedInDecoder.TEMPLATE_ID ->
                loggedIn.wrapAndApplyHeader(response, offset, header).afterCut() == Flag.No
                        || nanosOf(sessionId) == Standing.BEFORE_CUTS_WERE_KNOWN;
            default -> false;
        };
        boolean endsUnjudged = templateId == LoggedOutDecoder.TEMPLATE_ID && finalVersion.getAsInt() < 6;
        if (isUpToDate || endsUnjudged) {
            if (sessionId >= nanosBySession.length) {
                nanosBySession = Arrays.copyOf(nanosBySession, 2 * Integer.highestOneBit(sessionId));
            }
            nanosBySession[sessionId] =
                    endsUnjudged ? Standing.BEFORE_CUTS_WERE_KNOWN : Envelope.timeNanos(response, offset);
        }
    }

    /** Is 0 if that was before this replica started. */
    long nanosOf(int sessionId) {
        return sessionId >= 0 && sessionId < nanosBySession.length ? nanosBySession[sessionId] : 0;
    }
}
