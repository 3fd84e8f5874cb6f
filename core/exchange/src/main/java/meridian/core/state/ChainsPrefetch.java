package meridian.core.state;

import meridian.core.store.Chains;
import meridian.core.store.Numbers;

/** The part of a {@link Prefetch} that goes down some of an index's {@link Chains}, by a row for each step. */
final class ChainsPrefetch {
    private final Chains chains;
    private final Numbers buckets;
    private final Numbers rows;

    ChainsPrefetch(Chains chains, int capacity) {
        this.chains = chains;
        buckets = new Numbers(capacity);
        rows = new Numbers(capacity);
    }

    void expect(int hash) {
        buckets.add(chains.wantHead(hash));
    }

    /** Goes on from what has just been fetched. */
    void step() {
        int count = rows.size;
        rows.clear();
        for (int index = 0; index < count; index++) {
            follow(chains.peekNext(rows.values[index]));
        }
        for (int index = 0; index < buckets.size; index++) {
            follow(chains.peekFirst(buckets.values[index]));
        }
        buckets.clear();
        for (int index = 0; index < rows.size; index++) {
            chains.wantRow(rows.values[index]);
        }
    }

    void clear() {
        buckets.clear();
        rows.clear();
    }

    private void follow(int row) {
        rows.addIf((int) -Arithmetic.maskUnlessZero(row), row);
    }
}
