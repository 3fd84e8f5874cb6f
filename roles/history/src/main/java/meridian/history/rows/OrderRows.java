package meridian.history.rows;

import java.util.function.IntUnaryOperator;
import meridian.core.view.OwnOrderView;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.ExtendedOrderAcceptedDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.NewOrderDecoder;
import meridian.protocol.sbe.OrderAcceptedDecoder;
import meridian.protocol.sbe.OrderCancelledDecoder;
import meridian.protocol.sbe.OrderRenamedDecoder;
import meridian.protocol.sbe.OrderReplacedDecoder;
import meridian.protocol.sbe.OrderTriggeredDecoder;
import meridian.protocol.sbe.StopReplacedDecoder;
import meridian.protocol.sbe.TriggerKind;
import org.agrona.DirectBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;

/** The events in the lives of orders. */
final class OrderRows {
    private final IntUnaryOperator accountOfSession;
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final NewOrderDecoder order = new NewOrderDecoder();
    private final StopReplacedDecoder stopReplaced = new StopReplacedDecoder();
    private final OrderAcceptedDecoder accepted = new OrderAcceptedDecoder();
    private final ExtendedOrderAcceptedDecoder extended = new ExtendedOrderAcceptedDecoder();
    private final OrderTriggeredDecoder triggered = new OrderTriggeredDecoder();
    private final OrderReplacedDecoder replaced = new OrderReplacedDecoder();
    private final OrderCancelledDecoder cancelled = new OrderCancelledDecoder();

    private final OrderRenamedDecoder renamed = new OrderRenamedDecoder();
    /** For the replace that is the next response. */
    private String newTag = "";

    OrderRows(IntUnaryOperator accountOfSession) {
        this.accountOfSession = accountOfSession;
    }

    /** Only its request has all of a plain order's terms. */
    void onAccepted(Batch batch, int sessionId, DirectBuffer response, int offset, DirectBuffer request) {
        OperatorRows.read(order, request);
        acceptance(batch, sessionId, response, offset)
                .add(order.orderType())
                .add(order.timeInForce())
                .addNulls(1)
                .add(order.reduceOnlyRaw())
                .addNulls(4);
    }

    void onExtendedAccepted(Batch batch, int sessionId, DirectBuffer response, int offset) {
        extended.wrapAndApplyHeader(response, offset, header);
        Rows row = acceptance(batch, sessionId, response, offset)
                .add(extended.orderType())
                .add(extended.timeInForce())
                .addNulls(1)
                .add(extended.reduceOnlyRaw());
        if (extended.triggerKind() == TriggerKind.None) {
            row.addNulls(3);
        } else {
            row.add(extended.triggerPrice()).add(extended.triggerKind()).add(extended.triggerSource());
        }
        addTag(row, extended.tag());
    }

    void onRenamed(DirectBuffer response, int offset) {
        newTag = renamed.wrapAndApplyHeader(response, offset, header).tag();
    }

    void onTriggered(Batch batch, int sessionId, DirectBuffer response, int offset) {
        triggered.wrapAndApplyHeader(response, offset, header);
        event(batch, sessionId, triggered.orderRef(), "Triggered")
                .add(triggered.quantity())
                .add(triggered.price())
                .addNulls(10);
    }

    void onReplaced(Batch batch, int sessionId, DirectBuffer response, int offset) {
        readStart(replaced, response, offset);
        boolean isStop = Envelope.templateId(response, offset) == StopReplacedDecoder.TEMPLATE_ID;
        Rows row = event(batch, sessionId, replaced.orderRef(), "Replaced")
                .add(replaced.quantity())
                .add(replaced.price())
                .addNulls(6)
                .add(
                        isStop
                                ? stopReplaced
                                        .wrapAndApplyHeader(response, offset, header)
                                        .triggerPrice()
                                : Rows.NULL)
                .addNulls(2);
        addTag(row, newTag);
        newTag = "";
    }

    void onCancelled(Batch batch, int sessionId, DirectBuffer response, int offset) {
        cancelled.wrapAndApplyHeader(response, offset, header);
        cancellation(batch, sessionId, cancelled.orderRef(), cancelled.quantity(), cancelled.reason());
    }

    void onQuoteEntered(Batch batch, OwnOrderView quote) {
        event(batch, quote.sessionId(), quote.orderRef(), "Accepted")
                .add(quote.quantity())
                .add(quote.price())
                .add(quote.instrumentId())
                .add(quote.side())
                .add(quote.type())
                .add(quote.timeInForce())
                .addNulls(1)
                .add(0)
                .addNulls(4);
    }

    void onQuoteReduced(Batch batch, OwnOrderView quote) {
        event(batch, quote.sessionId(), quote.orderRef(), "Replaced")
                .add(quote.quantity())
                .add(quote.price())
                .addNulls(10);
    }

    void onQuoteWithdrawn(Batch batch, OwnOrderView quote) {
        cancellation(batch, quote.sessionId(), quote.orderRef(), quote.openQuantity(), CancelReason.Requested);
    }

    private static void addTag(Rows row, String tag) {
        if (tag.isEmpty()) {
            row.addNulls(1);
        } else {
            row.add(tag);
        }
    }

    private void cancellation(Batch batch, int sessionId, long orderRef, long quantity, CancelReason reason) {
        event(batch, sessionId, orderRef, "Cancelled")
                .add(quantity)
                .addNulls(5)
                .add(reason)
                .addNulls(5);
    }

    private Rows acceptance(Batch batch, int sessionId, DirectBuffer response, int offset) {
        readStart(accepted, response, offset);
        return event(batch, sessionId, accepted.clientOrderId(), "Accepted")
                .add(accepted.quantity())
                .add(accepted.price())
                .add(accepted.instrumentId())
                .add(accepted.side());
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
