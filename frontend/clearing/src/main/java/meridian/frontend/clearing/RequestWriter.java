package meridian.frontend.clearing;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.math.BigDecimal;
import meridian.protocol.Envelope;
import meridian.protocol.fix.ExecutionReport.Notation;
import meridian.protocol.fix.FixFormatException;
import meridian.protocol.fix.Tag;
import meridian.protocol.sbe.CancelOrderEncoder;
import meridian.protocol.sbe.ExtendedOrderEncoder;
import meridian.protocol.sbe.FixRequestEncoder;
import meridian.protocol.sbe.FixRequestKind;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.MassCancelEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.ReplaceStopEncoder;
import meridian.protocol.sbe.SetLeverageEncoder;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import meridian.protocol.soup.OrderEntry;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Writes a trader's FIX message as a {@code FixRequest}, which carries the venue's own request for it. */
final class RequestWriter {
    private static final int CARGO = Envelope.FIX_CARGO_OFFSET;

    final UnsafeBuffer buffer = new UnsafeBuffer(new byte[Envelope.MAX_REQUEST_BYTES]);

    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final FixRequestEncoder wrapper = new FixRequestEncoder();
    private int length;

    /**
     * Returns its length.
     *
     * @param sentNanos the venue time at which the engine first sent it
     */
    int write(TraderRequest request, Listings listings, long logon, long sentNanos) {
        short instrumentId = (short) listings.instrumentId(request.symbol);
        buffer.setMemory(0, length, (byte) 0);
        length = CARGO;
        Envelope.begin(wrapper, header, buffer, 0)
                .logon(logon)
                .msgSeqNum(request.msgSeqNum)
                .instrumentId(instrumentId)
                .faultyTag(request.faultyTag)
                .kind(request.kind)
                .resent(flag(request.isResent))
                .code((byte) request.code)
                .symbol(request.symbol)
                .clOrdId(request.clOrdId)
                .origClOrdId(request.origClOrdId);
        if (request.faultyTag == 0 && request.kind != FixRequestKind.Status && request.kind != FixRequestKind.None) {
            try {
                TraderRequest.require(instrumentId != 0 || request.symbol.isEmpty(), Tag.SYMBOL);
                if (request.instrument != null) {
                    request.instrument.check(listings, instrumentId);
                }
                writeCargo(request, listings, instrumentId, sentNanos);
            } catch (FixFormatException e) {
                wrapper.faultyTag(e.tag());
            }
        }
        header.wrap(buffer, 0).blockLength(length - Envelope.HEADER_BYTES);
        return length;
    }

    /** The core finds the order that a cancel or a replace is about. */
    private void writeCargo(TraderRequest request, Listings listings, short instrumentId, long sentNanos) {
        switch (request.kind) {
            case NewOrder -> writeOrder(request, instrumentId, listings.notation(instrumentId), sentNanos);
            case Replace -> writeReplace(request.terms, listings.notation(instrumentId), sentNanos);
            case MassCancel -> begin(new MassCancelEncoder()).instrumentId(instrumentId);
            case Leverage ->
                begin(new SetLeverageEncoder())
                        .instrumentId(instrumentId)
                        .leverage(request.leverage.hundredths())
                        .marginMode(request.leverage.mode());
            default -> begin(new CancelOrderEncoder());
        }
    }

    private void writeOrder(TraderRequest request, short instrumentId, Notation notation, long sentNanos) {
        OrderTerms terms = request.terms;

        begin(new ExtendedOrderEncoder())
                .deadline(Math.min(sentNanos + OrderEntry.ORDER_LIFETIME_NANOS, terms.latestDeadlineNanos))
                .instrumentId(instrumentId)
                .side(request.code == '1' ? Side.Buy : Side.Sell)
                .orderType(terms.type)
                .timeInForce(terms.timeInForce)
                .selfTradeRule(terms.selfTradeRule)
                .reduceOnly(flag(terms.isReduceOnly))
                .price(units(terms.price, notation.priceDecimals(), Tag.PRICE))
                .quantity(units(terms.quantity, notation.quantityDecimals(), Tag.ORDER_QTY))
                .displayQuantity(units(terms.display, notation.quantityDecimals(), Tag.MAX_FLOOR))
                .triggerKind(terms.triggerKind)
                .triggerSource(terms.triggerSource)
                .triggerPrice(units(terms.trigger, notation.priceDecimals(), terms.triggerTag))
                .expiresAt(Math.max(0, expiry(terms, sentNanos)))
                .quoteAmount(units(terms.amount, notation.quoteDecimals(), Tag.CASH_ORDER_QTY))
                .tag(request.clOrdId)
                .attachTo(terms.attachTo)
                .attachedStops(terms.attachedStops);
    }

    /** What a replace cannot change goes along too, so that the core refuses an attempt and does not ignore it. */
    private void writeReplace(OrderTerms terms, Notation notation, long sentNanos) {
        wrapper.displayQuantity(units(terms.display, notation.quantityDecimals(), Tag.MAX_FLOOR))
                .expiresAt(expiry(terms, sentNanos))
                .postOnly(flag(terms.timeInForce == TimeInForce.PostOnly))
                .reduceOnly(flag(terms.isReduceOnly));
        begin(new ReplaceStopEncoder())
                .orderRef(terms.ruledOut)
                .deadline(sentNanos + OrderEntry.ORDER_LIFETIME_NANOS)
                .price(units(terms.price, notation.priceDecimals(), Tag.PRICE))
                .quantity(units(terms.quantity, notation.quantityDecimals(), Tag.ORDER_QTY))
                .triggerPrice(units(terms.trigger, notation.priceDecimals(), terms.triggerTag));
    }

    private <E extends MessageEncoderFlyweight> E begin(E cargo) {
        length = CARGO + Envelope.HEADER_BYTES + cargo.sbeBlockLength();
        return Envelope.begin(cargo, header, buffer, CARGO);
    }

    /** A day order belongs to the day in which its deadline falls, so that it cannot expire on its way. */
    private static long expiry(OrderTerms terms, long sentNanos) {
        return terms.expiryNanos == OrderTerms.END_OF_DAY
                ? DAYS.toNanos(NANOSECONDS.toDays(sentNanos + OrderEntry.ORDER_LIFETIME_NANOS) + 1)
                : terms.expiryNanos;
    }

    private static long units(BigDecimal number, int decimals, int tag) {
        try {
            return number.scaleByPowerOfTen(decimals).longValueExact();
        } catch (ArithmeticException e) {
            throw TraderRequest.unusable(tag);
        }
    }

    private static Flag flag(boolean value) {
        return value ? Flag.Yes : Flag.No;
    }
}
