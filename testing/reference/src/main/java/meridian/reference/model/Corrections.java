package meridian.reference.model;

import static meridian.reference.model.Numbers.MARGIN_ASSET;
import static meridian.reference.model.Numbers.between;
import static meridian.reference.model.Rejection.require;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import meridian.protocol.sbe.BustTradeDecoder;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.ChangeCause;
import meridian.protocol.sbe.DepositDecoder;
import meridian.protocol.sbe.Liquidity;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.ReverseDepositDecoder;
import meridian.protocol.sbe.Side;

/** Reversals and busts (docs/rules/corrections.md). */
final class Corrections {
    private final Venue venue;
    private final Outputs outputs;
    private final Transfers transfers;
    private final Settlement settlement;
    private final Cancelling cancelling;

    /** @param topUp from the cross pool */
    private record Payment(Account account, int assetId, long amount, long topUp) {}

    Corrections(Venue venue, Outputs outputs, Transfers transfers, Settlement settlement, Cancelling cancelling) {
        this.venue = venue;
        this.outputs = outputs;
        this.transfers = transfers;
        this.settlement = settlement;
        this.cancelling = cancelling;
    }

    void reverse(ReverseDepositDecoder request) {
        venue.requireFinal(6);
        Holds.requireConfirmedAccess(venue);
        Reference reference = Reference.of(request.reference(), request::referenceText);
        require(reference.isValid(), RejectReason.InvalidField);
        Transfers.Contents deposit = transfers.contents(reference.number());
        require(
                deposit != null && deposit.template() == DepositDecoder.TEMPLATE_ID && deposit.accountId() != 0,
                RejectReason.UnknownTransfer);
        long number = requireNew("reversal " + reference.number(), request.sbeTemplateId());
        Account account = venue.account(deposit.accountId());
        Asset asset = venue.asset(deposit.assetId());
        require(asset.id != MARGIN_ASSET || !account.isUnpriced(venue), RejectReason.StaleIndex);
        Payment loss = unlessFree(account, asset.id, deposit.amount());
        requireBearable(List.of(loss), asset.id, 0);

        venue.count(loss.amount > 0 ? Case.REVERSAL_AT_A_LOSS : Case.DEPOSIT_REVERSED);
        asset.fees -= loss.amount;
        venue.credit(account, asset.id, loss.amount);
        outputs.balanceChanged(account, asset.id, ChangeCause.ReversalLoss, loss.amount, reference.number());
        asset.supply -= deposit.amount();
        venue.credit(account, asset.id, -deposit.amount());
        outputs.balanceChanged(account, asset.id, ChangeCause.DepositReversal, -deposit.amount(), reference.number());
        transfers.rememberCorrection(number, request.sbeTemplateId());
    }

    void bust(BustTradeDecoder trade) {
        venue.requireFinal(6);
        Holds.requireConfirmedAccess(venue);
        Instrument book = venue.changeable(trade.instrumentId());
        Account buyer = party(trade.buyerId());
        Account seller = party(trade.sellerId());
        require(buyer != seller && isPossible(trade, book), RejectReason.InvalidField);
        long number = requireNew("bust " + trade.executionId(), trade.sbeTemplateId());
        require(
                !buyer.isUnpriced(venue)
                        && !seller.isUnpriced(venue)
                        && (!book.perpetual || book.indexIsTrusted(venue.nowNanos)),
                RejectReason.StaleIndex);
        List<Payment> payments = book.perpetual
                ? onAPerpetual(trade, buyer.position(book), seller.position(book), buyer, seller)
                : List.of(
                        unlessFree(buyer, book.base.id, book.baseAtoms(trade.quantity())),
                        unlessFree(seller, book.quote.id, trade.notional() - trade.sellerFee()));
        requireBearable(payments, book.quote.id, trade.buyerFee() + trade.sellerFee());

        boolean loses = payments.stream().anyMatch(payment -> payment.amount > 0);
        venue.count(book.perpetual ? Case.PERPETUAL_BUST : Case.SPOT_BUST);
        venue.countIf(loses, book.perpetual ? Case.PERPETUAL_BUST_AT_A_LOSS : Case.SPOT_BUST_AT_A_LOSS);
        payments.forEach(payment -> pay(payment, book, trade.executionId()));
        long id = venue.imposedOrderId(false);
        Settlement.Execution execution = settlement.execution(trade.price(), trade.quantity(), trade.notional());
        undo(new Order(id, buyer, book, Side.Sell, trade.price(), trade.quantity()), execution, trade.buyerFee());
        undo(new Order(id, seller, book, Side.Buy, trade.price(), trade.quantity()), execution, trade.sellerFee());
        transfers.rememberCorrection(number, trade.sbeTemplateId());
    }

    private Account party(int id) {
        Account account = venue.account(id);
        require(!account.sessions.isEmpty(), RejectReason.UnknownSession);
        return account;
    }

