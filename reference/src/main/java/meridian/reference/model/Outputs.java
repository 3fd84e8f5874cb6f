package meridian.reference.model;

import meridian.protocol.Channel;
import meridian.protocol.OutputHandler;
import meridian.protocol.sbe.BookOrderAddedEncoder;
import meridian.protocol.sbe.BookOrderReducedEncoder;
import meridian.protocol.sbe.BookTradeEncoder;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.ClearingFillEncoder;
import meridian.protocol.sbe.ClearingNumberReservedEncoder;
import meridian.protocol.sbe.DoneEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.InstrumentUpdateEncoder;
import meridian.protocol.sbe.LiquidatedEncoder;
import meridian.protocol.sbe.Liquidity;
import meridian.protocol.sbe.LoggedInEncoder;
import meridian.protocol.sbe.LoggedOutEncoder;
import meridian.protocol.sbe.MassCancelledEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.OrderAcceptedEncoder;
import meridian.protocol.sbe.OrderCancelledEncoder;
import meridian.protocol.sbe.OrderFilledEncoder;
import meridian.protocol.sbe.OrderReplacedEncoder;
import meridian.protocol.sbe.RejectedEncoder;
import org.agrona.collections.Long2LongCounterMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Encodes and numbers the outputs of section 2. Only an {@code outcome} carries its request's client order ID. */
final class Outputs {
    private final Venue venue;
    private final OutputHandler handler;
    private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[256]);
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final Long2LongCounterMap lastNumbers = new Long2LongCounterMap(0);

    Outputs(Venue venue, OutputHandler handler) {
        this.venue = venue;
        this.handler = handler;
    }

    void loggedIn(Session session, long token) {
        send(
                Channel.RESPONSE,
                session.id,
                new LoggedInEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .sequence(venue.sequence)
                        .time(venue.nowNanos)
                        .clientOrderId(0)
                        .nextClientOrderId(session.requests + 1)
                        .accountId(session.account == null ? 0 : session.account.id)
                        .epoch(session.epoch)
                        .token(token));
    }

    void loggedOut(Session session) {
        send(
                Channel.RESPONSE,
                session.id,
                new LoggedOutEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .sequence(venue.sequence)
                        .time(venue.nowNanos)
                        .clientOrderId(0)
                        .epoch(session.epoch));
    }

    void rejected(Session session, Rejection rejection) {
        send(
                Channel.RESPONSE,
                session.id,
                new RejectedEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .sequence(venue.sequence)
                        .time(venue.nowNanos)
                        .clientOrderId(session.requests)
                        .reason(rejection.reason)
                        .detail(rejection.detail));
    }

    void done(Session session) {
        send(
                Channel.RESPONSE,
                session.id,
                new DoneEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .sequence(venue.sequence)
                        .time(venue.nowNanos)
                        .clientOrderId(session.requests));
    }

    void accepted(Order order) {
        send(
                Channel.RESPONSE,
                order.session.id,
                new OrderAcceptedEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .sequence(venue.sequence)
                        .time(venue.nowNanos)
                        .clientOrderId(order.session.requests)
                        .instrumentId((short) order.instrument.id)
                        .side(order.side)
                        .price(order.price)
                        .quantity(order.open));
    }

    void cancelled(Order order, CancelReason reason, boolean outcome) {
        send(
                Channel.RESPONSE,
                order.session.id,
                new OrderCancelledEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .sequence(venue.sequence)
                        .time(venue.nowNanos)
                        .clientOrderId(outcome ? order.session.requests : 0)
                        .orderRef(order.ref)
                        .quantity(order.open)
                        .reason(reason));
    }

    void replaced(Order order, boolean keptPlace) {
        send(
                Channel.RESPONSE,
                order.session.id,
                new OrderReplacedEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .sequence(venue.sequence)
                        .time(venue.nowNanos)
                        .clientOrderId(order.session.requests)
                        .orderRef(order.ref)
                        .price(order.price)
                        .quantity(order.filled + order.open)
                        .openQuantity(order.open)
                        .keptPlace(keptPlace ? Flag.Yes : Flag.No));
    }

    void massCancelled(Session session, int count) {
        send(
                Channel.RESPONSE,
                session.id,
                new MassCancelledEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .sequence(venue.sequence)
                        .time(venue.nowNanos)
                        .clientOrderId(session.requests)
                        .count(count));
    }

    void liquidated(Account account, Instrument instrument, long quantity, long penalty, long insurancePaid) {
        send(
                Channel.RESPONSE,
                account.firstSessionId,
                new LiquidatedEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .sequence(venue.sequence)
                        .time(venue.nowNanos)
                        .clientOrderId(0)
                        .instrumentId((short) instrument.id)
                        .quantity(quantity)
                        .penalty(penalty)
                        .insurancePaid(insurancePaid));
    }

    void filled(Order order, Liquidity liquidity, long price, long quantity, long fee) {
        send(
                Channel.RESPONSE,
                order.session == null ? order.account.firstSessionId : order.session.id,
                new OrderFilledEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .sequence(venue.sequence)
                        .time(venue.nowNanos)
                        .clientOrderId(0)
                        .orderRef(order.ref)
                        .executionId(venue.lastExecutionId)
                        .instrumentId((short) order.instrument.id)
                        .side(order.side)
                        .liquidity(liquidity)
                        .price(price)
                        .quantity(quantity)
                        .openQuantity(order.open)
                        .fee(fee));
    }

    void cleared(Order order, Liquidity liquidity, long price, long quantity, long fee) {
        send(
                Channel.CLEARING,
                order.account.clearingSessionId,
                new ClearingFillEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .sequence(venue.sequence)
                        .time(venue.nowNanos)
                        .executionId(venue.lastExecutionId)
                        .accountId(order.account.id)
                        .sessionId(order.session == null ? 0 : order.session.id)
                        .orderId(order.id)
                        .orderRef(order.ref)
                        .instrumentId((short) order.instrument.id)
                        .side(order.side)
                        .liquidity(liquidity)
                        .price(price)
                        .quantity(quantity)
                        .openQuantity(order.open)
                        .filledQuantity(order.filled)
                        .filledValue(order.filledValue)
                        .fee(fee));
    }

    void clearingNumberReserved(int sessionId, long token) {
        send(
                Channel.CLEARING,
                sessionId,
                new ClearingNumberReservedEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .sequence(venue.sequence)
                        .time(venue.nowNanos)
                        .token(token));
    }

    void instrumentUpdate(Instrument instrument) {
        send(
                Channel.FEED,
                instrument.id,
                new InstrumentUpdateEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .sequence(venue.sequence)
                        .time(venue.nowNanos)
                        .instrumentId((short) instrument.id)
                        .number(nextNumber(Channel.FEED, instrument.id))
                        .status(instrument.status)
                        .rules((short) instrument.rules)
                        .indexPrice(instrument.index)
                        .markPrice(instrument.mark())
                        .fundingIndex(instrument.fundingIndex));
    }

    void bookOrderAdded(Order order, long levelQuantity) {
        send(
                Channel.FEED,
                order.instrument.id,
                new BookOrderAddedEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .sequence(venue.sequence)
                        .time(venue.nowNanos)
                        .instrumentId((short) order.instrument.id)
                        .number(nextNumber(Channel.FEED, order.instrument.id))
                        .orderId(order.id)
                        .side(order.side)
                        .price(order.price)
                        .quantity(order.shown)
                        .levelQuantity(levelQuantity));
    }

    void bookOrderReduced(Order order, long quantity, long levelQuantity) {
        send(
                Channel.FEED,
                order.instrument.id,
                new BookOrderReducedEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .sequence(venue.sequence)
                        .time(venue.nowNanos)
                        .instrumentId((short) order.instrument.id)
                        .number(nextNumber(Channel.FEED, order.instrument.id))
                        .orderId(order.id)
                        .side(order.side)
                        .price(order.price)
                        .quantity(quantity)
                        .levelQuantity(levelQuantity));
    }

    void bookTrade(Order maker, long quantity, long levelQuantity) {
        send(
                Channel.FEED,
                maker.instrument.id,
                new BookTradeEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .sequence(venue.sequence)
                        .time(venue.nowNanos)
                        .instrumentId((short) maker.instrument.id)
                        .number(nextNumber(Channel.FEED, maker.instrument.id))
                        .orderId(maker.session == null ? 0 : maker.id)
                        .side(maker.side)
                        .price(maker.price)
                        .quantity(quantity)
                        .levelQuantity(levelQuantity)
                        .executionId(venue.lastExecutionId));
    }

    private long nextNumber(Channel channel, int key) {
        return lastNumbers.get(streamOf(channel, key)) + 1;
    }

    private static long streamOf(Channel channel, int key) {
        return (long) channel.ordinal() << Integer.SIZE | key;
    }

    private void send(Channel channel, int key, MessageEncoderFlyweight message) {
        long number = lastNumbers.incrementAndGet(streamOf(channel, key));
        handler.onOutput(
                channel, key, number, buffer, 0, MessageHeaderEncoder.ENCODED_LENGTH + message.encodedLength());
    }
}
