package meridian.core.trading;

import static meridian.core.state.Arithmetic.bps;

import meridian.core.state.Account;
import meridian.core.state.Assets;
import meridian.core.state.Books;
import meridian.core.state.Instrument;
import meridian.core.state.Order;
import meridian.core.state.Position;
import meridian.core.state.RiskWatch;
import meridian.core.state.Sides;
import meridian.core.state.State;
import meridian.core.state.Storage;
import meridian.core.state.Ticket;
import meridian.core.state.Venue;
import meridian.protocol.sbe.DiskLevel;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.Side;

/**
 * Whether an account may take on an order, and what it sets aside while the order is open. That is all that the order can
 * cost, so no fill has to ask the account again. docs/solvency.md has the argument.
 */
final class Risk {
    private final Venue venue;
    private final Books books;
    private final Storage storage;
    private final Margin margin;
    private final RiskWatch riskWatch;

    Risk(State state, Margin margin) {
        this.venue = state.venue;
        this.books = state.books;
        this.storage = state.storage;
        this.margin = margin;
        this.riskWatch = state.riskWatch;
    }

    /** Judges these terms by the ticket's account and holding. Returns null if they pass. */
    RejectReason check(Ticket ticket, Side side, long price, long quantity, boolean reduceOnly, boolean mayRest) {
        Instrument instrument = ticket.instrument();
        DiskLevel disks = storage.diskLevel();
        if (disks == DiskLevel.Full) {
            return RejectReason.DisksFull;
        }
        if (disks == DiskLevel.Low && !(instrument.isPerpetual() && isClosing(ticket.position, side, quantity))) {
            return RejectReason.DisksLow;
        }
        long hold = hold(instrument, side, price, reservedMark(ticket, side, price, mayRest), quantity);
        if (!instrument.isPerpetual()) {
            if (instrument.heldAsset(side) == Assets.MARGIN_ASSET && margin.isUnpriced(ticket.account.id())) {
                return RejectReason.StaleIndex;
            }
            long needed = hold + (side == Side.Buy ? instrument.slack() : 0);
            boolean funded = margin.hasFree(ticket.account, instrument.heldAsset(side), ticket.held.unheld(), needed);
            return funded ? null : RejectReason.InsufficientFunds;
        }
        Position position = ticket.position;
        if (reduceOnly && quantity + (mayRest ? position.open(side) : 0) > position.opposite(side)) {
            return RejectReason.WouldNotReduce;
        }
        return isClosing(position, side, quantity)
                ? checkClosing(ticket, quantity, hold, mayRest)
                : checkOpening(ticket, side, price, quantity, hold);
    }

    /** Spot sells need no margin, so it could otherwise put orders back as fast as its liquidation cancels them. */
    boolean mayRestAnother(Account account) {
        return account.openOrders() < MassCancels.ORDERS_PER_RECORD || margin.isHealthy(account);
    }

    /** Whether the order only closes, even if the account's others on that side fill first. Reduce-only ones give way. */
    static boolean isClosing(Position position, Side side, long quantity) {
        return quantity > 0 && quantity <= position.opposite(side) - (position.open(side) - position.reducing(side));
    }

    /** Whether the mark has moved so far against a resting order that neither its hold nor its margin covers the loss. */
    static boolean hasLapsed(Instrument instrument, Order order) {
        long mark = instrument.referencePrice();
        return instrument.isPerpetual()
                && Sides.signed(order.side(), order.reservedMark() - mark) > instrument.lapseDistance();
    }

    /** Opens an order that has its price and nothing open, at the present mark. */
    void reserve(Ticket ticket, long quantity) {
        Order order = ticket.order;
        if (ticket.instrument().isPerpetual()) {
            order.setReservedMark(
                    reservedMark(ticket, order.side(), order.price(), Matching.mayRest(order.timeInForce())));
        }
        setOpen(ticket, quantity);
    }

    /** The only way in which a trader's open quantity changes, so that holds and exposure always follow it. */
    void setOpen(Ticket ticket, long quantity) {
        Instrument instrument = ticket.instrument();
        Order order = ticket.order;
        Side side = order.side();
        long before = order.open();
        order.setOpen(quantity);
        if (order.isImposed()) {
            return;
        }

        ticket.held.hold(hold(instrument, side, order.price(), order.reservedMark(), quantity)
                - hold(instrument, side, order.price(), order.reservedMark(), before));
        if (instrument.isPerpetual()) {
            margin.addOpen(ticket, side, quantity - before, order.isReduceOnly());
        }
    }

    private RejectReason checkOpening(Ticket ticket, Side side, long price, long quantity, long hold) {
        Instrument perpetual = ticket.instrument();
        if (!perpetual.trustsIndex(venue.nowNanos()) || margin.isUnpriced(ticket.account.id())) {
            return RejectReason.StaleIndex;
        }
        if (!perpetual.hasQuorum(venue.nowNanos())) {
            return RejectReason.NoPriceQuorum;
        }
        if (!riskWatch.isCurrent()) {
            return RejectReason.NoRiskReplica;
        }
        long exposure = ticket.position.exposure(side) + quantity;
        if (exposure > perpetual.maxQuantity()) {
            return RejectReason.PositionLimit;
        }
        if (perpetual.openInterest() + quantity > perpetual.maxOpenInterest()
                && books.crosses(perpetual, side, price)) {
            return RejectReason.OpenInterestLimit;
        }
        long before = ticket.position.exposure();
        long moreMargin = exposure <= before
                ? 0
                : MarginRates.initial(perpetual, exposure) - MarginRates.initial(perpetual, before);
        return margin.meetsInitial(ticket.account, hold + perpetual.slack() + moreMargin)
                ? null
                : RejectReason.InsufficientMargin;
    }

    /** Below initial margin, or when nobody knows the equity, an order may cost no more than the maintenance margin that it frees. */
    private RejectReason checkClosing(Ticket ticket, long quantity, long hold, boolean mayRest) {
        Instrument perpetual = ticket.instrument();
        boolean affordable =
                !margin.isUnpriced(ticket.account.id()) && margin.meetsInitial(ticket.account, hold + perpetual.slack())
                        || hold <= MarginRates.at(perpetual.maintenanceMarginBps(), perpetual, quantity)
                                && margin.meetsMaintenance(ticket.account, mayRest ? hold : 0);
        return affordable ? null : RejectReason.InsufficientMargin;
    }

    private static long reservedMark(Ticket ticket, Side side, long price, boolean mayRest) {
        long mark = ticket.instrument().referencePrice();
        long reserved = Sides.pick(side, Math.min(price, mark), Math.max(price, mark));
        long firmness = mayRest ? bps(reserved, ticket.session.firmBps()) : 0;
        return ticket.instrument().clampPrice(reserved - Sides.signed(side, firmness));
    }

    private static long hold(Instrument instrument, Side side, long price, long reservedMark, long quantity) {
        if (!instrument.isPerpetual() && side == Side.Sell) {
            return instrument.baseAtoms(quantity);
        }
        long notional = instrument.up(price, quantity);
        long cost = instrument.isPerpetual() ? instrument.up(Math.abs(price - reservedMark), quantity) : notional;
        return cost + bps(notional, instrument.takerFeeBps());
    }
}
