package meridian.core.state;

import meridian.core.store.Buckets;
import meridian.core.store.Numbers;

/** The part of a {@link Prefetch} that goes from a session and an order's reference to its account and its index entry. */
final class OwnersPrefetch {
    private final State state;
    private final OrderIndex index;
    private final Numbers sessions;
    private final Numbers accounts;
    private final long[] keys;

    private final Numbers buckets;

    OwnersPrefetch(State state, int capacity) {
        this.state = state;
        index = state.openOrders.index;
        sessions = new Numbers(capacity);
        accounts = new Numbers(capacity);
        keys = new long[capacity];

        buckets = new Numbers(capacity);
    }

    /** Returns the place under which to ask for what {@link #run} finds. */
    int expect(int session, long orderRef) {
        return expectKey(session, OrderIndex.orderKey(session, orderRef));
    }

    /** As {@link #expect}, for the newest of the session's orders on a book. */
    int expectRing(int session, int instrument) {
        return expectKey(session, OrderIndex.ringKey(session, instrument));
    }

    private int expectKey(int session, long key) {
        keys[sessions.size] = key;
        sessions.add(session);
        return sessions.size - 1;
    }

    /** As {@link #expect}, when the account is known. Then it must be known for all, and {@link #findAccounts} is left out. */
    void expect(int session, int account, long orderRef) {
        accounts.values[expect(session, orderRef)] = account;
    }

    void run() {
        fetchSessions();
        findAccounts();
        fetchAccounts();
        fetchBuckets();
    }

    void fetchSessions() {
        state.sessions.touch(sessions, 0);
    }

    private void findAccounts() {
        for (int place = 0; place < sessions.size; place++) {
            accounts.values[place] = (int) state.sessions.peek(sessions.values[place], Session.ACCOUNT);
        }
    }

    void fetchAccounts() {
        accounts.size = sessions.size;
        state.accounts.touch(accounts, 0);
    }

    void fetchBuckets() {
        buckets.size = sessions.size;
        for (int place = 0; place < buckets.size; place++) {
            buckets.values[place] =
                    Buckets.home(Account.peekIndexBlock(state.accounts, accounts.values[place]), keys[place]);
        }
        index.buckets.touchWords(buckets, 1, 0);
    }

    int size() {
        return sessions.size;
    }

    int session(int place) {
        return sessions.values[place];
    }

    int account(int place) {
        return accounts.values[place];
    }

    int order(int place) {
        return index.buckets.peek(buckets.values[place], keys[place]);
    }

    void clear() {
        sessions.clear();
    }
}
