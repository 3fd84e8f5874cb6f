package meridian.core.trading;

import static meridian.core.store.Table.NONE;

import meridian.core.state.AttachedOrders;
import meridian.core.state.Instrument;
import meridian.core.state.Order;
import meridian.core.state.State;
import meridian.core.state.StopQueues;
import meridian.core.wire.Breach;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.TriggerKind;

/** Keeps a parent's price short of its dormant stops, which would otherwise close what it opens at once. A check returns null if all is well. */
final class Brackets {
    private final State state;
    private final AttachedOrders attached;
    private final Breach breach;
    private final Order other;

    Brackets(State state, Breach breach) {
        this.state = state;
        this.attached = state.attached;
        this.breach = breach;
        this.other = new Order(state.orders);
    }

    /** The price at which a parent is taken to open. */
    static long entry(Instrument book, long price, TriggerKind kind, long trigger) {
        return price != 0
                ? price
                : kind != TriggerKind.None && kind != TriggerKind.Trailing ? trigger : book.referencePrice();
    }

    RejectReason checkStop(long entry, Order stop, long trigger) {
        return StopQueues.reaches(state.stops.queue(stop), entry, trigger)
                ? breach.of(RejectReason.WouldTrigger, entry, trigger)
                : null;
    }

    /** For any order, with the price and trigger that it would have. */
    RejectReason checkReplace(Instrument book, Order order, long price, long trigger) {
        if (!order.has(attached) || attached.stage(attached.of(order)) != AttachedOrders.Stage.DORMANT) {
            return null;
        }
        int own = attached.of(order);
        if (order.isReduceOnly()) {
            other.moveTo(attached.orderRow(attached.parentOf(own)));
            return checkStop(
                    entry(book, other.price(), kindOf(other), other.isWaiting() ? state.stops.trigger(other) : 0),
                    order,
                    trigger);
        }
        long entry = entry(book, price, kindOf(order), trigger);
        RejectReason refusal = null;
        for (int row = attached.first(order.account(), book.id());
                row != NONE && refusal == null;
                row = attached.next(row)) {
            if (row != own && attached.parentOf(row) == own) {
                other.moveTo(attached.orderRow(row));
                refusal = checkStop(entry, other, state.stops.trigger(other));
            }
        }
        return refusal;
    }

    private TriggerKind kindOf(Order order) {
        return order.isWaiting() ? state.stops.kind(order) : TriggerKind.None;
    }
}
