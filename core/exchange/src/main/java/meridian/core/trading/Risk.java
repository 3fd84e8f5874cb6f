package meridian.core.trading;

import static meridian.core.state.Arithmetic.bps;
import static meridian.core.store.Table.NONE;

import meridian.core.state.Account;
import meridian.core.state.Assets;
import meridian.core.state.Backstops;
import meridian.core.state.BookSide;
import meridian.core.state.Instrument;
import meridian.core.state.MarginChoices;
import meridian.core.state.Order;
import meridian.core.state.Position;
import meridian.core.state.RiskWatch;
import meridian.core.state.State;
import meridian.core.state.Storage;
import meridian.core.state.Ticket;
import meridian.core.state.Venue;
import meridian.core.state.Version;
import meridian.core.wire.Breach;
import meridian.protocol.sbe.DiskLevel;
import meridian.protocol.sbe.RejectReason;

/**
 * Whether an account may take on an order, and what it sets aside while the order is open. That is all that the order can
 * cost, so no fill has to ask the account again. docs/solvency.md has the argument.
 */
final class Risk {
    final ClosingBudgets closes;

    private final Venue venue;
    private final Version version;
    private final Backstops backstops;
    private final Storage storage;
    private final Margin margin;
    private final MarginChoices choices;
    private final RiskWatch riskWatch;
    private final Breach breach;

    Risk(State state, Margin margin, Breach breach) {
        this.breach = breach;
        this.venue = state.venue;
        this.version = state.version;
        this.backstops = state.backstops;
        this.closes = new ClosingBudgets(state, margin);
        this.storage = state.storage;
        this.margin = margin;
        this.choices = state.choices;
        this.riskWatch = state.riskWatch;
    }

    /** Judges these terms by the ticket's account and holding. Returns null if they pass. */
    RejectReason check(Ticket ticket, long price, long quantity, long hold, boolean reduceOnly, boolean mayRest) {
        BookSide side = ticket.side();
        Position position = ticket.position;
        boolean perpetual = side.instrument.isPerpetual();
        RejectReason refusal = checkDisks(ticket, quantity);
        if (refusal != null) {
            return refusal;
        }
        if (!perpetual) {
            return checkFunds(ticket, hold + (1 - side.sells()) * side.instrument.slack());
        }
        if (reduceOnly && quantity + (mayRest ? position.open(side) : 0) > position.opposite(side)) {
            return breach.of(
                    RejectReason.WouldNotReduce,
                    position.opposite(side) - (mayRest ? position.open(side) : 0),
                    quantity);
        }
        return isClosing(position, side, quantity)
                ? checkClosing(ticket, quantity, hold, mayRest)
                : checkOpening(ticket, price, quantity, hold, reduceOnly, mayRest);
    }

    /** The most aggressive price within the band at which an order on a perpetual that may not rest has the margin. It never asks the book. */
    long widestPrice(Ticket ticket, long quantity, boolean reduceOnly) {
        Instrument perpetual = ticket.instrument();
        BookSide side = ticket.side();
        long edge = side.bandEdge();
        if (quantity <= 0 || quantity > perpetual.maxQuantity()) {
            return edge;
        }
        boolean closing = isClosing(ticket.position, side, quantity);
        long besidesHold = closing ? perpetual.slack() : marginToOpen(ticket, quantity, perpetual.referencePrice());
        // The estimate of margin answers this without a visit to the positions.
        long cost = lossAtEdge(side, quantity) + highestFee(side, quantity) + besidesHold;
        if (closing ? closes.isAmple(ticket, cost) : margin.mayOpen(ticket, cost, reduceOnly)) {
            return edge;
        }
        long budget = closing ? closes.of(ticket, quantity) : margin.forOpening(ticket, reduceOnly) - besidesHold;
        return priceWithin(budget, side, quantity);
    }

    static long priceWithin(long budget, BookSide side, long quantity) {
        long forLoss = Math.max(0, budget - highestFee(side, quantity));
        return lossAtEdge(side, quantity) <= forLoss
                ? side.bandEdge()
                : side.edgeAt(side.instrument.priceOf(forLoss, quantity));
    }

