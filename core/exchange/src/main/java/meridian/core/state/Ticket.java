package meridian.core.state;

import static meridian.core.store.Invariant.invariant;

import meridian.protocol.sbe.Side;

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

    /** Picks up any open order. */
    public void pickUp(int row) {
        order.pickUp(row);
        pickUpOwner(state.instruments.listed(order.instrument()));
    }

    /** Picks up an open order on a book that has been checked. */
    public void pickUp(Instrument instrument, int row) {
        order.pickUp(row);
        pickUpOwner(instrument);
    }

    /** With the session and account in hand, picks up the order that the session calls so, if it is open. */
    public boolean pickUpOwn(long orderRef) {
        if (!state.openOrders.find(account, session.id(), orderRef, order)) {
            return false;
        }
        prepare(state.instruments.listed(order.instrument()), order.side());
        return true;
    }

    /** With the account in hand, finds an order's holding, which reads as 0 if there is none yet. */
    public void prepare(Instrument instrument, Side side) {
        this.instrument = instrument;
        if (instrument.isPerpetual()) {
            position.find(account, instrument.id());
        }
        held.find(account.id(), instrument.heldAsset(side));
        state.balances.noteChange(account.id(), instrument.isPerpetual() ? instrument.id() : 0);
    }

    /** Makes the order that was {@link #prepare}d, with nothing open yet. */
    public void create(Side side, long price) {
        addHolding(side);
        order.create(state.venue.sequence(), account.id(), instrument.id(), side, price);
    }

    /** Makes an order of the venue's own for an account, which reserves nothing. The account's main session hears of it. */
    public void impose(int accountId, Instrument perpetual, Side side, long price, long quantity) {
        session.moveTo(state.listeners.mainSession(account.moveTo(accountId)));
        prepare(perpetual, side);
        create(side, price);
        order.setOpen(quantity);
    }

    /** Returns the account's new balance. */
    public long credit(int asset, long amount) {
        return held.id() == asset ? state.balances.credit(held, amount) : state.balances.credit(account, asset, amount);
    }

    /** Removes an order that has nothing open, and its position if that leaves it flat. */
    public void finish() {
        if (order.hasRow()) {
            state.openOrders.remove(this);
            order.remove();
        }
        if (instrument.isPerpetual()) {
            position.removeIfFlat(account);
        } else {
            held.removeIfEmpty(account);
        }
    }

    /** Picks up an order from a snapshot, which leaves out a holding that is blank. */
    void restore(int row) {
        order.pickUp(row);
        invariant(account.find(order.account()), "an order has an account");
        prepare(state.instruments.listed(order.instrument()), order.side());
        addHolding(order.side());
    }

    private void addHolding(Side side) {
        held.addIfAbsent(account, instrument.heldAsset(side));
        if (instrument.isPerpetual()) {
            position.addIfAbsent(account, instrument.id());
        }
    }

    private void pickUpOwner(Instrument instrument) {
        session.moveTo(order.session());
        account.moveTo(order.account());
        prepare(instrument, order.side());
    }
}
