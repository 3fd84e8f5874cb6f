package meridian.core.state;

import meridian.core.store.Buckets;
import meridian.core.store.Numbers;

/** The part of a {@link Prefetch} that goes from a session and an order's reference to its account and its index entry. */
final class OwnersPrefetch {
    private final State state;
    private final int[] sessions;
    private final int[] accounts;
    private final long[] keys;
    private final int[] buckets;
    private int size;

    OwnersPrefetch(State state, int capacity) {
        this.state = state;
        sessions = new int[capacity];
        accounts = new int[capacity];
        keys = new long[capacity];
        buckets = new int[capacity];
    }

    /** Returns the place under which to ask for what the later steps find. */
    int expect(int session, long orderRef) {
        state.sessions.want(session);
        sessions[size] = session;
        keys[size] = OrderIndex.orderKey(session, orderRef);
        return size++;
    }

    /** For an entry whose account is known, which needs no {@link #findAccounts}. */
    void expectKey(int account, long key) {
        accounts[size] = account;
        keys[size++] = key;
    }

    /** For a request that names its order by a tag. */
    void setKey(int place, long key) {
        keys[place] = key;
    }

    void findAccounts() {
        for (int place = 0; place < size; place++) {
            accounts[place] = (int) state.sessions.peek(sessions[place], Session.ACCOUNT);
            state.accounts.want(accounts[place]);
        }
    }

    void findBuckets() {
        for (int place = 0; place < size; place++) {
            findBucket(place);
        }
    }

    void findBuckets(Numbers places) {
        for (int index = 0; index < places.size; index++) {
            findBucket(places.values[index]);
        }
    }

    private void findBucket(int place) {
        buckets[place] = Buckets.home(Account.peekIndexBlock(state.accounts, accounts[place]), keys[place]);
        state.openOrders.index.buckets.wantWord(buckets[place]);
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
