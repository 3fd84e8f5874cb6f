package meridian.core.trading;

import static meridian.core.state.OpenOrders.ALL_INSTRUMENTS;

import java.util.function.Predicate;
import meridian.core.rules.Rules;
import meridian.core.state.Account;
import meridian.core.state.Books;
import meridian.core.state.Instrument;
import meridian.core.state.Instruments;
import meridian.core.state.OpenOrders;
import meridian.core.state.Order;
import meridian.core.state.Selection;
import meridian.core.state.Session;
import meridian.core.state.State;
import meridian.core.state.Ticket;
import meridian.core.wire.CancelRequest;
import meridian.core.wire.Output;
import meridian.core.wire.Responses;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.MassCancelDecoder;
import meridian.protocol.sbe.RejectReason;

/** Ends orders, one or many. */
public final class Cancels {
    private final Instruments instruments;
    private final OpenOrders openOrders;
    private final Books books;
    private final Risk risk;
    private final Output output;

    private final Account owner;
    private final Ticket selected;
    private final Selection selection;
    private final Predicate<Order> everyOrder = order -> true;
    private final Predicate<Order> restingReduceOnly = order -> order.isReduceOnly() && order.isResting();
    private final Predicate<Order> fromSession;
    private int selectedSession;

    Cancels(State state, Risk risk, Output output) {
        this.instruments = state.instruments;
        this.openOrders = state.openOrders;
        this.books = state.books;
        this.risk = risk;
        this.output = output;
        this.owner = new Account(state.accounts);
        this.selected = new Ticket(state);
        this.selection = new Selection(state);
        this.fromSession = order -> order.session() == selectedSession;
    }

    /** The ticket holds only the sender's session so far. */
    public RejectReason onCancel(Ticket ticket, long clientOrderId, CancelRequest request) {
        ticket.account.moveTo(ticket.session.account());
        if (!ticket.pickUpOwn(request.orderRef())) {
            return RejectReason.UnknownOrder;
        }
        if (ticket.instrument().status() == InstrumentStatus.Halted) {
            return RejectReason.InstrumentNotOpen;
        }
        cancel(ticket, clientOrderId, CancelReason.Requested);
        return null;
    }

    public RejectReason onMassCancel(Session session, long clientOrderId, MassCancelDecoder request) {
        if (request.instrumentId() != ALL_INSTRUMENTS) {
            Instrument instrument = instruments.find(request.instrumentId());
            if (instrument == null) {
                return RejectReason.UnknownInstrument;
            }
            if (instrument.status() == InstrumentStatus.Halted) {
                return RejectReason.InstrumentNotOpen;
            }
        }
        int count = ofSession(session, request.instrumentId(), CancelReason.MassCancel);
        output.responses().massCancelled(session, clientOrderId, count);
        return null;
    }

    public void ofSession(Session session, CancelReason reason) {
        ofSession(session, ALL_INSTRUMENTS, reason);
    }

    public void ofAccount(int account, CancelReason reason) {
        ofAccount(account, ALL_INSTRUMENTS, reason);
    }

    void ofAccount(int account, int instrument, CancelReason reason) {
        cancelOwned(account, instrument, everyOrder, reason);
    }

    /** Cancels the orders that would have no meaning under those rules. */
    public void unfitFor(Rules rules, Instrument instrument) {
        openOrders.selectIcebergs(instrument, selection.of(order -> !rules.allowsDisplay(order.display())));
        cancelSelection(CancelReason.RulesChanged);
    }

    /** Follows a fill of the ticket's order, which may be finished by now. */
    void trim(Ticket filled) {
        if (Risk.needsTrimming(filled.position)) {
            cancelOwned(filled.account.id(), filled.instrument().id(), restingReduceOnly, CancelReason.ReduceOnly);
        }
    }

    /** Cancels any open order, unasked by its session. */
    void cancel(int row, CancelReason reason) {
        selected.pickUp(row);
        cancel(selected, Responses.UNSOLICITED, reason);
    }

    void cancel(Ticket ticket, long clientOrderId, CancelReason reason) {
        output.responses().cancelled(ticket, clientOrderId, reason);
        if (ticket.order.isResting()) {
            withdraw(ticket, ticket.order.shown());
        }
        discard(ticket);
    }

    /** Takes some or all of what an order shows off the book. */
    void withdraw(Ticket ticket, long quantity) {
        long levelQuantity = books.reduce(ticket.instrument(), ticket.order, quantity);
        output.feed().reduced(ticket.instrument(), ticket.order, quantity, levelQuantity);
    }

    /** Ends an order that is not on the book, without a word. */
    void discard(Ticket ticket) {
        risk.setOpen(ticket, 0);
        ticket.finish();
    }

    private int ofSession(Session session, int instrument, CancelReason reason) {
        selectedSession = session.id();
        return cancelOwned(session.account(), instrument, fromSession, reason);
    }

    private int cancelOwned(int account, int instrument, Predicate<Order> wanted, CancelReason reason) {
        // A session that is no trader's has no account.
        if (owner.find(account)) {
            openOrders.selectOwned(owner, instrument, selection.of(wanted));
        }
        return cancelSelection(reason);
    }

    private int cancelSelection(CancelReason reason) {
        int count = selection.close();
        for (int left = count; left > 0; left--) {
            cancel(selection.takeOldest(), reason);
        }
        return count;
    }
}
