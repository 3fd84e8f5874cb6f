package meridian.core.trading;

import java.util.function.Predicate;
import meridian.core.state.BookSide;
import meridian.core.state.Order;
import meridian.core.state.Selection;
import meridian.core.state.State;
import meridian.core.state.Ticket;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.SelfTradeRule;

/** Keeps an account's orders from crossing each other in an auction, where they would count in its price and volume and never trade. */
final class SelfCrosses {
    private static final int MOST_OTHERS = 10_000;
    private static final int OTHERS_PER_MEETING = 100;

    private final State state;
    private final Cancels cancels;
    private final Selection selection;
    private final Predicate<Order> isCrossed = this::isCrossed;
    private final Order resting;
    private Ticket incoming;
    private int others;

    SelfCrosses(State state, Cancels cancels) {
        this.state = state;
        this.cancels = cancels;
        this.selection = new Selection(state);
        this.resting = new Order(state.orders);
    }

    /** For an order that crosses the book. Returns why it must be cancelled, or null. */
    CancelReason prevent(Ticket ticket) {
        incoming = ticket;
        others = 0;
        if (!mayHaveOppositeOrders()) {
            return null;
        }
        int itself = ticket.order.hasRow() ? 1 : 0;
        others = select(MOST_OTHERS + 1 + itself, null) - itself;
        if (others > MOST_OTHERS) {
            return CancelReason.MatchLimit;
        }
        select(MOST_OTHERS + itself, selection.of(isCrossed));
        SelfTradeRule rule = ticket.order.selfTradeRule();
        boolean crossed = false;
        for (int left = selection.close(); left > 0; left--) {
            int row = selection.takeOldest();
            if (cancels.ifVoid(ticket.side().opposite(), resting.moveTo(row))) {
                continue;
            }
            crossed = true;
            if (rule != SelfTradeRule.CancelIncoming) {
                cancels.cancel(row, CancelReason.SelfTrade);
            }
        }
        return crossed && rule != SelfTradeRule.CancelResting ? CancelReason.SelfTrade : null;
    }

    /** What the last search is charged as. */
    int meetings() {
        return others / OTHERS_PER_MEETING;
    }

    private boolean mayHaveOppositeOrders() {
        BookSide opposite = incoming.side().opposite();
        if (opposite.instrument.isPerpetual()) {
            return incoming.position.open(opposite) > 0;
        }
        int account = incoming.account.id();
        return state.balances.unheld(account, opposite.heldAsset())
                != state.balances.balance(account, opposite.heldAsset());
    }

    /** @param into null to count only */
    private int select(int most, Selection into) {
        int found = 0;
        for (int id = incoming.account.firstSession(); id != 0 && found < most; id = state.logins.nextOfAccount(id)) {
            found += state.openOrders.selectOfSession(
                    incoming.account, id, incoming.instrument().id(), Long.MAX_VALUE, most - found, into);
        }
        return found;
    }

    private boolean isCrossed(Order own) {
        return !own.isWaiting()
                && own.side() != incoming.order.side()
                && incoming.side().reaches(incoming.order.price(), own.price());
    }
}
