package meridian.core.trading;

import static meridian.core.store.Table.NONE;

import java.util.function.IntPredicate;
import meridian.core.rules.Rules;
import meridian.core.state.Accounts;
import meridian.core.state.Books;
import meridian.core.state.Instrument;
import meridian.core.state.Instruments;
import meridian.core.state.OpenOrders;
import meridian.core.state.Orders;
import meridian.core.state.Selection;
import meridian.core.state.Sessions;
import meridian.core.state.State;
import meridian.core.wire.Output;
import meridian.core.wire.Responses;
import meridian.protocol.sbe.CancelOrderDecoder;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.MassCancelDecoder;
import meridian.protocol.sbe.RejectReason;

/** Ends orders, one or many. */
public final class Cancels {
    private static final int ALL_INSTRUMENTS = 0;

    private final Accounts accounts;
    private final Sessions sessions;
    private final Instruments instruments;
    private final Orders orders;
    private final OpenOrders openOrders;
    private final Books books;
    private final Risk risk;
    private final Output output;
    private final Selection selection = new Selection();

    private final IntPredicate everyOrder = order -> true;
    private final IntPredicate fromSession;
    private final IntPredicate restingReduceOnly;
    private int selectedSession;

    Cancels(State state, Risk risk, Output output) {
        this.accounts = state.accounts;
        this.sessions = state.sessions;
        this.instruments = state.instruments;
        this.orders = state.orders;
        this.openOrders = state.openOrders;
        this.books = state.books;
        this.risk = risk;
        this.output = output;
        this.fromSession = order -> orders.session(order) == selectedSession;
        this.restingReduceOnly = order -> orders.isReduceOnly(order) && orders.isResting(order);
    }

    public RejectReason onCancel(int session, long clientOrderId, CancelOrderDecoder request) {
        int order = openOrders.find(session, request.orderRef());
        if (order == NONE) {
            return RejectReason.UnknownOrder;
        }
        Instrument instrument = instruments.listed(orders.instrument(order));
        if (instrument.status() == InstrumentStatus.Halted) {
            return RejectReason.InstrumentNotOpen;
        }
        cancel(instrument, order, clientOrderId, CancelReason.Requested);
        return null;
    }

    public RejectReason onMassCancel(int session, long clientOrderId, MassCancelDecoder request) {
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

    public void ofSession(int session, CancelReason reason) {
        ofSession(session, ALL_INSTRUMENTS, reason);
    }

    public void ofAccount(int account, CancelReason reason) {
        ofAccount(account, ALL_INSTRUMENTS, reason);
    }

    void ofAccount(int account, int instrument, CancelReason reason) {
        openOrders.selectOwned(account, instrument, selection.of(everyOrder));
        cancelSelection(reason);
    }

    /** Cancels the orders that would have no meaning under those rules. */
    public void unfitFor(Rules rules, Instrument instrument) {
        openOrders.selectIcebergs(instrument, selection.of(order -> !rules.allowsDisplay(orders.display(order))));
        cancelSelection(CancelReason.RulesChanged);
    }

    void trim(int account, Instrument perpetual) {
        if (risk.needsTrimming(account, perpetual)) {
            openOrders.selectOwned(account, perpetual.id(), selection.of(restingReduceOnly));
            cancelSelection(CancelReason.ReduceOnly);
        }
    }

    void cancel(Instrument instrument, int order, long clientOrderId, CancelReason reason) {
        output.responses().cancelled(order, clientOrderId, reason);
        if (orders.isResting(order)) {
            withdraw(instrument, order, orders.shown(order));
        }
        discard(instrument, order);
    }

    /** Takes some or all of what an order shows off the book. */
    void withdraw(Instrument instrument, int order, long quantity) {
        output.feed().reduced(instrument, order, quantity, books.reduce(instrument, order, quantity));
    }

    /** Ends an order that is not on the book, without a word. */
    void discard(Instrument instrument, int order) {
        accounts.check(orders.account(order));
        risk.setOpen(instrument, order, 0);
        orders.remove(order);
    }

    private int ofSession(int session, int instrument, CancelReason reason) {
        selectedSession = session;
        openOrders.selectOwned(sessions.account(session), instrument, selection.of(fromSession));
        return cancelSelection(reason);
    }

    private int cancelSelection(CancelReason reason) {
        int count = selection.size();
        for (int left = count; left > 0; left--) {
            int order = selection.takeOldest();
            cancel(instruments.listed(orders.instrument(order)), order, Responses.UNSOLICITED, reason);
        }
        return count;
    }
}