    private static long lossAtEdge(BookSide side, long quantity) {
        return side.instrument.up(Math.abs(side.bandEdge() - side.instrument.referencePrice()), quantity);
    }

    private static long highestFee(BookSide side, long quantity) {
        Instrument book = side.instrument;
        return bps(book.up(Math.max(book.referencePrice(), side.bandEdge()), quantity), book.takerFeeBps());
    }

    /** What an order that is not closing costs besides its hold. */
    private long marginToOpen(Ticket ticket, long quantity, long reservedMark) {
        if (ticket.isIsolated() && margin.isolated.keepsOrdersApart()) {
            return margin.isolated.own.of(ticket).wantedWith(ticket.side(), quantity, reservedMark);
        }
        long before = ticket.position.exposure();
        long after = Math.max(ticket.position.exposure(ticket.side()) + quantity, before);
        return ticket.instrument().slack()
                + MarginRates.moreInitial(ticket.instrument(), before, after, ticket.chosenBps());
    }

    RejectReason checkDisks(Ticket ticket, long quantity) {
        if (storage.disksAreAmple()) {
            return null;
        }
        if (storage.diskLevel() == DiskLevel.Full) {
            return RejectReason.DisksFull;
        }
        boolean closing = ticket.instrument().isPerpetual() && isClosing(ticket.position, ticket.side(), quantity);
        return closing ? null : RejectReason.DisksLow;
    }

    /** Spot sells need no margin, so it could otherwise put orders back as fast as its liquidation cancels them. */
    boolean mayRestAnother(Account account) {
        return account.openOrders() < MassCancels.ORDERS_PER_RECORD || margin.isHealthy(account);
    }

    /** Whether the order only closes, even if the account's others on that side fill first. Reduce-only ones give way. */
    static boolean isClosing(Position position, BookSide side, long quantity) {
        return quantity > 0 && quantity <= position.opposite(side) - position.plain(side);
    }

    /** Whether the mark has moved so far against a resting order that neither its hold nor its margin covers the loss. */
    static boolean hasLapsed(BookSide side, Order order) {
        return side.signed(order.reservedMark() - side.instrument.referencePrice()) > side.instrument.lapseDistance();
    }

    /** The worst mark against which an order's loss would be held. Is 0 for spot. */
    static long reservedMark(Ticket ticket, long price, boolean mayRest) {
        BookSide side = ticket.side();
        if (!side.instrument.isPerpetual()) {
            return 0;
        }
        long reserved = side.signed(Math.min(side.signed(price), side.signed(side.instrument.referencePrice())));
        long firmness = bps(reserved, mayRest ? ticket.session.firmBps() : 0);
        return side.instrument.clampPrice(reserved - side.signed(firmness));
    }

    /** What an order sets aside. With no reserved mark, a spot buy's loss is its whole notional. */
    static long hold(BookSide side, long price, long reservedMark, long quantity) {
        return hold(side, price, reservedMark, quantity, side.instrument.takerFeeBps());
    }

    private static long hold(BookSide side, long price, long reservedMark, long quantity, int feeBps) {
        Instrument instrument = side.instrument;
        long loss = instrument.up(Math.abs(price - reservedMark), quantity);
        long cost = loss + bps(instrument.up(price, quantity), feeBps);
        long sellsSpot = side.sells() & ~instrument.perpetualBit();
        return cost + sellsSpot * (instrument.baseAtoms(quantity) - cost);
    }

    /** Opens an order that has its price and nothing open, on the terms that were checked. */
    void reserve(Ticket ticket, long quantity, long reservedMark, long hold) {
        ticket.order.setReservedMark(reservedMark);
        ticket.order.holdPresentFee(ticket.instrument());
        ticket.order.setOpen(quantity);
        if (ticket.isIsolated()) {
            reserveInIsolation(ticket, quantity, hold);
            return;
        }
        ticket.hold(hold);
        if (ticket.instrument().isPerpetual()) {
            margin.addOpen(ticket, quantity);
        }
    }

