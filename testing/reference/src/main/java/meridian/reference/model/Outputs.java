package meridian.reference.model;

import java.util.Optional;
import java.util.function.Consumer;
import meridian.protocol.Channel;
import meridian.protocol.OutputHandler;
import meridian.protocol.sbe.AuctionUpdateEncoder;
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
import meridian.protocol.sbe.DoneForOrderEncoder;
import meridian.protocol.sbe.ExtendedOrderAcceptedEncoder;
import meridian.protocol.sbe.ExtendedOrderDecoder;
import meridian.protocol.sbe.FixExecType;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.InstrumentAmendedEncoder;
import meridian.protocol.sbe.InstrumentUpdateEncoder;
import meridian.protocol.sbe.LiquidatedEncoder;
import meridian.protocol.sbe.Liquidity;
import meridian.protocol.sbe.LoggedInEncoder;
import meridian.protocol.sbe.LoggedOutEncoder;
import meridian.protocol.sbe.LogonBar;
import meridian.protocol.sbe.MassCancelledEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.OrderAcceptedEncoder;
import meridian.protocol.sbe.OrderCancelledEncoder;
import meridian.protocol.sbe.OrderFilledEncoder;
import meridian.protocol.sbe.OrderRenamedEncoder;
import meridian.protocol.sbe.OrderReplacedEncoder;
import meridian.protocol.sbe.OrderTriggeredEncoder;
import meridian.protocol.sbe.PositionChangedEncoder;
import meridian.protocol.sbe.ProtectionTrippedEncoder;
import meridian.protocol.sbe.QuoteAcceptedEncoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.RejectedEncoder;
import meridian.protocol.sbe.StatementStartEncoder;
import meridian.protocol.sbe.StopReplacedEncoder;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Encodes and numbers the outputs of section 2. Only an {@code outcome} carries its request's client order ID. */
final class Outputs {

