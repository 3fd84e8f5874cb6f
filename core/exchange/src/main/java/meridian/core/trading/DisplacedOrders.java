package meridian.core.trading;

import static meridian.core.store.Table.NONE;

import java.util.function.Predicate;
import meridian.core.state.BookSide;
import meridian.core.state.Logins;
import meridian.core.state.Order;
import meridian.core.state.Pairs;
import meridian.core.state.Position;
import meridian.core.state.Ranking;
import meridian.core.state.ReleasedStops;
import meridian.core.state.Selection;
import meridian.core.state.State;
import meridian.core.state.Ticket;
import meridian.core.wire.Breach;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.Side;

/** The orders that must go for a stop, or for one that closes a position. They are first set aside, so that risk leaves them out, and they can stay if it refuses that one. */
final class DisplacedOrders {
    private static final int MOST = Ranking.MOST_LOOKED_AT + OrderEntry.MAX_REDUCE_ONLY + 1;

    /** Enough for all that can wait at once, and few enough that each turn clears most of what it looks at. */
    private static final int STOP_LOSSES_SPARED = 200;

    private final Logins logins;
    private final Pairs pairs;
    private final ReleasedStops released;
    private final Risk risk;
    private final Cancels cancels;
    private final Selection selection;
    private final Ranking ranking;
    private final Breach breach;
    private final Ticket other;
    private final int[] rows = new int[MOST];
    private final Predicate<Order> isSought = this::isSought;
    private Side soughtSide;
    private boolean seeksStopLosses;
    private int count;
    private int partner = NONE;
    private boolean hasReduceOnly;
    /** What is to stay open of the last. */
    private long leftOfLast;

    private boolean hasRanked;
    private boolean sawTooFew;

