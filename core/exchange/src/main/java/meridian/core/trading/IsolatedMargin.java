package meridian.core.trading;

import java.util.function.Consumer;
import java.util.function.IntConsumer;
import meridian.core.state.Arithmetic;
import meridian.core.state.Instrument;
import meridian.core.state.MarginChoices;
import meridian.core.state.Position;
import meridian.core.state.State;
import meridian.core.state.Ticket;
import meridian.core.store.Numbers;

/** The figures of isolated pools, and the money that they take and give back. A pool has one position, so it needs no estimate. */
public final class IsolatedMargin {
    final OwnMargins own;

    private final IntConsumer giveBack = this::giveBack;
    private final State state;
    private final MarginChoices choices;
    private final Position visited;
    private final OwnMargins forTotals;
    private final Totals totals = new Totals();

    IsolatedMargin(State state) {
        this.state = state;
        this.choices = state.choices;
        this.visited = new Position(state.positions);
        this.own = new OwnMargins(state);
        this.forTotals = new OwnMargins(state);
    }

    /** Whether {@link OwnMargins} applies. Before, a position and its orders shared one margin. */
    boolean keepsOrdersApart() {
        return state.version.active() >= 7;
    }

    /** On which a pool's initial and maintenance margin are charged. */
    public long exposure(Position position) {
        return keepsOrdersApart() ? Math.abs(position.size()) : position.exposure();
    }

    /** For a pool that has had an order. Like all its totals, they are valid until the next call to this class. */
    public Totals exact(int pool) {
        return exact(pool, bookOf(pool), positionOf(pool));
    }

    Totals exact(Ticket ticket) {
        return exact(ticket.pool(), ticket.instrument(), ticket.position);
    }

    /** As {@link Margin#ofPositionsAlone}. */
    Totals ofPositionAlone(int pool) {
        totals.clear();
        totals.setCash(choices.cash(pool));
        totals.countAlone(bookOf(pool), positionOf(pool), 1);
        return totals;
    }

    /** Visits those of the account's isolated pools that have an exposure. The visitor must not work out a margin. */
    public void forEach(int account, Consumer<Totals> visitor) {
        if (choices.hasAny(account)) {
            Numbers rows = state.positions.rowsOf(account);
            state.visits += rows.size;
            for (int index = 0; index < rows.size; index++) {
                visited.moveTo(rows.values[index]);
                int pool = choices.poolOf(account, visited.id());
                if (pool != MarginChoices.CROSS) {
                    visitor.accept(exact(pool, state.instruments.listed(visited.id()), visited));
                }
            }
        }
    }

    /** Before version 7, what the pool has beyond its initial margin, and beyond the margin at which its position was entered. */
    long spare(int pool, Instrument perpetual, Position position, int chosenBps) {
        long size = Math.abs(position.size());
        long rateBps = MarginRates.initialBps(perpetual, size, chosenBps);
        long entry = Arithmetic.bpsUp(Math.abs(position.cost()), rateBps) - MarginRates.at(rateBps, perpetual, size);
        return choices.cash(pool)
                - MarginRates.initial(perpetual, position.exposure(), chosenBps)
                - Math.max(-position.unrealised(perpetual), entry);
    }

    /** What it has for an order that is not closing. */
    long spare(Ticket ticket) {
        return keepsOrdersApart()
                ? own.of(ticket).forOrders()
                : spare(ticket.pool(), ticket.instrument(), ticket.position, ticket.chosenBps());
    }

    /** For an order that has passed risk as one that is not closing, and now counts in its pool. */
    void topUp(Ticket ticket) {
        if (keepsOrdersApart()) {
            own.of(ticket).topUp();
        } else {
            choices.moveTo(ticket.pool(), Math.max(0, ticket.instrument().slack() - spare(ticket)));
        }
    }

    public void afterRecord() {
        choices.stirred.takeEach(giveBack);
    }

    private void giveBack(int pool) {
        Instrument perpetual = bookOf(pool);
        if (keepsOrdersApart()) {
            own.of(pool).giveBack();
        } else if (positionOf(pool).exposure() == 0) {
            choices.moveTo(pool, -choices.margin(pool));
        } else if (perpetual.trustsIndex(state.venue.nowNanos())) {
            choices.moveTo(pool, -Math.max(0, spare(pool, perpetual, visited, choices.chosenBps(pool))));
        }
        choices.announce(pool);
    }

    private Totals exact(int pool, Instrument perpetual, Position position) {
        totals.clear();
        totals.setCash(choices.cash(pool));
        totals.count(perpetual, position, exposure(position), choices.chosenBps(pool));
        totals.require(unreserved(pool, position));
        return totals;
    }

    /** See {@link OwnMargins#unreserved}. */
    public long unreserved(int pool, Position position) {
        boolean hasOrders = (position.buys() | position.sells()) != 0;
        return hasOrders && keepsOrdersApart() ? forTotals.of(pool).unreserved() : 0;
    }

    private Instrument bookOf(int pool) {
        return state.instruments.listed(choices.book(pool));
    }

    private Position positionOf(int pool) {
        return visited.find(choices.account(pool), choices.book(pool));
    }
}
