package meridian.core.trading;

import meridian.core.state.Assets;
import meridian.core.state.Execution;
import meridian.core.state.Instrument;
import meridian.core.state.Sides;
import meridian.core.state.State;
import meridian.core.state.Ticket;
import meridian.core.wire.Output;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.LiquidateDecoder;
import meridian.protocol.sbe.Liquidity;
import meridian.protocol.sbe.Side;

/** Closes one position of an account that is below maintenance margin: on the book if it can, else against winners. */
public final class Liquidations {
    private static final long MIN_ROOM_BPS = -5_000;

    private final State state;
    private final Margin margin;
    private final Risk risk;
    private final Matching matching;
    private final Settlement settlement;
    private final Cancels cancels;
    private final Output output;
    private final Execution execution;
    private final Ticket closing;

    Liquidations(
            State state,
            Margin margin,
            Risk risk,
            Matching matching,
            Settlement settlement,
            Cancels cancels,
            Output output) {
        this.state = state;
        this.margin = margin;
        this.risk = risk;
        this.matching = matching;
        this.settlement = settlement;
        this.cancels = cancels;
        this.output = output;
        this.execution = new Execution(state.venue);
        this.closing = new Ticket(state);
    }

    public void onLiquidate(LiquidateDecoder proposal) {
        int account = proposal.accountId();
        Instrument perpetual = state.instruments.find(proposal.instrumentId());
        if (perpetual == null || !isDue(account, perpetual, proposal.liquidationCount())) {
            return;
        }
        closing.account.countLiquidation();
        cancels.ofAccount(account, CancelReason.Liquidation);
        long sizeBefore = size(account, perpetual);
        long penalty = margin.isBelowMaintenance(closing.account) ? close(account, perpetual, proposal) : 0;
        long insurancePaid = coverDeficit(account);
        long closed = Math.abs(sizeBefore - size(account, perpetual));
        output.responses()
                .liquidated(
                        closing.session.moveTo(closing.account.firstSession()),
                        perpetual,
                        closed,
                        penalty,
                        insurancePaid);
    }

    private boolean isDue(int account, Instrument perpetual, long liquidationCount) {
        return closing.account.find(account)
                && closing.account.liquidationCount() == liquidationCount
                && size(account, perpetual) != 0
                && perpetual.status() == InstrumentStatus.Open
                && !perpetual.hasStaleIndex(state.venue.nowNanos())
                && margin.isBelowMaintenance(closing.account);
    }

    /** Returns the penalty. */
    private long close(int account, Instrument perpetual, LiquidateDecoder proposal) {
        long size = size(account, perpetual);
        long limit = closingPrice(perpetual, size, roomBps(account, perpetual));
        closing.impose(account, perpetual, Sides.closing(size), limit);
        risk.setOpen(closing, Math.abs(size));
        matching.sweep(closing, Liquidity.Liquidation);
        long notionalOnBook = perpetual.notional(closing.order.filledValue(), 1);

        if (closing.order.open() > 0 && margin.exact(account).equity() < 0) {
            deleverage(perpetual, closingPrice(perpetual, size, Math.min(0, roomBps(account, perpetual))), proposal);
        }
        cancels.discard(closing);

        long fee = Instrument.fee(notionalOnBook, perpetual.liquidationFeeBps());
        long penalty = Math.min(fee, Math.max(0, margin.exact(account).equity()));
        payFromFund(account, -penalty);
        return penalty;
    }

    private void deleverage(Instrument perpetual, long price, LiquidateDecoder proposal) {
        Side side = Sides.opposite(closing.order.side());
        for (int index = 0; index < LiquidateDecoder.counterpartiesLength() && closing.order.open() > 0; index++) {
            int counterparty = proposal.counterparties(index);
            long size = state.accounts.exists(counterparty) ? size(counterparty, perpetual) : 0;
            if (size != 0 && Sides.closing(size) == side) {
                cancels.ofAccount(counterparty, perpetual.id(), CancelReason.Deleveraging);
                execution.begin(price, Math.min(Math.abs(size), closing.order.open()));
                output.feed().traded(perpetual, execution, 0, side, 0);
                settlement.impose(perpetual, counterparty, side, execution, Liquidity.Deleveraging);
                settlement.settle(closing, execution, Liquidity.Deleveraging);
            }
        }
    }

    /** Returns what the fund paid. The account has no orders by now, so any position record is a real position. */
    private long coverDeficit(int account) {
        if (state.positions.nextId(account, 0) != 0) {
            return 0;
        }
        long deficit = Math.max(0, -state.balances.balance(account, Assets.MARGIN_ASSET));
        long paid = Math.min(deficit, state.venue.insuranceFund());
        payFromFund(account, paid);
        return paid;
    }

    private void payFromFund(int account, long amount) {
        state.venue.addInsurance(-amount);
        state.balances.credit(account, Assets.MARGIN_ASSET, amount);
    }

    /** How far from the mark all of the account's positions could close before it and the fund run dry. */
    private long roomBps(int account, Instrument perpetual) {
        Margin.Totals totals = margin.exact(account);
        long oneBasisPoint = (totals.gross() + Instrument.BPS - 1) / Instrument.BPS;
        long room = Math.floorDiv(Math.addExact(totals.equity(), state.venue.insuranceFund()), oneBasisPoint);
        return Math.max(MIN_ROOM_BPS, Math.min(perpetual.bandBps(), room));
    }

    private static long closingPrice(Instrument perpetual, long size, long roomBps) {
        long mark = perpetual.referencePrice();
        return perpetual.clampPrice(mark - Long.signum(size) * Math.floorDiv(mark * roomBps, Instrument.BPS));
    }

    private long size(int account, Instrument perpetual) {
        return state.positions.size(account, perpetual.id());
    }
}
