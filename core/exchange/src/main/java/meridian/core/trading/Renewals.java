package meridian.core.trading;

import meridian.core.state.Account;
import meridian.core.state.Accounts;
import meridian.core.state.Drift;
import meridian.core.state.State;
import meridian.core.store.SummedSlabs;

/**
 * What was learnt when each account's estimate of margin was last made exact. Without it, every order of a burst that just
 * misses the margin would visit all of the account's positions again.
 */
final class Renewals {
    private static final int MOVES = 0;
    private static final int REVISION = 1;
    private static final int RELIEF = 2;
    private static final int PROFIT = 3;

    private final Drift drift;
    private final SummedSlabs notes;

    Renewals(State state) {
        drift = state.drift;
        notes = state.accounts.renewals;
    }

    void note(Account account, long relief, long profit) {
        int start = start(account);
        notes.setLong(start + MOVES, drift.moves());
        notes.setLong(start + REVISION, account.revision());
        notes.setLong(start + RELIEF, relief);
        notes.setLong(start + PROFIT, profit);
    }

    void addProfit(Account account, long gain) {
        notes.setLong(start(account) + PROFIT, profit(account) + gain);
    }

    /** The unrealised profit that the estimate counts, with the fills since then. It has the estimate's doubt. */
    long profit(Account account) {
        return notes.getLong(start(account) + PROFIT);
    }

    /** Orders and fills adjust the estimate exactly, so it stays exact until a mark moves. */
    boolean isExact(Account account) {
        return notes.getLong(start(account) + MOVES) == drift.moves();
    }

    boolean knowsRelief(Account account) {
        return isExact(account)
                && account.revision() >= 0
                && notes.getLong(start(account) + REVISION) == account.revision();
    }

    /** Initial less maintenance margin. */
    long relief(Account account) {
        return notes.getLong(start(account) + RELIEF);
    }

    private int start(Account account) {
        return Accounts.RENEWAL_WORDS * account.id();
    }
}
