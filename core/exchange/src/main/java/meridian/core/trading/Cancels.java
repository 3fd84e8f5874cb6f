package meridian.core.trading;

import java.util.function.Predicate;
import meridian.core.rules.Rules;
import meridian.core.state.Account;
import meridian.core.state.BookSide;
import meridian.core.state.Books;
import meridian.core.state.Instrument;
import meridian.core.state.OpenOrders;
import meridian.core.state.Order;
import meridian.core.state.Pairs;
import meridian.core.state.Position;
import meridian.core.state.Selection;
import meridian.core.state.State;
import meridian.core.state.Tags;
import meridian.core.state.Ticket;
import meridian.core.state.Version;
import meridian.core.store.Table;
import meridian.core.wire.CancelRequest;
import meridian.core.wire.Output;
import meridian.core.wire.Responses;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.RejectReason;

/** Ends orders. */
public final class Cancels {
    private static final Predicate<Order> EVERY_ORDER = order -> true;

    private final OpenOrders openOrders;
    private final Version version;
    private final Pairs pairs;
    private final Books books;
    private final Tags tags;
    private final Risk risk;
    private final VoidOrders voids;
    private final Output output;
    private final Ticket selected;
    private final Selection selection;
    private final FurthestReduceOnly furthest;

    Cancels(State state, Risk risk, Output output) {
        this.openOrders = state.openOrders;
        this.version = state.version;
        this.pairs = state.pairs;
        this.books = state.books;
        this.tags = state.tags;
        this.risk = risk;
        this.voids = new VoidOrders(state);
        this.output = output;
        this.selected = new Ticket(state);
        this.selection = new Selection(state);
        this.furthest = new FurthestReduceOnly(state);
    }

    /** The ticket holds only the sender's session and account so far. */
    public RejectReason onCancel(Ticket ticket, long clientOrderId, CancelRequest request) {
        return ticket.pickUpOwn(request.orderRef()) ? onRequest(ticket, clientOrderId) : RejectReason.UnknownOrder;
    }

    boolean areTakenBy(Instrument book) {
        return book.takesCancels(version);
    }

    /** For an order that has been picked up. */
    RejectReason onRequest(Ticket ticket, long clientOrderId) {
        if (!areTakenBy(ticket.instrument()) && (version.active() < 5 || mayHaveSetThePrice(ticket))) {
            return RejectReason.InstrumentNotOpen;
        }
        cancel(ticket, clientOrderId, CancelReason.Requested);
        return null;
    }

    /** Its partner would go with it. */
    private boolean mayHaveSetThePrice(Ticket ticket) {
        Order order = ticket.order;
        return crosses(ticket.side(), order)
                || (order.has(pairs) && crosses(ticket.side(), selected.order.moveTo(pairs.partnerRow(order))));
    }

    private static boolean crosses(BookSide side, Order order) {
        return !order.isWaiting() && side.crosses(order.price());
    }

    /** Cancels a session's oldest orders on one book, up to a limit, and returns how many. */
    int oldest(Account account, int session, int instrument, long belowId, int limit, CancelReason reason) {
        int count = openOrders.selectOfSession(account, session, instrument, belowId, limit, selection.of(EVERY_ORDER));
        if (count > 0) {
            cancelSelection(reason);
        }
        return count;
    }

    /** Cancels the orders that would have no meaning under those rules. */
    public void unfitFor(Rules rules, Instrument instrument) {
        openOrders.selectIcebergs(instrument, selection.of(order -> !rules.allowsDisplay(order.display())));
        cancelSelection(CancelReason.RulesChanged);
    }

    /** Makes way for an order that is about to be matched. */
    void trim(Ticket incoming) {
        if (incoming.instrument().isPerpetual()) {
            trim(incoming.account, incoming.position, incoming.side(), CancelReason.ReduceOnly);
        }
    }

    /** Reduce-only orders may rest only while all the orders on their side together could do no more than close. */
    void trim(Account account, Position position, BookSide side, CancelReason reason) {
        if (position.reducing(side) > 0 && position.open(side) > position.opposite(side)) {
            if (version.active() >= 5) {
                furthestFirst(account, position, side, reason);
            } else {
                reduceOnly(account, side, reason);
            }
        }
    }

    private void furthestFirst(Account account, Position position, BookSide side, CancelReason reason) {
        // The position's row can go with its last order.
        long excess = position.open(side) - position.opposite(side);
        for (int row; excess > 0 && (row = furthest.of(account, side)) != Table.NONE; ) {
            selected.pickUp(row);
            excess -= selected.order.open();
            cancel(selected, Responses.UNSOLICITED, reason);
        }
    }

    /** For a side on which the account has such orders. */
    void reduceOnly(Account account, BookSide side, CancelReason reason) {
        openOrders.selectReduceOnly(account, side.instrument.id(), selection.of(EVERY_ORDER));
        cancelSelection(reason);
    }

    /** Cancels a resting order that may no longer execute, and returns whether it did. */
    boolean ifVoid(BookSide side, Order order) {
        CancelReason reason = voids.why(side, order);
        if (reason != null) {
            cancel(order.row(), reason);
        }
        return reason != null;
    }

    /** Cancels the other of a pair, and returns whether there was one. */
    boolean partnerOf(Order order) {
        boolean paired = order.has(pairs);
        if (paired) {
            cancel(pairs.part(order), CancelReason.PairedOrder);
        }
        return paired;
    }

    /** Cancels any open order, unasked by its session. */
    void cancel(int row, CancelReason reason) {
        selected.pickUp(row);
        cancel(selected, Responses.UNSOLICITED, reason);
    }

    void cancel(Ticket ticket, long clientOrderId, CancelReason reason) {
        output.responses().cancelled(ticket, clientOrderId, reason);
        end(ticket, reason);
    }

    /** For a quote that its session has not stated again, and so need not be told of. */
    void remove(Ticket quote) {
        end(quote, CancelReason.Requested);
    }

    private void end(Ticket ticket, CancelReason reason) {
        if (ticket.order.tag() != Table.NONE) {
            tags.onCancel(ticket.order);
        }
        if (ticket.order.isResting()) {
            withdraw(ticket, ticket.order.shown());
        }
        if (ticket.order.isWaiting()) {
            ticket.order.setOpen(0);
        } else {
            risk.setOpen(ticket, 0);
        }
        if (ticket.order.hasAttributes() && reason == CancelReason.Requested) {
            partnerOf(ticket.order);
        }
        ticket.finish();
    }

    /** Takes some or all of what an order shows off the book. */
    void withdraw(Ticket ticket, long quantity) {
        long levelQuantity = books.reduce(ticket.side(), ticket.order, quantity);
        output.feed().reduced(ticket.instrument(), ticket.order, quantity, levelQuantity);
    }

    private void cancelSelection(CancelReason reason) {
        for (int left = selection.close(); left > 0; left--) {
            cancel(selection.takeOldest(), reason);
        }
    }
}
