package meridian.core.state;

import meridian.core.view.OwnOrderView;
import meridian.protocol.sbe.OrderStatus;
import meridian.protocol.sbe.OrderType;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SelfTradeRule;
import meridian.protocol.sbe.TimeInForce;

/** What became of the first request with a tag, in hand. It is either a rejection or an order. */
public final class TagOutcome {
    /** Null if the request made an order. */
    RejectReason rejection;

    long detail;
    long allowed;
    long actual;
    int faultyTag;
    boolean isUnplaced;

    /** Empty, except for a rejected FIX replace. It is then a tag of the order that was to be replaced. */
    public final Tag original = new Tag();

    long orderId;
    int session;
    long orderRef;
    boolean isOpen;

    // These describe only an order that has ended.
    int instrument;
    int sells;
    OrderType type;
    TimeInForce timeInForce;
    boolean reduceOnly;
    long price;
    long cancelled;
    long filled;
    long filledValue;

    /** The row in {@link Tags} that has the order's last tag, or {@code NONE} if its text has not been kept. */
    int textRow;

    public void setRejection(RejectReason reason, long detailValue, long allowedValue, long actualValue, int fixTag) {
        rejection = reason;
        detail = detailValue;
        allowed = allowedValue;
        actual = actualValue;
        faultyTag = fixTag;
        original.setWords(0, 0, 0, 0);
        orderId = orderRef = session = 0;
        isOpen = false;
    }

    /** Null if the request made an order. */
    /** Whether it is a rejection that can be forgotten within five minutes. */
    public boolean isUnplaced() {
        return isUnplaced;
    }

    public void setUnplaced(boolean unplaced) {
        isUnplaced = unplaced;
    }

    public RejectReason rejection() {
        return rejection;
    }

    public long detail() {
        return detail;
    }

    public long allowed() {
        return allowed;
    }

    public long actual() {
        return actual;
    }

    public int faultyTag() {
        return faultyTag;
    }

    /** Like the session and the {@code orderRef}, it is 0 for a rejection. */
    public long orderId() {
        return orderId;
    }

    public int session() {
        return session;
    }

    public long orderRef() {
        return orderRef;
    }

    public boolean isOpen() {
        return isOpen;
    }

    public int textRow() {
        return textRow;
    }

    /** Gives a cursor that has no row the order that has ended, as it was just before any cancel. */
    public void recall(int account, Order order) {
        order.create(orderId, account, instrument, sells, price);
        order.setOrigin(session, orderRef, timeInForce, SelfTradeRule.CancelResting);
        order.addFill(filled, filledValue);
        order.setOpen(cancelled);
    }

    /** The order as it was when it ended. */
    public OwnOrderView endedOrder(String tag) {
        return new OwnOrderView(
                orderId,
                session,
                orderRef,
                instrument,
                Sides.of(sells),
                cancelled != 0 ? OrderStatus.Cancelled : OrderStatus.Filled,
                type,
                timeInForce,
                reduceOnly,
                price,
                filled + cancelled,
                0,
                filled,
                filledValue,
                0,
                OwnOrderView.Conditions.NONE,
                tag);
    }
}
