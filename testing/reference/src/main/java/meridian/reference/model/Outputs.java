package meridian.reference.model;

import java.util.function.Function;
import meridian.protocol.Channel;
import meridian.protocol.OutputHandler;
import meridian.protocol.sbe.BalanceChangedEncoder;
import meridian.protocol.sbe.BookOrderAddedEncoder;
import meridian.protocol.sbe.BookOrderReducedEncoder;
import meridian.protocol.sbe.BookTradeEncoder;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.ChangeCause;
import meridian.protocol.sbe.ClearingBalanceChangedEncoder;
import meridian.protocol.sbe.ClearingFillEncoder;
import meridian.protocol.sbe.ClearingLogonAnsweredEncoder;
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
import meridian.protocol.sbe.PositionChangedEncoder;
import meridian.protocol.sbe.RejectedEncoder;
import meridian.protocol.sbe.StatementStartEncoder;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Encodes and numbers the outputs of section 2. Only an {@code outcome} carries its request's client order ID. */
final class Outputs {
    private final Venue venue;
    private final OutputHandler handler;
    private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[256]);
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();

    Outputs(Venue venue, OutputHandler handler) {
        this.venue = venue;
        this.handler = handler;
    }

    void loggedIn(Session session, long token) {
        respond(
                session,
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
        respond(
                session,
                new LoggedOutEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .sequence(venue.sequence)
                        .time(venue.nowNanos)
                        .clientOrderId(0)
                        .epoch(session.epoch));
    }

    void rejected(Session session, Rejection rejection) {
        respond(
                session,
                new RejectedEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .sequence(venue.sequence)
                        .time(venue.nowNanos)
                        .clientOrderId(session.requests)
                        .reason(rejection.reason)
                        .detail(rejection.detail));
    }

    void done(Session session) {
        respond(
                session,
                new DoneEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .sequence(venue.sequence)
                        .time(venue.nowNanos)
                        .clientOrderId(session.requests));
    }

    void accepted(Order order) {
        respond(
                order.session,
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
        respond(
                order.session,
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
        respond(
                order.session,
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

    void massCancelled(Session session, int count, boolean unfinished) {
        respond(
                session,
                new MassCancelledEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .sequence(venue.sequence)
                        .time(venue.nowNanos)
                        .clientOrderId(session.requests)
                        .count(count)
                        .unfinished(unfinished ? Flag.Yes : Flag.No));
    }

    void liquidated(Account account, int instrumentId, long quantity, long penalty, long insurancePaid) {
        for (Session session : account.audience()) {
            respond(
                    session,
                    new LiquidatedEncoder()
                            .wrapAndApplyHeader(buffer, 0, header)
                            .sequence(venue.sequence)
                            .time(venue.nowNanos)
                            .clientOrderId(0)
                            .instrumentId((short) instrumentId)
                            .quantity(quantity)
                            .penalty(penalty)
                            .insurancePaid(insurancePaid)
                            .isCopy(copy(session)));
        }
    }

    /** Once the amount has been credited. */
    void balanceChanged(Account account, int assetId, ChangeCause cause, long amount, long reference) {
        if (amount != 0) {
            account.audience().forEach(session -> balance(session, assetId, cause, amount, reference));
            if (account.clearingSessionId != 0) {
                balanceCleared(account, assetId, cause, amount, reference);
            }
        }
    }

    /** Once an order of the venue's making has had all its fills. */
    void positionChanged(Order order, ChangeCause cause) {
        long change = order.buys() ? order.filled : -order.filled;
        if (change != 0) {
            order.account.audience().stream()
                    .skip(1)
                    .forEach(session -> position(session, order.instrument.id, cause, change, order.position.size));
        }
    }

    void statement(Session session, Statement statement) {
        venue.countIf(statement.isEmpty(), Case.EMPTY_STATEMENT);
        venue.countIf(!statement.sizes().isEmpty(), Case.STATEMENT_WITH_POSITIONS);
        respond(
                session,
                new StatementStartEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .sequence(venue.sequence)
                        .time(venue.nowNanos)
                        .clientOrderId(0)
                        .balances((short) statement.balances().size())
                        .positions((short) statement.sizes().size()));
        statement.balances().keySet().forEach(assetId -> balance(session, assetId, ChangeCause.Statement, 0, 0));
        statement
                .sizes()
                .forEach((instrumentId, size) -> position(session, instrumentId, ChangeCause.Statement, 0, size));
    }

    private void balance(Session session, int assetId, ChangeCause cause, long amount, long reference) {
        respond(
                session,
                new BalanceChangedEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .sequence(venue.sequence)
                        .time(venue.nowNanos)
                        .clientOrderId(0)
                        .assetId((short) assetId)
                        .cause(cause)
                        .isCopy(copy(session))
                        .amount(amount)
                        .balance(session.account.funds(assetId).balance)
                        .reference(reference));
    }

    private void position(Session session, int instrumentId, ChangeCause cause, long change, long size) {
        respond(
                session,
                new PositionChangedEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .sequence(venue.sequence)
                        .time(venue.nowNanos)
                        .clientOrderId(0)
                        .instrumentId((short) instrumentId)
                        .cause(cause)
                        .change(change)
                        .size(size));
    }

    private static Flag copy(Session session) {
        return session == session.account.audience().get(0) ? Flag.No : Flag.Yes;
    }

    private Session mainSession(Account account) {
        Session main = account.audience().get(0);
        venue.countIf(main != account.sessions.get(0), Case.MAIN_SESSION_IS_NOT_THE_FIRST);
        return main;
    }

    void filled(Order order, Liquidity liquidity, long price, long quantity, Settlement.Money money) {
        respond(
                order.session == null ? mainSession(order.account) : order.session,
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
                        .fee(money.fee())
                        .proceeds(money.proceeds())
                        .funding(money.funding())
                        .balance(order.account.funds(order.instrument.quote.id).balance));
    }

    void cleared(Order order, Liquidity liquidity, long price, long quantity, Settlement.Money money) {
        Session firm = venue.sessions.get(order.account.clearingSessionId);
        report(
                firm,
                session -> new ClearingFillEncoder()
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
                        .fee(money.fee())
                        .sinceLastReport(session.sinceLastReport)
                        .reportNumber(firm.reports)
                        .timeline(timeline())
                        .proceeds(money.proceeds())
                        .funding(money.funding())
                        .balance(order.account.funds(order.instrument.quote.id).balance));
    }

    private void balanceCleared(Account account, int assetId, ChangeCause cause, long amount, long reference) {
        Session firm = venue.sessions.get(account.clearingSessionId);
        report(
                firm,
                session -> new ClearingBalanceChangedEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .sequence(venue.sequence)
                        .time(venue.nowNanos)
                        .accountId(account.id)
                        .assetId((short) assetId)
                        .cause(cause)
                        .amount(amount)
                        .balance(account.funds(assetId).balance)
                        .reference(reference)
                        .sinceLastReport(session.sinceLastReport)
                        .reportNumber(firm.reports)
                        .timeline(timeline()));
    }

    private long timeline() {
        return venue.isLaterTimeline ? Math.floorMod(venue.timelineId, 1L << 40) : 0;
    }

    void clearingNumberReserved(Session session, long token) {
        tellEngine(
                session,
                new ClearingNumberReservedEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .sequence(venue.sequence)
                        .time(venue.nowNanos)
                        .token(token)
                        .sinceLastReport(session.sinceLastReport++)
                        .reportNumber(session.firm.reports));
    }

    void clearingLogonAnswered(Session session, long token, Flag accepted) {
        tellEngine(
                session,
                new ClearingLogonAnsweredEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .sequence(venue.sequence)
                        .time(venue.nowNanos)
                        .token(token)
                        .sinceLastReport(session.sinceLastReport++)
                        .reportNumber(session.firm.reports)
                        .received(session.received)
                        .resumeLimit(session.resumeLimit)
                        .reportsKept(session.reportsKept)
                        .accepted(accepted)
                        .senderCompId(session.senderCompId)
                        .origin(0));
    }

    void instrumentUpdate(Instrument instrument) {
        publish(
                instrument,
                new InstrumentUpdateEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .sequence(venue.sequence)
                        .time(venue.nowNanos)
                        .instrumentId((short) instrument.id)
                        .number(instrument.feedMessages + 1)
                        .status(instrument.status)
                        .rules((short) instrument.rules)
                        .indexPrice(instrument.index)
                        .markPrice(instrument.mark())
                        .fundingIndex(instrument.fundingIndex));
    }

    void bookOrderAdded(Order order, long levelQuantity) {
        publish(
                order.instrument,
                new BookOrderAddedEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .sequence(venue.sequence)
                        .time(venue.nowNanos)
                        .instrumentId((short) order.instrument.id)
                        .number(order.instrument.feedMessages + 1)
                        .orderId(order.id)
                        .side(order.side)
                        .price(order.price)
                        .quantity(order.shown)
                        .levelQuantity(levelQuantity));
    }

    void bookOrderReduced(Order order, long quantity, long levelQuantity) {
        publish(
                order.instrument,
                new BookOrderReducedEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .sequence(venue.sequence)
                        .time(venue.nowNanos)
                        .instrumentId((short) order.instrument.id)
                        .number(order.instrument.feedMessages + 1)
                        .orderId(order.id)
                        .side(order.side)
                        .price(order.price)
                        .quantity(quantity)
                        .levelQuantity(levelQuantity));
    }

    void bookTrade(Order maker, long quantity, long levelQuantity) {
        trade(maker, maker.id, quantity, levelQuantity);
    }

    /** A trade of a quantity that the book never showed. */
    void unshownTrade(Order maker, long quantity) {
        trade(maker, 0, quantity, 0);
    }

    private void trade(Order maker, long orderId, long quantity, long levelQuantity) {
        publish(
                maker.instrument,
                new BookTradeEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .sequence(venue.sequence)
                        .time(venue.nowNanos)
                        .instrumentId((short) maker.instrument.id)
                        .number(maker.instrument.feedMessages + 1)
                        .orderId(orderId)
                        .side(maker.side)
                        .price(maker.price)
                        .quantity(quantity)
                        .levelQuantity(levelQuantity)
                        .executionId(venue.lastExecutionId));
    }

    private void respond(Session session, MessageEncoderFlyweight message) {
        send(Channel.RESPONSE, session.id, ++session.responses, message);
    }

    private void report(Session firm, Function<Session, MessageEncoderFlyweight> copyFor) {
        firm.reports++;
        for (int index = 0; index <= firm.laterSessions.size(); index++) {
            Session session = index == 0 ? firm : firm.laterSessions.get(index - 1);
            tellEngine(session, copyFor.apply(session));
            session.sinceLastReport = 0;
        }
    }

    private void tellEngine(Session session, MessageEncoderFlyweight message) {
        send(Channel.CLEARING, session.id, ++session.clearingMessages, message);
    }

    private void publish(Instrument instrument, MessageEncoderFlyweight message) {
        send(Channel.FEED, instrument.id, ++instrument.feedMessages, message);
    }

    private void send(Channel channel, int key, long number, MessageEncoderFlyweight message) {
        int blockLength = Layouts.blockLength(venue.version, message);
        header.blockLength(blockLength).version(venue.version);
        handler.onOutput(channel, key, number, buffer, 0, MessageHeaderEncoder.ENCODED_LENGTH + blockLength);
    }
}
