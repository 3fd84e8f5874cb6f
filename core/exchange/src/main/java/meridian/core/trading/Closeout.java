package meridian.core.trading;

import static meridian.core.state.Arithmetic.BPS;
import static meridian.core.state.Arithmetic.bps;
import static meridian.core.state.Arithmetic.ceil;
import static meridian.core.state.Arithmetic.floor;

import java.util.function.LongUnaryOperator;
import meridian.core.state.Backstops;
import meridian.core.state.Instrument;
import meridian.core.state.Order;
import meridian.core.state.Sides;
import meridian.core.state.State;
import meridian.core.state.Ticket;
import meridian.core.wire.Responses;
import meridian.protocol.ImposedOrders;
import meridian.protocol.sbe.Side;

/** The venue's order for one position of an account in liquidation: its limit, how much it needs, and the penalty. */
final class Closeout {
    final Ticket ticket;
    final LongUnaryOperator wanted = this::wantedAt;

    private final State state;
    private final Responses responses;

    /** The account's other positions, which no fill of this order changes. */
    private final Totals others = new Totals();

    private final Totals totals = new Totals();
    private long room;
    /** What a takeover gives away on each unit, or -1 if the account and the fund cannot pay for one. */
    private long discount;

    private long conceded;
    private boolean tight;

    Closeout(State state, Responses responses) {
        this.responses = responses;
        this.state = state;
        this.ticket = new Ticket(state);
    }

    /** @param exact the figures of the account's positions alone */
    void begin(int account, Instrument perpetual, Totals exact) {
        long size = state.positions.size(account, perpetual.id());
        Side side = Sides.closing(size);
        ticket.impose(
                ImposedOrders.ofLiquidation(state.venue.executions() + 1), account, perpetual, side, 0, Math.abs(size));
        others.copy(exact);
        others.countAlone(perpetual, ticket.position, -1);
        room = room(perpetual, exact);
        conceded = 0;
        ticket.order.setPrice(limitAt(room));
    }

    private long limitAt(long distance) {
        return ticket.instrument()
                .clampPrice(ticket.instrument().referencePrice() + ticket.side().signed(distance));
    }

    void end() {
        responses.liquidationOrderEnded(ticket);
        ticket.order.setOpen(0);
        ticket.finish();
    }

    /** How far from the mark the other side must close, in the account's favour, for the fund to be enough. */
    long concession() {
        return room >= 0 ? 0 : Math.max(0, -room(ticket.instrument(), totals()));
    }

    /** Whether the account and the fund can pay for the position at the mark, but not for any rounding. */
    boolean isTight() {
        return tight;
    }

    boolean mayBeTakenOver() {
        return discount >= 0;
    }

    long takeoverPrice() {
        return limitAt(discount);
    }

    void onDeleveraged(long price, long quantity) {
        conceded += ticket.instrument().up(Math.abs(price - ticket.instrument().referencePrice()), quantity);
    }

    /** What counterparties have given up for it so far. */
    long conceded() {
        return conceded;
    }

    boolean isUrgent() {
        return totals().isUrgent();
    }

    /** It is paid out of what the fills gained over the limit, so that it never leaves the account worse margined. */
    long penalty() {
        Instrument perpetual = ticket.instrument();
        Order order = ticket.order;
        long limit = order.price();
        long gained = order.side() == Side.Sell
                ? order.filledValue() - perpetual.up(limit, order.filled())
                : perpetual.down(limit, order.filled()) - order.filledValue();
        // A concession is rounded up to a whole price, and what that leaves over is not the account's.
        long due = Math.max(Math.min(fee(), gained), state.version.active() >= 6 ? conceded : 0);
        return Math.max(0, Math.min(due, totals().equity()));
    }

    /** Just enough to bring the account a quarter of the way from maintenance to initial margin, if it trades at this price. */
    long wantedAt(long price) {
        return wantedAt(price, 1);
    }

    /** All the way to initial margin, or in a fall the account would be back within a second. */
    long wantedForTakeover() {
        return wantedAt(takeoverPrice(), 4);
    }

