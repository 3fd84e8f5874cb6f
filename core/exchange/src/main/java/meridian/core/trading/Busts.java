package meridian.core.trading;

import static meridian.core.state.Assets.MARGIN_ASSET;
import static meridian.core.state.MarginChoices.CROSS;

import java.util.List;
import meridian.core.state.Account;
import meridian.core.state.Instrument;
import meridian.core.state.MarginChoices;
import meridian.core.state.Position;
import meridian.core.state.State;
import meridian.core.wire.Breach;
import meridian.protocol.sbe.BustTradeDecoder;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.ChangeCause;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.Side;

/** Undoes an execution by the opposite one. Rolling the state back would also undo all that has followed. */
public final class Busts {
    /** What becomes of the buyer or the seller, besides its fill. */
    public static final class Party {
        public final Repayment repayment;
        private final BustMargins.Effect effect;

        private Party(Repayment repayment, BustMargins.Effect effect) {
            this.repayment = repayment;
            this.effect = effect;
        }

        /** Into an isolated pool. */
        private long received() {
            return repayment.loss() + repayment.topUp() + Gathering.sum(repayment.gathered());
        }

        private long repaid() {
            return effect.toFees() + effect.toFund();
        }
    }

    private final State state;
    private final MarginChoices choices;
    private final Margin margin;
    private final BustMargins margins;
    private final Gathering gathering;
    private final Settlement settlement;
    private final Cancels cancels;
    private final AccountUpdates updates;
    private final Account account;
    private final Position position;

    Busts(
            State state,
            Margin margin,
            Gathering gathering,
            Settlement settlement,
            Cancels cancels,
            AccountUpdates updates) {
        this.state = state;
        this.choices = state.choices;
        this.margin = margin;
        this.margins = new BustMargins(state, margin);
        this.gathering = gathering;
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
        RejectReason refusal = margins.checkLimits(book, trade.buyerId(), -trade.quantity());
        return refusal != null ? refusal : margins.checkLimits(book, trade.sellerId(), trade.quantity());
    }

    /** The buyer, and then the seller. */
    public List<Party> parties(Instrument book, BustTradeDecoder trade) {
        Party buyer = party(book, trade, Side.Sell, null);
        return List.of(buyer, party(book, trade, Side.Buy, areRelatives(trade) ? buyer : null));
    }

    /**
     * The venue may forgive what a bust takes from a customer, which between relatives is nothing. More than that would be margin, which
     * the account could withdraw once the position had gone.
     */
    public RejectReason checkIsNoGift(Instrument book, BustTradeDecoder trade, List<Party> parties, Breach breach) {
        for (Party party : parties) {
            if (party.effect.lack() > party.effect.mostGathered() && trade.markPrice() == 0) {
                return breach.of(RejectReason.MarkNeeded, party.repayment.accountId(), 0, 0);
            }
            long payment = party.repayment.loss();
            long taken = areRelatives(trade) ? 0 : book.isPerpetual() ? Math.max(0, -party.effect.gain()) : payment;
            if (state.version.active() >= 7 && payment > taken) {
                return breach.of(RejectReason.InsufficientMargin, party.repayment.accountId(), taken, payment);
            }
        }
        return null;
    }

    public void carryOut(Instrument book, BustTradeDecoder trade, List<Party> parties) {
        parties.forEach(party -> moveMoney(book, trade, party));
        settlement.begin(book, trade.price(), trade.quantity(), trade.notional());
        undo(book, parties.get(0), Side.Sell, trade.buyerFee());
        undo(book, parties.get(1), Side.Buy, trade.sellerFee());
        if (!book.isPerpetual()) {
            repay(trade, trade.buyerId(), book.quoteAsset(), toBuyer(trade));
            repay(trade, trade.sellerId(), book.baseAsset(), book.baseAtoms(trade.quantity()));
        }
    }