    private boolean isPossible(BustTradeDecoder trade, Instrument book) {
        long price = trade.price();
        long quantity = trade.quantity();
        if (!between(trade.executionId(), 1, venue.lastExecutionId)
                || !between(price, 1, book.maxPrice)
                || !between(quantity, 1, book.maxQuantity)
                || !between(trade.notional(), book.down(price, quantity), book.up(price, quantity))) {
            return false;
        }
        long most = Numbers.bps(trade.notional(), 1_000);
        return between(trade.buyerFee(), -most, most)
                && between(trade.sellerFee(), -most, most)
                && trade.buyerFee() + trade.sellerFee() >= 0;
    }

    private List<Payment> onAPerpetual(
            BustTradeDecoder trade, Position bought, Position sold, Account buyer, Account seller) {
        long quantity = trade.quantity();
        long moreLong = Math.max(0, bought.size - quantity)
                + Math.max(0, sold.size + quantity)
                - Math.max(0, bought.size)
                - Math.max(0, sold.size);
        Instrument book = bought.instrument;
        require(moreLong <= 0 || book.openInterest + moreLong <= book.maxOpenInterest, RejectReason.OpenInterestLimit);
        return List.of(
                forMargin(buyer, bought, -quantity, trade.notional() + trade.buyerFee()),
                forMargin(seller, sold, quantity, trade.sellerFee() - trade.notional()));
    }

    private Payment forMargin(Account account, Position position, long change, long money) {
        Instrument book = position.instrument;
        long size = position.size + change;
        long exposure = Math.max(position.buys + Math.max(size, 0), position.sells + Math.max(-size, 0));
        require(exposure <= Math.max(position.exposure(), book.maxQuantity), RejectReason.PositionLimit);
        if (position.isIsolated()) {
            venue.leverages.checkMemory(account, position);
        }
        Pool pool = position.pool();
        long equity = pool.equity() + book.down(book.mark(), size) - book.down(book.mark(), position.size) + money;
        boolean rises = exposure > position.exposure();
        long initial = rises
                ? pool.initial() - position.initialMargin() + position.initialMargin(exposure)
                : pool.initial()
                        - position.listedInitialMargin(position.exposure())
                        + position.listedInitialMargin(exposure);
        long excused = rises ? 0 : Math.max(0, pool.initial() - pool.equity());
        long maintenance = pool.maintenance() - position.maintenanceMargin() + position.maintenanceMargin(exposure);
        long lack = Math.max(0, Math.max(initial - excused, maintenance) - equity);
        long topUp = position.isIsolated() ? Math.min(lack, account.available()) : 0;
        return new Payment(account, MARGIN_ASSET, lack - topUp, topUp);
    }

    private static Payment unlessFree(Account account, int assetId, long amount) {
        return new Payment(account, assetId, amount - Numbers.clamp(account.free(assetId), 0, amount), 0);
    }

    private long requireNew(String name, int template) {
        long number = new Reference(0, "\t" + name).number();
        Transfers.Contents earlier = transfers.contents(number);
        boolean isRepeat = earlier != null && earlier.template() == template;
        venue.countIf(isRepeat, Case.CORRECTION_REPEATED);
        require(earlier == null, isRepeat ? RejectReason.DuplicateReference : RejectReason.ReferenceConflict);
        venue.memory.check(counts -> counts.transfers++);
        return number;
    }

    private void requireBearable(List<Payment> payments, int feeAssetId, long fees) {
        Map<Integer, Long> costs = new TreeMap<>(Map.of(feeAssetId, fees));
        for (Payment payment : payments) {
            require(payment.amount == 0 || payment.account.openOrders == 0, RejectReason.OrdersOpen);
            costs.merge(payment.assetId, payment.amount, Long::sum);
        }
        costs.forEach((assetId, cost) -> {
            if (cost > venue.asset(assetId).fees) {
                throw new Rejection(RejectReason.InsufficientFunds, assetId, venue.asset(assetId).fees, cost);
            }
        });
        require(costs.getOrDefault(MARGIN_ASSET, 0L) <= venue.cover(), RejectReason.VenueShortfall);
    }

    private void pay(Payment payment, Instrument book, long executionId) {
        Position position = payment.account.position(book);
        venue.asset(payment.assetId).fees -= payment.amount;
        venue.credit(payment.account, payment.assetId, payment.amount);
        if (position.isIsolated()) {
            venue.countIf(payment.topUp > 0, Case.BUST_TOPS_A_POOL_UP);
            venue.leverages.makeChoice(payment.account, position);
            venue.leverages.move(position.pool(), payment.amount + payment.topUp);
        }
        outputs.balanceChanged(payment.account, payment.assetId, ChangeCause.Bust, payment.amount, executionId);
    }

    private void undo(Order order, Settlement.Execution execution, long fee) {
        settlement.fillForFee(order, Liquidity.Bust, execution, -fee);
        if (order.instrument.perpetual) {
            outputs.positionChanged(order, ChangeCause.Bust);
            cancelling.trimBeside(order, CancelReason.ReduceOnly);
        }
    }
}
