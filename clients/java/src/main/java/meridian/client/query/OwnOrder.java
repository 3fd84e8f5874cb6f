package meridian.client.query;

import java.util.List;
import meridian.client.OrderName;
import meridian.protocol.sbe.Attachment;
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
 * @param triggerPrice for a trailing stop, its distance
 * @param trailingTrigger the price at which a trailing stop would now trigger, and otherwise 0
 * @param tag empty if it has none
 * @param sequence it stood so just after this record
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
        Attachment attachTo,
        long trailingTrigger,
        String tag,
        long sequence) {
    static List<OwnOrder> allOf(Replies replies) {
        return replies.all(new OrderReportDecoder(), report -> of(report, replies.sequence()));
    }

    private static OwnOrder of(OrderReportDecoder report, long sequence) {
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
                report.attachTo() == Attachment.NULL_VAL ? Attachment.None : report.attachTo(),
                Math.max(0, report.trailingTrigger()),
                report.tag(),
                sequence);
    }

    public OrderName name() {
        return OrderName.of(sessionId, orderRef);
    }
}
