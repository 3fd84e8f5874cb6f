package meridian.core.trading;

import static meridian.core.store.Table.NONE;

import meridian.core.state.BookSide;
import meridian.core.state.Books;
import meridian.core.state.Order;
import meridian.core.state.State;
import meridian.core.state.Version;
import meridian.protocol.sbe.SelfTradeRule;
import org.agrona.collections.Long2LongHashMap;

/** Walks a book as {@link Matching} would, and changes nothing. Resting orders have reserved all they need, so it is exact. */
final class FillOrKill {
    private static final long NOT_MET = -1;

    private final Version version;
    private final Books books;
    private final VoidOrders voids;
    private final PositionLimits limits;
    private final Order resting;

    // Only for accounts with position limits: what each has traded in this walk, and by row what its orders have left.
    private final Long2LongHashMap traded = new Long2LongHashMap(NOT_MET);
    private final Long2LongHashMap left = new Long2LongHashMap(NOT_MET);
    private long missing;
    private int meetings;
    private int mostMeetings;

    /** Null unless the walk is for a buy by amount. */
    private Budget budget;

    FillOrKill(State state) {
        this.version = state.version;
        this.books = state.books;
        this.voids = new VoidOrders(state);
        this.limits = new PositionLimits(state);
        this.resting = new Order(state.orders);
    }

    boolean wouldFill(BookSide side, int account, long limit, long quantity, SelfTradeRule rule, int most) {
        mostMeetings = most;
        missing = quantity;
        meetings = 0;
        traded.clear();
        left.clear();
        int first = books.first(side.opposite());
        while (first != NONE && side.reaches(limit, resting.moveTo(first).price())) {
            if (!passesShown(side.opposite(), first, account, rule)
                    || !passesReserves(side.opposite(), first, account)) {
                break;
            }
            first = books.firstBehindLevelOf(resting);
        }
        return missing <= 0;
    }

    /** How much of an order that cancels its own account's would fill in one record. */
    long filling(BookSide side, int account, long limit, long quantity) {
        wouldFill(side, account, limit, quantity, SelfTradeRule.CancelResting, Matching.MAX_MEETINGS);
        return quantity - Math.max(0, missing);
    }

    /** Returns the quantity that the budget pays for, which is at most the one given. */
    long spend(Budget amount, BookSide side, int account, long quantity, SelfTradeRule rule, int most) {
        budget = amount;
        wouldFill(side, account, side.bandEdge(), quantity, rule, most);
        budget = null;
        return quantity - missing;
    }

    /** Of the last walk. */
    int meetings() {
        return meetings;
    }

    /** Returns whether the walk goes on. */
    private boolean passesShown(BookSide side, int first, int account, SelfTradeRule rule) {
        for (int row = first; row != NONE; row = resting.behind()) {
            boolean isVoid = voids.why(side, resting.moveTo(row)) != null;
            boolean own = !isVoid && resting.account() == account;
            if (!meet(isVoid || own ? 0 : withinLimit(side, resting.open(), resting.shown()), 0)
                    || own && rule != SelfTradeRule.CancelResting) {
                return false;
            }
        }
        return true;
    }

    /** The icebergs have been refilled by now, in the same order, and each gives all that it has left. */
    private boolean passesReserves(BookSide side, int first, int account) {
        for (int row = first; row != NONE; row = resting.behind()) {
            long hidden = resting.moveTo(row).open() - resting.shown();
            long open = left.getOrDefault(row, hidden);
            if (open > 0 && resting.account() != account && voids.why(side, resting) == null) {
                long reserve = withinLimit(side, open, open);
                long refill = version.active() >= 5 ? Math.min(resting.display(), reserve) : reserve;
                if (!meet(refill, reserve - refill)) {
                    return false;
                }
            }
        }
        return true;
    }

    /** How much of what the resting order offers can trade, if it has that much open by now. */
    private long withinLimit(BookSide side, long open, long offered) {
        if (!limits.bind(side, resting)) {
            return offered;
        }
        long before = traded.getOrDefault(resting.account(), 0);
        long allowed = limits.allowed(side, resting, open, before);
        long quantity = Math.min(allowed, offered);
        traded.put(resting.account(), before + quantity);
        left.put(resting.row(), allowed - quantity);
        return quantity;
    }

    /** What is shown and what is hidden are two executions, each of which is rounded by itself. */
    private boolean meet(long shown, long hidden) {
        if (budget != null && budget.affords(resting.price()) == 0) {
            return false;
        }
        take(shown);
        take(hidden);
        return ++meetings < mostMeetings && missing > 0;
    }

    private void take(long quantity) {
        missing -= budget == null ? quantity : budget.buy(resting.price(), Math.min(missing, quantity));
    }
}
