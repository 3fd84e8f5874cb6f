package meridian.core.state;

import meridian.core.store.Buckets;
import meridian.core.store.Numbers;

/** The part of a {@link Prefetch} that fetches balances and positions. The side and the kind of book take no branch. */
final class HoldingsPrefetch {
    private final Accounts accounts;
    private final Balances balances;
    private final Positions positions;
    private final Buckets index;
    private final long[] keysBySide;

    // For each holding that is found through an index: its key, and its account, which later gives way to its bucket.
    private final long[] keys;
    private final Numbers places;
    private final Numbers owners;

    HoldingsPrefetch(State state, int capacity) {
        accounts = state.accounts;
        balances = state.balances;
        positions = state.positions;
        index = state.holdings.buckets;
        keysBySide = state.instruments.holdingKeys;
        keys = new long[2 * capacity + 1];
        places = new Numbers(2 * capacity);
        owners = new Numbers(capacity);
    }

    /** Names a side of any book at all. */
    static int side(int book, int sells) {
        return 2 * (book & Instruments.MAX_ID) + sells;
    }

    void expectMargin(int account) {
        balances.wantMarginRow(account);
        owners.add(account);
    }

    /** What a new order on this side needs. */
    void expectHeld(int account, BookSide side) {
        expect(account, side.holdingKey, 1);
    }

    /** The account's position on any book at all. */
    void expectPosition(int account, int book) {
        expect(account, keysBySide[side(book, 0)], 1);
    }

    /** What a resting one has named. */
    void wantHeld(int side, int row) {
        want(keysBySide[side], row);
    }

    /** What a fill on this side changes besides: the account's estimate of profit, or what a spot order is exchanged for. */
    void expectFill(int account, int side) {
        long key = keysBySide[side ^ 1];
        accounts.renewals.wantWordIf(Buckets.kind(key), Accounts.RENEWAL_WORDS * account);
        expect(account, key, 1 - Buckets.kind(key));
    }

    void findBuckets() {
        int[] values = places.values;
        for (int place = 0; place < places.size; place++) {
            values[place] = Buckets.home(Account.peekHoldingsBlock(accounts, values[place]), keys[place]);
            index.wantWord(values[place]);
        }
    }

    void findMargins() {
        for (int place = 0; place < owners.size; place++) {
            balances.wantMargin(owners.values[place]);
        }
        owners.clear();
    }

    void findRows() {
        int absent = 0;
        for (int place = 0; place < places.size; place++) {
            int row = index.peek(places.values[place], keys[place]);
            want(keys[place], row);
            absent += Buckets.kind(keys[place]) & ((row - 1) >> (Integer.SIZE - 1));
        }
        positions.wantFree(absent, 1);
        places.clear();
    }

    private void expect(int account, long key, int isWanted) {
        keys[places.size] = key;
        places.addIf(isWanted & (int) Arithmetic.maskUnlessZero(key), account);
    }

    private void want(long key, int row) {
        positions.wantIf(Buckets.kind(key), row);
        balances.wantIf(1 - Buckets.kind(key), row);
    }
}
