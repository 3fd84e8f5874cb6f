package meridian.core.trading;

import static meridian.core.state.Assets.MARGIN_ASSET;

import meridian.core.state.Account;
import meridian.core.state.State;
import meridian.core.state.Ticket;
import meridian.protocol.sbe.ChangeCause;

/** What accounts have lost beyond their own money, which the insurance fund pays. */
public final class Shortfalls {
    private final State state;
    private final AccountUpdates updates;

    Shortfalls(State state, AccountUpdates updates) {
        this.state = state;
        this.updates = updates;
    }

    void afterFill(Ticket filled) {
        long paid = pay(filled.account);
        if (paid != 0) {
            updates.liquidated(filled.account, filled.instrument().id(), 0, 0, paid);
        }
    }

    /** Returns what the fund paid, which is 0 unless the account is flat and its balance negative. */
    long pay(Account account) {
        long shortfall = -state.balances.balance(account.id(), MARGIN_ASSET);
        if (shortfall <= 0 || !account.isFlat()) {
            return 0;
        }
        moveToFund(account, -shortfall, ChangeCause.InsurancePayment);
        return shortfall;
    }

    void moveToFund(Account account, long amount, ChangeCause cause) {
        state.venue.addInsurance(amount);
        updates.credit(account, MARGIN_ASSET, -amount, cause, AccountUpdates.NO_REFERENCE);
    }
}
