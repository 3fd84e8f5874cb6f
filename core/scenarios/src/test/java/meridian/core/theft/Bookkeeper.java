package meridian.core.theft;

import meridian.protocol.Channel;
import meridian.protocol.OutputHandler;
import meridian.protocol.sbe.DoneDecoder;
import meridian.protocol.sbe.InstrumentUpdateDecoder;
import meridian.protocol.sbe.LiquidatedDecoder;
import meridian.protocol.sbe.Liquidity;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.OrderAcceptedDecoder;
import meridian.protocol.sbe.OrderCancelledDecoder;
import meridian.protocol.sbe.OrderFilledDecoder;
import meridian.protocol.sbe.OrderReplacedDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.RejectedDecoder;
import meridian.protocol.sbe.Side;
import org.agrona.DirectBuffer;

/** Enters the core's outputs in the ledger. It relies only on the order within each stream. */
final class Bookkeeper implements OutputHandler {
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final Ledger ledger;
    private final Verdict verdict;
    private final Transcript transcript;
    private final FillJudge fillJudge;
    private Request request;
    private RejectReason rejection;

    Bookkeeper(Ledger ledger, Verdict verdict, Transcript transcript) {
        this.ledger = ledger;
        this.verdict = verdict;
        this.transcript = transcript;
        this.fillJudge = new FillJudge(verdict);
    }

    void expect(Request next) {
        request = next;
        rejection = null;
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
            case OrderAcceptedDecoder.TEMPLATE_ID ->
                onAccepted(account, new OrderAcceptedDecoder().wrapAndApplyHeader(message, offset, header));
            case OrderReplacedDecoder.TEMPLATE_ID ->
                onReplaced(account, new OrderReplacedDecoder().wrapAndApplyHeader(message, offset, header));
            case OrderCancelledDecoder.TEMPLATE_ID ->
                onCancelled(account, new OrderCancelledDecoder().wrapAndApplyHeader(message, offset, header));
            case OrderFilledDecoder.TEMPLATE_ID ->
                onFilled(account, new OrderFilledDecoder().wrapAndApplyHeader(message, offset, header));
            case LiquidatedDecoder.TEMPLATE_ID ->
                onLiquidated(account, new LiquidatedDecoder().wrapAndApplyHeader(message, offset, header));
            default -> {}
        }
        account.changed();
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
        book.index = update.indexPrice();
        book.mark = book.listing.perpetual() ? update.markPrice() : book.index;
        book.fundingIndex = update.fundingIndex();
        ledger.accounts.forEach(Account::changed);
        transcript.result(() -> "mark " + book.mark + ", funding index " + book.fundingIndex);
    }

    private void onAccepted(Account account, OrderAcceptedDecoder accepted) {
        OpenOrder order = request.order();
        order.ref = accepted.clientOrderId();
        order.setTerms(accepted.price(), accepted.quantity(), accepted.quantity());
        account.orders.add(order);
        transcript.result(() -> "order " + order.ref);
    }

    private void onReplaced(Account account, OrderReplacedDecoder replaced) {
        account.order(replaced.orderRef()).setTerms(replaced.price(), replaced.quantity(), replaced.openQuantity());
        verdict.reached(Event.REPLACED);
    }

    private void onCancelled(Account account, OrderCancelledDecoder cancelled) {
        account.orders.remove(account.order(cancelled.orderRef()));
        switch (cancelled.reason()) {
            case ReduceOnly -> verdict.reached(Event.TRIMMED);
            case MatchLimit -> verdict.reached(Event.MATCH_LIMIT);
            case MarkMoved -> verdict.reached(Event.LAPSED);
            default -> {}
        }
    }

    private void onFilled(Account account, OrderFilledDecoder filled) {
        Book book = ledger.book(filled.instrumentId());
        Liquidity liquidity = filled.liquidity();
        boolean maker =
                liquidity == Liquidity.Maker || liquidity == Liquidity.Deleveraging && !request.liquidates(account);
        long price = filled.price();
        long quantity = filled.quantity();
        boolean makerBuys = maker == (filled.side() == Side.Buy);
        long notional = makerBuys ? book.listing.down(price, quantity) : book.listing.up(price, quantity);
        OpenOrder order = filled.orderRef() == 0 ? null : account.order(filled.orderRef());
        Fill fill = new Fill(book, order, filled.side(), liquidity, price, quantity, notional, filled.fee());
        fillJudge.judge(account, fill, request, () -> ledger.settle(account, fill, request));
        if (!book.listing.perpetual()) {
            book.mark = price;
        }
        transcript.result(() ->
                "%s %s %d at %d (%s)".formatted(account, Transcript.verb(fill.side()), quantity, price, liquidity));
    }

    private void onLiquidated(Account account, LiquidatedDecoder liquidated) {
        long paid = liquidated.insurancePaid();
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
