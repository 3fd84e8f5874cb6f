package meridian.core.admin;

import meridian.core.state.Assets;
import meridian.core.state.State;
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

    public Treasury(State state, Margin margin) {
        this.state = state;
        this.margin = margin;
    }

    public RejectReason onDeposit(DepositDecoder request) {
        if (!state.accounts.exists(request.accountId())) {
            return RejectReason.UnknownAccount;
        }
        RejectReason refusal = takeIn(request.assetId(), request.amount());
        if (refusal == null) {
            state.balances.credit(request.accountId(), request.assetId(), request.amount());
        }
        return refusal;
    }

    public RejectReason onFundInsurance(FundInsuranceDecoder request) {
        RejectReason refusal = takeIn(Assets.MARGIN_ASSET, request.amount());
        if (refusal == null) {
            state.venue.addInsurance(request.amount());
        }
        return refusal;
    }

    public RejectReason onWithdraw(WithdrawDecoder request) {
        int account = request.accountId();
        int asset = request.assetId();
        long amount = request.amount();
        if (account != FEE_ACCOUNT && !state.accounts.exists(account)) {
            return RejectReason.UnknownAccount;
        }
        RejectReason refusal = checkAmount(asset, amount);
        if (refusal != null) {
            return refusal;
        }
        if (account == FEE_ACCOUNT ? amount > state.assets.fees(asset) : !margin.hasFree(account, asset, amount)) {
            return RejectReason.InsufficientFunds;
        }
        if (account == FEE_ACCOUNT) {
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
