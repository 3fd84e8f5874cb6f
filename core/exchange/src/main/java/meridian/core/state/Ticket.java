package meridian.core.state;

import static meridian.core.store.Invariant.invariant;

import meridian.core.store.Table;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TriggerKind;
import meridian.protocol.sbe.TriggerSource;

/**
 * An order in hand, with all that stands behind it: its session, its account, and its <i>holding</i>, which is the
 * position that it counts in, or for spot the balance that it holds some of. Each is found and checked once, when it is picked up.
 */
public final class Ticket {
    public final Order order;

    /** The session that hears of the order. */
    public final Session session;

    public final Account account;

    /** Only for a perpetual. */
    public final Position position;

    /** The balance that it holds some of. */
    public final Balance held;

    private final State state;
    private Instrument instrument;
    private BookSide side;
    private int pool;
    private int chosenBps;

    public Ticket(State state) {
        this.state = state;
        order = new Order(state.orders);
        session = new Session(state.sessions);
        account = new Account(state.accounts);
        position = new Position(state.positions);
        held = new Balance(state.balances);
    }

    public Instrument instrument() {
        return instrument;
    }

    public BookSide side() {
        return side;
    }

    /** See {@link MarginChoices}. */
    public int pool() {
        return pool;
    }

    public boolean isIsolated() {
        return pool != MarginChoices.CROSS;
    }

    /** The least rate of initial margin that the account has chosen on this book, or 0. */
    public int chosenBps() {
        return chosenBps;
    }

    /** What its pool has of the asset that the order holds, less holds. */
    public long cash() {
        return isIsolated() ? state.choices.cash(pool) : held.unheld();
    }

    /** What its pool's orders hold of the margin asset. */
    public long holds() {
        if (!isIsolated()) {
            return held.holds() - state.choices.allMargins(account);
        }
        return state.version.active() >= 7 ? state.choices.own(pool) - cash() : state.choices.holds(pool);
    }

    /** For a change in the open quantity of a trader's order in an isolated pool. */
    public void countWorth(long openBefore, long open) {
        if (!order.isReduceOnly()) {
            long price = order.reservedMark();
            state.choices.addWorth(pool, side, instrument.up(price, open) - instrument.up(price, openBefore));
        }
    }

    public void hold(long change) {
        long holds = isIsolated() ? state.choices.hold(pool, change) : held.hold(change);
        invariant(holds >= 0 || (!isIsolated() && holds() >= 0), "we release only what we held");
    }

    /** For an isolated order that is about to hold something. */
    public void makePool() {
        pool = state.choices.make(account.id(), instrument.id());
    }

    void countInPool(int orders) {
        if (isIsolated()) {
            state.choices.countOrders(account.id(), orders);
        }
    }

    /** Picks up any open order. */
    public void pickUp(int row) {
        order.pickUp(row);
        pickUpOwner(sideOfOrder());
    }

    /** Picks up the order with the highest priority on a side that has one, and whose instrument has been checked. */
    public void pickUpFirst(BookSide resting) {
        order.pickUp(state.books.first(resting));
        pickUpOwner(resting);
    }

    /** With the session and account in hand, picks up the order that the session calls so, if it is open. */
    public boolean pickUpOwn(long orderRef) {
        if (!state.openOrders.find(account, session.id(), orderRef, order)) {
            return false;
        }
        prepareForOrder(sideOfOrder());
        return true;
    }

    /** With the account in hand, finds an order's holding, which reads as 0 if there is none yet. */
    public void prepare(BookSide side) {
        prepare(side, state.balances.holdingOf(account, side));
    }

    private void prepareForOrder(BookSide side) {
        int row = order.holding();
        boolean isRight = side.instrument.isPerpetual()
                ? position.isAt(row, account.id(), side.instrument.id())
                : held.isAt(row, account.id(), side.heldAsset());
        prepare(side, isRight ? row : state.balances.holdingOf(account, side));
    }

    private void prepare(BookSide side, int holding) {
        this.side = side;
        this.instrument = side.instrument;
        pool = MarginChoices.CROSS;
        chosenBps = 0;
        if (account.choosesMargin() && instrument.isPerpetual()) {
            findChoice();
        }
        if (instrument.isPerpetual()) {
            position.pickUp(holding, account.id(), instrument.id());
            held.findMargin(account.id());
        } else {
            held.pickUp(holding, account.id(), side.heldAsset());
        }
        state.balances.noteOrder(account, side, holding);
    }

