package meridian.core.admin;

import static meridian.core.admin.Markets.within;

import meridian.core.state.Account;
import meridian.core.state.Accounts;
import meridian.core.state.FeeTiers;
import meridian.core.state.Instrument;
import meridian.core.state.MarginChoices;
import meridian.core.state.State;
import meridian.protocol.FeeRates;
import meridian.protocol.sbe.OpenSubAccountDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SetAccountTierDecoder;
import meridian.protocol.sbe.SetFeeTierDecoder;
import meridian.protocol.sbe.SetPositionLimitDecoder;

/** Fee tiers, position limits and sub-accounts. Each request returns null if it was carried out. */
public final class AccountTerms {
    private static final int MAX_FEE_RATE = 100_000;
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
        int discounts = request.spotMakerDiscount()
                | request.spotTakerDiscount()
                | request.perpetualMakerDiscount()
                | request.perpetualTakerDiscount();
        if (state.version.finalised() < (discounts == 0 ? 4 : 6)) {
            return RejectReason.FeatureNotActive;
        }
        if (!within(request.tier(), 1, FeeTiers.MAX_TIER)
                || !areValid(
                        request.spotMakerBps(),
                        request.spotMakerDiscount(),
                        request.spotTakerBps(),
                        request.spotTakerDiscount())
                || !areValid(
                        request.perpetualMakerBps(),
                        request.perpetualMakerDiscount(),
                        request.perpetualTakerBps(),
                        request.perpetualTakerDiscount())) {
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

    public RejectReason onSetPositionLimit(SetPositionLimitDecoder request) {
        if (state.version.finalised() < 6) {
            return RejectReason.FeatureNotActive;
        }
        if (!account.find(request.accountId())) {
            return RejectReason.UnknownAccount;
        }
        Instrument book = state.instruments.find(request.instrumentId());
        if (book == null) {
            return RejectReason.UnknownInstrument;
        }
        if (!book.isPerpetual() || !within(request.maxQuantity(), MarginChoices.NO_LIMIT, ListingLimits.MAX_AMOUNT)) {
            return RejectReason.InvalidField;
        }
        if (!state.choices.fits(account.id(), book.id())) {
            return RejectReason.VenueFull;
        }
        state.choices.setPositionLimit(state.choices.make(account.id(), book.id()), request.maxQuantity());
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

    private static boolean areValid(int makerBps, int makerDiscount, int takerBps, int takerDiscount) {
        int takerRate = FeeRates.of(takerBps, takerDiscount);
        return FeeRates.isDiscount(makerDiscount)
                && FeeRates.isDiscount(takerDiscount)
                && within(takerRate, 0, MAX_FEE_RATE)
                && within(FeeRates.of(makerBps, makerDiscount), -MAX_FEE_RATE, takerRate);
    }
}
