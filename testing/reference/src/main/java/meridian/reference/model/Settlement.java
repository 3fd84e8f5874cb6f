package meridian.reference.model;

import meridian.protocol.sbe.ChangeCause;
import meridian.protocol.sbe.Liquidity;

/** What a fill does to an account (sections 6 and 7), and the shortfall that it may leave (section 8). */
final class Settlement {
    private final Venue venue;
    private final Outputs outputs;
    private final OpenOrders openOrders;

    record Execution(long price, long quantity, long notional) {}

    record Money(long notional, long proceeds, long funding, long fee) {}

    Settlement(Venue venue, Outputs outputs, OpenOrders openOrders) {
        this.venue = venue;
        this.outputs = outputs;
        this.openOrders = openOrders;
    }

    /** Takes the next execution ID, which the outputs carry from here on. */
    Execution execution(long price, long quantity, long notional) {
        venue.lastExecutionId++;
        return new Execution(price, quantity, notional);
    }

    /** Settles one party's side of the latest execution, and reports it. */
    void fill(Order order, Liquidity liquidity, Execution execution, long feeRate) {
        long fee = Fees.fee(execution.notional, feeRate);
        venue.countIf(fee != Fees.fee(execution.notional, feeRate / 100 * 100), Case.FEE_OF_FRACTIONAL_RATE);
        fillForFee(order, liquidity, execution, fee);
    }

    void fillForFee(Order order, Liquidity liquidity, Execution execution, long fee) {
        Instrument instrument = order.instrument;
        long quantity = execution.quantity;
        long notional = execution.notional;
        int quoteId = instrument.quote.id;
        long funding = 0;
        long proceeds;
        OwnMargin.BeforeFill before =
                order.pool().hasOwnMargin() ? order.pool().own.beforeFill(order.side) : null;
        if (instrument.perpetual) {
            funding = order.position.payFunding();
            venue.countIf(funding != 0, Case.FUNDING_SETTLED);
            venue.fundingTaken += funding;
            instrument.largestHolders.beforeFill(order.account, order.position);
            proceeds = order.position.settle(order.side, quantity, notional);
            venue.attachments.onFill(order);
        } else {
            long sign = order.buys() ? 1 : -1;
            proceeds = -sign * notional;
            venue.credit(order.account, instrument.base.id, sign * instrument.baseAtoms(quantity));
        }
        if (order.position.isIsolated()) {
            venue.leverages.credit(order.pool(), proceeds - funding - fee);
        } else {
            venue.credit(order.account, quoteId, proceeds - funding - fee);
        }
        instrument.quote.fees += fee;

        order.lowerTo(order.open - quantity);
        venue.memory.recount(order.position);
        order.filled += quantity;
        order.filledValue += notional;
        if (order.open == 0 && order.session != null) {
            openOrders.remove(order);
        }
        Money money = new Money(notional, proceeds, funding, fee);
        if (before != null) {
            order.pool().own.afterFill(before, order, liquidity, execution, money);
        }
        outputs.filled(order, liquidity, execution.price, quantity, money);
        if (order.account.clearingSessionId != 0) {
            outputs.cleared(order, liquidity, execution.price, quantity, money);
        }
    }

    /** The one fill of a deleveraged counterparty, or of a position in a delisted perpetual. */
    void fillWhole(Order order, Liquidity liquidity, Execution execution) {
        fill(order, liquidity, execution, 0);
        coverAfterFill(order);
        outputs.positionChanged(order, ChangeCause.valueOf(liquidity.name()));
    }

    /** For every fill but those of an account that is being liquidated. */
    void coverAfterFill(Order order) {
        Instrument instrument = order.instrument;
        boolean movesCollateral =
                instrument.quote.id == Numbers.MARGIN_ASSET || instrument.base.id == Numbers.MARGIN_ASSET;
        long payment = movesCollateral ? coverShortfall(order.pool()) : 0;
        if (payment > 0) {
            venue.count(shortfallAfter(order));
            outputs.liquidated(order.account, instrument.id, 0, 0, payment);
        }
    }

    /** Returns what the fund paid. */
    long coverShortfall(Pool pool) {
        Account account = pool.account;
        long payment = pool.shortfall();
        venue.countIf(payment > 0 && pool.isolated != null, Case.ISOLATED_SHORTFALL);
        venue.leverages.credit(pool, payment);
        venue.insuranceFund -= payment;
        venue.bustDebts.onShortfall(pool, payment);
        if (payment > 0) {
            venue.earmarks.onShortfallPaid(pool);
        }
        outputs.balanceChanged(account, Numbers.MARGIN_ASSET, ChangeCause.InsurancePayment, payment, 0);
        return payment;
    }

    private static Case shortfallAfter(Order order) {
        if (!order.instrument.perpetual) {
            return order.buys() ? Case.SHORTFALL_AFTER_SPOT_PURCHASE : Case.SHORTFALL_AFTER_SPOT_SALE;
        }
        return order.session == null ? Case.SHORTFALL_AFTER_FORCED_FILL : Case.SHORTFALL_AFTER_PERPETUAL_TRADE;
    }
}
