package meridian.core.admin;

import static meridian.core.admin.Markets.within;
import static meridian.core.state.Assets.MARGIN_ASSET;

import java.util.List;
import meridian.core.state.Account;
import meridian.core.state.Arithmetic;
import meridian.core.state.Assets;
import meridian.core.state.Instrument;
import meridian.core.state.State;
import meridian.core.state.Transfer;
import meridian.core.state.Transfers;
import meridian.core.trading.AccountUpdates;
import meridian.core.trading.Busts;
import meridian.core.trading.Cover;
import meridian.core.trading.Gathering;
import meridian.core.trading.Margin;
import meridian.core.trading.Repayment;
import meridian.core.trading.Trading;
import meridian.core.wire.Breach;
import meridian.protocol.ReferenceText;
import meridian.protocol.sbe.BustTradeDecoder;
import meridian.protocol.sbe.ChangeCause;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.ReverseDepositDecoder;
import meridian.protocol.sbe.TransferKind;

/** Takes back a deposit or an execution. The fee balance pays what an account cannot. Each request returns null if it was carried out. */
public final class Corrections {
    private static final int HIGHEST_FEE_BPS = 1_000;

    private final State state;
    private final Margin margin;
    private final Cover cover;
    private final Busts busts;
    private final Gathering gathering;
    private final AccountUpdates updates;
    private final Breach breach;
    private final Account account;
    private final HeldWithdrawals held;

    Corrections(State state, Margin margin, Trading trading, Breach breach) {
        this.state = state;
        this.margin = margin;
        this.cover = trading.cover();
        this.busts = trading.busts();
        this.gathering = trading.gathering();
        this.updates = trading.accountUpdates();
        this.breach = breach;
        this.account = new Account(state.accounts);
        this.held = new HeldWithdrawals(state);
    }

    public RejectReason onReverseDeposit(int sender, ReverseDepositDecoder request) {
        byte[] paddedText = new byte[ReverseDepositDecoder.referenceTextLength()];
        request.getReferenceText(paddedText, 0);
        long reference = Treasury.referenceOf(request.reference(), Treasury.text(paddedText));
        RejectReason refusal = checkVenue();
        if (refusal != null || reference == 0) {
            return refusal != null ? refusal : RejectReason.InvalidField;
        }
        Transfers.Entry found = state.transfers.find(reference);
        if (found == null
                || found.transfer().kind() != TransferKind.Deposit
                || (found.transfer().accountId() == Treasury.FEE_ACCOUNT && !held.isInForce())
                || held.isReserved(reference)
                || held.stepOf(Treasury.text(paddedText)).isPresent()) {
            return RejectReason.UnknownTransfer;
        }
        refusal = checkNew(ReferenceText.ofReversal(reference), TransferKind.Reversal, request.unless());
        if (refusal != null) {
            return refusal;
        }
        return found.transfer().accountId() == Treasury.FEE_ACCOUNT
                ? reverseFees(sender, reference, found.transfer())
                : reverse(sender, reference, found.transfer());
    }

    private RejectReason reverseFees(int sender, long reference, Transfer deposit) {
        RejectReason refusal = checkBearable(List.of(), deposit.assetId(), deposit.amount());
        if (refusal == null) {
            state.assets.addFees(deposit.assetId(), -deposit.amount());
            state.assets.addSupply(deposit.assetId(), -deposit.amount());
            remember(
                    sender,
                    ReferenceText.ofReversal(reference),
                    new Transfer(TransferKind.Reversal, Treasury.FEE_ACCOUNT, deposit.assetId(), 0));
        }
        return refusal;
    }

    private RejectReason reverse(int sender, long reference, Transfer deposit) {
        int asset = deposit.assetId();
        if (asset == MARGIN_ASSET && margin.isUnpriced(deposit.accountId())) {
            return RejectReason.StaleIndex;
        }
        Repayment repayment = gathering.forReversal(deposit.accountId(), asset, deposit.amount());
        RejectReason refusal = checkBearable(List.of(repayment), asset, 0);
        if (refusal != null) {
            return refusal;
        }
        if (repayment.loss() > 0 && held.isInForce()) {
            if (!state.footprint.fitsTransfer(1)) {
                return RejectReason.VenueFull;
            }
            state.debts.add(deposit.accountId(), asset, repayment.loss());
        }
        gathering.carryOut(repayment);
        account.moveTo(deposit.accountId());
        if (repayment.loss() > 0) {
            state.assets.addFees(asset, -repayment.loss());
            updates.credit(account, asset, repayment.loss(), ChangeCause.ReversalLoss, reference);
        }
        updates.credit(account, asset, -deposit.amount(), ChangeCause.DepositReversal, reference);
        state.assets.addSupply(asset, -deposit.amount());
        remember(
                sender,
                ReferenceText.ofReversal(reference),
                new Transfer(TransferKind.Reversal, account.id(), asset, repayment.loss()));
        return null;
    }

