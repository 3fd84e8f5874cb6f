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
    private static final int ACCOUNTS_PER_TICK = 20_000;
    private static final long TICK_NANOS = 100_000_000;

    private final State state;
    private final Margin margin;
    private final Account visited;
    private final AccountUpdates updates;

    Shortfalls(State state, Margin margin, AccountUpdates updates) {
        this.margin = margin;
        this.visited = new Account(state.accounts);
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
        long shortfall = pool == CROSS ? -cashWithHolds(account) : -Math.min(choices.own(pool), choices.margin(pool));
        if (shortfall <= 0
                || (pool == CROSS ? !account.isFlat() : state.positions.size(account.id(), choices.book(pool)) != 0)) {
            return 0;
        }
        moveToFund(account, pool, -shortfall, ChangeCause.InsurancePayment);
        state.losses.note(account.id(), pool, shortfall);
        if (pool == CROSS) {
            state.losses.setEarmark(account.id(), 0);
        }
        return shortfall;
    }

    /** Keeps the fund from promising others what it must pay for this cross pool, since no deleveraging can recover that any more. */
    void earmark(Account account) {
        long owed = 0;
        if (!account.isFlat() && !margin.isHealthy(account)) {
            Totals exact = margin.exact(account.id());
            owed = Math.max(0, -(cashWithHolds(account) + exact.unrealised() + exact.losses()));
        }
        state.losses.setEarmark(account.id(), owed);
    }

    /** An account can recover without a liquidation. Time chooses the accounts, so that no place in the round need be kept. */
    void onTick() {
        if (state.losses.earmarked() == 0) {
            return;
        }
        int groups = state.accounts.highestRow() / ACCOUNTS_PER_TICK + 1;
        int first = (int) (state.venue.nowNanos() / TICK_NANOS % groups) * ACCOUNTS_PER_TICK;
        for (int id = first; id < first + ACCOUNTS_PER_TICK && id <= state.accounts.highestRow(); id++) {
            if (state.losses.earmark(id) > 0) {
                earmark(visited.moveTo(id));
            }
        }
    }

    private long cashWithHolds(Account account) {
        return state.balances.balance(account.id(), MARGIN_ASSET) - state.choices.allMargins(account);
    }

    void moveToFund(Account account, int pool, long amount, ChangeCause cause) {
        if (pool != CROSS) {
            state.choices.moveToPosition(pool, -amount);
        }
        state.venue.addInsurance(amount);
        updates.credit(account, MARGIN_ASSET, -amount, cause, AccountUpdates.NO_REFERENCE);
    }
}