    private void reserveInIsolation(Ticket ticket, long quantity, long hold) {
        boolean closing = isClosing(ticket.position, ticket.side(), quantity);
        ticket.makePool();
        ticket.countWorth(0, quantity);
        ticket.hold(hold);
        margin.addOpen(ticket, quantity);
        if (!closing && !ticket.order.isReduceOnly()) {
            margin.isolated.topUp(ticket);
        }
        choices.stirred.add(ticket.pool());
    }

    /** Changes a trader's open quantity, so that its hold and the exposure follow. */
    void setOpen(Ticket ticket, long quantity) {
        long change = quantity - ticket.order.open();
        release(ticket, quantity);
        if (ticket.instrument().isPerpetual()) {
            margin.addOpen(ticket, change);
        }
        if (ticket.isIsolated()) {
            choices.stirred.add(ticket.pool(), -change);
        }
    }

    /** The same for a fill, which sees to the exposure itself. The venue's own orders hold nothing. */
    static void release(Ticket ticket, long open) {
        Order order = ticket.order;
        if (!order.isImposed()) {
            BookSide side = ticket.side();
            int feeBps = order.heldFeeBps(side.instrument);
            long before = hold(side, order.price(), order.reservedMark(), order.open(), feeBps);
            ticket.hold((open == 0 ? 0 : hold(side, order.price(), order.reservedMark(), open, feeBps)) - before);
            if (ticket.isIsolated()) {
                ticket.countWorth(order.open(), open);
            }
        }
        order.setOpen(open);
    }

    private RejectReason checkFunds(Ticket ticket, long needed) {
        int asset = ticket.side().heldAsset();
        if (asset == Assets.MARGIN_ASSET && margin.isUnpriced(ticket.account.id())) {
            return RejectReason.StaleIndex;
        }
        return margin.hasFree(ticket.account, asset, ticket.held.unheld(), needed)
                ? null
                : breach.of(RejectReason.InsufficientFunds, margin.free(ticket.account, asset), needed);
    }

    private RejectReason checkOpening(
            Ticket ticket, long price, long quantity, long hold, boolean reduceOnly, boolean mayRest) {
        Instrument perpetual = ticket.instrument();
        if (ticket.account.id() == backstops.account(Backstops.FUND_ROW) && version.active() >= 7) {
            return RejectReason.NotPermitted; // Its cap holds only for positions that it has paid for in full.
        }
        if (!perpetual.trustsIndex(venue.nowNanos()) || margin.isUnpriced(ticket.account.id())) {
            return RejectReason.StaleIndex;
        }
        if (!perpetual.isFedSafely(venue.nowNanos())) {
            return RejectReason.NoPriceQuorum;
        }
        if (!riskWatch.isCurrent()) {
            return RejectReason.NoRiskReplica;
        }
        long exposure = ticket.position.exposure(ticket.side()) + quantity;
        long most = choices.mostExposure(ticket.account, perpetual);
        if (exposure > most) {
            return breach.of(RejectReason.PositionLimit, most, exposure);
        }
        if (perpetual.openInterest() + quantity > perpetual.maxOpenInterest()
                && ticket.side().crosses(price)) {
            return breach.of(
                    RejectReason.OpenInterestLimit, perpetual.maxOpenInterest(), perpetual.openInterest() + quantity);
        }
        if (ticket.pool() == NONE && !choices.fits(ticket.account.id(), perpetual.id())) {
            return RejectReason.VenueFull;
        }
        long reservedMark = ticket.isIsolated() ? reservedMark(ticket, price, mayRest) : 0;
        long cost = hold + marginToOpen(ticket, quantity, reservedMark);
        return margin.mayOpen(ticket, cost, reduceOnly)
                ? null
                : breach.of(RejectReason.InsufficientMargin, margin.forOpening(ticket, reduceOnly), cost);
    }

    private RejectReason checkClosing(Ticket ticket, long quantity, long hold, boolean mayRest) {
        return closes.affords(ticket, quantity, hold, mayRest)
                ? null
                : breach.of(
                        RejectReason.InsufficientMargin,
                        closes.aboveInitial(ticket),
                        hold + ticket.instrument().slack());
    }
}
