package meridian.core.trading;

import meridian.core.state.BookSide;
import meridian.core.state.MarginChoices;
import meridian.core.state.Order;
import meridian.core.state.Position;
import meridian.core.state.State;

/** Holds resting orders to their account's position limit, although the venue has changed the position or the limit since they passed it. */
final class PositionLimits {
    private final State state;
    private final MarginChoices choices;
    private final Position position;

    PositionLimits(State state) {
        this.state = state;
        this.choices = state.choices;
        this.position = new Position(state.positions);
    }

    /** Whether the order's account has a limit that binds it. The other methods are only for such an order. */
    boolean bind(BookSide side, Order resting) {
        return choices.haveAnyLimit()
                && state.version.active() >= 7
                && !resting.isReduceOnly()
                && limit(side, resting) != MarginChoices.NO_LIMIT;
    }

    /**
     * How much of that open quantity may stay.
     *
     * @param filled what a walk has had the account trade so far
     */
    long allowed(BookSide side, Order resting, long open, long filled) {
        long excess = open - Math.max(0, room(side, resting) - filled);
        return excess > 0 ? Trimming.leftAfterGivingWay(side.instrument, resting, open, excess) : open;
    }

    /** Whether the account would pass its limit if all its orders on that side filled, as they can in an auction. */
    boolean couldBePassed(BookSide side, Order resting) {
        long room = room(side, resting);
        return position.plain(side) > room;
    }

    private long room(BookSide side, Order resting) {
        return limit(side, resting)
                - side.signed(
                        position.find(resting.account(), side.instrument.id()).size());
    }

    private long limit(BookSide side, Order resting) {
        int row = choices.rowOf(resting.account(), side.instrument.id());
        return choices.positionLimit(row);
    }
}
