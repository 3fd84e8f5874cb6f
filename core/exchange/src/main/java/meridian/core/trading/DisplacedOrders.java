package meridian.core.trading;

import static meridian.core.store.Table.NONE;

import java.util.function.Predicate;
import meridian.core.state.Logins;
import meridian.core.state.OpenOrders;
import meridian.core.state.Order;
import meridian.core.state.Pairs;
import meridian.core.state.ReleasedStops;
import meridian.core.state.Selection;
import meridian.core.state.State;
import meridian.core.state.Ticket;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.Side;

/** The orders that must go for a stop, or for one that closes a position. They are first set aside, so that risk leaves them out, and they can stay if it refuses that one. */
final class DisplacedOrders {
    private static final int MOST = MassCancels.ORDERS_PER_RECORD + OrderEntry.MAX_REDUCE_ONLY + 1;

    private final Logins logins;
    private final OpenOrders openOrders;
    private final Pairs pairs;
    private final ReleasedStops released;
    private final Risk risk;
    private final Cancels cancels;
    private final Selection selection;
    private final FurthestReduceOnly furthest;
    private final Ticket other;
    private final int[] rows = new int[MOST];
    private final Predicate<Order> isSought = this::isSought;
    private Side soughtSide;
    private boolean seeksStopLosses;
    private int count;
    private int partner = NONE;
    private boolean hasReduceOnly;
    private boolean hasSearched;

    DisplacedOrders(State state, Risk risk, Cancels cancels) {
        this.logins = state.logins;
        this.openOrders = state.openOrders;
        this.pairs = state.pairs;
        this.released = state.releasedStops;
        this.risk = risk;
        this.cancels = cancels;
        this.selection = new Selection(state);
        this.furthest = new FurthestReduceOnly(state);
        this.other = new Ticket(state);
    }

    /** Comes before the others. A partner that waits has nothing to set aside. */
    void addPartnerOf(Order stop) {
        if (stop.has(pairs)) {
            int row = pairs.partnerRow(stop);
            if (!other.order.moveTo(row).isWaiting()) {
                setAside(row);
                partner = row;
            }
        }
    }

    /** Sets aside the plain orders on its side that are stop-losses, or those that are not. Returns how many orders it has looked at. */
    int addPlain(Ticket close, boolean stopLosses) {
        soughtSide = close.side().sells() == 1 ? Side.Sell : Side.Buy;
        seeksStopLosses = stopLosses;
        int looked = 0;
        for (int id = close.account.firstSession();
                id != 0 && looked < MassCancels.ORDERS_PER_RECORD;
                id = logins.nextOfAccount(id)) {
            selection.of(isSought);
            looked += openOrders.selectOfSession(
                    close.account,
                    id,
                    close.instrument().id(),
                    Long.MAX_VALUE,
                    MassCancels.ORDERS_PER_RECORD - looked,
                    selection);
            setAsideSelection();
        }
        return looked;
    }

    /** Sets aside reduce-only orders, furthest first and released stops last, until no more than that quantity is left of them. */
    void addReduceOnly(Ticket close, long mostLeft) {
        while (close.position.reducing(close.side()) > Math.max(0, mostLeft)) {
            setAside(hasSearched ? furthest.next(close.account) : furthest.of(close.account, close.side()));
            hasSearched = true;
        }
    }

    boolean hasReduceOnly() {
        return hasReduceOnly;
    }

    /** Gives them back what they had open. */
    void keep() {
        partner = NONE;
        hasReduceOnly = false;
        hasSearched = false;
        for (; count > 0; count--) {
            other.pickUp(rows[count - 1]);
            long open = other.order.open();
            other.order.setOpen(0);
            risk.setOpen(other, open);
        }
    }

    void cancel() {
        int all = count;
        keep();
        cancel(0, all);
    }

    void cancelWithPartnerOf(Ticket stop) {
        int first = partner == NONE ? 0 : 1;
        int all = count;
        keep();
        cancelPartnerOf(stop);
        cancel(first, all);
    }

    void cancelPartnerOf(Ticket stop) {
        if (cancels.partnerOf(stop.order)) {
            stop.prepare(stop.side()); // The holding may have gone with it.
        }
    }

    private void cancel(int from, int to) {
        for (int index = from; index < to; index++) {
            cancels.cancel(rows[index], CancelReason.ReduceOnly);
        }
    }

    private boolean isSought(Order order) {
        return !order.isWaiting()
                && !order.isReduceOnly()
                && order.side() == soughtSide
                && released.isStopLoss(order) == seeksStopLosses;
    }

    private void setAsideSelection() {
        for (int left = selection.close(); left > 0; left--) {
            setAside(selection.takeOldest());
        }
    }

    /** The order is not saved, so only its hold and the exposure change. */
    private void setAside(int row) {
        if (row != partner) {
            other.pickUp(row);
            rows[count++] = row;
            hasReduceOnly |= other.order.isReduceOnly();
            risk.setOpen(other, 0);
        }
    }
}
