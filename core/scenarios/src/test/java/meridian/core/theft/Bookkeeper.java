package meridian.core.theft;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import meridian.protocol.Channel;
import meridian.protocol.OutputHandler;
import meridian.protocol.sbe.AuctionUpdateDecoder;
import meridian.protocol.sbe.BalanceChangedDecoder;
import meridian.protocol.sbe.BookTradeDecoder;
import meridian.protocol.sbe.ChangeCause;
import meridian.protocol.sbe.DoneDecoder;
import meridian.protocol.sbe.ExtendedOrderAcceptedDecoder;
import meridian.protocol.sbe.InstrumentUpdateDecoder;
import meridian.protocol.sbe.LiquidatedDecoder;
import meridian.protocol.sbe.Liquidity;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.OrderAcceptedDecoder;
import meridian.protocol.sbe.OrderCancelledDecoder;
import meridian.protocol.sbe.OrderFilledDecoder;
import meridian.protocol.sbe.OrderReplacedDecoder;
import meridian.protocol.sbe.OrderTriggeredDecoder;
import meridian.protocol.sbe.ProtectionTrippedDecoder;
import meridian.protocol.sbe.QuoteAcceptedDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.RejectedDecoder;
import meridian.protocol.sbe.Side;
import org.agrona.DirectBuffer;

/** Enters the core's outputs in the ledger.  A release or a quote is judged as a request of its own, though it shares its record with others. */
final class Bookkeeper implements OutputHandler {
    final Isolation isolation;
    /** Of the last bust that was sent. */
    Book bustedBook;

    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final Ledger ledger;
    private final Verdict verdict;
    private final Transcript transcript;
    private final FillJudge fillJudge;
    private final Consumer<Request> onNextRequest;
    private List<OpenOrder> entries = List.of();
    private Request request;
    private RejectReason rejection;

    Bookkeeper(Ledger ledger, Verdict verdict, Transcript transcript, Consumer<Request> onNextRequest) {
        this.onNextRequest = onNextRequest;
        this.ledger = ledger;
        this.verdict = verdict;
        this.transcript = transcript;
        this.fillJudge = new FillJudge(ledger, verdict);
        this.isolation = new Isolation(ledger, verdict);
    }

    void expect(Request next) {
        request = next;
        rejection = null;
    }

    /** Those of the mass quote that is about to be sent. */
    void expectEntries(List<OpenOrder> next) {
        entries = next;
    }

    /** Null unless the last request was rejected. */
    RejectReason rejection() {
        return rejection;
    }

