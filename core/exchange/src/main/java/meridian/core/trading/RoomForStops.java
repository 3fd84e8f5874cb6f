package meridian.core.trading;

import meridian.core.state.BookSide;
import meridian.core.state.Order;
import meridian.core.state.State;
import meridian.core.state.Ticket;

/**
 * Cancels the orders whose margin keeps a stop-loss from a price that its account could otherwise afford. They cannot just be left out of
 * its budget, since they could then fill with nothing behind them.
 */
final class RoomForStops {
    private final ClosingBudgets budgets;
    private final MassCancels massCancels;
    private final FillOrKill walk;
    private int work;

    RoomForStops(State state, ClosingBudgets budgets, MassCancels massCancels) {
        this.budgets = budgets;
        this.massCancels = massCancels;
        this.walk = new FillOrKill(state);
    }

    /**
     * Whether the stop would close more within that aim if the pool had no orders, at once or by resting there.
     *
     * @param hasPassed whether it could go ahead as it now is
     * @param wasToRest whether it would have rested, had it had the margin
     */
    boolean wouldHelp(Ticket stop, long aim, boolean hasPassed, boolean wasToRest) {
        Order order = stop.order;
        BookSide side = stop.side();
        work = 0;
        long budget = budgets.withoutOrders(stop, order.open());
        if (budget == ClosingBudgets.NOTHING) {
            return false;
        }
        long reachable = filling(stop, side.lessAggressive(aim, Risk.priceWithin(budget, side, order.open())));
        long hold = Risk.hold(side, aim, Risk.reservedMark(stop, aim, true), order.open());
        boolean couldRest =
                wasToRest && hold <= budget && hold <= budgets.alone(stop).aboveMaintenance();
        return (couldRest ? order.open() : reachable) > (hasPassed ? filling(stop, order.price()) : 0);
    }

    /** Returns how many orders it has cancelled. */
    int make(Ticket stop) {
        return massCancels.forStopLoss(stop.account.id());
    }

    /** Of the last {@link #wouldHelp}. */
    int workOfWalks() {
        return work;
    }

    private long filling(Ticket stop, long price) {
        long quantity = walk.filling(stop.side(), stop.account.id(), price, stop.order.open());
        work += walk.meetings();
        return quantity;
    }
}
