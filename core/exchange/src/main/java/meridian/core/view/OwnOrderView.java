package meridian.core.view;

import meridian.protocol.sbe.Attachment;
import meridian.protocol.sbe.OrderStatus;
import meridian.protocol.sbe.OrderType;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import meridian.protocol.sbe.TriggerKind;
import meridian.protocol.sbe.TriggerSource;

/** An order as its own account may see it. Its quantity is the total, of which some may have been filled or cancelled. */
public record OwnOrderView(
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
        Conditions conditions,
        String tag) {

    /** What an open order waits for, or ends with. */
    public record Conditions(
            TriggerKind triggerKind,
            TriggerSource triggerSource,
            long triggerPrice,
            long pairedWith,
            long expiresAt,
            Attachment attachTo,
            long trailingTrigger) {
        public static final Conditions NONE =
                new Conditions(TriggerKind.None, TriggerSource.Mark, 0, 0, 0, Attachment.None, 0);
    }
}