    private void findChoice() {
        int row = state.choices.rowOf(account.id(), instrument.id());
        pool = state.choices.poolOfRow(account.id(), row);
        chosenBps = state.choices.chosenBps(row);
    }

    /** Makes the order that was {@link #prepare}d, with nothing open yet. */
    public void create(long price) {
        create(state.venue.sequence(), price);
    }

    /** The same with an ID that is not just the record's number. */
    public void create(long orderId, long price) {
        order.create(orderId, account.id(), instrument.id(), side.sells(), price);
        addHolding();
    }

    /** The same for an order that needs no holding yet. */
    public void createWaiting(long price) {
        order.create(state.venue.sequence(), account.id(), instrument.id(), side.sells(), price);
    }

    /** Makes an incoming order of a waiting one. */
    public void endWait() {
        addHolding();
        TriggerKind kind = state.stops.kind(order);
        state.stops.endWait(order);
        state.releasedStops.add(order, kind);
        state.openOrders.addIfReducing(this);
    }

    /** Undoes that, for an order that holds nothing any more and is to go on with that quantity in another turn. */
    public void waitAgain(long quantity, TriggerKind kind, TriggerSource source, long trigger) {
        state.openOrders.removeIfReducing(this);
        state.releasedStops.remove(order);
        order.setReservedMark(0);
        state.stops.addUnfinished(order, quantity, kind, source, trigger);
        removeHoldingIfEmpty();
    }

    /** Makes an order of the venue's own for an account, which reserves nothing. The account's main session hears of it. Before version 5 it takes the record's number for its ID. */
    public void impose(long orderId, int accountId, Instrument perpetual, Side side, long price, long quantity) {
        session.moveTo(state.listeners.mainSession(account.moveTo(accountId)));
        prepare(perpetual.side(side));
        create(state.version.active() >= 5 ? orderId : state.venue.sequence(), price);
        order.setOpen(quantity);
    }

    /** Credits the asset that the order holds some of, and returns the new balance. */
    public long creditHeld(long amount) {
        if (isIsolated()) {
            state.choices.moveTo(pool, amount);
        }
        return state.balances.credit(held, amount);
    }

    /** Credits the asset that a spot order is exchanged for, and returns the new balance. */
    public long creditReceived(long amount) {
        return state.balances.creditHeld(account, side.opposite(), amount);
    }

    /** Removes an order that has nothing open, and its position if that leaves it flat. */
    public void finish() {
        if (order.tag() != Table.NONE) {
            state.tags.end(order);
        }
        if (order.hasRow()) {
            state.openOrders.remove(this);
        }
        if (order.hasAttributes()) {
            state.orderAttributes.onFinished(order);
        }
        if (order.hasRow()) {
            order.remove();
        }
        removeHoldingIfEmpty();
    }

    private void removeHoldingIfEmpty() {
        if (instrument.isPerpetual()) {
            position.removeIfFlat(account, side);
        } else {
            held.removeIfEmpty(account);
            if (state.touched.isFollowed()) {
                state.touched.addIf(Balances.oneIfZero(account.openOrders()), account.id(), 0, 0);
            }
        }
    }

    /** Picks up an order from a snapshot, which leaves out a holding that is blank. */
    void restore(int row) {
        order.pickUp(row);
        invariant(account.find(order.account()), "an order has an account");
        prepare(sideOfOrder());
        if (!order.isWaiting()) {
            addHolding();
            if (isIsolated()) {
                countWorth(0, order.open());
            }
        }
    }

    private BookSide sideOfOrder() {
        return state.instruments.listed(order.instrument()).side(order.sells());
    }

    private void addHolding() {
        held.addIfAbsent(account, side.heldAsset());
        if (instrument.isPerpetual()) {
            position.addIfAbsent(account, side);
        }
        order.setHolding(instrument.isPerpetual() ? position.row() : held.row());
    }

    private void pickUpOwner(BookSide side) {
        session.moveTo(order.session());
        account.moveTo(order.account());
        prepareForOrder(side);
    }
}