    public RejectReason onBustTrade(int sender, BustTradeDecoder trade) {
        Instrument book = state.instruments.find(trade.instrumentId());
        long number = ReferenceText.ofBust(trade.executionId());
        RejectReason refusal = checkVenue();
        refusal = refusal != null ? refusal : checkTerms(book, trade);
        refusal = refusal != null ? refusal : checkNew(number, TransferKind.Bust, trade.unless());
        refusal = refusal != null ? refusal : busts.check(book, trade);
        if (refusal != null) {
            return refusal;
        }
        List<Busts.Party> parties = busts.parties(book, trade);
        refusal = busts.checkIsNoGift(book, trade, parties, breach);
        if (refusal == null) {
            List<Repayment> repayments =
                    parties.stream().map(party -> party.repayment).toList();
            refusal = checkBearable(repayments, book.quoteAsset(), trade.buyerFee() + trade.sellerFee());
        }
        if (refusal == null) {
            busts.carryOut(book, trade, parties);
            remember(sender, number, new Transfer(TransferKind.Bust, 0, 0, 0));
        }
        return refusal;
    }

    private RejectReason checkVenue() {
        if (state.version.finalised() < 6) {
            return RejectReason.FeatureNotActive;
        }
        return state.venue.isAccessUnconfirmed() ? RejectReason.AccessUnconfirmed : null;
    }

    private RejectReason checkTerms(Instrument book, BustTradeDecoder trade) {
        if (book == null) {
            return RejectReason.UnknownInstrument;
        }
        if (book.status() == InstrumentStatus.Delisted || book.status() == InstrumentStatus.Uncrossing) {
            return RejectReason.InstrumentNotOpen;
        }
        for (int id : new int[] {trade.buyerId(), trade.sellerId()}) {
            if (!account.find(id)) {
                return RejectReason.UnknownAccount;
            }
            if (state.listeners.mainSession(account) == 0) {
                return RejectReason.UnknownSession;
            }
        }
        return couldHaveHappened(book, trade) ? null : RejectReason.InvalidField;
    }

    private boolean couldHaveHappened(Instrument book, BustTradeDecoder trade) {
        long price = trade.price();
        long quantity = trade.quantity();
        if (!within(trade.executionId(), 1, state.venue.executions())
                || trade.buyerId() == trade.sellerId()
                || !within(price, 1, book.maxPrice())
                || !within(trade.markPrice(), 0, book.maxPrice())
                || !within(quantity, 1, book.maxQuantity())
                || !within(trade.notional(), book.down(price, quantity), book.up(price, quantity))) {
            return false;
        }
        long mostFee = Arithmetic.bps(trade.notional(), HIGHEST_FEE_BPS);
        return within(trade.buyerFee(), -mostFee, mostFee) && within(trade.sellerFee(), -trade.buyerFee(), mostFee);
    }

    private RejectReason checkNew(long number, TransferKind kind, long unless) {
        Transfers.Entry earlier = state.transfers.find(number);
        if (earlier != null) {
            return earlier.transfer().kind() == kind ? RejectReason.DuplicateReference : RejectReason.ReferenceConflict;
        }
        if (state.transfers.isClosedBy(unless)) {
            return RejectReason.AlreadyRefused;
        }
        return state.footprint.fitsTransfer(0) ? null : RejectReason.VenueFull;
    }

    private RejectReason checkBearable(List<Repayment> repayments, int assetOfFees, long fees) {
        long[] costs = new long[Assets.MAX_ID + 1];
        costs[assetOfFees] = fees;
        for (Repayment each : repayments) {
            RejectReason refusal = gathering.checkNothingIsHidden(each);
            if (refusal != null) {
                return refusal;
            }
            costs[each.asset()] += each.loss();
        }
        for (int asset = 1; asset < costs.length; asset++) {
            if (costs[asset] > 0 && costs[asset] > state.assets.fees(asset)) {
                return breach.of(RejectReason.InsufficientFunds, asset, state.assets.fees(asset), costs[asset]);
            }
        }
        return cover.isAtLeast(costs[MARGIN_ASSET]) ? null : RejectReason.VenueShortfall;
    }

    private void remember(int sender, long number, Transfer correction) {
        state.transfers.remember(
                number, new Transfers.Entry(correction, sender, state.venue.sequence(), state.venue.nowNanos()));
    }
}
