package meridian.history.rows;

import java.util.LinkedHashMap;
import java.util.Map;
import meridian.core.view.OwnOrderView;
import meridian.core.view.OwnOrders;
import meridian.protocol.Envelope;
import meridian.protocol.Quotes;
import meridian.protocol.sbe.MassQuoteDecoder;
import org.agrona.DirectBuffer;

/** No response names the quotes that a mass quote has withdrawn, so its events come from the state before and after it. */
final class QuoteRows {
    private final OwnOrders state;
    private final OrderRows events;
    private final MassQuoteDecoder quote = new MassQuoteDecoder();
    private final Map<Long, OwnOrderView> before = new LinkedHashMap<>();

    QuoteRows(OwnOrders state, OrderRows events) {
        this.state = state;
        this.events = events;
    }

    /** For any request, which the core has yet to apply. */
    void beforeRequest(int sessionId, DirectBuffer request) {
        if (request.capacity() >= Envelope.HEADER_BYTES + Quotes.blockLength(0)
                && Envelope.templateId(request, 0) == MassQuoteDecoder.TEMPLATE_ID) {
            quote.wrap(request, Envelope.HEADER_BYTES, Quotes.blockLength(0), MassQuoteDecoder.SCHEMA_VERSION);
            before.clear();
            state.quotes(sessionId, quote.instrumentId()).forEach(order -> before.put(order.orderRef(), order));
        }
    }

    void onAccepted(Batch batch, int sessionId) {
        for (OwnOrderView order : state.quotes(sessionId, quote.instrumentId())) {
            OwnOrderView earlier = before.remove(order.orderRef());
            if (earlier == null) {
                events.onQuoteEntered(batch, order);
            } else if (earlier.quantity() != order.quantity()) {
                events.onQuoteReduced(batch, order);
            }
        }
        before.values().forEach(order -> events.onQuoteWithdrawn(batch, order));
    }
}