    private final Venue venue;
    private final OutputHandler handler;
    private final FixReports fix;
    private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[256]);
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();

    Outputs(Venue venue, OutputHandler handler) {
        this.venue = venue;
        this.handler = handler;
        fix = new FixReports(venue, handler);
    }

    void loggedIn(Session session, long token, boolean afterCut) {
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
                        .token(token)
                        .afterCut(afterCut ? Flag.Yes : Flag.No));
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
                        .detail(rejection.detail)
                        .allowed(rejection.allowed)
                        .actual(rejection.actual)
                        .finalForTag(rejection.finalForTag ? Flag.Yes : Flag.No));
        fix.rejected(session, rejection);
    }

    void done(Session session) {
        respond(
                session,
                new DoneEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .sequence(venue.sequence)
                        .time(venue.nowNanos)
                        .clientOrderId(session.requests));
        fix.answered(session, FixExecType.Status, 0);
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
        fix.report(order, FixExecType.Accepted, true);
    }

    void accepted(Order order, ExtendedOrderDecoder request) {
        respond(
                order.session,
                new ExtendedOrderAcceptedEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .sequence(venue.sequence)
                        .time(venue.nowNanos)
                        .clientOrderId(order.session.requests)
                        .instrumentId((short) order.instrument.id)
                        .side(order.side)
                        .price(order.price)
                        .quantity(order.open)
                        .orderType(request.orderType())
                        .timeInForce(request.timeInForce())
                        .reduceOnly(request.reduceOnly())
                        .triggerKind(request.triggerKind())
                        .attachTo(request.attachTo())
                        .triggerSource(request.triggerSource())
                        .triggerPrice(request.triggerPrice())
                        .pairedWith(request.pairedWith())
                        .expiresAt(request.expiresAt())
                        .quoteAmount(request.quoteAmount())
                        .tag(request.tag()));
        fix.report(order, FixExecType.Accepted, true);
    }

    /** @param refusal null if there is none */
    void triggered(Order order, RejectReason refusal) {
        OrderTriggeredEncoder message = new OrderTriggeredEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .sequence(venue.sequence)
                .time(venue.nowNanos)
                .clientOrderId(0)
                .orderRef(order.ref)
                .price(order.price)
                .quantity(order.open);
        buffer.putByte(message.offset() + OrderTriggeredEncoder.refusalEncodingOffset(), (byte)
                (refusal == null ? 0 : refusal.value()));
        respond(order.session, message);
        fix.report(
                order.session,
                order,
                FixExecType.Triggered,
                false,
                report -> Optional.ofNullable(refusal).ifPresent(report::refusal));
    }

    void doneForOrder(Session sender, Order order) {
        respond(
                sender,
                new DoneForOrderEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .sequence(venue.sequence)
                        .time(venue.nowNanos)
                        .clientOrderId(sender.requests)
                        .orderRef(order.ref)
                        .sessionId(order.session.id));
    }

    void quoteAccepted(Session session, Instrument instrument, int bids, long[] results) {
        QuoteAcceptedEncoder message = new QuoteAcceptedEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .sequence(venue.sequence)
                .time(venue.nowNanos)
                .clientOrderId(session.requests)
                .instrumentId((short) instrument.id)
                .bids((short) bids)
                .asks((short) (results.length - bids));
        for (int index = 0; index < results.length; index++) {
            message.results(index, results[index]);
        }
        send(
                Channel.RESPONSE,
                session.id,
                ++session.responses,
                QuoteAcceptedEncoder.resultsEncodingOffset() + Long.BYTES * results.length);
    }

    void protectionTripped(Session session, Protections.Protection protection) {
        respond(
                session,
                new ProtectionTrippedEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .sequence(venue.sequence)
                        .time(venue.nowNanos)
                        .clientOrderId(0)
                        .fills(protection.fills)
                        .notional(protection.notional));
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
                        .quantity(order.cancelled)
                        .reason(reason));
        fix.report(order.session, order, FixExecType.Cancelled, outcome, report -> report.cancelReason(reason));
    }

    void replaced(Order order, boolean keptPlace, boolean outcome) {
        renamed(order, outcome);
        respond(
                order.session,
                new OrderReplacedEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .sequence(venue.sequence)
                        .time(venue.nowNanos)
                        .clientOrderId(outcome ? order.session.requests : 0)
                        .orderRef(order.ref)
                        .price(order.price)
                        .quantity(order.filled + order.open)
                        .openQuantity(order.open)
                        .keptPlace(keptPlace ? Flag.Yes : Flag.No));
        fix.report(order, FixExecType.Replaced, outcome);
    }

    private void renamed(Order order, boolean outcome) {
        if (outcome && venue.fixMessage != null) {
            respond(
                    order.session,
                    new OrderRenamedEncoder()
                            .wrapAndApplyHeader(buffer, 0, header)
                            .sequence(venue.sequence)
                            .time(venue.nowNanos)
                            .clientOrderId(0)
                            .orderRef(order.ref)
                            .tag(venue.fixMessage.fields().clOrdId()));
        }
    }

    void stopReplaced(Order order, boolean outcome) {
        renamed(order, outcome);
        respond(
                order.session,
                new StopReplacedEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .sequence(venue.sequence)
                        .time(venue.nowNanos)
                        .clientOrderId(outcome ? order.session.requests : 0)
                        .orderRef(order.ref)
                        .price(order.price)
                        .quantity(order.open)
                        .openQuantity(order.open)
                        .keptPlace(Flag.No)
                        .triggerPrice(order.statedTrigger()));
        fix.report(order, FixExecType.Replaced, outcome);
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
        fix.answered(session, FixExecType.MassCancelled, count);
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
        if (amount != 0 || cause == ChangeCause.Bust) {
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
        Session session = order.session == null ? mainSession(order.account) : order.session;
        fix.report(
                session,
                order,
                FixExecType.Filled,
                false,
                report -> report.executionId(venue.lastExecutionId)
                        .fee(money.fee())
                        .liquidity(liquidity)
                        .lastPrice(price)
                        .lastQuantity(quantity));
        respond(
                session,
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
                        .notional(money.notional())
                        .fee(money.fee())
                        .proceeds(money.proceeds())
                        .funding(money.funding())
                        .balance(order.account.funds(order.instrument.quote.id).balance));
    }

    /** There is no response, but there can be a report. */
    void remainderOfLiquidation(Order order) {
        Session session = mainSession(order.account);
        Order ended = new Order(order.id, order.account, order.instrument, order.side, order.price, 0);
        ended.filled = order.filled;
        ended.filledValue = order.filledValue;
        ended.cancelled = order.open;
        venue.countIf(session.speaksFix, Case.LIQUIDATION_ENDED_IN_FIX);
        fix.report(session, ended, FixExecType.Cancelled, false, report -> report.cancelReason(CancelReason.Unfilled));
    }

    void cleared(Order order, Liquidity liquidity, long price, long quantity, Settlement.Money money) {
        Session firm = venue.sessions.get(order.account.clearingSessionId);
        report(
                firm,
                order.tag == null ? ClearingFillEncoder.tagEncodingOffset() : ClearingFillEncoder.BLOCK_LENGTH,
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
                        .tag(order.tag == null ? "" : order.tag)
                        .timeline(venue.timelineInReports())
                        .proceeds(money.proceeds())
                        .funding(money.funding())
                        .balance(order.account.funds(order.instrument.quote.id).balance));
    }

    private void balanceCleared(Account account, int assetId, ChangeCause cause, long amount, long reference) {
        Session firm = venue.sessions.get(account.clearingSessionId);
        report(
                firm,
                ClearingBalanceChangedEncoder.BLOCK_LENGTH,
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
                        .timeline(venue.timelineInReports()));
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

    /** By a mass quote. There is no response, but there can be a report. */
    void quoteChanged(Order quote, FixExecType type) {
        if (venue.version >= 5) {
            venue.countIf(quote.session.speaksFix, Case.QUOTE_REPORTED_BY_FIX);
            fix.report(quote.session, quote, type, false, report -> {
                if (type == FixExecType.Cancelled) {
                    report.cancelReason(CancelReason.Requested);
                }
            });
        }
    }

    void clearingLogonAnswered(Session session, long token, Flag accepted, LogonBar bar, boolean numbersFell) {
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
                        .reportsKept(
                                bar == LogonBar.HistoryLost || bar == LogonBar.LossUnconfirmed
                                        ? session.firstLostReport - 1
                                        : session.reportsKept)
                        .accepted(accepted)
                        .senderCompId(session.senderCompId)
                        .origin(session.origin)
                        .bar(bar)
                        .firstUnconfirmed(session.firstUnconfirmed)
                        .resetAt(session.resetAt)
                        .lastRepeat(session.lastRepeat)
                        .numbersFell(numbersFell ? Flag.Yes : Flag.No)
                        .setBack(accepted == Flag.Yes ? session.setBack : 0)
                        .setBackBefore(accepted == Flag.Yes ? session.setBackBefore : 0));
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

    void instrumentAmended(Instrument instrument) {
        publish(
                instrument,
                new InstrumentAmendedEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .sequence(venue.sequence)
                        .time(venue.nowNanos)
                        .instrumentId((short) instrument.id)
                        .number(instrument.feedMessages + 1)
                        .amendments(instrument.amendments)
                        .tickSize(instrument.tick)
                        .lotSize(instrument.lot)
                        .maxPrice(instrument.maxPrice)
                        .maxQuantity(instrument.maxQuantity)
                        .minNotional(instrument.minNotional)
                        .maxNotional(instrument.maxNotional)
                        .bandBps((short) instrument.bandBps)
                        .makerFeeBps((short) instrument.makerFeeBps)
                        .takerFeeBps((short) instrument.takerFeeBps)
                        .makerFeeDiscount((byte) instrument.makerFeeDiscount)
                        .takerFeeDiscount((byte) instrument.takerFeeDiscount)
                        .initialMarginBps((short) instrument.initialMarginBps)
                        .maintenanceMarginBps((short) instrument.maintenanceMarginBps)
                        .liquidationFeeBps((short) instrument.liquidationFeeBps)
                        .fundingIntervalSeconds((int) instrument.fundingIntervalSeconds)
                        .indexTimeoutMillis((int) instrument.indexTimeoutMillis)
                        .indexStepBps((short) instrument.indexStepBps)
                        .tierQuantity(instrument.tierQuantity)
                        .maxOpenInterest(instrument.maxOpenInterest)
                        .impactNotional(instrument.impactNotional));
    }

    void auctionUpdate(Instrument instrument, AuctionCount count, long endNanos) {
        publish(
                instrument,
                new AuctionUpdateEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .sequence(venue.sequence)
                        .time(venue.nowNanos)
                        .instrumentId((short) instrument.id)
                        .number(instrument.feedMessages + 1)
                        .price(count.price)
                        .volume(count.volume())
                        .imbalance(count.imbalance())
                        .endsAt(endNanos));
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
        trade(maker, maker.id, maker.price, quantity, levelQuantity);
    }

    /** A trade of a quantity that the book never showed. */
    void unshownTrade(Order maker, Settlement.Execution execution) {
        trade(maker, 0, execution.price(), execution.quantity(), 0);
    }

    private void trade(Order maker, long orderId, long price, long quantity, long levelQuantity) {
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
                        .price(price)
                        .quantity(quantity)
                        .levelQuantity(levelQuantity)
                        .executionId(venue.lastExecutionId));
    }

    private void respond(Session session, MessageEncoderFlyweight message) {
        send(Channel.RESPONSE, session.id, ++session.responses, message);
    }

    private void report(Session firm, int blockLength, Consumer<Session> encodeFor) {
        firm.reports++;
        for (int index = 0; index <= firm.laterSessions.size(); index++) {
            Session session = index == 0 ? firm : firm.laterSessions.get(index - 1);
            encodeFor.accept(session);
            send(Channel.CLEARING, session.id, ++session.clearingMessages, blockLength);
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
        send(channel, key, number, Layouts.blockLength(venue.version, message));
    }

    private void send(Channel channel, int key, long number, int blockLength) {
        header.blockLength(blockLength).version(venue.version);
        handler.onOutput(channel, key, number, buffer, 0, MessageHeaderEncoder.ENCODED_LENGTH + blockLength);
    }
}
