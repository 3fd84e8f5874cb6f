package meridian.core.state;

import static meridian.core.store.Invariant.invariant;

import meridian.core.store.Buckets;
import meridian.core.store.HashSalt;
import meridian.core.store.Numbers;
import meridian.core.store.Store;

/**
 * A small hash table for each account, which leads to its open orders: to each by its session and reference, and to the
 * newest of each of its {@link OrderRings}. An entry also names its book, so a mass cancel need visit no other book's orders.
 */
final class OrderIndex {
    static final int ALL_BOOKS = 0;

    private static final int ORDER = 0;
    private static final int RING = 1;

    private static final int OF_A_SESSION = 0;
    private static final int OF_REDUCE_ONLY = 1;
    private static final int OF_QUOTES = 2;
    private static final long KIND_OF_RING = Buckets.withId(0, 3);

    final Buckets buckets;

    OrderIndex(Store store, Accounts accounts) {
        Account neighbour = new Account(accounts);
        buckets = new Buckets(store, accounts, (owner, from, to) -> {
            invariant(neighbour.moveTo(owner).indexBlock() == from, "a block knows its owner");
            neighbour.setIndexBlock(to);
        });
    }

    static long orderKey(int session, long orderRef) {
        return Buckets.key(hash(session, orderRef), ORDER);
    }

    static long ringKey(int session, int instrument) {
        return ringKey(session, instrument, session == 0 ? OF_REDUCE_ONLY : OF_A_SESSION);
    }

    static long quoteRingKey(int session, int instrument) {
        return ringKey(session, instrument, OF_QUOTES);
    }

    /** Rings of different kinds never share a key, since one order can be in two of them, and its row would not tell them apart. */
    private static long ringKey(int session, int instrument, int kind) {
        return Buckets.key((hash(session, -instrument) & ~KIND_OF_RING) | Buckets.withId(0, kind), RING);
    }

    /** See {@link Buckets#find}. */
    int find(Account account, long key, int others) {
        return buckets.find(account.indexBlock(), key, others);
    }

    void add(Account account, long key, int instrument, int row) {
        count(account, 1);
        buckets.add(account.indexBlock(), Buckets.entry(key, instrument, row));
    }

    void remove(Account account, long key, int instrument, int row) {
        buckets.remove(account.indexBlock(), Buckets.entry(key, instrument, row));
        count(account, -1);
    }

    /** Makes an entry lead to another row. */
    void move(Account account, long key, int instrument, int from, int to) {
        buckets.remove(account.indexBlock(), Buckets.entry(key, instrument, from));
        buckets.add(account.indexBlock(), Buckets.entry(key, instrument, to));
    }

    /** Lists the account's orders on one book or {@link #ALL_BOOKS}, in no order that may reach an output. It reads the whole table. */
    void listOrders(Account account, int book, Numbers rows) {
        if (book == ALL_BOOKS) {
            buckets.list(account.indexBlock(), ORDER, rows);
        } else {
            buckets.listWithId(account.indexBlock(), ORDER, book, rows);
        }
    }

    private void count(Account account, int change) {
        int entries = account.countIndexEntries(change);
        if (!Buckets.suits(account.indexBlock(), entries)) {
            account.setIndexBlock(buckets.resize(account.indexBlock(), entries, account.id()));
        }
    }

    private static long hash(int session, long orderRef) {
        return HashSalt.mix(session * 0xD6E8FEB86659FD93L + orderRef);
    }
}
