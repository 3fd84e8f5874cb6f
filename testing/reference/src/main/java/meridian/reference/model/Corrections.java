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

    /**
     * @param topUp from the cross pool
     * @param most what a bust may pay
     */
    private record Payment(
            Account account, int assetId, Gathering gathering, long topUp, long most, long toFees, long toFund) {
        Payment(Account account, int assetId, Gathering gathering, long topUp) {
            this(account, assetId, gathering, topUp, Long.MAX_VALUE, 0, 0);
        }

        long amount() {
            return gathering.stillLacking();
        }

        /** All that an isolated pool gets. */
        long aid() {
            return topUp + gathering.gathered() + amount();
        }
    }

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
                deposit != null
                        && deposit.template() == DepositDecoder.TEMPLATE_ID
                        && (deposit.accountId() != 0 || venue.finalVersion >= 7)
                        && !transfers.steps.isStep(reference)
                        && !transfers.steps.isReserved(reference.number()),
                RejectReason.UnknownTransfer);
        long number = requireNew("reversal " + reference.number(), request.sbeTemplateId(), request.unless());
        if (deposit.accountId() == 0) {
            requireBearable(List.of(), deposit.assetId(), deposit.amount());
            venue.count(Case.FEE_DEPOSIT_REVERSED);
            venue.asset(deposit.assetId()).fees -= deposit.amount();
            venue.asset(deposit.assetId()).supply -= deposit.amount();
            transfers.rememberCorrection(number, request.sbeTemplateId());
            return;
        }
        Account account = venue.account(deposit.accountId());
        Asset asset = venue.asset(deposit.assetId());
        require(asset.id != MARGIN_ASSET || !account.isUnpriced(venue), RejectReason.StaleIndex);
        Payment loss = unlessFree(account, asset.id, deposit.amount(), null);
        requireBearable(List.of(loss), asset.id, 0);
        if (venue.finalVersion >= 7 && loss.amount() > 0) {
            venue.memory.check(counts -> counts.transfers += 2);
            venue.memory.apply(counts -> counts.transfers++);
            transfers.steps.onLoss(account, asset.id, loss.amount());
        }

        venue.count(loss.amount() > 0 ? Case.REVERSAL_AT_A_LOSS : Case.DEPOSIT_REVERSED);
        loss.gathering.move(outputs);
        asset.fees -= loss.amount();
        venue.credit(account, asset.id, loss.amount());
        outputs.balanceChanged(account, asset.id, ChangeCause.ReversalLoss, loss.amount(), reference.number());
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
        long number = requireNew("bust " + trade.executionId(), trade.sbeTemplateId(), trade.unless());
        require(
                !buyer.isUnpriced(venue)
                        && !seller.isUnpriced(venue)
                        && (!book.perpetual || book.indexIsTrusted(venue.nowNanos)),
                RejectReason.StaleIndex);
        List<Payment> payments = book.perpetual
                ? onAPerpetual(trade, buyer.position(book), seller.position(book), buyer, seller)
                : List.of(
                        unlessFree(buyer, book.base.id, book.baseAtoms(trade.quantity()), seller),
                        unlessFree(seller, book.quote.id, trade.notional() - trade.sellerFee(), buyer));
        for (Payment payment : payments) {
            if (payment.amount() > payment.most) {
                venue.count(Case.BUST_WOULD_PAY_MARGIN);
                throw new Rejection(
                        RejectReason.InsufficientMargin, payment.account.id, payment.most, payment.amount());
            }
        }
        requireBearable(payments, book.quote.id, trade.buyerFee() + trade.sellerFee());

        boolean loses = payments.stream().anyMatch(payment -> payment.amount() > 0);
        venue.count(book.perpetual ? Case.PERPETUAL_BUST : Case.SPOT_BUST);
        venue.countIf(loses, book.perpetual ? Case.PERPETUAL_BUST_AT_A_LOSS : Case.SPOT_BUST_AT_A_LOSS);
        payments.forEach(payment -> pay(payment, book, trade.executionId()));
        long id = venue.imposedOrderId(false);
        Settlement.Execution execution = settlement.execution(trade.price(), trade.quantity(), trade.notional());
        undo(
                new Order(id, buyer, book, Side.Sell, trade.price(), trade.quantity()),
                execution,
                trade.buyerFee(),
                payments.get(0));
        undo(
                new Order(id, seller, book, Side.Buy, trade.price(), trade.quantity()),
                execution,
                trade.sellerFee(),
                payments.get(1));
        if (!book.perpetual) {
            repayOnSpot(buyer, book.quote.id, trade.notional() + trade.buyerFee(), trade.executionId());
            repayOnSpot(seller, book.base.id, book.baseAtoms(trade.quantity()), trade.executionId());
        }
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
        if (venue.version >= 7) {
            Payment ofBuyer =
                    forLack(trade, buyer, bought, -quantity, trade.notional() + trade.buyerFee(), seller, null);
            return List.of(
                    ofBuyer,
                    forLack(
                            trade,
                            seller,
                            sold,
                            quantity,
                            trade.sellerFee() - trade.notional(),
                            buyer,
                            ofBuyer.gathering));
        }
        return List.of(
                forMargin(buyer, bought, -quantity, trade.notional() + trade.buyerFee()),
                forMargin(seller, sold, quantity, trade.sellerFee() - trade.notional()));
    }

    /** From version 7. */
    private Payment forLack(
            BustTradeDecoder trade,
            Account account,
            Position position,
            long change,
            long money,
            Account otherSide,
            Gathering earlier) {
        Instrument book = position.instrument;
        long size = position.size + change;
        if (Long.signum(size) == Long.signum(change)) {
            long reach = Math.abs(size) + position.open(change > 0 ? Side.Buy : Side.Sell);
            require(
                    reach <= book.maxQuantity && (position.limit < 0 || reach <= position.limit),
                    RejectReason.PositionLimit);
        }
        if (position.isIsolated()) {
            require(
                    position.plain(Side.Buy) <= Math.max(0, -size) && position.plain(Side.Sell) <= Math.max(0, size),
                    RejectReason.OrdersOpen);
            venue.leverages.checkMemory(account, position);
        }
        Pool pool = position.pool();
        long before = pool.exposure(position);
        long after = position.isIsolated()
                ? Math.abs(size)
                : Math.max(position.buys + Math.max(size, 0), position.sells + Math.max(-size, 0));
        long equity = pool.equity();
        long whole = book.down(book.mark(), size) - book.down(book.mark(), position.size) + money;
        long toFees = venue.bustDebts.dueToFees(account, MARGIN_ASSET, whole);
        long toFund = venue.bustDebts.dueToFund(pool, trade.executionId(), whole - toFees);
        long gain = whole - toFees - toFund;
        long lack = Math.max(
                lack(equity, gain, 0),
                Math.max(
                        lack(
                                equity - pool.listed(),
                                gain,
                                position.listedInitialMargin(after) - position.listedInitialMargin(before)),
                        lack(
                                equity - pool.maintenance(),
                                gain,
                                position.maintenanceMargin(after) - position.maintenanceMargin(before))));
        if (size == 0 && pool.positions() == 1) {
            lack = Math.max(lack, -(equity + gain));
        }
        long topUp = 0;
        if (position.isIsolated()) {
            long atChosenRate =
                    lack(equity - pool.initial(), gain, position.initialMargin(after) - position.initialMargin(before));
            topUp = Numbers.clamp(
                    account.freeAtListedRates(MARGIN_ASSET), 0, after > before ? Math.max(lack, atChosenRate) : lack);
        }
        Gathering gathering = new Gathering(account, MARGIN_ASSET, Math.max(0, lack - topUp), otherSide, earlier);
        return new Payment(account, MARGIN_ASSET, gathering, topUp, Math.max(0, -whole), toFees, toFund);
    }

    /** What keeps a pool that is so far above some margin from ending further below it than it was. */
    private static long lack(long above, long gain, long moreMargin) {
        return Math.max(0, Math.min(0, above) - (above + gain - moreMargin));
    }

    private void repayOnSpot(Account account, int assetId, long gain, long executionId) {
        venue.bustDebts.repayFees(
                account.cross, assetId, venue.bustDebts.dueToFees(account, assetId, gain), executionId, outputs);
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
        return new Payment(
                account, MARGIN_ASSET, new Gathering(account, MARGIN_ASSET, lack - topUp, null, null), topUp);
    }

    private Payment unlessFree(Account account, int assetId, long amount, Account otherSide) {
        long free = venue.version >= 7 ? account.freeAtListedRates(assetId) : account.free(assetId);
        Gathering gathering = new Gathering(account, assetId, amount - Numbers.clamp(free, 0, amount), otherSide, null);
        return new Payment(account, assetId, gathering, 0);
    }

    private long requireNew(String name, int template, long unless) {
        long number = new Reference(0, "\t" + name).number();
        Transfers.Contents earlier = transfers.contents(number);
        boolean isRepeat = earlier != null && earlier.template() == template;
        venue.countIf(isRepeat, Case.CORRECTION_REPEATED);
        require(earlier == null, isRepeat ? RejectReason.DuplicateReference : RejectReason.ReferenceConflict);
        transfers.requireUnused(unless);
        venue.memory.check(counts -> counts.transfers++);
        return number;
    }

    private void requireBearable(List<Payment> payments, int feeAssetId, long fees) {
        Map<Integer, Long> costs = new TreeMap<>(Map.of(feeAssetId, fees));
        for (Payment payment : payments) {
            payment.gathering.requireNothingHidden();
            costs.merge(payment.assetId, payment.amount(), Long::sum);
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
        payment.gathering.move(outputs);
        venue.bustDebts.onPayment(payment.account, payment.assetId, payment.amount());
        venue.asset(payment.assetId).fees -= payment.amount();
        venue.credit(payment.account, payment.assetId, payment.amount());
        if (position.isIsolated()) {
            venue.countIf(payment.topUp > 0, Case.BUST_TOPS_A_POOL_UP);
            venue.leverages.makeChoice(payment.account, position);
            venue.leverages.move(position.pool(), payment.aid());
            position.pool().own.amount += payment.aid();
        }
        outputs.balanceChanged(payment.account, payment.assetId, ChangeCause.Bust, payment.amount(), executionId);
        Pool pool = payment.account.poolOf(book);
        venue.bustDebts.repayFees(pool, MARGIN_ASSET, payment.toFees, executionId, outputs);
        venue.bustDebts.repayFund(pool, payment.toFund, outputs);
    }

    private void undo(Order order, Settlement.Execution execution, long fee, Payment payment) {
        order.wasAided = payment.aid() + payment.toFees + payment.toFund > 0;
        settlement.fillForFee(order, Liquidity.Bust, execution, -fee);
        settlement.coverAfterFill(order);
        if (order.instrument.perpetual) {
            outputs.positionChanged(order, ChangeCause.Bust);
            cancelling.trimBeside(order, CancelReason.ReduceOnly);
        }
    }
}
