package meridian.core.trading;

import meridian.core.state.Arithmetic;
import meridian.core.state.BookSide;
import meridian.core.state.Footprint;
import meridian.core.state.Instrument;
import meridian.core.state.State;
import meridian.core.state.Ticket;
import meridian.core.wire.Breach;
import meridian.protocol.sbe.ExtendedOrderDecoder;
import meridian.protocol.sbe.OrderType;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import meridian.protocol.sbe.TriggerKind;
import meridian.protocol.sbe.TriggerSource;

/** Sizes a market buy by walking the book with its amount. It is an ordinary order from then on, to all who hear of it. */
final class BuysByAmount {
    /** No order is worth more, so the amount and its fee stay inside 64 bits. */
    private static final long MAX_AMOUNT = 100_000_000_000_000_000L;

    private final Footprint footprint;
    private final OrderEntry entry;
    private final Risk risk;
    private final Matching matching;
    private final Breach breach;
    private final FillOrKill walk;
    private final Budget budget = new Budget();

    BuysByAmount(State state, OrderEntry entry, Risk risk, Matching matching, Breach breach) {
        this.footprint = state.footprint;
        this.entry = entry;
        this.risk = risk;
        this.matching = matching;
        this.breach = breach;
        this.walk = new FillOrKill(state);
    }

    static boolean isValid(Instrument instrument, ExtendedOrderDecoder request) {
        return !instrument.isPerpetual()
                && request.quoteAmount() > 0
                && request.side() == Side.Buy
                && request.orderType() == OrderType.Market
                && request.timeInForce() == TimeInForce.ImmediateOrCancel
                && request.triggerKind() == TriggerKind.None
                && request.triggerSource() == TriggerSource.Mark
                && (request.quantity()
                                | request.displayQuantity()
                                | request.triggerPrice()
                                | request.pairedWith()
                                | request.expiresAt())
                        == 0;
    }

    /** As {@link OrderEntry#open}. If it makes the order, {@link #chargeWalk} must follow its matching. */
    RejectReason open(Ticket ticket, long clientOrderId, Instrument instrument, ExtendedOrderDecoder request) {
        BookSide bids = instrument.side(Side.Buy);
        ticket.prepare(bids);
        RejectReason refusal = instrument.isOpen() ? check(ticket, request.quoteAmount()) : RejectReason.NotInAuction;
        if (refusal != null) {
            return refusal;
        }
        int account = ticket.account.id();
        long largest = instrument.maxQuantity() / instrument.lotSize() * instrument.lotSize();
        long quantity = walk.spend(
                budget.of(instrument, request.quoteAmount()),
                bids,
                account,
                largest,
                request.selfTradeRule(),
                Matching.mostMeetings(matching.cutsShort(account)));
        if (quantity == 0) {
            chargeWalk(ticket);
            return RejectReason.WouldNotFill;
        }
        ticket.create(budget.lastPrice());
        footprint.countOrder(ticket, false);
        ticket.order.setOrigin(
                ticket.session.id(), clientOrderId, TimeInForce.ImmediateOrCancel, request.selfTradeRule());
        // This hold may be more than is free. It ends with the record, and the walk has shown what the fills will cost.
        risk.reserve(ticket, quantity, 0, Risk.hold(bids, budget.lastPrice(), 0, quantity));
        return null;
    }

    void chargeWalk(Ticket ticket) {
        matching.charge(ticket, walk.meetings());
    }

    private RejectReason check(Ticket ticket, long amount) {
        Instrument instrument = ticket.instrument();
        long most = Math.min(MAX_AMOUNT, instrument.maxNotional());
        if (amount < instrument.minNotional()) {
            return breach.of(RejectReason.NotionalTooSmall, instrument.minNotional(), amount);
        }
        if (amount > most) {
            return breach.of(RejectReason.NotionalTooLarge, most, amount);
        }
        RejectReason refusal = entry.checkMemory(ticket, false);
        long hold = amount + Arithmetic.bps(amount, instrument.takerFeeBps());
        return refusal != null ? refusal : risk.check(ticket, ticket.side().bandEdge(), 0, hold, false, false);
    }
}
