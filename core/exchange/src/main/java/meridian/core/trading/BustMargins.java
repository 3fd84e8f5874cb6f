package meridian.core.trading;

import static meridian.core.state.MarginChoices.CROSS;
import static meridian.core.store.Table.NONE;

import meridian.core.state.Account;
import meridian.core.state.Arithmetic;
import meridian.core.state.Assets;
import meridian.core.state.BookSide;
import meridian.core.state.Instrument;
import meridian.core.state.MarginChoices;
import meridian.core.state.Position;
import meridian.core.state.Sides;
import meridian.core.state.State;
import meridian.protocol.sbe.BustTradeDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.Side;

/** What a bust on a perpetual does to one side's pool. It changes nothing. */
final class BustMargins {
    /**
     * @param gain in equity, which may be negative
     * @param toFees what it repays for earlier corrections, out of the gain
     * @param toFund likewise for shortfalls
     * @param lack what it needs after those and the top-up
     * @param mostGathered how much of that the customer's other money may give
     */
    record Effect(long gain, long toFees, long toFund, long topUp, long lack, long mostGathered) {
        static final Effect NOTHING = new Effect(0, 0, 0, 0, 0, Long.MAX_VALUE);
    }

    private final State state;
    private final MarginChoices choices;
    private final Margin margin;
    private final Account account;
    private final Position position;

    BustMargins(State state, Margin margin) {
        this.state = state;
        this.choices = state.choices;
        this.margin = margin;
        this.account = new Account(state.accounts);
        this.position = new Position(state.positions);
    }

    RejectReason checkLimits(Instrument perpetual, int id, long change) {
        position.find(id, perpetual.id());
        account.moveTo(id);
        boolean passesLimit = state.version.active() >= 7
                ? opensBeyondLimit(perpetual, change)
                : exposureAfter(change) > Math.max(position.exposure(), perpetual.maxQuantity());
        if (passesLimit) {
            return RejectReason.PositionLimit;
        }
        if (state.version.active() >= 7
                && choices.poolOf(account, perpetual.id()) != CROSS
                && leavesOpeningOrders(perpetual, change)) {
            return RejectReason.OrdersOpen;
        }
        boolean needsChoice = choices.poolOf(account, perpetual.id()) == NONE;
        return needsChoice && !choices.fits(id, perpetual.id()) ? RejectReason.VenueFull : null;
    }

    /** What such orders need depends on the position, and nobody would be asked for the difference. */
    private boolean leavesOpeningOrders(Instrument perpetual, long change) {
        long size = position.size() + change;
        return position.plain(perpetual.side(Side.Buy)) > Math.max(0, -size)
                || position.plain(perpetual.side(Side.Sell)) > Math.max(0, size);
    }

    private boolean opensBeyondLimit(Instrument perpetual, long change) {
        BookSide side = perpetual.side(Sides.closing(-change));
        long held = side.signed(position.size() + change);
        return held > 0 && held + position.open(side) > choices.mostExposure(account, perpetual);
    }

    /**
     * @param money what the account gets for that change of its position
     * @param ofRelative on the other side, if that is of the same family and so has the same debts
     */
    Effect of(Instrument perpetual, int id, long change, long money, BustTradeDecoder trade, Effect ofRelative) {
        int pool = choices.poolOf(account.moveTo(id), perpetual.id());
        Totals now = new Totals();
        if (pool != NONE) {
            now.copy(margin.exact(id, pool));
        }
        position.find(id, perpetual.id());
        long mark = perpetual.referencePrice();
        long gain = perpetual.down(mark, position.size() + change) - perpetual.down(mark, position.size()) + money;
        int chosenBps = choices.chosenBps(choices.rowOf(id, perpetual.id()));
        if (state.version.active() < 7) {
            long lack = Math.max(0, neededBeforeVersionSeven(perpetual, now, change, chosenBps) - gain);
            long topUp = pool == CROSS ? 0 : Math.min(lack, margin.available(account));
            return new Effect(gain, 0, 0, topUp, lack - topUp, Long.MAX_VALUE);
        }
        long toFees = Math.min(Math.max(0, gain), state.debts.total(id, Assets.MARGIN_ASSET) - ofRelative.toFees());
        long owedToFund = state.losses.since(id, perpetual.id(), trade.executionId()) - ofRelative.toFund();
        long toFund = Math.min(Math.max(0, gain) - toFees, owedToFund);
        long kept = gain - toFees - toFund;
        long before = pool == CROSS ? position.exposure() : Math.abs(position.size());
        long after = pool == CROSS ? exposureAfter(change) : Math.abs(position.size() + change);
        long needed = needed(perpetual, now, before, after);
        // The fund would pay at once for what a pool with no position lacks.
        long lack = Math.max(0, (endsFlat(pool, change) ? Math.max(needed, -now.equity()) : needed) - kept);
        long asChosen = MarginRates.moreInitial(perpetual, before, after, chosenBps) - Math.max(0, now.aboveInitial());
        long wanted = after > before ? Math.max(lack, asChosen - kept) : lack;
        long allowance = pool == CROSS ? Long.MAX_VALUE : allowance(perpetual, change, chosenBps, trade);
        if (lack > allowance) {
            lack = Math.max(allowance, neededForHealth(perpetual, now, before, after) - kept);
        }
        long topUp = pool == CROSS
                ? 0
                : Math.min(Math.min(wanted, allowance), margin.toGiveBack(account, Assets.MARGIN_ASSET));
        return new Effect(gain, toFees, toFund, topUp, Math.max(0, lack - topUp), allowance - topUp);
    }

