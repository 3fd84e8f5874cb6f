package meridian.client;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import meridian.client.Response.QuoteAccepted.Result;
import meridian.protocol.Envelope;
import meridian.protocol.Quotes;
import meridian.protocol.sbe.Attachment;
import meridian.protocol.sbe.BalanceChangedDecoder;
import meridian.protocol.sbe.DoneDecoder;
import meridian.protocol.sbe.DoneForOrderDecoder;
import meridian.protocol.sbe.ExtendedOrderAcceptedDecoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.LiquidatedDecoder;
import meridian.protocol.sbe.LoggedInDecoder;
import meridian.protocol.sbe.LoggedOutDecoder;
import meridian.protocol.sbe.MassCancelledDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.OrderAcceptedDecoder;
import meridian.protocol.sbe.OrderCancelledDecoder;
import meridian.protocol.sbe.OrderFilledDecoder;
import meridian.protocol.sbe.OrderRenamedDecoder;
import meridian.protocol.sbe.OrderReplacedDecoder;
import meridian.protocol.sbe.OrderTriggeredDecoder;
import meridian.protocol.sbe.PositionChangedDecoder;
import meridian.protocol.sbe.ProtectionTrippedDecoder;
import meridian.protocol.sbe.QuoteAcceptedDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.RejectedDecoder;
import meridian.protocol.sbe.StatementStartDecoder;
import meridian.protocol.sbe.StopReplacedDecoder;
import org.agrona.DirectBuffer;

/** Turns the bytes of a response into a {@link Response}. */
public final class Responses {
    private Responses() {}

