package meridian.core.admin;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import meridian.core.state.Account;
import meridian.core.state.Assets;
import meridian.core.state.Backstops;
import meridian.core.state.Session;
import meridian.core.state.State;
import meridian.core.state.Transfer;
import meridian.core.state.Transfers;
import meridian.core.trading.AccountUpdates;
import meridian.core.trading.Cover;
import meridian.core.trading.Margin;
import meridian.core.wire.Breach;
import meridian.core.wire.Input;
import meridian.protocol.HoldStep;
import meridian.protocol.ReferenceText;
import meridian.protocol.sbe.ChangeCause;
import meridian.protocol.sbe.DepositDecoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.FreezeWithdrawalsDecoder;
import meridian.protocol.sbe.FundInsuranceDecoder;
import meridian.protocol.sbe.MoveFundsDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.TransferKind;
import meridian.protocol.sbe.WithdrawDecoder;

/** Money entering and leaving the venue, or moving within a family of accounts. Each request returns null if it was carried out. */
public final class Treasury {
    static final long MAX_SUPPLY = 1_000_000_000_000_000_000L;
    static final int FEE_ACCOUNT = 0;
    private static final int WHOLE_VENUE = 0;

    private final State state;
    private final Margin margin;
    private final Cover cover;
    private final AccountUpdates updates;
    private final Breach breach;
    private final Account owner;
    private final HeldWithdrawals held;
    /** Of the request in hand. */
    private final byte[] paddedText = new byte[DepositDecoder.referenceTextLength()];

    private long similarReference;

    public Treasury(State state, Margin margin, Cover cover, AccountUpdates updates, Breach breach) {
        this.state = state;
        this.margin = margin;
        this.cover = cover;
        this.updates = updates;
        this.breach = breach;
        this.owner = new Account(state.accounts);
        this.held = new HeldWithdrawals(state);
    }

    public RejectReason onDeposit(int sender, DepositDecoder request) {
        request.getReferenceText(paddedText, 0);
        Transfer deposit = new Transfer(TransferKind.Deposit, request.accountId(), request.assetId(), request.amount());
        return once(sender, deposit, request.reference(), request.unless());
    }

    public RejectReason onFundInsurance(int sender, FundInsuranceDecoder request) {
        request.getReferenceText(paddedText, 0);
        Transfer payment = new Transfer(TransferKind.FundInsurance, 0, Assets.MARGIN_ASSET, request.amount());
        return once(sender, payment, request.reference(), 0);
    }

    public RejectReason onWithdraw(int sender, WithdrawDecoder request) {
        request.getReferenceText(paddedText, 0);
        String text = text(paddedText);
        boolean closesHold = state.version.finalised() >= 6 && text.startsWith(ReferenceText.HOLD);
        boolean closesNumber = held.isInForce() && text.isEmpty();
        if (request.amount() == 0 && (closesHold || closesNumber)) {
            return close(sender, referenceOf(request.reference(), text), closesHold);
        }
        Transfer withdrawal =
                new Transfer(TransferKind.Withdrawal, request.accountId(), request.assetId(), request.amount());
        return once(sender, withdrawal, request.reference(), request.unless());
    }

    /** Uses up a reference, so that no late copy of a request that was refused is carried out. */
    private RejectReason close(int sender, long reference, boolean isHolds) {
        RejectReason refusal = checkUnused(reference, false, HeldWithdrawals.NOTHING);
        if (refusal != null) {
            return refusal;
        }
        if (isHolds && state.venue.isAccessUnconfirmed()) {
            return RejectReason.AccessUnconfirmed;
        }
        if (!state.footprint.fitsTransfer(0)) {
            return RejectReason.VenueFull;
        }
        remember(sender, HeldWithdrawals.NOTHING, reference);
        return null;
    }

    /** What could be withdrawn can be moved. The money stays in the venue, so neither the cover nor a freeze of the whole venue matters. */
    public RejectReason onMoveFunds(Session sender, MoveFundsDecoder request) {
        boolean hasReference = request.reference() != 0;
        if (state.version.finalised() < (hasReference ? 6 : 4)) {
            return RejectReason.FeatureNotActive;
        }
        int from = request.fromAccountId();
        int to = request.toAccountId();
        boolean isKey = state.version.active() >= 5 && state.logins.keyNonce(sender.id()) != 0;
        if (isKey || !controls(sender.account(), from) || !controls(sender.account(), to)) {
            return RejectReason.NotPermitted;
        }
        RejectReason refusal = checkAmount(request.assetId(), request.amount());
        if (refusal != null || from == to) {
            return refusal != null ? refusal : RejectReason.InvalidField;
        }
        refusal = hasReference ? state.tagMemory.whyUsed(sender.account(), request) : null;
        if (refusal == null) {
            refusal = checkOwnerCanPay(from, request.assetId(), request.amount());
        }
        if (refusal == null && hasReference && !state.tagMemory.hasPlace(sender.account(), false)) {
            return RejectReason.VenueFull;
        }
        if (refusal == null && !takeMemoryToReceive(to, request.assetId())) {
            return RejectReason.VenueFull;
        }
        if (refusal == null) {
            updates.credit(owner, request.assetId(), -request.amount(), ChangeCause.SubAccountTransfer, to);
            updates.credit(owner.moveTo(to), request.assetId(), request.amount(), ChangeCause.SubAccountTransfer, from);
            if (hasReference) {
                state.tagMemory.addMove(sender, request);
            }
        }
        return refusal;
    }

