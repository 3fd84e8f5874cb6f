package meridian.core.trading;

import java.util.Arrays;
import meridian.core.state.BookSide;
import meridian.core.state.Instrument;
import meridian.core.state.Order;
import meridian.core.state.Selection;
import meridian.core.state.State;
import meridian.core.state.Ticket;
import meridian.core.wire.Input;
import meridian.core.wire.Responses;
import meridian.protocol.Quotes;
import meridian.protocol.sbe.MassQuoteDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SelfTradeRule;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;

/** Makes a session's quotes on one book those that a request states. Entries are counted from 0 here. */
public final class MassQuotes {
    private static final int NO_ENTRY = -1;

    private final State state;
    private final OrderEntry entry;
    private final Risk risk;
    private final Matching matching;
    private final Cancels cancels;
    private final VoidOrders voids;
    private final Responses responses;
    private final Selection standing;

    // Of the present request. A result is 0 until its entry has been dealt with.
    private final long[] prices = new long[Quotes.MAX_ENTRIES];
    private final long[] quantities = new long[Quotes.MAX_ENTRIES];
    private final long[] results = new long[Quotes.MAX_ENTRIES];
    private int bids;
    private int entries;

    MassQuotes(State state, OrderEntry entry, Risk risk, Matching matching, Cancels cancels, Responses responses) {
        this.state = state;
        this.entry = entry;
        this.risk = risk;
        this.matching = matching;
        this.cancels = cancels;
        this.voids = new VoidOrders(state);
        this.responses = responses;
        this.standing = new Selection(state);
    }

    /** The ticket holds only the sender's session and account so far. */
    public RejectReason onMassQuote(Ticket ticket, long clientOrderId, MassQuoteDecoder request, Input input) {
        if (entry.isLate(ticket, request.deadline())) {
            return entry.tooLate(request.deadline());
        }
        if (state.version.isRollingBack()) {
            return RejectReason.FeatureNotActive;
        }
        RejectReason refusal = read(request, input);
        Instrument book = state.instruments.find(request.instrumentId());
        if (refusal == null) {
            refusal = check(book, ticket.account.id());
        }
        if (refusal != null) {
            return refusal;
        }
        state.openOrders.selectQuotes(
                ticket.account, ticket.session.id(), book.id(), Quotes.MAX_ENTRIES, standing.of(order -> true));
        for (int left = standing.close(); left > 0; left--) {
            ticket.pickUp(standing.takeOldest());
            keepOrWithdraw(ticket);
        }
        for (int index = 0; index < entries; index++) {
            if (results[index] == 0) {
                results[index] = enter(ticket, clientOrderId, book.side(index < bids ? Side.Buy : Side.Sell), index);
            }
        }
        responses.quoteAccepted(ticket.session, clientOrderId, request, results);
        return null;
    }

    private RejectReason read(MassQuoteDecoder request, Input input) {
        bids = request.bids();
        entries = bids + request.asks();
        if (entries > Quotes.MAX_ENTRIES) {
            return RejectReason.InvalidField;
        }
        if (!input.holds(Quotes.blockLength(entries))) {
            return RejectReason.Malformed;
        }
        for (int index = 0; index < entries; index++) {
            prices[index] = request.entries(2 * index);
            quantities[index] = request.entries(2 * index + 1);
        }
        Arrays.fill(results, 0);
        return null;
    }

    private RejectReason check(Instrument book, int account) {
        if (book == null) {
            return RejectReason.UnknownInstrument;
        }
        if (!book.takesOrders()) {
            return RejectReason.InstrumentNotOpen;
        }
        if (state.protections.hasTripped(account)) {
            return RejectReason.ProtectionTripped;
        }
        for (int index = 1; index < entries; index++) {
            if (index != bids
                    && (index < bids ? prices[index] >= prices[index - 1] : prices[index] <= prices[index - 1])) {
                return RejectReason.InvalidField;
            }
        }
        return bids > 0 && bids < entries && prices[0] >= prices[bids] ? RejectReason.CrossedQuote : null;
    }

    private void keepOrWithdraw(Ticket ticket) {
        Order quote = ticket.order;
        int index = entryAt(quote);
        boolean stays = index != NO_ENTRY
                && quantities[index] <= quote.open()
                && entry.checkTerms(ticket.side(), quote.price(), quote.price(), quantities[index], false, true) == null
                && voids.why(ticket.side(), quote) == null;
        if (!stays) {
            responses.quoteWithdrawn(ticket);
            cancels.remove(ticket);
            return;
        }
        results[index] = quote.orderRef();
        long reduction = quote.open() - quantities[index];
        if (reduction > 0) {
            risk.setOpen(ticket, quantities[index]);
            cancels.withdraw(ticket, reduction);
            quote.save();
            responses.quoteReduced(ticket);
        }
    }

    private int entryAt(Order quote) {
        boolean buys = quote.side() == Side.Buy;
        for (int index = buys ? 0 : bids; index < (buys ? bids : entries); index++) {
            if (prices[index] == quote.price()) {
                return index;
            }
        }
        return NO_ENTRY;
    }

    private long enter(Ticket ticket, long clientOrderId, BookSide side, int index) {
        ticket.prepare(side);
        long price = prices[index];
        long quantity = quantities[index];
        RejectReason refusal = checkAllButRisk(ticket, price, quantity);
        if (refusal != null) {
            return -refusal.value();
        }
        long reservedMark = Risk.reservedMark(ticket, price, true);
        long hold = Risk.hold(side, price, reservedMark, quantity);
        refusal = risk.check(ticket, price, quantity, hold, false, true);
        if (refusal == null) {
            refusal = cancels.trimming.checkSparesStopLosses(ticket, price, quantity, true);
        }
        if (refusal == null) {
            refusal = entry.checkPostOnly(side, price, TimeInForce.PostOnly);
        }
        if (refusal != null) {
            return -refusal.value();
        }
        long orderRef = Quotes.orderRef(clientOrderId, index + 1);
        ticket.create(Quotes.orderId(state.venue.sequence(), index + 1), price);
        state.footprint.countOrder(ticket, true);
        ticket.order.setOrigin(ticket.session.id(), orderRef, TimeInForce.PostOnly, SelfTradeRule.CancelResting);
        risk.reserve(ticket, quantity, reservedMark, hold);
        responses.quoteEntered(ticket);
        matching.match(ticket);
        return orderRef;
    }

    private RejectReason checkAllButRisk(Ticket ticket, long price, long quantity) {
        RejectReason refusal = entry.checkTerms(ticket.side(), price, price, quantity, false, true);
        if (refusal == null) {
            refusal = entry.checkRoom(ticket.account, ticket.instrument(), false);
        }
        return refusal != null ? refusal : entry.checkMemory(ticket, true);
    }
}
