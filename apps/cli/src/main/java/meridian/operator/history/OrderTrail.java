package meridian.operator.history;

import static meridian.protocol.Envelope.HEADER_BYTES;

import java.util.ArrayList;
import java.util.List;
import meridian.core.Core;
import meridian.operator.OperatorException;
import meridian.protocol.Channel;
import meridian.protocol.Envelope;
import meridian.protocol.ImposedOrders;
import meridian.protocol.OutputHandler;
import meridian.protocol.Quotes;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.BookOrderAddedDecoder;
import meridian.protocol.sbe.BookOrderReducedDecoder;
import meridian.protocol.sbe.BookTradeDecoder;
import meridian.protocol.sbe.CancelOrderDecoder;
import meridian.protocol.sbe.ClearingFillDecoder;
import meridian.protocol.sbe.ExtendedOrderAcceptedDecoder;
import meridian.protocol.sbe.ExtendedOrderDecoder;
import meridian.protocol.sbe.MassQuoteDecoder;
import meridian.protocol.sbe.NewOrderDecoder;
import meridian.protocol.sbe.OrderAcceptedDecoder;
import meridian.protocol.sbe.OrderCancelledDecoder;
import meridian.protocol.sbe.OrderFilledDecoder;
import meridian.protocol.sbe.OrderReplacedDecoder;
import meridian.protocol.sbe.OrderTriggeredDecoder;
import meridian.protocol.sbe.QuoteAcceptedDecoder;
import meridian.protocol.sbe.RejectedDecoder;
import meridian.protocol.sbe.ReplaceOrderDecoder;
import meridian.protocol.sbe.StopReplacedDecoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Follows one order from the record that created it until it is filled, cancelled or still open at the head. */
public final class OrderTrail implements OutputHandler {
    private final Transcript transcript;
    private final long orderId;
    private final List<Runnable> lines = new ArrayList<>();
    private int sessionId;
    private long orderRef;
    private boolean namedByRequest;
    private boolean finished;

    public OrderTrail(Transcript transcript, long orderId) {
        this.transcript = transcript;
        this.orderId = orderId;
    }

    /** Returns whether the order's life has ended. */
    public boolean follow(Past past, long to) {
        if (ImposedOrders.include(orderId)) {
            throw new OperatorException(
                    "the venue made order " + orderId + " itself, to liquidate, deleverage or settle a position");
        }
        long created = Quotes.sequenceOf(orderId);
        int entry = Quotes.entryOf(orderId);
        Core core = past.coreAt(created - 1, this);
        past.readWhile(created, to, () -> !finished, (sequence, timeNanos, kind, writerId, payload, offset, length) -> {
            int templateId = kind == RecordKind.REQUEST && length >= Envelope.MIN_REQUEST_BYTES
                    ? Envelope.templateId(payload, offset + Envelope.cargoOffset(payload, offset, length))
                    : 0;
            if (sequence == created) {
                if (entry != 0
                        ? templateId != MassQuoteDecoder.TEMPLATE_ID
                        : templateId != NewOrderDecoder.TEMPLATE_ID && templateId != ExtendedOrderDecoder.TEMPLATE_ID) {
                    throw new OperatorException(
                            "record " + created + " is no " + (entry == 0 ? "new order" : "mass quote"));
                }
                sessionId = writerId;
                orderRef = Quotes.orderRef(Envelope.requestId(payload, offset), entry);
            }
            namedByRequest = sequence == created || writerId == sessionId && names(templateId, payload, offset, length);
            core.onRecord(sequence, timeNanos, kind, writerId, payload, offset, length);
            // No response says that a quote has been withdrawn.
            finished |= entry != 0
                    && core.ownOrders().find(core.session(sessionId).accountId(), sessionId, orderRef) == null;
            if (!lines.isEmpty()) {
                transcript.onRecord(sequence, timeNanos, kind, writerId, payload, offset, length);
                lines.forEach(Runnable::run);
                lines.clear();
            }
        });
        return finished;
    }

    private boolean names(int templateId, DirectBuffer request, int offset, int length) {
        int refAt = Envelope.cargoOffset(request, offset, length)
                + HEADER_BYTES
                + (templateId == CancelOrderDecoder.TEMPLATE_ID
                        ? CancelOrderDecoder.orderRefEncodingOffset()
                        : ReplaceOrderDecoder.orderRefEncodingOffset());
        return (templateId == CancelOrderDecoder.TEMPLATE_ID || templateId == ReplaceOrderDecoder.TEMPLATE_ID)
                && length >= refAt + Long.BYTES
                && request.getLong(offset + refAt) == orderRef;
    }

    @Override
    public void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
        if ((channel != Channel.RESPONSE || key == sessionId) && concernsOrder(message, offset)) {
            UnsafeBuffer copy = new UnsafeBuffer(new byte[length]);
            copy.putBytes(0, message, offset, length);
            lines.add(() -> transcript.onOutput(channel, key, number, copy, 0, length));
            finished |= endsOrder(message, offset);
        }
    }

    private boolean concernsOrder(DirectBuffer message, int offset) {
        int block = offset + HEADER_BYTES;
        return switch (Envelope.templateId(message, offset)) {
            case OrderAcceptedDecoder.TEMPLATE_ID,
                    ExtendedOrderAcceptedDecoder.TEMPLATE_ID,
                    QuoteAcceptedDecoder.TEMPLATE_ID,
                    RejectedDecoder.TEMPLATE_ID -> namedByRequest;
            case OrderFilledDecoder.TEMPLATE_ID,
                    OrderCancelledDecoder.TEMPLATE_ID,
                    OrderReplacedDecoder.TEMPLATE_ID,
                    OrderTriggeredDecoder.TEMPLATE_ID,
                    StopReplacedDecoder.TEMPLATE_ID ->
                message.getLong(block + OrderFilledDecoder.orderRefEncodingOffset()) == orderRef;
            case BookOrderAddedDecoder.TEMPLATE_ID, BookOrderReducedDecoder.TEMPLATE_ID, BookTradeDecoder.TEMPLATE_ID ->
                message.getLong(block + BookTradeDecoder.orderIdEncodingOffset()) == orderId;
            case ClearingFillDecoder.TEMPLATE_ID ->
                message.getLong(block + ClearingFillDecoder.orderIdEncodingOffset()) == orderId;
            default -> false;
        };
    }

    private boolean endsOrder(DirectBuffer message, int offset) {
        return switch (Envelope.templateId(message, offset)) {
            case OrderCancelledDecoder.TEMPLATE_ID -> true;
            case OrderFilledDecoder.TEMPLATE_ID ->
                message.getLong(offset + HEADER_BYTES + OrderFilledDecoder.openQuantityEncodingOffset()) == 0;
            case RejectedDecoder.TEMPLATE_ID -> Envelope.outcomeId(message, offset) == orderRef;
            default -> false;
        };
    }
}