    private boolean areRelatives(BustTradeDecoder trade) {
        return state.subAccounts.headOf(trade.buyerId()) == state.subAccounts.headOf(trade.sellerId());
    }

    /** @param relative the other side, if that has been worked out and is of the same family. Otherwise null */
    private Party party(Instrument book, BustTradeDecoder trade, Side side, Party relative) {
        boolean isBuyer = side == Side.Sell;
        int id = isBuyer ? trade.buyerId() : trade.sellerId();
        int otherSide = isBuyer ? trade.sellerId() : trade.buyerId();
        long money = isBuyer ? toBuyer(trade) : trade.sellerFee() - trade.notional();
        int asset = book.isPerpetual() ? MARGIN_ASSET : isBuyer ? book.baseAsset() : book.quoteAsset();
        BustMargins.Effect effect = BustMargins.Effect.NOTHING;
        long lack;
        if (book.isPerpetual()) {
            effect = margins.of(
                    book,
                    id,
                    book.side(side).signed(trade.quantity()),
                    money,
                    trade,
                    relative == null ? BustMargins.Effect.NOTHING : relative.effect);
            lack = effect.lack();
        } else {
            long given = isBuyer ? book.baseAtoms(trade.quantity()) : -money;
            lack = Math.max(0, given - margin.toGiveBack(account.moveTo(id), asset));
        }
        List<Gathering.Part> promised = relative == null ? List.of() : relative.repayment.gathered();
        List<Gathering.Part> parts =
                gathering.find(id, otherSide, book.id(), asset, Math.min(lack, effect.mostGathered()), promised);
        return new Party(
                new Repayment(id, otherSide, asset, lack - Gathering.sum(parts), effect.topUp(), parts), effect);
    }

    private static long toBuyer(BustTradeDecoder trade) {
        return trade.notional() + trade.buyerFee();
    }

    private void moveMoney(Instrument book, BustTradeDecoder trade, Party party) {
        Repayment repayment = party.repayment;
        int id = repayment.accountId();
        gathering.carryOut(repayment);
        pay(trade, id, repayment.asset(), repayment.loss());
        if (!book.isPerpetual()) {
            return;
        }
        int pool = choices.poolOf(account, book.id()) == CROSS ? CROSS : choices.make(id, book.id());
        repay(trade, id, MARGIN_ASSET, party.effect.toFees());
        long toFund = party.effect.toFund();
        if (toFund > 0) {
            state.losses.repay(id, book.id(), trade.executionId(), toFund);
            state.venue.addInsurance(toFund);
            updates.credit(account, MARGIN_ASSET, -toFund, ChangeCause.InsurancePayment, AccountUpdates.NO_REFERENCE);
        }
        if (pool != CROSS) {
            choices.moveToPosition(pool, party.received() - party.repaid());
        }
    }

    private void pay(BustTradeDecoder trade, int id, int asset, long amount) {
        state.assets.addFees(asset, -amount);
        if (amount > 0 && state.version.finalised() >= 7) {
            state.debts.add(id, asset, amount);
        }
        updates.credit(account.moveTo(id), asset, amount, ChangeCause.Bust, trade.executionId());
    }

    private void repay(BustTradeDecoder trade, int id, int asset, long most) {
        long amount = Math.min(most, state.debts.total(id, asset));
        if (amount > 0) {
            state.debts.repay(id, asset, amount);
            pay(trade, id, asset, -amount);
        }
    }

    private long moreLong(Instrument perpetual, int id, long change) {
        long size = state.positions.size(id, perpetual.id());
        return Math.max(0, size + change) - Math.max(0, size);
    }

    private void undo(Instrument book, Party party, Side side, long fee) {
        int id = party.repayment.accountId();
        settlement.imposeBust(book, id, side, -fee, party.received() > 0 || party.repaid() > 0);
        if (book.isPerpetual()) {
            cancels.trimming.afterImposedFill(
                    account.moveTo(id), position.find(id, book.id()), book.side(side), CancelReason.ReduceOnly);
        }
    }
}
