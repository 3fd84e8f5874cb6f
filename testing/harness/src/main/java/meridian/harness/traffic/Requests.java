package meridian.harness.traffic;

import meridian.protocol.Envelope;
import meridian.protocol.Quotes;
import meridian.protocol.sbe.CancelAccountOrderEncoder;
import meridian.protocol.sbe.CancelOrderEncoder;
import meridian.protocol.sbe.ExtendedOrderEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.MassCancelEncoder;
import meridian.protocol.sbe.MassQuoteEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.NewOrderEncoder;
import meridian.protocol.sbe.OrderType;
import meridian.protocol.sbe.ReplaceOrderEncoder;
import meridian.protocol.sbe.SelfTradeRule;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import meridian.protocol.sbe.TriggerKind;
import meridian.protocol.sbe.TriggerSource;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** One reused buffer that holds the newest request. The session stamps the deadline. */
public final class Requests {
    private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[Envelope.MAX_REQUEST_BYTES]);
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final NewOrderEncoder newOrder = new NewOrderEncoder();
    private final ExtendedOrderEncoder extended = new ExtendedOrderEncoder();
    private final CancelOrderEncoder cancel = new CancelOrderEncoder();
    private final CancelAccountOrderEncoder cancelByTag = new CancelAccountOrderEncoder();
    private final ReplaceOrderEncoder replace = new ReplaceOrderEncoder();
    private final MassCancelEncoder massCancel = new MassCancelEncoder();
    private final MassQuoteEncoder quote = new MassQuoteEncoder();
    private int blockLength;

    public MutableDirectBuffer buffer() {
        return buffer;
    }

    public int length() {
        return Envelope.HEADER_BYTES + blockLength;
    }

    /** A plain limit order, which the caller may amend through the result. */
    NewOrderEncoder order(long clientOrderId, int instrumentId, Side side, long price, int lots) {
        blockLength = NewOrderEncoder.BLOCK_LENGTH;
        return newOrder.wrapAndApplyHeader(buffer, 0, header)
                .clientOrderId(clientOrderId)
                .deadline(0)
                .instrumentId((short) instrumentId)
                .side(side)
                .orderType(OrderType.Limit)
                .timeInForce(TimeInForce.GoodTillCancel)
                .selfTradeRule(SelfTradeRule.CancelResting)
                .reduceOnly(Flag.No)
                .price(price)
                .quantity(lots * Market.LOT)
                .displayQuantity(0);
    }

    /** Makes a stop of the order that was written last. */
    ExtendedOrderEncoder waitFor(TriggerKind kind, TriggerSource source, long triggerPrice) {
        return extend().triggerKind(kind).triggerSource(source).triggerPrice(triggerPrice);
    }

    void cancelByTag(long clientOrderId, String tag) {
        blockLength = CancelAccountOrderEncoder.BLOCK_LENGTH;
        cancelByTag
                .wrapAndApplyHeader(buffer, 0, header)
                .clientOrderId(clientOrderId)
                .orderRef(0)
                .sessionId(0)
                .tag(tag)
                .instrumentId((short) 0);
    }

    /** Makes an {@code ExtendedOrder} of the order that was written last. */
    ExtendedOrderEncoder extend() {
        buffer.setMemory(length(), ExtendedOrderEncoder.BLOCK_LENGTH - blockLength, (byte) 0);
        blockLength = ExtendedOrderEncoder.BLOCK_LENGTH;
        return extended.wrapAndApplyHeader(buffer, 0, header);
    }

    void cancel(long clientOrderId, long orderRef) {
        blockLength = CancelOrderEncoder.BLOCK_LENGTH;
        cancel.wrapAndApplyHeader(buffer, 0, header)
                .clientOrderId(clientOrderId)
                .orderRef(orderRef);
    }

    void replace(long clientOrderId, long orderRef, long price, int lots) {
        blockLength = ReplaceOrderEncoder.BLOCK_LENGTH;
        replace.wrapAndApplyHeader(buffer, 0, header)
                .clientOrderId(clientOrderId)
                .deadline(0)
                .orderRef(orderRef)
                .price(price)
                .quantity(lots * Market.LOT);
    }

    /** In its first form, so that a workload is the same traffic in every release. */
    void massCancel(long clientOrderId, int instrumentId) {
        blockLength = MassCancelEncoder.wholeAccountEncodingOffset();
        massCancel
                .wrapAndApplyHeader(buffer, 0, header)
                .clientOrderId(clientOrderId)
                .instrumentId((short) instrumentId);
        header.blockLength(blockLength);
    }

    /** With so many entries on each side, which the caller fills in. */
    MassQuoteEncoder quote(long clientOrderId, int instrumentId, int levels) {
        blockLength = Quotes.blockLength(2 * levels);
        quote.wrapAndApplyHeader(buffer, 0, header);
        header.blockLength(blockLength);
        return quote.clientOrderId(clientOrderId)
                .deadline(0)
                .instrumentId((short) instrumentId)
                .bids((short) levels)
                .asks((short) levels);
    }
}
