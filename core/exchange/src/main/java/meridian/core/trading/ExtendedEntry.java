package meridian.core.trading;

import meridian.core.state.Instrument;
import meridian.core.state.Instruments;
import meridian.core.state.State;
import meridian.core.state.Ticket;
import meridian.core.state.Version;
import meridian.core.wire.OrderRequest;
import meridian.core.wire.Responses;
import meridian.protocol.sbe.ExtendedOrderDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TriggerKind;
import meridian.protocol.sbe.TriggerSource;

/** Takes an {@code ExtendedOrder}, so that a {@code NewOrder} pays nothing for the terms that it lacks. */
public final class ExtendedEntry {
    private final Instruments instruments;
    private final OrderEntry entry;
    private final Tagging tagging;
    private final BuysByAmount buysByAmount;
    private final Pairing pairing;
    private final Attachments attachments;
    private final TimeLimits timeLimits;
    private final Version version;
    private final Matching matching;
    private final Responses responses;

    ExtendedEntry(
            State state, OrderEntry entry, Risk risk, Matching matching, Attachments attachments, Responses responses) {
        this.attachments = attachments;
        this.instruments = state.instruments;
        this.entry = entry;
        this.tagging = new Tagging(state, responses.breach);
        this.buysByAmount = new BuysByAmount(state, entry, risk, matching, responses.breach);
        this.pairing = new Pairing(state);
        this.timeLimits = new TimeLimits(state, responses.breach);
        this.version = state.version;
        this.matching = matching;
        this.responses = responses;
    }

    /** Both readers stand on the same request. Returns null if it was accepted. */
    public RejectReason onOrder(Ticket ticket, long clientOrderId, OrderRequest plain, ExtendedOrderDecoder request) {
        if (entry.isLate(ticket, request.deadline())) {
            return entry.tooLate(request.deadline());
        }
        Instrument instrument = instruments.find(request.instrumentId());
        RejectReason refusal = tagging.check(ticket.account.id(), request);
        if (refusal == null) {
            refusal = checkFields(instrument, plain, request);
        }
        boolean waits = request.triggerKind() != TriggerKind.None;
        if (refusal == null && (waits || request.pairedWith() != 0) && version.isRollingBack()) {
            refusal = RejectReason.FeatureNotActive;
        }
        boolean attaches = Attachments.concern(request);
        if (refusal == null && attaches && version.finalised() < 6) {
            refusal = RejectReason.FeatureNotActive;
        }
        if (refusal == null && request.expiresAt() != 0) {
            refusal = timeLimits.checkExpiry(request.expiresAt(), waits || Matching.mayRest(request.timeInForce()));
        }
        if (refusal == null && request.pairedWith() != 0) {
            refusal = pairing.check(ticket, clientOrderId, request);
        }
        if (refusal == null && attaches) {
            refusal = attachments.check(ticket, instrument, request);
        }
        if (refusal != null) {
            return refusal;
        }
        boolean byAmount = request.quoteAmount() != 0;
        refusal = byAmount
                ? buysByAmount.open(ticket, clientOrderId, instrument, request)
                : waits
                        ? entry.stops.open(ticket, clientOrderId, instrument, request)
                        : entry.open(ticket, clientOrderId, instrument, plain);
        if (refusal != null) {
            return refusal;
        }
        if (attaches) {
            attachments.accept(ticket.order, request);
        }
        accept(ticket, request);
        if (waits) {
            ticket.order.save(); // With its tag.
        } else {
            matching.match(ticket);
        }
        if (byAmount) {
            buysByAmount.chargeWalk(ticket);
        }
        return null;
    }

    /** For an order of the kind Either, which stays so if it is to be rejected. It waits for the price to move to its trigger. */
    public TriggerKind chooseKind(ExtendedOrderDecoder request) {
        Instrument book = instruments.find(request.instrumentId());
        if (version.finalised() < 6 || book == null) {
            return TriggerKind.Either;
        }
        boolean byLastTrade = request.triggerSource() == TriggerSource.LastTrade && book.lastTrade() != 0;
        boolean rises = request.triggerPrice() > (byLastTrade ? book.lastTrade() : book.referencePrice());
        return rises == (request.side() == Side.Buy) ? TriggerKind.Stop : TriggerKind.TakeProfit;
    }

    private void accept(Ticket ticket, ExtendedOrderDecoder request) {
        tagging.attach(ticket.order, request.orderType());
        if (request.pairedWith() != 0) {
            pairing.join(ticket.order);
        }
        if (request.expiresAt() != 0) {
            timeLimits.setExpiry(ticket.order, request.expiresAt());
        }
        responses.accepted(ticket, request);
    }

    private RejectReason checkFields(Instrument instrument, OrderRequest plain, ExtendedOrderDecoder request) {
        RejectReason refusal = OrderEntry.checkFields(instrument, plain);
        if (refusal != null && refusal != RejectReason.FeatureNotActive) {
            return refusal;
        }
        boolean valid = request.quoteAmount() != 0
                ? BuysByAmount.isValid(instrument, request)
                : StopEntry.hasValidTrigger(
                        request, version.finalised() >= 6 && StopEntry.isValidTrail(instrument, request));
        return valid && attachments.areValid(instrument, request) ? refusal : RejectReason.InvalidField;
    }
}
