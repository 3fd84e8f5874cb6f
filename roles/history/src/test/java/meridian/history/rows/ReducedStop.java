package meridian.history.rows;

import meridian.core.Core;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.OrderType;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import meridian.protocol.sbe.TriggerKind;
import meridian.protocol.sbe.TriggerSource;

/** A stop for 30 that one record releases for 20, and then reduces to 1 in steps of 1. A later one cancels it. */
public final class ReducedStop {
    public static final int ACCOUNT = 900_001;
    public static final int SESSION = 900_002;
    public static final long ORDER_REF = 7;

    private ReducedStop() {}

    public static Batch after(Core core) {
        Batch batch = new Batch(core.sequence()).endedAt(core);
        batch.extendThrough(core.sequence() + 1, core.timeNanos() + 1);
        event(batch, "Accepted", 30)
                .add(99)
                .add(1)
                .add(Side.Sell)
                .add(OrderType.Limit)
                .add(TimeInForce.GoodTillCancel)
                .addNulls(1)
                .add(1)
                .add(95)
                .add(TriggerKind.Stop)
                .add(TriggerSource.Mark)
                .addNulls(1);
        batch.extendThrough(core.sequence() + 2, core.timeNanos() + 2);
        event(batch, "Triggered", 20).add(99).addNulls(10);
        for (int quantity = 19; quantity > 0; quantity--) {
            event(batch, "Replaced", quantity).add(99).addNulls(10);
        }
        batch.extendThrough(core.sequence() + 3, core.timeNanos() + 3);
        event(batch, "Cancelled", 1).addNulls(5).add(CancelReason.Requested).addNulls(5);
        return batch;
    }

    private static Rows event(Batch batch, String event, long quantity) {
        return batch.row(Table.ORDER_EVENTS)
                .add(ACCOUNT)
                .add(SESSION)
                .add(ORDER_REF)
                .add(event)
                .add(quantity);
    }
}