    @Override
    public void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
        int template = header.wrap(message, offset).templateId();
        if (template != RejectedDecoder.TEMPLATE_ID) {
            verdict.tookEffect();
        }
        switch (template) {
            case RejectedDecoder.TEMPLATE_ID ->
                onRejected(new RejectedDecoder().wrapAndApplyHeader(message, offset, header));
            case DoneDecoder.TEMPLATE_ID -> onDone();
            case AuctionUpdateDecoder.TEMPLATE_ID -> ledger.book(key).auctionVolume = 0;
            case BookTradeDecoder.TEMPLATE_ID ->
                ledger.book(key).auctionVolume += new BookTradeDecoder()
                        .wrapAndApplyHeader(message, offset, header)
                        .quantity();
            case InstrumentUpdateDecoder.TEMPLATE_ID ->
                onPrices(ledger.book(key), new InstrumentUpdateDecoder().wrapAndApplyHeader(message, offset, header));
            default -> {
                if (channel == Channel.RESPONSE) {
                    onResponse(ledger.account(key - 1), template, message, offset);
                }
            }
        }
    }

    private void onResponse(Account account, int template, DirectBuffer message, int offset) {
        switch (template) {
            case OrderAcceptedDecoder.TEMPLATE_ID, ExtendedOrderAcceptedDecoder.TEMPLATE_ID ->
                onAccepted(
                        account,
                        new OrderAcceptedDecoder()
                                .wrap(
                                        message,
                                        offset + header.encodedLength(),
                                        header.blockLength(),
                                        header.version()));
            case OrderTriggeredDecoder.TEMPLATE_ID ->
                onTriggered(account, new OrderTriggeredDecoder().wrapAndApplyHeader(message, offset, header));
            case QuoteAcceptedDecoder.TEMPLATE_ID ->
                onQuoted(account, new QuoteAcceptedDecoder().wrapAndApplyHeader(message, offset, header));
            case ProtectionTrippedDecoder.TEMPLATE_ID -> verdict.reached(Event.PROTECTION_TRIPPED);
            case OrderReplacedDecoder.TEMPLATE_ID ->
                onReplaced(account, new OrderReplacedDecoder().wrapAndApplyHeader(message, offset, header));
            case OrderCancelledDecoder.TEMPLATE_ID ->
                onCancelled(account, new OrderCancelledDecoder().wrapAndApplyHeader(message, offset, header));
            case OrderFilledDecoder.TEMPLATE_ID ->
                onFilled(account, new OrderFilledDecoder().wrapAndApplyHeader(message, offset, header));
            case BalanceChangedDecoder.TEMPLATE_ID ->
                onBalanceChanged(account, new BalanceChangedDecoder().wrapAndApplyHeader(message, offset, header));
            case LiquidatedDecoder.TEMPLATE_ID ->
                onLiquidated(account, new LiquidatedDecoder().wrapAndApplyHeader(message, offset, header));
            default -> {}
        }
        account.pools().forEach(Account::changed);
    }

    /** Other changes are known from the request, or from another output. */
    private void onBalanceChanged(Account account, BalanceChangedDecoder change) {
        if (change.cause() == ChangeCause.FundCap) {
            ledger.payFromFund(account, change.amount());
        } else if (change.cause() == ChangeCause.ReversalLoss || change.cause() == ChangeCause.Bust) {
            Account paid = change.cause() == ChangeCause.Bust ? account.pool(bustedBook) : account;
            ledger.payFromFees(paid, change.assetId(), change.amount());
        } else if (request.kind() == Request.Kind.CORRECTION && change.cause() == ChangeCause.SubAccountTransfer) {
            ledger.gather(account, change.assetId(), change.amount());
        } else if (change.cause() == ChangeCause.InsurancePayment && change.amount() < 0) {
            ledger.payFromFund(account.pool(bustedBook), change.amount());
        } else if (change.cause() == ChangeCause.DepositReversal) {
            long dollars = change.assetId() == Scenario.DOLLARS ? change.amount() : 0;
            ledger.transfer(new Request(Request.Kind.TRANSFER, account, null, dollars, change.amount() - dollars));
        }
    }

    private void onRejected(RejectedDecoder rejected) {
        rejection = rejected.reason();
        transcript.result(() -> "rejected: " + rejection);
        if (rejection == RejectReason.SuspectIndex) {
            verdict.tookEffect();
        } else {
            transcript.changedNothing();
        }
        switch (rejection) {
            case OpenInterestLimit -> verdict.reached(Event.OPEN_INTEREST_REFUSED);
            case SuspectIndex -> verdict.reached(Event.SUSPECT_INDEX);
            case VenueShortfall -> verdict.reached(Event.WITHDRAWALS_STOPPED);
            default -> {}
        }
    }

    private void onDone() {
        if (request != null) {
            ledger.transfer(request);
        }
    }

    private void onPrices(Book book, InstrumentUpdateDecoder update) {
        book.status = update.status();
        book.index = update.indexPrice();
        if (book.sent == null) {
            transcript.result(() -> book + " is " + book.status);
            return;
        }
        book.observedNanos = book.sent.nanos();
        book.doubted = book.index != book.sent.price();
        book.mark = book.listing.perpetual() ? update.markPrice() : book.index;
        book.fundingIndex = update.fundingIndex();
        ledger.accounts.forEach(Account::changed);
        transcript.result(() -> "mark " + book.mark + ", funding index " + book.fundingIndex);
    }

    private void onAccepted(Account owner, OrderAcceptedDecoder accepted) {
        OpenOrder order = request.order();
        Account account = owner.pool(order.book);
        order.ref = accepted.clientOrderId();
        order.setTerms(accepted.price(), accepted.quantity(), accepted.quantity());
        (order.stop ? account.waiting : account.orders).add(order);
        if (!order.stop) {
            isolation.onEntered(account, order);
        }
        transcript.result(() -> "order " + order.ref);
    }

    private void onTriggered(Account owner, OrderTriggeredDecoder triggered) {
        Account account = owner.poolWith(triggered.orderRef());
        OpenOrder order = account.order(triggered.orderRef());
        if (order.endedBefore != null) {
            verdict.reached(Event.ATTACHED_STOP_TRIGGERED);
            if (order.endedBefore != account.position(order.book).ended) {
                verdict.broken(Promise.OWN_POSITION, "%s has order %d triggered", account, order.ref);
            }
        }
        if (triggered.refusal() == RejectReason.InsufficientMargin) {
            verdict.reached(Event.RELEASE_LACKS_MARGIN);
        }
        if (triggered.refusalRaw() != 0) {
            return;
        }
        if (request.kind() == Request.Kind.LIQUIDATE) {
            verdict.reached(Event.RELEASED_BY_LIQUIDATION);
        }
        account.waiting.remove(order);
        enter(account, order, triggered.price(), triggered.quantity());
    }

    private void onQuoted(Account owner, QuoteAcceptedDecoder accepted) {
        Account account = owner.pool(ledger.book(accepted.instrumentId()));
        List<Long> results =
                IntStream.range(0, entries.size()).mapToObj(accepted::results).toList();
        List<OpenOrder> old = account.orders.stream()
                .filter(order -> order.quote && order.book.id() == accepted.instrumentId())
                .toList();
        for (OpenOrder quote : old) {
            if (results.contains(quote.ref)) {
                verdict.reached(Event.QUOTE_STAYED);
                quote.setOpen(entries.get(results.indexOf(quote.ref)).total);
            } else {
                account.orders.remove(quote);
            }
        }
        for (int index = 0; index < entries.size(); index++) {
            OpenOrder entry = entries.get(index);
            entry.ref = results.get(index);
            if (entry.ref > 0 && old.stream().noneMatch(quote -> quote.ref == entry.ref)) {
                enter(account, entry, entry.price, entry.total);
            }
        }
    }

    private void enter(Account account, OpenOrder order, long price, long quantity) {
        account.changed();
        onNextRequest.accept(new Request(Request.Kind.ORDER, account, order));
        order.total = 0;
        order.setTerms(price, quantity, quantity);
        account.orders.add(order);
        isolation.onEntered(account, order);
        transcript.result(() -> "%s enters order %d for %d at %d".formatted(account, order.ref, quantity, price));
    }

    private void onReplaced(Account owner, OrderReplacedDecoder replaced) {
        Account account = owner.poolWith(replaced.orderRef());
        OpenOrder order = account.order(replaced.orderRef());
        boolean onlyLowers = replaced.price() == order.price && replaced.quantity() < order.total;
        order.setTerms(replaced.price(), replaced.quantity(), replaced.openQuantity());
        if (!onlyLowers) {
            isolation.onEntered(account, order);
        }
        verdict.reached(Event.REPLACED);
    }

    private void onCancelled(Account owner, OrderCancelledDecoder cancelled) {
        Account account = owner.poolWith(cancelled.orderRef());
        OpenOrder order = account.order(cancelled.orderRef());
        account.orders.remove(order);
        account.waiting.remove(order);
        switch (cancelled.reason()) {
            case ReduceOnly -> verdict.reached(Event.TRIMMED);
            case PairedOrder -> verdict.reached(Event.PARTNER_CANCELLED);
            case Expired, TimerExpired -> verdict.reached(Event.EXPIRED);
            case PositionClosed -> verdict.reached(Event.ENDED_WITH_POSITION);
            case MatchLimit -> verdict.reached(Event.MATCH_LIMIT);
            case MarkMoved -> verdict.reached(Event.LAPSED);
            default -> {}
        }
    }

    private void onFilled(Account owner, OrderFilledDecoder filled) {
        Book book = ledger.book(filled.instrumentId());
        Account account = owner.pool(book);
        Liquidity liquidity = filled.liquidity();
        boolean maker = liquidity == Liquidity.Maker
                || (liquidity == Liquidity.Deleveraging || liquidity == Liquidity.Takeover)
                        && !request.liquidates(account);
        long price = filled.price();
        long quantity = filled.quantity();
        boolean makerBuys = maker == (filled.side() == Side.Buy);
        long notional = book.notional(price, quantity, makerBuys);
        if ((liquidity == Liquidity.Deleveraging || liquidity == Liquidity.Bust)
                && filled.notional() == book.notional(price, quantity, !makerBuys)) {
            notional = filled.notional(); // It may be rounded either way. The judges say who may lose by it.
        }
        OpenOrder order = filled.orderRef() == 0 ? null : account.order(filled.orderRef());
        Fill fill =
                new Fill(book, order, filled.side(), liquidity, price, quantity, notional, filled.fee(), filled.time());
        if (liquidity == Liquidity.Bust) {
            ledger.settle(account, fill, request);
        } else {
            fillJudge.judge(account, fill, request, () -> ledger.settle(account, fill, request));
        }
        isolation.onFilled(account, fill);
        if (!book.listing.perpetual() && liquidity != Liquidity.Bust) {
            book.mark = price;
        }
        transcript.result(() ->
                "%s %s %d at %d (%s)".formatted(account, Transcript.verb(fill.side()), quantity, price, liquidity));
    }

    private void onLiquidated(Account owner, LiquidatedDecoder liquidated) {
        Account account = owner.pool(ledger.book(liquidated.instrumentId()));
        long paid = liquidated.insurancePaid();
        verdict.reachedIf(account.isIsolated() && liquidated.quantity() > 0, Event.POOL_LIQUIDATED);
        verdict.reachedIf(account.isIsolated() && paid > 0, Event.FUND_PAID_FOR_POOL);
        verdict.reachedIf(account.isTheFunds && liquidated.quantity() > 0, Event.FUNDS_ACCOUNT_LIQUIDATED);
        ledger.liquidated(account, liquidated.penalty(), paid);
        fillJudge.judgeLiquidation(account, request, liquidated.penalty(), paid);
        account.liquidations += request.liquidates(account) ? 1 : 0;
        if (liquidated.quantity() > 0 && account.size(ledger.book(liquidated.instrumentId())) != 0) {
            verdict.reached(Event.PARTIAL_LIQUIDATION);
        }
        if (paid > 0) {
            verdict.reached(request.liquidates(account) ? Event.FUND_PAID : Event.SHORTFALL_OUTSIDE_LIQUIDATION);
            transcript.result(() -> "the fund pays " + paid + " for " + account);
        }
    }
}
