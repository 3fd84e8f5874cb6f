package meridian.core.state;

import meridian.core.store.Buckets;
import meridian.core.store.Numbers;

/** The part of a {@link Prefetch} that fetches what it takes to value whole accounts, and to tell them of a liquidation. */
final class AccountsPrefetch {
    /** A larger account's cache misses overlap anyway. */
    private static final int MOST_BUCKETS = 4;

    private final Accounts accounts;
    private final Sessions sessions;
    private final Balances balances;
    private final Positions positions;
    private final Buckets holdings;
    private final Numbers ids;

    AccountsPrefetch(State state, int capacity) {
        accounts = state.accounts;
        sessions = state.sessions;
        balances = state.balances;
        positions = state.positions;
        holdings = state.holdings.buckets;
        ids = new Numbers(capacity);
    }

    /** For one that has been {@link #want}ed. */
    void expect(int account) {
        ids.addIf(mayExist(account) ? 1 : 0, account);
    }

    private boolean mayExist(int account) {
        return account > 0 && account <= accounts.highestRow();
    }

    void want(int account) {
        if (mayExist(account)) {
            accounts.want(account);
            accounts.renewals.wantWord(Accounts.RENEWAL_WORDS * account);
            balances.wantMarginRow(account);
        }
    }

    /** For an account in hand that is about to be given a fill. These misses then overlap with the search for its position. */
    void touch(Account account) {
        sessions.touch(account.firstSession());
        accounts.renewals.touchWord(Accounts.RENEWAL_WORDS * account.id());
        balances.touch(balances.marginRows.getInt(account.id()));
    }

    void findBuckets() {
        for (int index = 0; index < ids.size; index++) {
            holdings.wantFirst(Account.peekHoldingsBlock(accounts, ids.values[index]), MOST_BUCKETS);
            balances.wantMargin(ids.values[index]);
        }
    }

    void findSessions() {
        for (int index = 0; index < ids.size; index++) {
            sessions.want((int) accounts.peek(ids.values[index], Account.FIRST_SESSION));
        }
    }

    void findPositions() {
        for (int index = 0; index < ids.size; index++) {
            holdings.wantRowsOfFirst(Account.peekHoldingsBlock(accounts, ids.values[index]), MOST_BUCKETS, positions);
        }
        ids.clear();
    }

    /** A guess, once those have been fetched. */
    long size(int account, int perpetual) {
        long key = positions.indexKey(perpetual);
        int row = holdings.peek(Buckets.home(Account.peekHoldingsBlock(accounts, account), key), key);
        return positions.peek(row, Position.SIZE);
    }
}
