package meridian.core.trading;

import static meridian.core.state.Arithmetic.bpsUp;

import meridian.core.state.Arithmetic;
import meridian.core.state.BookSide;
import meridian.core.state.Instrument;
import meridian.core.state.MarginChoices;
import meridian.core.state.Position;
import meridian.core.state.State;
import meridian.core.state.Ticket;
import meridian.protocol.sbe.Side;

/**
 * From version 7, keeps an isolated position's own margin apart from the reserve for its orders. A loss then eats only the first, and
 * the second comes back whole, whatever the price has done. The names are those of docs/rules/leverage.md.
 */
final class OwnMargins {
    private final State state;
    private final MarginChoices choices;
    private final Position position;

    // Of the pool in hand.
    private int pool;
    private Instrument book;
    private int chosenBps;

    OwnMargins(State state) {
        this.state = state;
        this.choices = state.choices;
        this.position = new Position(state.positions);
    }

    /** Takes a pool in hand, which may be the blank one. */
    OwnMargins of(int account, Instrument perpetual, int row, int leastRateBps) {
        pool = row;
        book = perpetual;
        chosenBps = leastRateBps;
        position.find(account, perpetual.id());
        return this;
    }

    OwnMargins of(Ticket ticket) {
        return of(ticket.account.id(), ticket.instrument(), ticket.pool(), ticket.chosenBps());
    }

    OwnMargins of(int row) {
        return of(choices.account(row), state.instruments.listed(choices.book(row)), row, choices.chosenBps(row));
    }

    /** What the pool has for its orders, beyond their holds. */
    long forOrders() {
        return money() - choices.own(pool);
    }

    /** The reserve that it would want with one more plain order. */
    long wantedWith(BookSide side, long quantity, long reservedMark) {
        long need = Math.max(need(side, quantity, book.up(reservedMark, quantity)), need(side.opposite(), 0, 0));
        return withLoss(need, choices.own(pool));
    }

    /** What {@link #topUp} would take, if the position had that margin. */
    long lack(long own) {
        return Math.max(0, own + withLoss(need(), own) - money());
    }

    void topUp() {
        choices.moveTo(pool, lack(choices.own(pool)));
        choices.setReserve(pool, wanted());
    }

    /** It needs no price, since the position keeps what it had. */
    void giveBack() {
        if (position.size() == 0) {
            choices.setOwn(pool, 0);
        }
        choices.setReserve(pool, Math.min(wanted(), Math.max(choices.reserve(pool), forOrders())));
        long beyondNeed = Math.max(0, forOrders() - choices.reserve(pool));
        choices.moveTo(pool, position.exposure() == 0 ? -choices.margin(pool) : -beyondNeed);
    }

    /** With which the position meets its initial margin, both where it was entered and at the mark. */
    long fullMargin() {
        return position.size() == 0 ? 0 : Math.max(atEntry(), forInitial());
    }

    private long atEntry() {
        return bpsUp(Math.abs(position.cost()), rateBps(Math.abs(position.size()))) + book.slack();
    }

    /** Sends the closed part's share of the margin on its way back, and moves the opened part's out of the reserve. */
    void afterFill(PoolFill fill) {
        long kept = choices.own(pool) - fill.funding;
        long left = kept + fill.gain;
        long share = Arithmetic.truncate(kept - book.slack(), fill.closed, Math.max(1, fill.sizeBefore));
        long part = fill.closed == fill.sizeBefore ? 0 : kept - share;
        switch (fill.cause) {
            case LIQUIDATION, PAID_BUST -> choices.setOwn(pool, left);
            case BUST -> choices.setOwn(pool, fill.opens ? left : Math.min(left, Math.max(part, forInitial())));
            case ORDER, OPENING_ORDER, IMPOSED -> {
                // What an order has set aside for its own cost pays for that before the fund would.
                long paidFor = money() - (fill.cause == PoolFill.Cause.OPENING_ORDER ? need() : choices.reserve(pool));
                choices.setOwn(pool, fill.closed == 0 ? kept : Math.min(part, Math.max(left, paidFor)));
                if (fill.opens) {
                    open(fill);
                }
            }
        }
    }

