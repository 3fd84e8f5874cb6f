package meridian.frontend.orders;

import java.util.function.Consumer;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.CancelOrderEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.NewOrderEncoder;
import meridian.protocol.sbe.OrderType;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

final class Messages {
    static final short BOOK = 1;

    private Messages() {}

    static <T extends MessageEncoderFlyweight> UnsafeBuffer of(T encoder, Consumer<T> fields) {
        UnsafeBuffer message = new UnsafeBuffer(new byte[Envelope.HEADER_BYTES + encoder.sbeBlockLength()]);
        new MessageHeaderEncoder()
                .wrap(message, 0)
                .blockLength(encoder.sbeBlockLength())
                .templateId(encoder.sbeTemplateId())
                .schemaId(encoder.sbeSchemaId())
                .version(encoder.sbeSchemaVersion());
        encoder.wrap(message, Envelope.HEADER_BYTES);
        fields.accept(encoder);
        return message;
    }

    /** A bid that rests, with no deadline. */
    static UnsafeBuffer order(long clientOrderId) {
        return of(
                new NewOrderEncoder(),
                order -> order.clientOrderId(clientOrderId)
                        .instrumentId(BOOK)
                        .side(Side.Buy)
                        .orderType(OrderType.Limit)
                        .timeInForce(TimeInForce.GoodTillCancel)
                        .price(100)
                        .quantity(1));
    }

    /** As dear as any other order, but it does not rest. */
    static UnsafeBuffer immediateOrder(long clientOrderId) {
        UnsafeBuffer order = order(clientOrderId);
        new NewOrderEncoder().wrap(order, Envelope.HEADER_BYTES).timeInForce(TimeInForce.ImmediateOrCancel);
        return order;
    }

    static UnsafeBuffer order(Side side, TimeInForce timeInForce, long price) {
        UnsafeBuffer order = order(0);
        new NewOrderEncoder()
                .wrap(order, Envelope.HEADER_BYTES)
                .side(side)
                .timeInForce(timeInForce)
                .price(price);
        return order;
    }

    static UnsafeBuffer close(long clientOrderId) {
        UnsafeBuffer order = immediateOrder(clientOrderId);
        new NewOrderEncoder().wrap(order, Envelope.HEADER_BYTES).reduceOnly(Flag.Yes);
        return order;
    }

    static UnsafeBuffer cancel(long clientOrderId, long orderRef) {
        return of(
                new CancelOrderEncoder(),
                cancel -> cancel.clientOrderId(clientOrderId).orderRef(orderRef));
    }
}
