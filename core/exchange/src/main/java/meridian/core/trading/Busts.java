package meridian.core.trading;

import static meridian.core.state.Assets.MARGIN_ASSET;
import static meridian.core.state.MarginChoices.CROSS;
import static meridian.core.store.Table.NONE;

import java.util.List;
import meridian.core.state.Account;
import meridian.core.state.Instrument;
import meridian.core.state.MarginChoices;
import meridian.core.state.Position;
import meridian.core.state.State;
import meridian.protocol.sbe.BustTradeDecoder;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.ChangeCause;
import meridian.protocol.sbe.Liquidity;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.Side;

/** Undoes an execution by the opposite one. Rolling the state back would also undo all that has followed. */
public final class Busts {
    private final State state;
    private final MarginChoices choices;
    private final Margin margin;
    private final Settlement settlement;
    private final Cancels cancels;
    private final AccountUpdates updates;
    private final Account account;
    private final Position position;

    Busts(State state, Margin margin, Settlement settlement, Cancels cancels, AccountUpdates updates) {
        this.state = state;
        this.choices = state.choices;
        this.margin = margin;
        this.settlement = settlement;
        this.cancels = cancels;
        this.updates = updates;
        this.account = new Account(state.accounts);
        this.position = new Position(state.positions);
    }

    /** Of prices and limits. Returns null if they allow it. */
    public RejectReason check(Instrument book, BustTradeDecoder trade) {
        if (margin.isUnpriced(trade.buyerId())
                || margin.isUnpriced(trade.sellerId())
                || (book.isPerpetual() && !book.trustsIndex(state.venue.nowNanos()))) {
            return RejectReason.StaleIndex;
        }
        if (!book.isPerpetual()) {
            return null;
        }
        long moreInterest =
                moreLong(book, trade.buyerId(), -trade.quantity()) + moreLong(book, trade.sellerId(), trade.quantity());
        if (moreInterest > 0 && book.openInterest() + moreInterest > book.maxOpenInterest()) {
            return RejectReason.OpenInterestLimit;
        }
        RejectReason refusal = checkPosition(book, trade.buyerId(), -trade.quantity());
        return refusal != null ? refusal : checkPosition(book, trade.sellerId(), trade.quantity());
    }

    /** The buyer's, and then the seller's. */
    public List<Repayment> repayments(Instrument book, BustTradeDecoder trade) {
        long toBuyer = trade.notional() + trade.buyerFee();
        long fromSeller = trade.notional() - trade.sellerFee();
        return book.isPerpetual()
                ? List.of(
                        forMargin(book, trade.buyerId(), -trade.quantity(), toBuyer),
                        forMargin(book, trade.sellerId(), trade.quantity(), -fromSeller))
                : List.of(
                        Repayment.of(
                                margin,
                                account.moveTo(trade.buyerId()),
                                book.baseAsset(),
                                book.baseAtoms(trade.quantity())),
                        Repayment.of(margin, account.moveTo(trade.sellerId()), book.quoteAsset(), fromSeller));
    }

    public void carryOut(Instrument book, BustTradeDecoder trade, List<Repayment> repayments) {
        for (Repayment each : repayments) {
            state.assets.addFees(each.asset(), -each.loss());
            updates.credit(
                    account.moveTo(each.accountId()), each.asset(), each.loss(), ChangeCause.Bust, trade.executionId());
            if (book.isPerpetual() && choices.poolOf(account, book.id()) != CROSS) {
                choices.moveTo(choices.make(account.id(), book.id()), each.loss() + each.topUp());
            }
        }
        settlement.begin(book, trade.price(), trade.quantity(), trade.notional());
        undo(book, trade.buyerId(), Side.Sell, trade.buyerFee());
        undo(book, trade.sellerId(), Side.Buy, trade.sellerFee());
    }

    private long moreLong(Instrument perpetual, int id, long change) {
        long size = state.positions.size(id, perpetual.id());
        return Math.max(0, size + change) - Math.max(0, size);
    }

    private RejectReason checkPosition(Instrument perpetual, int id, long change) {
        position.find(id, perpetual.id());
        if (exposureAfter(change) > Math.max(position.exposure(), perpetual.maxQuantity())) {
            return RejectReason.PositionLimit;
        }
        boolean needsChoice = choices.poolOf(account.moveTo(id), perpetual.id()) == NONE;
        return needsChoice && !choices.fits(id, perpetual.id()) ? RejectReason.VenueFull : null;
    }

    private long exposureAfter(long change) {
        long size = position.size() + change;
        return Math.max(position.buys() + Math.max(size, 0), position.sells() + Math.max(-size, 0));
    }

    /** The pool must end healthy, and no further below initial margin than it was. More exposure needs all of the initial margin. */
    private Repayment forMargin(Instrument perpetual, int id, long change, long money) {
        int pool = choices.poolOf(account.moveTo(id), perpetual.id());
        Totals now = pool == NONE ? new Totals() : margin.exact(id, pool);
        position.find(id, perpetual.id());
        long mark = perpetual.referencePrice();
        long gain = perpetual.down(mark, position.size() + change) - perpetual.down(mark, position.size()) + money;
        long before = position.exposure();
        long after = exposureAfter(change);
        long forInitial = after > before
                ? MarginRates.moreInitial(
                                perpetual, before, after, choices.chosenBps(choices.rowOf(id, perpetual.id())))
                        - now.aboveInitial()
                : MarginRates.moreInitial(perpetual, before, after, 0) - Math.max(0, now.aboveInitial());
        long moreMaintenance = MarginRates.maintenance(perpetual, after) - MarginRates.maintenance(perpetual, before);
        long needed = Math.max(forInitial, moreMaintenance - now.aboveMaintenance());
        long lack = Math.max(0, needed - gain);
        long topUp = pool == CROSS ? 0 : Math.min(lack, margin.available(account));
        return new Repayment(id, MARGIN_ASSET, lack - topUp, topUp);
    }

    private void undo(Instrument book, int id, Side side, long fee) {
        settlement.impose(book, id, side, Liquidity.Bust, -fee);
        if (book.isPerpetual()) {
            cancels.trimming.afterImposedFill(
                    account.moveTo(id), position.find(id, book.id()), book.side(side), CancelReason.ReduceOnly);
        }
    }
}