    DisplacedOrders(State state, Risk risk, Cancels cancels, Breach breach) {
        this.logins = state.logins;
        this.pairs = state.pairs;
        this.released = state.releasedStops;
        this.risk = risk;
        this.cancels = cancels;
        this.selection = new Selection(state);
        this.ranking = new Ranking(state);
        this.breach = breach;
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

    /**
     * Whether the account's other orders keep a reduce-only one from counting as a close, and that matters.
     *
     * @param limit 0 for a market order, which should not have to stop short of the band's edge for them
     */
    boolean obstruct(Ticket close, long limit, long quantity, boolean mayRest) {
        BookSide side = close.side();
        if (quantity <= 0 || quantity > close.position.opposite(side) || excess(close, quantity) <= 0) {
            return false;
        }
        if (mayRest || close.position.reducing(side) > 0) {
            return true;
        }
        long price = limit == 0 ? side.bandEdge() : limit;
        long hold = Risk.hold(side, price, Risk.reservedMark(close, price, false), quantity);
        boolean isRefused = risk.check(close, price, quantity, hold, true, false) != null;
        breach.forget();
        return isRefused;
    }

    /** Sets aside just enough for the position to cover this much more. Returns how many orders it has looked at. */
    int addExcess(Ticket close, long quantity) {
        long plain = close.position.plain(close.side());
        int alreadyAside = count == 0 ? NONE : rows[count - 1];
        ranking.begin(close.account, close.side(), partner);
        int looked = plain > 0 ? ranking.addPlain(close.account) : 0;
        ranking.sort();
        boolean needsStopLoss = false;
        while (excess(close, quantity) > 0 && !ranking.isEmpty()) {
            int row = ranking.takeFirst();
            if (row != alreadyAside) {
                other.pickUp(row);
                needsStopLoss |= released.isStopLoss(other.order);
                leftOfLast = Trimming.leftAfterGivingWay(other, excess(close, quantity));
                setAside(row, leftOfLast);
            }
        }
        sawTooFew = ranking.plain() < plain && (needsStopLoss || excess(close, quantity) > 0);
        return looked;
    }

    private static long excess(Ticket close, long quantity) {
        Position position = close.position;
        return position.open(close.side()) + quantity - position.opposite(close.side());
    }

    /** Whether {@link #addExcess} needed plain orders that were beyond those that it looked at. */
    boolean sawTooFew() {
        return sawTooFew;
    }

    /** Cancels the plain orders that stand before those, which until version 7 can be on both sides. Returns how many orders it has looked at. */
    int clearWhatWasSeen(Ticket close) {
        keep();
        int looked = addFirst(close, DisplacedOrders::isPlain);
        int all = count;
        keep();
        for (int index = 0, spared = 0; index < all; index++) {
            if (!released.isStopLoss(other.order.moveTo(rows[index])) || spared++ >= STOP_LOSSES_SPARED) {
                cancels.cancel(rows[index], CancelReason.ReduceOnly);
            }
        }
        return looked;
    }

    /** For version 5. Sets aside the plain orders on its side that are stop-losses, or those that are not. Returns how many orders it has looked at. */
    int addPlain(Ticket close, boolean stopLosses) {
        soughtSide = close.side().sells() == 1 ? Side.Sell : Side.Buy;
        seeksStopLosses = stopLosses;
        return addFirst(close, isSought);
    }

    private int addFirst(Ticket close, Predicate<Order> wanted) {
        int looked = 0;
        for (int id = close.account.firstSession();
                id != 0 && looked < Ranking.MOST_LOOKED_AT;
                id = logins.nextOfAccount(id)) {
            selection.of(wanted);
            looked += ranking.lookAt(close.account, id, close.side(), Ranking.MOST_LOOKED_AT - looked, selection);
            setAsideSelection();
        }
        return looked;
    }

    /** Sets aside reduce-only orders, furthest first and released stops last, until no more than that quantity is left of them. */
    void addReduceOnly(Ticket close, long mostLeft) {
        while (close.position.reducing(close.side()) > Math.max(0, mostLeft)) {
            if (!hasRanked) {
                ranking.begin(close.account, close.side(), partner);
                ranking.sort();
                hasRanked = true;
            }
            setAside(ranking.takeFirst());
        }
    }

    boolean hasReduceOnly() {
        return hasReduceOnly;
    }

    /** Gives them back what they had open. */
    void keep() {
        partner = NONE;
        hasReduceOnly = false;
        hasRanked = false;
        sawTooFew = false;
        for (; count > 0; count--) {
            other.pickUp(rows[count - 1]);
            long open = other.order.open();
            other.order.setOpen(leftOfLast);
            leftOfLast = 0;
            risk.setOpen(other, open);
        }
    }

    void cancel() {
        int all = count;
        long left = leftOfLast;
        keep();
        cancel(0, all, left);
    }

    void cancelWithPartnerOf(Ticket stop) {
        int first = partner == NONE ? 0 : 1;
        int all = count;
        long left = leftOfLast;
        keep();
        cancelPartnerOf(stop);
        cancel(first, all, left);
    }

    void cancelPartnerOf(Ticket stop) {
        if (cancels.partnerOf(stop.order)) {
            stop.prepare(stop.side()); // The holding may have gone with it.
        }
    }

    private void cancel(int from, int to, long left) {
        for (int index = from; index < to; index++) {
            other.pickUp(rows[index]);
            cancels.cutTo(other, index == to - 1 ? left : 0, CancelReason.ReduceOnly);
        }
    }

    private static boolean isPlain(Order order) {
        return !order.isWaiting() && !order.isReduceOnly();
    }

    private boolean isSought(Order order) {
        return isPlain(order) && order.side() == soughtSide && released.isStopLoss(order) == seeksStopLosses;
    }

    private void setAsideSelection() {
        for (int left = selection.close(); left > 0; left--) {
            setAside(selection.takeOldest());
        }
    }

    private void setAside(int row) {
        setAside(row, 0);
    }

    /** The order is not saved, so only its hold and the exposure change. */
    private void setAside(int row, long left) {
        if (row != partner) {
            other.pickUp(row);
            rows[count++] = row;
            hasReduceOnly |= other.order.isReduceOnly() && left == 0;
            risk.setOpen(other, left);
        }
    }
}
