package meridian.core.admin;

import java.util.function.Supplier;
import meridian.core.state.Assets;
import meridian.core.state.State;
import meridian.core.trading.Cover;
import meridian.core.trading.Margin;
import meridian.protocol.sbe.DepositDecoder;
import meridian.protocol.sbe.FundInsuranceDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.WithdrawDecoder;

/** Money entering and leaving the venue. Each request returns null if it was carried out. */
public final class Treasury {
    private static final long MAX_SUPPLY = 1_000_000_000_000_000_000L;
    private static final int FEE_ACCOUNT = 0;

    private final State state;
    private final Margin margin;
    private final Cover cover;

    public Treasury(State state, Margin margin) {
        this.state = state;
        this.margin = margin;
        this.cover = new Cover(state, margin);
    }

    public RejectReason onDeposit(DepositDecoder request) {
        return once(request.reference(), () -> deposit(request.accountId(), request.assetId(), request.amount()));
    }

    public RejectReason onFundInsurance(FundInsuranceDecoder request) {
        return once(request.reference(), () -> fundInsurance(request.amount()));
    }

    public RejectReason onWithdraw(WithdrawDecoder request) {
        return once(request.reference(), () -> withdraw(request.accountId(), request.assetId(), request.amount()));
    }

    /** A transfer that is refused does not use up its reference. */
    private RejectReason once(long reference, Supplier<RejectReason> transfer) {
        if (reference <= 0) {
            return RejectReason.InvalidField;
        }
        if (state.transfers.remembers(reference)) {
            return RejectReason.DuplicateReference;
        }
        RejectReason refusal = state.footprint.fitsTransfer() ? transfer.get() : RejectReason.VenueFull;
        if (refusal == null) {
            state.transfers.remember(reference);
        }
        return refusal;
    }

    private RejectReason deposit(int account, int asset, long amount) {
        RejectReason refusal = state.accounts.exists(account) ? takeIn(asset, amount) : RejectReason.UnknownAccount;
        if (refusal == null) {
            state.balances.credit(account, asset, amount);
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

    private RejectReason withdraw(int account, int asset, long amount) {
        boolean fees = account == FEE_ACCOUNT;
        RejectReason refusal =
                fees || state.accounts.exists(account) ? checkAmount(asset, amount) : RejectReason.UnknownAccount;
        if (refusal != null) {
            return refusal;
        }
        if (!fees && asset == Assets.MARGIN_ASSET && margin.isUnpriced(account)) {
            return RejectReason.StaleIndex;
        }
        if (fees ? amount > state.assets.fees(asset) : !margin.hasFree(account, asset, amount)) {
            return RejectReason.InsufficientFunds;
        }
        if (cover.amount() < (fees && asset == Assets.MARGIN_ASSET ? amount : 0)) {
            return RejectReason.VenueShortfall;
        }
        if (fees) {
            state.assets.addFees(asset, -amount);
        } else {
            state.balances.credit(account, asset, -amount);
        }
        state.assets.addSupply(asset, -amount);
        return null;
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
