package meridian.core.trading;

import java.util.function.Predicate;
import meridian.core.rules.Rules;
import meridian.core.state.Account;
import meridian.core.state.AttachedOrders;
import meridian.core.state.BookSide;
import meridian.core.state.Books;
import meridian.core.state.Instrument;
import meridian.core.state.OpenOrders;
import meridian.core.state.Order;
import meridian.core.state.Pairs;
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

    final Trimming trimming;

    private final OpenOrders openOrders;
    private final Version version;
    private final Pairs pairs;
    private final AttachedOrders attached;
    private final Order partner;
    private final Books books;
    private final Tags tags;
    private final Risk risk;
    private final VoidOrders voids;
    private final Output output;
    private final Ticket selected;
    private final Selection selection;

    Cancels(State state, Risk risk, Output output) {
        this.openOrders = state.openOrders;
        this.version = state.version;
        this.pairs = state.pairs;
        this.attached = state.attached;
        this.partner = new Order(state.orders);
        this.books = state.books;
        this.tags = state.tags;
        this.risk = risk;
        this.voids = new VoidOrders(state);
        this.output = output;
        this.selected = new Ticket(state);
        this.selection = new Selection(state);
        this.trimming = new Trimming(state, this, output.responses().breach);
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

    /**
     * The same for those of one kind, which are all but a few.
     *
     * @param mostOthers how many may be of another kind
     */
    int oldest(
            Account account,
            int session,
            int instrument,
            long belowId,
            int limit,
            Predicate<Order> kind,
            int mostOthers,
            CancelReason reason) {
        openOrders.selectOfSession(account, session, instrument, belowId, limit + mostOthers, selection.of(kind));
        int count = Math.min(limit, selection.close());
        for (int left = count; left > 0; left--) {
            cancel(selection.takeOldest(), reason);
        }
        selection.discard();
        return count;
    }

    /** Cancels the orders that would have no meaning under those rules. */
    public void unfitFor(Rules rules, Instrument instrument) {
        openOrders.selectIcebergs(instrument, selection.of(order -> !rules.allowsDisplay(order.display())));
        cancelSelection(CancelReason.RulesChanged);
    }

    /** Reduces a resting order, unasked by its session, or cancels it if nothing is to be left. */
    void cutTo(Ticket ticket, long open, CancelReason reason) {
        if (open == 0) {
            cancel(ticket, Responses.UNSOLICITED, reason);
        } else {
            reduceInPlace(ticket, Responses.UNSOLICITED, open);
        }
    }

    void reduceInPlace(Ticket ticket, long clientOrderId, long open) {
        risk.setOpen(ticket, open);
        output.responses().replaced(ticket, clientOrderId, true);
        if (open < ticket.order.shown()) {
            withdraw(ticket, ticket.order.shown() - open);
        }
        ticket.order.save();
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
        if (ticket.order.hasAttributes()) {
            endWhatDependsOn(ticket.order, reason);
        }
        ticket.finish();
    }

    private void endWhatDependsOn(Order order, CancelReason reason) {
        if (reason == CancelReason.Requested && !hasAttachedPartner(order)) {
            partnerOf(order);
        } else if (reason != CancelReason.Requested && order.has(attached) && version.active() >= 7) {
            attached.onTakenAway(order);
        }
    }

    /** Taking a take-profit away must not leave its position without the stop-loss. */
    private boolean hasAttachedPartner(Order order) {
        return order.has(pairs) && partner.moveTo(pairs.partnerRow(order)).has(attached) && partner.isReduceOnly();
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
