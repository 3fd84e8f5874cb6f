package meridian.core.state;

import meridian.core.store.Buckets;

/** The part of a {@link Prefetch} that goes from a session and an order's reference to its account and its index entry. */
final class OwnersPrefetch {
    private final State state;
    private final Wanted wanted;
    private final int[] sessions;
    private final int[] accounts;
    private final long[] keys;
    private final int[] buckets;
    private int size;

    OwnersPrefetch(State state, Wanted wanted, int capacity) {
        this.state = state;
        this.wanted = wanted;
        sessions = new int[capacity];
        accounts = new int[capacity];
        keys = new long[capacity];
        buckets = new int[capacity];
    }

    /** Returns the place under which to ask for what the later steps find. */
    int expect(int session, long orderRef) {
        wanted.sessions.row(session);
        sessions[size] = session;
        keys[size] = OrderIndex.orderKey(session, orderRef);
        return size++;
    }

    /** For an entry whose account is known, which needs no {@link #findAccounts}. */
    void expectKey(int account, long key) {
        accounts[size] = account;
        keys[size++] = key;
    }

    void findAccounts() {
        for (int place = 0; place < size; place++) {
            accounts[place] = (int) state.sessions.peek(sessions[place], Session.ACCOUNT);
            wanted.accounts.row(accounts[place]);
        }
    }

    void findBuckets() {
        for (int place = 0; place < size; place++) {
            buckets[place] = Buckets.home(Account.peekIndexBlock(state.accounts, accounts[place]), keys[place]);
            wanted.orderBuckets.word(buckets[place]);
        }
    }

    int size() {
        return size;
    }

    int session(int place) {
        return sessions[place];
    }

    int account(int place) {
        return accounts[place];
    }

    int order(int place) {
        return state.openOrders.index.buckets.peek(buckets[place], keys[place]);
    }

    void clear() {
        size = 0;
    }
}