    private boolean takeMemoryToReceive(int account, int asset) {
        boolean isNew = asset != Assets.MARGIN_ASSET && state.balances.balance(account, asset) == 0;
        return !isNew || state.version.active() < 5 || state.footprint.addHolding();
    }

    public RejectReason onFreezeWithdrawals(FreezeWithdrawalsDecoder request) {
        if (request.accountId() != WHOLE_VENUE && !owner.find(request.accountId())) {
            return RejectReason.UnknownAccount;
        }
        if (!Input.isValid(request.frozen(), Flag.SBE_UNKNOWN)) {
            return RejectReason.InvalidField;
        }
        if (request.accountId() == WHOLE_VENUE) {
            state.venue.setWithdrawalsFrozen(request.frozen() == Flag.Yes);
        } else {
            owner.setWithdrawalsFrozen(request.frozen() == Flag.Yes);
        }
        return null;
    }

    /** A transfer that is refused does not use up its reference. */
    private RejectReason once(int sender, Transfer transfer, long number, long unless) {
        String text = text(paddedText);
        long reference = referenceOf(number, text);
        Optional<HoldStep> step = held.stepOf(text);
        RejectReason refusal = checkUnused(reference, step.isPresent(), transfer);
        if (refusal != null) {
            return refusal;
        }
        if (state.transfers.isClosedBy(unless)) {
            return RejectReason.AlreadyRefused;
        }
        return step.isPresent()
                ? takeStep(sender, transfer, reference, step.get())
                : unlessRepeated(sender, transfer, reference, text);
    }

    private RejectReason checkUnused(long reference, boolean isStep, Transfer transfer) {
        if (reference == 0) {
            return RejectReason.InvalidField;
        }
        if (!isStep && held.isReserved(reference)) {
            return RejectReason.ReferenceConflict;
        }
        Transfers.Entry earlier = state.transfers.find(reference);
        return earlier == null ? null : whyUsed(earlier.transfer(), transfer);
    }

    private RejectReason unlessRepeated(int sender, Transfer transfer, long reference, String text) {
        Lookalikes lookalikes = new Lookalikes(state, transfer, text, reference);
        List<Long> steps = held.numbersOfSteps(transfer, text);
        if (lookalikes.isTwinWithdrawn() || steps.stream().anyMatch(step -> state.transfers.find(step) != null)) {
            return RejectReason.ReferenceConflict;
        }
        similarReference = lookalikes.findEarlier();
        if (similarReference != 0) {
            return RejectReason.SimilarReference;
        }
        if (lookalikes.isFormula()) {
            return RejectReason.FormulaAsReference;
        }
        RejectReason refusal = book(sender, transfer, reference, lookalikes.count() + steps.size());
        if (refusal == null) {
            lookalikes.remember(reference);
            steps.forEach(step -> held.reserve(step, reference));
        }
        return refusal;
    }

    private RejectReason takeStep(int sender, Transfer transfer, long reference, HoldStep step) {
        RejectReason refusal = held.check(step, transfer);
        refusal = refusal != null ? refusal : book(sender, transfer, reference, 0);
        long repaid = refusal == null ? held.repayDebts(step, transfer) : 0;
        if (repaid > 0) {
            int asset = transfer.assetId();
            updates.credit(owner.moveTo(step.accountId()), asset, -repaid, ChangeCause.ReversalLoss, reference);
            state.assets.addFees(asset, repaid);
            remember(
                    sender,
                    new Transfer(TransferKind.Reversal, step.accountId(), asset, repaid),
                    ReferenceText.ofRepayment(reference));
        }
        return refusal;
    }

    private RejectReason book(int sender, Transfer transfer, long reference, int moreRows) {
        RejectReason refusal =
                state.footprint.fitsTransfer(moreRows) ? carryOut(transfer, reference) : RejectReason.VenueFull;
        if (refusal == null) {
            remember(sender, transfer, reference);
        }
        return refusal;
    }

    private void remember(int sender, Transfer transfer, long reference) {
        state.transfers.remember(
                reference, new Transfers.Entry(transfer, sender, state.venue.sequence(), state.venue.nowNanos()));
    }