    public static Response decode(long number, DirectBuffer message, int offset) {
        MessageHeaderDecoder sbe = new MessageHeaderDecoder().wrap(message, offset);
        Response.Header header = new Response.Header(
                number,
                Envelope.sequence(message, offset),
                Envelope.timeNanos(message, offset),
                Envelope.outcomeId(message, offset));
        return switch (sbe.templateId()) {
            case LoggedInDecoder.TEMPLATE_ID -> {
                var fields = new LoggedInDecoder().wrapAndApplyHeader(message, offset, sbe);
                yield new Response.LoggedIn(header, fields.nextClientOrderId(), fields.accountId(), fields.epoch());
            }
            case LoggedOutDecoder.TEMPLATE_ID -> {
                var fields = new LoggedOutDecoder().wrapAndApplyHeader(message, offset, sbe);
                yield new Response.LoggedOut(header, fields.epoch());
            }
            case RejectedDecoder.TEMPLATE_ID -> {
                var fields = new RejectedDecoder().wrapAndApplyHeader(message, offset, sbe);
                boolean hasFigures = sbe.version() >= RejectedDecoder.allowedSinceVersion();
                yield new Response.Rejected(
                        header,
                        fields.reason(),
                        fields.detail(),
                        hasFigures ? fields.allowed() : 0,
                        hasFigures ? fields.actual() : 0,
                        sbe.version() >= RejectedDecoder.finalForTagSinceVersion() && fields.finalForTag() == Flag.Yes);
            }
            case OrderAcceptedDecoder.TEMPLATE_ID -> {
                var fields = new OrderAcceptedDecoder().wrapAndApplyHeader(message, offset, sbe);
                yield new Response.OrderAccepted(
                        header,
                        fields.instrumentId(),
                        fields.side(),
                        fields.price(),
                        fields.quantity(),
                        ExtendedTerms.NONE);
            }
            case ExtendedOrderAcceptedDecoder.TEMPLATE_ID -> {
                var fields = new ExtendedOrderAcceptedDecoder().wrapAndApplyHeader(message, offset, sbe);
                yield new Response.OrderAccepted(
                        header,
                        fields.instrumentId(),
                        fields.side(),
                        fields.price(),
                        fields.quantity(),
                        new ExtendedTerms(
                                fields.tag(),
                                fields.quoteAmount(),
                                new Trigger(fields.triggerKind(), fields.triggerSource(), fields.triggerPrice()),
                                fields.pairedWith(),
                                fields.expiresAt(),
                                fields.attachTo() == Attachment.NULL_VAL ? Attachment.None : fields.attachTo()));
            }
            case DoneForOrderDecoder.TEMPLATE_ID -> {
                var fields = new DoneForOrderDecoder().wrapAndApplyHeader(message, offset, sbe);
                yield new Response.DoneForOrder(header, fields.sessionId(), fields.orderRef());
            }
            case OrderFilledDecoder.TEMPLATE_ID -> {
                var fields = new OrderFilledDecoder().wrapAndApplyHeader(message, offset, sbe);
                yield new Response.OrderFilled(
                        header,
                        fields.orderRef(),
                        fields.executionId(),
                        fields.instrumentId(),
                        fields.side(),
                        fields.liquidity(),
                        fields.price(),
                        fields.quantity(),
                        fields.openQuantity(),
                        fields.fee(),
                        fields.proceeds(),
                        fields.funding(),
                        fields.balance(),
                        fields.notional());
            }
            case OrderCancelledDecoder.TEMPLATE_ID -> {
                var fields = new OrderCancelledDecoder().wrapAndApplyHeader(message, offset, sbe);
                yield new Response.OrderCancelled(header, fields.orderRef(), fields.quantity(), fields.reason());
            }
            case OrderReplacedDecoder.TEMPLATE_ID -> {
                var fields = new OrderReplacedDecoder().wrapAndApplyHeader(message, offset, sbe);
                yield new Response.OrderReplaced(
                        header,
                        fields.orderRef(),
                        fields.price(),
                        fields.quantity(),
                        fields.openQuantity(),
                        fields.keptPlace() == Flag.Yes);
            }
            case StopReplacedDecoder.TEMPLATE_ID -> {
                var fields = new StopReplacedDecoder().wrapAndApplyHeader(message, offset, sbe);
                yield new Response.StopReplaced(
                        header, fields.orderRef(), fields.price(), fields.quantity(), fields.triggerPrice());
            }
            case OrderTriggeredDecoder.TEMPLATE_ID -> {
                var fields = new OrderTriggeredDecoder().wrapAndApplyHeader(message, offset, sbe);
                yield new Response.OrderTriggered(
                        header,
                        fields.orderRef(),
                        fields.price(),
                        fields.quantity(),
                        fields.refusalRaw() == 0 ? Optional.empty() : Optional.of(fields.refusal()));
            }
            case MassCancelledDecoder.TEMPLATE_ID -> {
                var fields = new MassCancelledDecoder().wrapAndApplyHeader(message, offset, sbe);
                yield new Response.MassCancelled(header, fields.count(), fields.unfinished() == Flag.Yes);
            }
            case LiquidatedDecoder.TEMPLATE_ID -> {
                var fields = new LiquidatedDecoder().wrapAndApplyHeader(message, offset, sbe);
                yield new Response.Liquidated(
                        header,
                        fields.instrumentId(),
                        fields.quantity(),
                        fields.penalty(),
                        fields.insurancePaid(),
                        fields.isCopy() == Flag.Yes);
            }
            case BalanceChangedDecoder.TEMPLATE_ID -> {
                var fields = new BalanceChangedDecoder().wrapAndApplyHeader(message, offset, sbe);
                yield new Response.BalanceChanged(
                        header,
                        fields.assetId(),
                        fields.cause(),
                        fields.isCopy() == Flag.Yes,
                        fields.amount(),
                        fields.balance(),
                        fields.reference());
            }
            case PositionChangedDecoder.TEMPLATE_ID -> {
                var fields = new PositionChangedDecoder().wrapAndApplyHeader(message, offset, sbe);
                yield new Response.PositionChanged(
                        header, fields.instrumentId(), fields.cause(), fields.change(), fields.size());
            }
            case StatementStartDecoder.TEMPLATE_ID -> {
                var fields = new StatementStartDecoder().wrapAndApplyHeader(message, offset, sbe);
                yield new Response.StatementStart(header, fields.balances(), fields.positions());
            }
            case QuoteAcceptedDecoder.TEMPLATE_ID ->
                quoteAccepted(header, new QuoteAcceptedDecoder().wrapAndApplyHeader(message, offset, sbe));
            case ProtectionTrippedDecoder.TEMPLATE_ID -> {
                var fields = new ProtectionTrippedDecoder().wrapAndApplyHeader(message, offset, sbe);
                yield new Response.ProtectionTripped(header, fields.fills(), fields.notional());
            }
            case OrderRenamedDecoder.TEMPLATE_ID -> {
                var fields = new OrderRenamedDecoder().wrapAndApplyHeader(message, offset, sbe);
                yield new Response.OrderRenamed(header, fields.orderRef(), fields.tag());
            }
            case DoneDecoder.TEMPLATE_ID -> new Response.Done(header);
            default -> new Response.Unknown(header, sbe.templateId());
        };
    }

    private static Response quoteAccepted(Response.Header header, QuoteAcceptedDecoder fields) {
        List<Result> results = IntStream.range(0, fields.bids() + fields.asks())
                .mapToLong(fields::results)
                .mapToObj(result -> result < 0
                        ? new Result(0, false, RejectReason.get((short) -result))
                        : new Result(result, Quotes.clientOrderIdOf(result) != header.clientOrderId(), null))
                .toList();
        return new Response.QuoteAccepted(header, fields.instrumentId(), results);
    }
}
