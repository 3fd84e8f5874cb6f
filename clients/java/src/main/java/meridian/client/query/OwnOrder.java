package meridian.client.query;

import meridian.client.OrderName;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.OrderReportDecoder;
import meridian.protocol.sbe.OrderStatus;
import meridian.protocol.sbe.OrderType;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import meridian.protocol.sbe.TriggerKind;
import meridian.protocol.sbe.TriggerSource;

/**
 * One of an account's orders.
 *
 * @param quantity the total, of which some may have been filled or cancelled
 * @param filledValue in quote atoms
 * @param tag empty if it has none
 */
public record OwnOrder(
        long orderId,
        int sessionId,
        long orderRef,
        int instrumentId,
        Side side,
        OrderStatus status,
        OrderType type,
        TimeInForce timeInForce,
        boolean reduceOnly,
        long price,
        long quantity,
        long openQuantity,
        long filledQuantity,
        long filledValue,
        long displayQuantity,
        TriggerKind triggerKind,
        TriggerSource triggerSource,
        long triggerPrice,
        long pairedWith,
        long expiresAt,
        String tag) {
    static OwnOrder of(OrderReportDecoder report) {
        return new OwnOrder(
                report.orderId(),
                report.sessionId(),
                report.orderRef(),
                report.instrumentId(),
                report.side(),
                report.status(),
                report.orderType(),
                report.timeInForce(),
                report.reduceOnly() == Flag.Yes,
                report.price(),
                report.quantity(),
                report.openQuantity(),
                report.filledQuantity(),
                report.filledValue(),
                report.displayQuantity(),
                report.triggerKind(),
                report.triggerSource(),
                report.triggerPrice(),
                report.pairedWith(),
                report.expiresAt(),
                report.tag());
    }

    public OrderName name() {
        return OrderName.of(sessionId, orderRef);
    }
}