    private void open(PoolFill fill) {
        long rateBps = rateBps(Math.abs(position.size()));
        boolean adds = fill.sizeBefore > fill.closed;
        long base =
                choices.own(pool) + (adds ? bpsUp(fill.costBefore, rateBps - rateBps(fill.sizeBefore)) : book.slack());
        long asReserved = base + bpsUp(fill.reservedNotional, rateBps) + fill.heldLoss;
        long forLoss = Math.min(forInitial(), Math.max(asReserved, money() - need()));
        long own = Math.max(base + bpsUp(fill.openedNotional, rateBps), forLoss);
        choices.setOwn(pool, Math.min(choices.margin(pool), own));
        choices.setReserve(pool, Math.max(0, Math.min(choices.reserve(pool), forOrders())));
    }

    /** For the start of version 7. Of its orders' margin, a position that has lost keeps only what it needs to stay healthy. */
    void divide() {
        if (need() == 0) {
            choices.setOwn(pool, choices.margin(pool));
            return;
        }
        long size = Math.abs(position.size());
        long own = Math.max(atEntry(), MarginRates.maintenance(book, size) - position.unrealised(book));
        choices.setOwn(pool, size == 0 ? 0 : Math.min(money(), own));
        choices.setReserve(pool, Math.max(0, forOrders()));
    }

    /**
     * The maintenance margin of its orders that the reserve does not cover, which the position must then answer for. That takes higher
     * rates, or a position that the venue has closed under its orders. No mark changes it.
     */
    long unreserved() {
        long maintenance = Math.max(maintenance(book.side(Side.Buy)), maintenance(book.side(Side.Sell)));
        return Math.max(0, maintenance - choices.reserve(pool));
    }

    private long maintenance(BookSide side) {
        long opening = position.plain(side) - position.opposite(side);
        if (opening <= 0) {
            return 0;
        }
        long rateBps = MarginRates.maintenanceBps(book, position.opposite(side.opposite()) + opening);
        return bpsUp(Arithmetic.ceil(choices.worth(pool, side), opening, position.plain(side)), rateBps);
    }

    private long money() {
        return choices.margin(pool) - choices.holds(pool);
    }

    private long wanted() {
        return withLoss(need(), choices.own(pool));
    }

    /** Below initial margin, a position grows only together with what it lacks. */
    private long withLoss(long need, long own) {
        return need == 0 ? 0 : need + Math.max(0, forInitial() - own);
    }

    private long forInitial() {
        return MarginRates.initial(book, Math.abs(position.size()), chosenBps) - position.unrealised(book);
    }

    private long need() {
        return Math.max(need(book.side(Side.Buy), 0, 0), need(book.side(Side.Sell), 0, 0));
    }

    /** An order is valued where it can fill, which for a sell may be far above the mark. */
    private long need(BookSide side, long moreQuantity, long moreWorth) {
        long plain = position.plain(side) + moreQuantity;
        long opening = plain - position.opposite(side);
        if (opening <= 0) {
            return 0;
        }
        long held = position.opposite(side.opposite());
        long rateBps = rateBps(held + opening);
        long worth = Math.max(choices.worth(pool, side) + moreWorth, book.up(book.referencePrice(), plain));
        long heldWorth = held == 0 ? 0 : Math.max(Math.abs(position.cost()), book.up(book.referencePrice(), held));
        long uplift = bpsUp(heldWorth, rateBps - rateBps(held));
        return bpsUp(Arithmetic.ceil(worth, opening, plain), rateBps) + uplift + 2 * book.slack();
    }

    private long rateBps(long size) {
        return MarginRates.initialBps(book, size, chosenBps);
    }
}
