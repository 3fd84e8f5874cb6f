package meridian.core.trading;

import static meridian.core.store.Table.NONE;

import meridian.core.state.Account;
import meridian.core.state.BookSide;
import meridian.core.state.Instrument;
import meridian.core.state.Order;
import meridian.core.state.Position;
import meridian.core.state.Ranking;
import meridian.core.state.State;
import meridian.core.state.Ticket;
import meridian.core.state.Version;
import meridian.core.wire.Breach;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.RejectReason;

/** Reduce-only orders may rest only while all the orders on their side together could do no more than close. */
final class Trimming {
    private final Version version;
    private final Cancels cancels;
    private final Ranking ranking;
    private final Ticket other;
    private final Breach breach;

    Trimming(State state, Cancels cancels, Breach breach) {
        this.breach = breach;
        this.version = state.version;
        this.cancels = cancels;
        this.ranking = new Ranking(state);
        this.other = new Ticket(state);
    }

    /**
     * For an order that is about to be matched. Returns how many orders it has looked at for plain ones.
     *
     * @param isPaced whether that counts as follow-up work, so that it may look at a large account's
     */
    int before(Ticket incoming, boolean isPaced) {
        if (!incoming.instrument().isPerpetual() || !isDue(incoming.position, incoming.side())) {
            return 0;
        }
        Order order = incoming.order;
        Position position = incoming.position;
        BookSide side = incoming.side();
        boolean plainMayYield = !order.isQuote()
                && order.open() < position.opposite(side)
                && position.plain(side) > (order.isReduceOnly() ? 0 : order.open())
                && (isPaced || mayLookAt(incoming.account.openOrders() - (order.hasRow() ? 1 : 0)));
        int row = order.hasRow() ? order.row() : NONE;
        return trim(incoming.account, position, side, row, plainMayYield, CancelReason.ReduceOnly);
    }

    /** For a plain order that may rest, and has passed risk. It must not take the place of a stop-loss only to wait there. */
    RejectReason checkSparesStopLosses(Ticket ticket, long price, long quantity, boolean isQuote) {
        BookSide side = ticket.side();
        Position position = ticket.position;
        if (!side.instrument.isPerpetual()
                || position.reducing(side) == 0
                || position.open(side) + quantity <= position.opposite(side)
                || side.crosses(price)
                || version.active() < 7) {
            return null;
        }
        long stopLosses = ranking.stopLossesOf(ticket.account, side);
        long free = position.opposite(side) - stopLosses - (isQuote ? position.plain(side) : 0);
        return stopLosses == 0 || quantity <= free ? null : breach.of(RejectReason.WouldNotReduce, free, quantity);
    }

    /** For a position that the venue has made smaller. */
    void afterImposedFill(Account account, Position position, BookSide side, CancelReason reason) {
        if (isDue(position, side)) {
            trim(account, position, side, NONE, position.opposite(side) > 0 && mayLookAt(account.openOrders()), reason);
        }
    }

    private static boolean isDue(Position position, BookSide side) {
        return position.reducing(side) > 0 && position.open(side) > position.opposite(side);
    }

    private boolean mayLookAt(int orders) {
        return version.active() >= 7 || orders < OrderEntry.ORDERS_OF_A_LARGE_ACCOUNT;
    }

    private int trim(
            Account account,
            Position position,
            BookSide side,
            int incomingRow,
            boolean plainMayYield,
            CancelReason reason) {
        if (version.active() < 5) {
            cancels.reduceOnly(account, side, reason);
            return 0;
        }
        ranking.begin(account, side, incomingRow);
        int looked = plainMayYield && ranking.hasStopLoss() && version.active() >= 6 ? ranking.addPlain(account) : 0;
        ranking.sort();
        // The position's row can go with its last order.
        long excess = position.open(side) - position.opposite(side);
        for (long reducing = ranking.reducing(); excess > 0 && reducing > 0; ) {
            other.pickUp(ranking.takeFirst());
            long left = version.active() >= 6 ? leftAfterGivingWay(other, excess) : 0;
            excess -= other.order.open() - left;
            reducing -= other.order.isReduceOnly() ? other.order.open() - left : 0;
            cancels.cutTo(other, left, reason);
        }
        return looked;
    }

    /** A quote's session could not be told of a new quantity, and dust would use up other orders' meetings. */
    static long leftAfterGivingWay(Ticket resting, long excess) {
        return leftAfterGivingWay(resting.instrument(), resting.order, resting.order.open(), excess);
    }

    static long leftAfterGivingWay(Instrument book, Order order, long open, long excess) {
        long left = Math.max(0, open - excess);
        boolean isDust = !order.isReduceOnly() && book.down(order.price(), left) < book.minNotional();
        return order.isQuote() || isDust ? 0 : left;
    }
}
