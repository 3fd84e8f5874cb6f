package meridian.reference.model;

import static meridian.reference.model.Numbers.MARGIN_ASSET;
import static meridian.reference.model.Numbers.between;
import static meridian.reference.model.Rejection.require;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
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
            Account account,
            int assetId,
            Gathering gathering,
            long topUp,
            long most,
            long toFees,
            long toFund,
            boolean needsMark) {
        Payment(Account account, int assetId, Gathering gathering, long topUp) {
            this(account, assetId, gathering, topUp, Long.MAX_VALUE, 0, 0, false);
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
        Payment loss = unlessFree(account, asset.id, deposit.amount(), null, null);
        requireBearable(List.of(loss), asset.id, 0);
        if (venue.finalVersion >= 7 && loss.amount() > 0) {
            venue.memory.check(counts -> counts.transfers += 2);
            venue.debts.add(account, asset.id, loss.amount());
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
                : onSpot(trade, book, buyer, seller);
        boolean areRelatives = venue.version >= 7 && buyer.head() == seller.head();
        for (Payment payment : payments) {
            if (payment.needsMark) {
                venue.count(Case.BUST_NEEDS_THE_MARK);
                throw new Rejection(RejectReason.MarkNeeded, payment.account.id);
            }
            long most = areRelatives ? 0 : payment.most;
            if (payment.amount() > most) {
                venue.count(Case.BUST_WOULD_PAY_MARGIN);
                throw new Rejection(RejectReason.InsufficientMargin, payment.account.id, most, payment.amount());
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
                || !between(trade.markPrice(), 0, book.maxPrice)
                || !between(quantity, 1, book.maxQuantity)
                || !between(trade.notional(), book.down(price, quantity), book.up(price, quantity))) {
            return false;
        }
        long most = Numbers.bps(trade.notional(), 1_000);
        return between(trade.buyerFee(), -most, most)
                && between(trade.sellerFee(), -most, most)
                && trade.buyerFee() + trade.sellerFee() >= 0;
    }

    private List<Payment> onSpot(BustTradeDecoder trade, Instrument book, Account buyer, Account seller) {
        Payment ofBuyer = unlessFree(buyer, book.base.id, book.baseAtoms(trade.quantity()), seller, null);
        return List.of(
                ofBuyer,
                unlessFree(seller, book.quote.id, trade.notional() - trade.sellerFee(), buyer, ofBuyer.gathering));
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
                    forLack(trade, seller, sold, quantity, trade.sellerFee() - trade.notional(), buyer, ofBuyer));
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
            Payment earlier) {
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
        boolean followsARelative = earlier != null && earlier.account.head() == account.head();
        long owedToFees = venue.debts.owed(account, MARGIN_ASSET, 0) - (followsARelative ? earlier.toFees : 0);
        long owedToFund =
                venue.borneLosses.owed(account, book, trade.executionId()) - (followsARelative ? earlier.toFund : 0);
        long toFees = Numbers.clamp(whole, 0, owedToFees);
        long toFund = Numbers.clamp(whole - toFees, 0, owedToFund);
        long gain = whole - toFees - toFund;
        long withoutInitial = Math.max(
                lack(equity, gain, 0),
                lack(
                        equity - pool.maintenance(),
                        gain,
                        position.maintenanceMargin(after) - position.maintenanceMargin(before)));
        long lack = Math.max(
                withoutInitial,
                lack(
                        equity - pool.listed(),
                        gain,
                        position.listedInitialMargin(after) - position.listedInitialMargin(before)));
        if (size == 0 && pool.positions() == 1) {
            lack = Math.max(lack, -(equity + gain));
        }
        long allowance = allowance(trade, position, change);
        if (lack > allowance) {
            venue.count(Case.BUST_KEPT_TO_ITS_ALLOWANCE);
            lack = Math.max(allowance, withoutInitial);
        }
        long topUp = 0;
        if (position.isIsolated()) {
            long atChosenRate =
                    lack(equity - pool.initial(), gain, position.initialMargin(after) - position.initialMargin(before));
            long wanted = after > before ? Math.max(lack, atChosenRate) : lack;
            topUp = Numbers.clamp(account.freeAtListedRates(MARGIN_ASSET), 0, Math.min(wanted, allowance));
        }
        Gathering gathering = new Gathering(
                account,
                MARGIN_ASSET,
                Math.max(0, Math.min(lack, allowance) - topUp),
                otherSide,
                pool,
                earlier == null ? null : earlier.gathering);
        gathering.alsoLacks(Math.max(0, lack - allowance));
        boolean needsMark = lack > allowance && trade.markPrice() == 0;
        return new Payment(account, MARGIN_ASSET, gathering, topUp, Math.max(0, -whole), toFees, toFund, needsMark);
    }

    /** The most that the customer's other money gives to an isolated position which the bust opens or adds to. */
    private static long allowance(BustTradeDecoder trade, Position position, long change) {
        long size = Math.abs(position.size + change);
        long added = Long.signum(position.size + change) == Long.signum(change) ? Math.min(size, Math.abs(change)) : 0;
        if (!position.isIsolated() || added == 0) {
            return Long.MAX_VALUE;
        }
        Instrument book = position.instrument;
        LongUnaryOperator margin = quantity -> quantity == 0
                ? 0
                : Numbers.ceil(book.up(trade.price(), quantity), position.initialRate(quantity), 10_000) + book.slack();
        long windfall = change < 0
                ? book.up(trade.markPrice(), trade.quantity()) - trade.notional()
                : trade.notional() - book.down(trade.markPrice(), trade.quantity());
        return margin.applyAsLong(size)
                - margin.applyAsLong(size - added)
                + (trade.markPrice() == 0 ? 0 : Math.max(0, windfall));
    }

    /** What keeps a pool that is so far above some margin from ending further below it than it was. */
    private static long lack(long above, long gain, long moreMargin) {
        return Math.max(0, Math.min(0, above) - (above + gain - moreMargin));
    }

    private void repayOnSpot(Account account, int assetId, long gain, long executionId) {
        repayFees(account.cross, assetId, Math.min(gain, venue.debts.owed(account, assetId, 0)), executionId);
    }

    /** @param pool the cross pool, unless the bust is on an isolated book */
    private void repayFees(Pool pool, int assetId, long amount, long executionId) {
        if (amount > 0) {
            venue.count(Case.BUST_REPAID);
            venue.debts.repay(pool.account, assetId, 0, amount);
            venue.asset(assetId).fees += amount;
            if (pool.isolated == null) {
                venue.credit(pool.account, assetId, -amount);
            } else {
                venue.leverages.credit(pool, -amount);
            }
            outputs.balanceChanged(pool.account, assetId, ChangeCause.Bust, -amount, executionId);
        }
    }

    private void repayFund(Pool pool, Instrument book, long amount, long executionId) {
        if (amount > 0) {
            venue.count(Case.BUST_REPAYS_THE_FUND);
            venue.borneLosses.repay(pool.account, book, executionId, amount);
            venue.insuranceFund += amount;
            venue.leverages.credit(pool, -amount);
            outputs.balanceChanged(pool.account, MARGIN_ASSET, ChangeCause.InsurancePayment, -amount, 0);
        }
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
                account, MARGIN_ASSET, new Gathering(account, MARGIN_ASSET, lack - topUp, null, null, null), topUp);
    }

    private Payment unlessFree(Account account, int assetId, long amount, Account otherSide, Gathering earlier) {
        long free = venue.version >= 7 ? account.freeAtListedRates(assetId) : account.free(assetId);
        Gathering gathering =
                new Gathering(account, assetId, amount - Numbers.clamp(free, 0, amount), otherSide, null, earlier);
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
        venue.debts.add(payment.account, payment.assetId, payment.amount());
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
        repayFees(pool, MARGIN_ASSET, payment.toFees, executionId);
        repayFund(pool, book, payment.toFund, executionId);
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
