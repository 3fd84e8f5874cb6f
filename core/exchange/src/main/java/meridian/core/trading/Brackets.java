package meridian.core.trading;

import static meridian.core.store.Table.NONE;

import meridian.core.state.AttachedOrders;
import meridian.core.state.BookSide;
import meridian.core.state.Instrument;
import meridian.core.state.Order;
import meridian.core.state.State;
import meridian.core.state.StopQueues;
import meridian.core.wire.Breach;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.TriggerKind;
import meridian.protocol.sbe.TriggerSource;

/** Keeps a parent's price short of its dormant stops, which would otherwise close what it opens at once, and its size within theirs. A check returns null if all is well. */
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

    /** For a parent on that side, with that price, kind and trigger. */
    RejectReason checkStop(BookSide side, long price, TriggerKind kind, long trigger, Order stop) {
        Instrument book = side.instrument;
        long stopTrigger = state.stops.trigger(stop);
        boolean takes = kind == TriggerKind.None && book.isOpen() && (price == 0 || side.crosses(price));
        if (!takes || state.version.active() < 7) {
            return checkNotReached(entry(book, price, kind, trigger), stop, stopTrigger);
        }
        // Its first fill arms the stop at once, and is the last trade then.
        long best = side.opposite().bestPrice();
        long source = state.stops.source(stop) == TriggerSource.LastTrade && best != 0 ? best : book.referencePrice();
        RejectReason refusal = checkNotReached(price, stop, stopTrigger);
        return refusal != null ? refusal : checkNotReached(source, stop, stopTrigger);
    }

    /** For any order, with the price, total and trigger that it would have. */
    RejectReason checkReplace(BookSide side, Order order, long price, long total, long trigger) {
        if (!order.has(attached)) {
            return null;
        }
        int own = attached.of(order);
        boolean isDormant = attached.stage(own) == AttachedOrders.Stage.DORMANT;
        if (order.isReduceOnly()) {
            return isDormant ? checkNotReached(entryOfParent(side.instrument, own), order, trigger) : null;
        }
        boolean grows = total > order.filled() + order.open() && state.version.active() >= 7;
        RejectReason refusal = null;
        for (int row = nextStop(order, NONE); row != NONE && grows && refusal == null; row = nextStop(order, row)) {
            refusal = other.open() < total && !state.stops.isWhole(other)
                    ? breach.of(RejectReason.InvalidQuantity, other.open(), total)
                    : null;
        }
        for (int row = nextStop(order, NONE); row != NONE && isDormant && refusal == null; row = nextStop(order, row)) {
            refusal = checkStop(side, price, kindOf(order), trigger, other);
        }
        return refusal;
    }

    /** Takes the parent's next stop in hand, and returns its row among the attached orders, or {@code NONE}. */
    private int nextStop(Order parent, int after) {
        int own = attached.of(parent);
        int row = after == NONE ? attached.first(parent.account(), parent.instrument()) : attached.next(after);
        while (row != NONE && (row == own || attached.parentOf(row) != own)) {
            row = attached.next(row);
        }
        if (row != NONE) {
            other.moveTo(attached.orderRow(row));
        }
        return row;
    }

    private long entryOfParent(Instrument book, int stop) {
        other.moveTo(attached.orderRow(attached.parentOf(stop)));
        return entry(book, other.price(), kindOf(other), other.isWaiting() ? state.stops.trigger(other) : 0);
    }

    /** The price at which a parent is taken to open. */
    private static long entry(Instrument book, long price, TriggerKind kind, long trigger) {
        return price != 0
                ? price
                : kind != TriggerKind.None && kind != TriggerKind.Trailing ? trigger : book.referencePrice();
    }

    private RejectReason checkNotReached(long price, Order stop, long trigger) {
        return StopQueues.reaches(state.stops.queue(stop), price, trigger)
                ? breach.of(RejectReason.WouldTrigger, price, trigger)
                : null;
    }

    private TriggerKind kindOf(Order order) {
        return order.isWaiting() ? state.stops.kind(order) : TriggerKind.None;
    }
}