    /**
     * The most that an isolated position which the bust opens may cost the rest of its account. A profit from a bad price has been paid
     * out and must come back, but a loss since then is the position's own.
     */
    private long allowance(Instrument perpetual, long change, int chosenBps, BustTradeDecoder trade) {
        long held = Long.signum(change) * (position.size() + change);
        if (held <= 0) {
            return Long.MAX_VALUE;
        }
        long windfall = change < 0
                ? perpetual.up(trade.markPrice(), trade.quantity()) - trade.notional()
                : trade.notional() - perpetual.down(trade.markPrice(), trade.quantity());
        return entryMargin(perpetual, trade.price(), held, chosenBps)
                - entryMargin(perpetual, trade.price(), Math.max(0, held - trade.quantity()), chosenBps)
                + (trade.markPrice() == 0 ? 0 : Math.max(0, windfall));
    }

    private static long entryMargin(Instrument perpetual, long price, long quantity, int chosenBps) {
        long rateBps = MarginRates.initialBps(perpetual, quantity, chosenBps);
        return quantity == 0 ? 0 : Arithmetic.bpsUp(perpetual.up(price, quantity), rateBps) + perpetual.slack();
    }

    private boolean endsFlat(int pool, long change) {
        return position.size() + change == 0
                && (pool != CROSS || margin.ofPositionsAlone(account, CROSS).positions() == 1);
    }

    /** The gain that leaves it no further below initial margin, maintenance margin or zero than it was. Its other losses are its own. */
    private static long needed(Instrument perpetual, Totals now, long before, long after) {
        long forInitial = MarginRates.moreInitial(perpetual, before, after, 0) - Math.max(0, now.aboveListed());
        return Math.max(forInitial, neededForHealth(perpetual, now, before, after));
    }

    private static long neededForHealth(Instrument perpetual, Totals now, long before, long after) {
        long forMaintenance = moreMaintenance(perpetual, before, after) - Math.max(0, now.aboveMaintenance());
        return Math.max(forMaintenance, -Math.max(0, now.equity()));
    }

    /** The pool had to end healthy, and more exposure needed all of the initial margin. */
    private long neededBeforeVersionSeven(Instrument perpetual, Totals now, long change, int chosenBps) {
        long before = position.exposure();
        long after = exposureAfter(change);
        long forInitial = after > before
                ? MarginRates.moreInitial(perpetual, before, after, chosenBps) - now.aboveInitial()
                : MarginRates.moreInitial(perpetual, before, after, 0) - Math.max(0, now.aboveInitial());
        return Math.max(forInitial, moreMaintenance(perpetual, before, after) - now.aboveMaintenance());
    }

    private static long moreMaintenance(Instrument perpetual, long before, long after) {
        return MarginRates.maintenance(perpetual, after) - MarginRates.maintenance(perpetual, before);
    }

    private long exposureAfter(long change) {
        long size = position.size() + change;
        return Math.max(position.buys() + Math.max(size, 0), position.sells() + Math.max(-size, 0));
    }
}