    private long wantedAt(long price, int quarters) {
        Instrument perpetual = ticket.instrument();
        Totals now = totals();
        long size = ticket.order.open();
        long missing = target(now.maintenance(), now.initial(), quarters) + fee() - now.equity();
        if (missing <= 0 || size == 0) {
            return 0;
        }
        if (now.equity() < 0 || tight) {
            return size;
        }
        long mark = perpetual.referencePrice();
        long givenBps = ceil(BPS, Sides.signed(ticket.order.side(), price - mark), mark);
        long reliefBps = target(
                        MarginRates.maintenanceBps(perpetual, size),
                        MarginRates.initialBps(perpetual, size, 0),
                        quarters)
                - givenBps
                - perpetual.liquidationFeeBps();
        long freed = bps(perpetual.down(mark, size), Math.max(0, Math.min(BPS, reliefBps)));
        long lot = perpetual.lotSize();
        long quantity = freed <= missing ? size : ceil(ceil(size, missing, freed), 1, lot) * lot;
        // The rates fall at the next tier, which may be enough.
        return Math.min(quantity, size - MarginRates.tier(perpetual, size) * perpetual.tierQuantity());
    }

    /** What the order may give away on each unit, against the mark. It is negative if the fund cannot pay the shortfall. */
    private long room(Instrument perpetual, Totals exact) {
        boolean fromSix = state.version.active() >= 6;
        long equity = equityForRoom(exact.equity());
        long withFund = equity + fundBehindIt();
        long spare = withFund - (fromSix ? perpetual.slack() : 0);
        tight = spare < 0 && withFund >= 0;
        discount = spare < 0 ? -1 : 0;
        if (spare < 0) {
            return tight ? 0 : -unpaidOnAUnit(perpetual, exact, -withFund);
        }
        int listedBps = perpetual.maintenanceMarginBps();
        if (equity < 0) {
            return share(perpetual, exact, Math.min(-equity, spare), listedBps, listedBps / 5);
        }
        long own = Math.max(0, equity - perpetual.slack());
        long rateBps = fromSix ? MarginRates.maintenanceBps(perpetual, ticket.order.open()) : listedBps;
        discount = share(perpetual, exact, own, rateBps, listedBps / 5);
        return share(perpetual, exact, own, rateBps, 2 * listedBps / 5);
    }

    /** The fund can be spent only once. Its own account has had its cap, and gets no more. */
    private long fundBehindIt() {
        boolean isTheFunds = ticket.account.id() == state.backstops.account(Backstops.FUND_ROW);
        long forOthers =
                state.losses.earmarked() - (ticket.isIsolated() ? 0 : state.losses.earmark(ticket.account.id()));
        return isTheFunds && state.version.active() >= 7 ? 0 : Math.max(0, state.venue.insuranceFund() - forOthers);
    }

    /** The positions that have lost share it. From version 6 every rounding is up, since what is left over falls on an empty fund. */
    private long unpaidOnAUnit(Instrument perpetual, Totals exact, long unpaid) {
        long loss = -ticket.position.unrealised(perpetual);
        if (loss <= 0) {
            return 0;
        }
        long shared = Math.min(exact.losses(), unpaid);
        long size = ticket.order.open();
        return state.version.active() >= 6
                ? perpetual.priceCovering(ceil(shared, loss, exact.losses()) + perpetual.slack(), size)
                : Math.min(perpetual.maxPrice(), perpetual.priceOf(floor(shared, loss, exact.losses()), size));
    }

    /** What orders hold is not the account's to give away, but neither is it lost, so nobody else must pay for it. */
    private long equityForRoom(long equity) {
        return equity >= 0 ? equity : Math.min(0, equity + ticket.holds());
    }

    /** Money is shared among the positions as their maintenance margin is, so that closing one leaves the rest no worse off. */
    private static long share(Instrument perpetual, Totals exact, long money, long rateBps, long mostBps) {
        long shareBps = floor(Math.min(money, exact.maintenance()), rateBps, exact.maintenance());
        return bps(perpetual.referencePrice(), Math.min(shareBps, Math.min(mostBps, perpetual.bandBps())));
    }

    private long fee() {
        return bps(ticket.order.filledValue(), ticket.instrument().liquidationFeeBps());
    }

    private Totals totals() {
        totals.copy(others);
        totals.setCash(ticket.cash());
        totals.countAlone(ticket.instrument(), ticket.position, 1);
        return totals;
    }

    private static long target(long maintenance, long initial, int quarters) {
        return ((4 - quarters) * maintenance + quarters * initial) / 4;
    }
}
