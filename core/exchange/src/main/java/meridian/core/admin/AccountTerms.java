package meridian.core.admin;

import static meridian.core.admin.Markets.within;

import meridian.core.state.Account;
import meridian.core.state.Accounts;
import meridian.core.state.FeeTiers;
import meridian.core.state.State;
import meridian.protocol.sbe.OpenSubAccountDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SetAccountTierDecoder;
import meridian.protocol.sbe.SetFeeTierDecoder;

/** Fee tiers and sub-accounts. Each request returns null if it was carried out. */
public final class AccountTerms {
    private static final int MAX_FEE_BPS = 1_000;
    private static final int MAX_SUB_ACCOUNTS = 100;

    private final State state;
    private final AccountBlocks blocks;
    private final Account account;
    private final Account parent;

    AccountTerms(State state, AccountBlocks blocks) {
        this.blocks = blocks;
        this.state = state;
        account = new Account(state.accounts);
        parent = new Account(state.accounts);
    }

    public RejectReason onSetFeeTier(SetFeeTierDecoder request) {
        if (state.version.finalised() < 4) {
            return RejectReason.FeatureNotActive;
        }
        if (!within(request.tier(), 1, FeeTiers.MAX_TIER)
                || !areValid(request.spotMakerBps(), request.spotTakerBps())
                || !areValid(request.perpetualMakerBps(), request.perpetualTakerBps())) {
            return RejectReason.InvalidField;
        }
        state.feeTiers.define(request);
        return null;
    }

    public RejectReason onSetAccountTier(SetAccountTierDecoder request) {
        if (state.version.finalised() < 4) {
            return RejectReason.FeatureNotActive;
        }
        if (!account.find(request.accountId())) {
            return RejectReason.UnknownAccount;
        }
        if (request.tier() != 0 && !state.feeTiers.exists(request.tier())) {
            return RejectReason.InvalidField;
        }
        account.setFeeTier(request.tier());
        return null;
    }

    public RejectReason onOpenSubAccount(OpenSubAccountDecoder request) {
        if (state.version.finalised() < 4) {
            return RejectReason.FeatureNotActive;
        }
        int id = request.accountId();
        if (!within(id, 1, Accounts.MAX_ID)) {
            return RejectReason.InvalidField;
        }
        if (state.accounts.exists(id)) {
            return RejectReason.AlreadyExists;
        }
        if (!parent.find(request.parentId())) {
            return RejectReason.UnknownAccount;
        }
        if (state.subAccounts.parentOf(parent.id()) != 0) {
            return RejectReason.InvalidField;
        }
        if (state.subAccounts.of(parent.id()).count() >= MAX_SUB_ACCOUNTS) {
            return RejectReason.TooManySubAccounts;
        }
        if (!state.footprint.fitsAccount(id)) {
            return RejectReason.VenueFull;
        }
        account.open(id, parent.clearingSession(), parent.maxOpenOrders(), parent.maxIcebergs());
        account.setFeeTier(parent.feeTier());
        state.subAccounts.add(parent.id(), id);
        blocks.followParent(id);
        return null;
    }

    private static boolean areValid(int makerBps, int takerBps) {
        return within(takerBps, 0, MAX_FEE_BPS) && within(makerBps, -MAX_FEE_BPS, takerBps);
    }
}
