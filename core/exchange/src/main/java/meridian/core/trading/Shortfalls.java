package meridian.core.trading;

import static meridian.core.state.Assets.MARGIN_ASSET;
import static meridian.core.state.MarginChoices.CROSS;

import meridian.core.state.Account;
import meridian.core.state.MarginChoices;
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
        long paid = pay(filled.account, filled.pool());
        if (paid != 0) {
            updates.liquidated(filled.account, filled.instrument().id(), 0, 0, paid);
        }
    }

    /** Returns what the fund paid, which is 0 unless the pool is flat and its part of the balance negative. */
    long pay(Account account, int pool) {
        MarginChoices choices = state.choices;
        long shortfall = pool == CROSS
                ? choices.allMargins(account) - state.balances.balance(account.id(), MARGIN_ASSET)
                : -choices.margin(pool);
        if (shortfall <= 0
                || (pool == CROSS ? !account.isFlat() : state.positions.size(account.id(), choices.book(pool)) != 0)) {
            return 0;
        }
        moveToFund(account, pool, -shortfall, ChangeCause.InsurancePayment);
        return shortfall;
    }

    void moveToFund(Account account, int pool, long amount, ChangeCause cause) {
        if (pool != CROSS) {
            state.choices.moveTo(pool, -amount);
        }
        state.venue.addInsurance(amount);
        updates.credit(account, MARGIN_ASSET, -amount, cause, AccountUpdates.NO_REFERENCE);
    }
}
