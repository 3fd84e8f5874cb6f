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

    void afterFill(Ticket filled) {
        long paid = pay(filled.account);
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
    long pay(Account account) {
        long shortfall = -state.balances.balance(account.id(), MARGIN_ASSET);
        if (shortfall <= 0 || !account.isFlat()) {
            return 0;
        }
        moveToFund(account.id(), -shortfall);
        return shortfall;
    }

    void moveToFund(int account, long amount) {
        state.venue.addInsurance(amount);
        state.balances.credit(account, MARGIN_ASSET, -amount);
    }
}
