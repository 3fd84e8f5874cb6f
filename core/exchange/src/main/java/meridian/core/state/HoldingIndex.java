package meridian.core.state;

import static meridian.core.store.Invariant.invariant;

import meridian.core.store.Buckets;
import meridian.core.store.HashSalt;
import meridian.core.store.Store;

/**
 * A small hash table for each account, which leads to its balances and positions.
 */
final class HoldingIndex {
    static final int BALANCE = 0;
    static final int POSITION = 1;

    /** For a balance in the margin asset, to which there is a shorter way. */
    static final long NO_KEY = 0;

    final Buckets buckets;

    HoldingIndex(Store store, Accounts accounts) {
        Account neighbour = new Account(accounts);
        buckets = new Buckets(store, accounts, (owner, from, to) -> {
            invariant(neighbour.moveTo(owner).holdingsBlock() == from, "a block knows its owner");
            neighbour.setHoldingsBlock(to);
        });
    }

    /** No two holdings have the same. */
    static long key(int kind, int id) {
        return Buckets.key(Buckets.withId(HashSalt.mix(2L * id + kind), id), kind);
    }

    void add(Account account, long key, int id, int row) {
        count(account, 1);
        buckets.add(account.holdingsBlock(), Buckets.entry(key, id, row));
    }

    void remove(Account account, long key, int id, int row) {
        buckets.remove(account.holdingsBlock(), Buckets.entry(key, id, row));
        count(account, -1);
    }

    private void count(Account account, int change) {
        int entries = account.countHoldings(change);
        if (!Buckets.suits(account.holdingsBlock(), entries)) {
            account.setHoldingsBlock(buckets.resize(account.holdingsBlock(), entries, account.id()));
        }
    }
}
