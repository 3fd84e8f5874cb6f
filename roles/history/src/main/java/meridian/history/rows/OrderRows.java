package meridian.history.rows;

import java.util.function.IntUnaryOperator;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.ExtendedOrderAcceptedDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.NewOrderDecoder;
import meridian.protocol.sbe.OrderAcceptedDecoder;
import meridian.protocol.sbe.OrderCancelledDecoder;
import meridian.protocol.sbe.OrderReplacedDecoder;
import meridian.protocol.sbe.OrderTriggeredDecoder;
import meridian.protocol.sbe.ReplaceAccountOrderDecoder;
import meridian.protocol.sbe.ReplaceStopDecoder;
import meridian.protocol.sbe.TriggerKind;
import org.agrona.DirectBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;

/** The events in the lives of orders. What a response does not repeat is read from the request of its record. */
final class OrderRows {
    private final IntUnaryOperator accountOfSession;
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final NewOrderDecoder order = new NewOrderDecoder();
    private final ReplaceStopDecoder replace = new ReplaceStopDecoder();
    private final OrderAcceptedDecoder accepted = new OrderAcceptedDecoder();
    private final ExtendedOrderAcceptedDecoder extended = new ExtendedOrderAcceptedDecoder();
    private final OrderTriggeredDecoder triggered = new OrderTriggeredDecoder();
    private final OrderReplacedDecoder replaced = new OrderReplacedDecoder();
    private final OrderCancelledDecoder cancelled = new OrderCancelledDecoder();

    OrderRows(IntUnaryOperator accountOfSession) {
        this.accountOfSession = accountOfSession;
    }

    void onAccepted(Batch batch, int sessionId, DirectBuffer response, int offset, DirectBuffer request) {
        readStart(accepted, response, offset);
        readStart(order, request, 0);
        Rows row = event(batch, sessionId, accepted.clientOrderId(), "Accepted")
                .add(accepted.quantity())
                .add(accepted.price())
                .add(accepted.instrumentId())
                .add(accepted.side())
                .add(order.orderType())
                .add(order.timeInForce())
                .addNulls(1)
                .add(order.reduceOnlyRaw());
        if (Envelope.templateId(response, offset) == OrderAcceptedDecoder.TEMPLATE_ID) {
            row.addNulls(4);
            return;
        }
        if (extended.wrapAndApplyHeader(response, offset, header).triggerKind() == TriggerKind.None) {
            row.addNulls(3);
        } else {
            row.add(extended.triggerPrice()).add(extended.triggerKind()).add(extended.triggerSource());
        }
        if (extended.tag(0) == 0) {
            row.addNulls(1);
        } else {
            row.add(extended.tag());
        }
    }

    void onTriggered(Batch batch, int sessionId, DirectBuffer response, int offset) {
        triggered.wrapAndApplyHeader(response, offset, header);
        event(batch, sessionId, triggered.orderRef(), "Triggered")
                .add(triggered.quantity())
                .add(triggered.price())
                .addNulls(10);
    }

    void onReplaced(Batch batch, int sessionId, DirectBuffer response, int offset, DirectBuffer request) {
        readStart(replaced, response, offset);
        long triggerPrice = switch (Envelope.templateId(request, 0)) {
            case ReplaceStopDecoder.TEMPLATE_ID, ReplaceAccountOrderDecoder.TEMPLATE_ID ->
                readStart(replace, request, 0).triggerPrice();
            default -> 0;
        };
        event(batch, sessionId, replaced.orderRef(), "Replaced")
                .add(replaced.quantity())
                .add(replaced.price())
                .addNulls(6)
                .add(triggerPrice == 0 ? Rows.NULL : triggerPrice)
                .addNulls(3);
    }

    void onCancelled(Batch batch, int sessionId, DirectBuffer response, int offset) {
        cancelled.wrapAndApplyHeader(response, offset, header);
        event(batch, sessionId, cancelled.orderRef(), "Cancelled")
                .add(cancelled.quantity())
                .addNulls(5)
                .add(cancelled.reason())
                .addNulls(5);
    }

    /** For the decoder's own message, or one that begins as that does. */
    private <D extends MessageDecoderFlyweight> D readStart(D decoder, DirectBuffer message, int offset) {
        header.wrap(message, offset);
        decoder.wrap(message, offset + Envelope.HEADER_BYTES, header.blockLength(), header.version());
        return decoder;
    }

    private Rows event(Batch batch, int sessionId, long orderRef, String event) {
        return batch.row(Table.ORDER_EVENTS)
                .add(accountOfSession.applyAsInt(sessionId))
                .add(sessionId)
                .add(orderRef)
                .add(event);
    }
}
