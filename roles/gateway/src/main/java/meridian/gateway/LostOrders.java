package meridian.gateway;

import java.util.Arrays;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.LoggedInDecoder;
import meridian.protocol.sbe.OrderCancelledDecoder;
import org.agrona.DirectBuffer;

/**
 * Counts the orders that each session loses to cancel-on-disconnect. Those cancellations go to the desk that it has left, so its next
 * desk must replay them before it can trade again. A replica that has just started counts too few, which only makes that replay slower.
 */
final class LostOrders {
    private static final int REASON_OFFSET = Envelope.HEADER_BYTES + OrderCancelledDecoder.reasonEncodingOffset();

    private int[] sinceLogin = new int[0];
    private int[] beforeLogin = new int[0];

    void onResponse(int sessionId, int templateId, DirectBuffer response, int offset) {
        if (templateId == OrderCancelledDecoder.TEMPLATE_ID
                && response.getByte(offset + REASON_OFFSET) == CancelReason.Disconnected.value()) {
            if (sessionId >= sinceLogin.length) {
                sinceLogin = Arrays.copyOf(sinceLogin, 2 * Integer.highestOneBit(sessionId));
                beforeLogin = Arrays.copyOf(beforeLogin, sinceLogin.length);
            }
            sinceLogin[sessionId]++;
        } else if (templateId == LoggedInDecoder.TEMPLATE_ID && sessionId < sinceLogin.length) {
            beforeLogin[sessionId] = sinceLogin[sessionId];
            sinceLogin[sessionId] = 0;
        }
    }

    /** The ID is only what a client claims, and so may be any number. */
    int beforeNewestLogin(int sessionId) {
        return sessionId >= 0 && sessionId < beforeLogin.length ? beforeLogin[sessionId] : 0;
    }
}
