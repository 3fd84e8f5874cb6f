package meridian.core.state;

import java.util.function.Predicate;
import meridian.core.store.Table;

/**
 * Some of an account's resting orders on one side, in the order in which it can best do without them: stop-losses last, and
 * otherwise those first that would fill last.
 */
public final class Ranking {
    /** How many of an account's orders on a book are looked at for plain ones. */
    public static final int MOST_LOOKED_AT = 10_000;

    // A place is one number, with these parts.
    private static final int AGE_BITS = 15;
    private static final long PRICE_ORIGIN = 1L << 41;
    private static final long STOP_LOSS = 1L << 60;

    private final State state;
    private final Selection selection;
    private final Order order;
    private final OldestFirst places = new OldestFirst();
    private final Predicate<Order> isSought = this::isSought;

    private BookSide side;
    private int exceptRow;
    private boolean seeksReduceOnly;
    private long reducing;
    private long plain;
    private long stopLosses;

    public Ranking(State state) {
        this.state = state;
        this.selection = new Selection(state);
        this.order = new Order(state.orders);
    }

    /** Begins with the reduce-only orders. The one in that row is never ranked. */
    public void begin(Account account, BookSide side, int exceptRow) {
        this.side = side;
        this.exceptRow = exceptRow;
        seeksReduceOnly = true;
        reducing = 0;
        plain = 0;
        stopLosses = 0;
        state.openOrders.selectReduceOnly(account, side.instrument.id(), selection.of(isSought));
        selection.close();
    }

    /** The open quantity of the reduce-only ones. It ranks nothing. */
    public long stopLossesOf(Account account, BookSide side) {
        begin(account, side, Table.NONE);
        selection.discard();
        return stopLosses;
    }

    /** Returns how many orders it has looked at. */
    public int addPlain(Account account) {
        seeksReduceOnly = false;
        int looked = 0;
        for (int id = account.firstSession(); id != 0 && looked < MOST_LOOKED_AT; id = state.logins.nextOfAccount(id)) {
            looked += lookAt(account, id, side, MOST_LOOKED_AT - looked, selection);
        }
        selection.close();
        return looked;
    }

    /** Offers one session's share of the orders that are looked at for that side, and returns how many. */
    public int lookAt(Account account, int session, BookSide sought, int limit, Selection offeredTo) {
        return state.version.active() >= 7 && account.openOrders() > MOST_LOOKED_AT
                ? state.openOrders.selectOfSide(account, session, sought, limit, offeredTo)
                : state.openOrders.selectOfSession(
                        account, session, sought.instrument.id(), Long.MAX_VALUE, limit, offeredTo);
    }

    /** Follows the last addition. */
    public void sort() {
        places.clear();
        for (int newer = selection.close() - 1; newer >= 0; newer--) {
            order.moveTo(selection.takeOldest());
            long place = ((PRICE_ORIGIN + side.signed(order.price())) << AGE_BITS) + newer;
            places.push(place + (state.releasedStops.isStopLoss(order) ? STOP_LOSS : 0), order.row());
        }
    }

    /** The open quantity of the reduce-only orders that were added. */
    public long reducing() {
        return reducing;
    }

    /** The same for the plain ones. */
    public long plain() {
        return plain;
    }

    public boolean hasStopLoss() {
        return stopLosses > 0;
    }

    public boolean isEmpty() {
        return places.size() == 0;
    }

    /** Returns its row. */
    public int takeFirst() {
        return places.pop();
    }

    private boolean isSought(Order offered) {
        if (offered.isReduceOnly() != seeksReduceOnly
                || offered.isWaiting()
                || offered.side() != side.side()
                || offered.row() == exceptRow) {
            return false;
        }
        reducing += seeksReduceOnly ? offered.open() : 0;
        plain += seeksReduceOnly ? 0 : offered.open();
        stopLosses += state.releasedStops.isStopLoss(offered) ? offered.open() : 0;
        return true;
    }
}
