package meridian.core.admin;

import static meridian.core.admin.Markets.within;
import static meridian.core.state.Assets.MARGIN_ASSET;

import meridian.core.state.Account;
import meridian.core.state.Backstops;
import meridian.core.state.State;
import meridian.core.trading.AccountUpdates;
import meridian.core.trading.Cover;
import meridian.core.trading.Margin;
import meridian.core.trading.Totals;
import meridian.core.wire.Breach;
import meridian.protocol.sbe.ChangeCause;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SetBackstopDecoder;
import meridian.protocol.sbe.SetFundCapDecoder;

/** Enrols firms in the backstop, and moves the fund's money into and out of it. Each request returns null if it was carried out. */
public final class BackstopTerms {
    private final State state;
    private final Backstops backstops;
    private final Margin margin;
    private final Cover cover;
    private final AccountUpdates updates;
    private final Breach breach;
    private final Account account;

    BackstopTerms(State state, Margin margin, Cover cover, AccountUpdates updates, Breach breach) {
        this.state = state;
        this.backstops = state.backstops;
        this.margin = margin;
        this.cover = cover;
        this.updates = updates;
        this.breach = breach;
        this.account = new Account(state.accounts);
    }

    public RejectReason onSetBackstop(SetBackstopDecoder request) {
        RejectReason refusal = find(request.accountId(), request.maxNotional());
        if (refusal != null) {
            return refusal;
        }
        if (account.id() == backstops.account(Backstops.FUND_ROW)) {
            return RejectReason.InvalidField;
        }
        if (request.maxNotional() > 0 && backstops.firms() == Backstops.MOST_FIRMS && !backstops.isFirm(account.id())) {
            return RejectReason.TooManyFirms;
        }
        backstops.enrol(account.id(), request.maxNotional());
        return null;
    }

    public RejectReason onSetFundCap(SetFundCapDecoder request) {
        RejectReason refusal = find(request.accountId(), request.fundCap());
        refusal = refusal != null ? refusal : checkMayBeTheFunds();
        if (refusal != null) {
            return refusal;
        }
        long lacking = request.fundCap() - margin.exact(account.id()).equity();
        if (lacking > 0 && lacking > cover.ofFundAlone()) {
            return breach.of(RejectReason.InsufficientFunds, cover.ofFundAlone(), lacking);
        }
        long amount = Math.max(lacking, -Math.max(0, toSpare()));
        if (amount != 0) {
            state.venue.addInsurance(-amount);
            updates.credit(account, MARGIN_ASSET, amount, ChangeCause.FundCap, 0);
        }
        backstops.setFund(request.fundCap() == 0 && isEmpty() ? 0 : account.id(), request.fundCap());
        return null;
    }

    /** What has paid for a position stays with it, or a fall could still bankrupt the account. */
    private long toSpare() {
        long free = margin.free(account, MARGIN_ASSET);
        Totals exact = margin.exact(account.id());
        return state.version.active() < 7 ? free : Math.min(free, exact.equity() - exact.gross());
    }

    /** A takeover's fill is reported to a session, so the account must have one. */
    private RejectReason find(int id, long limit) {
        if (state.version.finalised() < 6) {
            return RejectReason.FeatureNotActive;
        }
        if (!account.find(id)) {
            return RejectReason.UnknownAccount;
        }
        if (state.listeners.mainSession(account) == 0) {
            return RejectReason.UnknownSession;
        }
        return within(limit, 0, Treasury.MAX_SUPPLY) ? null : RejectReason.InvalidField;
    }

    private RejectReason checkMayBeTheFunds() {
        int present = backstops.account(Backstops.FUND_ROW);
        if (backstops.isFirm(account.id())) {
            return RejectReason.InvalidField;
        }
        if (present != account.id() && (present != 0 || !isEmpty())) {
            return present != 0 ? RejectReason.AlreadyExists : RejectReason.PositionOpen;
        }
        return margin.isUnpriced(account.id()) ? RejectReason.StaleIndex : null;
    }

    private boolean isEmpty() {
        return account.openOrders() == 0
                && account.isFlat()
                && state.choices.allMargins(account) == 0
                && state.balances.balance(account.id(), MARGIN_ASSET) == 0;
    }
}