    /** The earlier reference, for a transfer that has just been refused as too like it. */
    public long similarReference() {
        return similarReference;
    }

    /** The number that a request's two fields stand for, or 0 if they are not valid. */
    static long referenceOf(long number, String text) {
        if (text.isEmpty()) {
            return Math.max(0, number);
        }
        return number != 0 || ReferenceText.flaw(text) != null ? 0 : ReferenceText.number(text);
    }

    static String text(byte[] paddedText) {
        int length = paddedText.length;
        while (length > 0 && paddedText[length - 1] == 0) {
            length--;
        }
        return new String(paddedText, 0, length, StandardCharsets.ISO_8859_1);
    }

    private static RejectReason whyUsed(Transfer earlier, Transfer transfer) {
        if (earlier.kind() == TransferKind.Unknown) {
            return RejectReason.ReferenceContentsUnknown;
        }
        return earlier.equals(transfer) ? RejectReason.DuplicateReference : RejectReason.ReferenceConflict;
    }

    private RejectReason carryOut(Transfer transfer, long reference) {
        return switch (transfer.kind()) {
            case Deposit -> deposit(transfer.accountId(), transfer.assetId(), transfer.amount(), reference);
            case Withdrawal -> withdraw(transfer.accountId(), transfer.assetId(), transfer.amount(), reference);
            default -> fundInsurance(transfer.amount());
        };
    }

    private RejectReason deposit(int account, int asset, long amount, long reference) {
        boolean fees = account == FEE_ACCOUNT && state.version.finalised() >= 6;
        RejectReason refusal = fees || owner.find(account) ? takeIn(asset, amount) : RejectReason.UnknownAccount;
        if (refusal == null && fees) {
            state.assets.addFees(asset, amount);
        } else if (refusal == null) {
            updates.credit(owner, asset, amount, ChangeCause.Deposit, reference);
        }
        return refusal;
    }

    private RejectReason fundInsurance(long amount) {
        RejectReason refusal = takeIn(Assets.MARGIN_ASSET, amount);
        if (refusal == null) {
            state.venue.addInsurance(amount);
        }
        return refusal;
    }

    private RejectReason withdraw(int account, int asset, long amount, long reference) {
        boolean fees = account == FEE_ACCOUNT;
        RejectReason refusal = fees || owner.find(account) ? checkAmount(asset, amount) : RejectReason.UnknownAccount;
        if (refusal != null) {
            return refusal;
        }
        if (state.venue.isAccessUnconfirmed()) {
            return RejectReason.AccessUnconfirmed;
        }
        if (state.venue.areWithdrawalsFrozen()) {
            return RejectReason.WithdrawalsFrozen;
        }
        refusal = fees ? null : checkOwnerCanPay(account, asset, amount);
        if (refusal != null) {
            return refusal;
        }
        if (fees && amount > state.assets.fees(asset)) {
            return breach.of(RejectReason.InsufficientFunds, state.assets.fees(asset), amount);
        }
        if (!cover.isAtLeast(fees && asset == Assets.MARGIN_ASSET ? amount : 0)) {
            return RejectReason.VenueShortfall;
        }
        if (fees) {
            state.assets.addFees(asset, -amount);
        } else {
            updates.credit(owner, asset, -amount, ChangeCause.Withdrawal, reference);
        }
        state.assets.addSupply(asset, -amount);
        return null;
    }

    private RejectReason checkOwnerCanPay(int account, int asset, long amount) {
        if (account == state.backstops.account(Backstops.FUND_ROW)) {
            return RejectReason.NotPermitted;
        }
        if (owner.moveTo(account).areWithdrawalsFrozen()) {
            return RejectReason.WithdrawalsFrozen;
        }
        if (asset == Assets.MARGIN_ASSET && margin.isUnpriced(account)) {
            return RejectReason.StaleIndex;
        }
        return margin.hasFree(account, asset, amount)
                ? null
                : breach.of(RejectReason.InsufficientFunds, margin.free(owner, asset), amount);
    }

    private boolean controls(int sendersAccount, int account) {
        return account == sendersAccount || state.subAccounts.parentOf(account) == sendersAccount;
    }

    private RejectReason takeIn(int asset, long amount) {
        RejectReason refusal = checkAmount(asset, amount);
        if (refusal != null) {
            return refusal;
        }
        if (amount > MAX_SUPPLY - state.assets.supply(asset)) {
            return RejectReason.SupplyLimit;
        }
        state.assets.addSupply(asset, amount);
        return null;
    }

    private RejectReason checkAmount(int asset, long amount) {
        if (!state.assets.exists(asset)) {
            return RejectReason.UnknownAsset;
        }
        return amount > 0 ? null : RejectReason.InvalidField;
    }
}
