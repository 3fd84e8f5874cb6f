package meridian.core.trading;

import static meridian.core.state.Assets.MARGIN_ASSET;

import meridian.core.state.Account;
import meridian.core.state.Session;
import meridian.core.state.State;
import meridian.core.state.Ticket;
import meridian.core.wire.Responses;

/** What accounts have lost beyond their own money, which the insurance fund pays. */
public final class Shortfalls {
    private final State state;
    private final Responses responses;
    private final Session firstSession;

    Shortfalls(State state, Responses responses) {
        this.state = state;
        this.responses = responses;
        this.firstSession = new Session(state.sessions);
    }

    /**
     * The fund and the fees, less what bankrupt accounts will cost them. A jump in a mark bankrupts accounts without
     * touching them, so only a visit to every one can tell. Few need their positions looked at.
     */
    public static long cover(State state, Margin margin) {
        Account account = new Account(state.accounts);
        long cover = state.venue.checked().insuranceFund();
        cover += state.assets.exists(MARGIN_ASSET) ? state.assets.fees(MARGIN_ASSET) : 0;
        for (int id = 1; id <= state.accounts.highestRow(); id++) {
            cover -= account.find(id) ? margin.deficit(account) : 0;
        }
        return cover;
    }

    void afterFill(Ticket filled) {
        long paid = pay(filled.account.id());
        if (paid != 0) {
            responses.liquidated(
                    firstSession.moveTo(filled.account.firstSession()),
                    filled.instrument().id(),
                    0,
                    0,
                    paid);
        }
    }

    /** Returns what the fund paid, which is 0 unless the account is flat and its balance negative. */
    long pay(int account) {
        long shortfall = -state.balances.balance(account, MARGIN_ASSET);
        if (shortfall <= 0 || !isFlat(account)) {
            return 0;
        }
        moveToFund(account, -shortfall);
        return shortfall;
    }

    void moveToFund(int account, long amount) {
        state.venue.addInsurance(amount);
        state.balances.credit(account, MARGIN_ASSET, -amount);
    }

    private boolean isFlat(int account) {
        for (int id = state.positions.nextId(account, 0); id != 0; id = state.positions.nextId(account, id)) {
            if (state.positions.size(account, id) != 0) {
                return false;
            }
        }
        return true;
    }
}
