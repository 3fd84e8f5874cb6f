package meridian.core.state;

import static meridian.core.store.Invariant.invariant;

import java.util.function.Predicate;
import meridian.core.store.Numbers;
import meridian.protocol.Quotes;

/**
 * Orders picked for cancelling, which come out in ascending order ID. Orders go
 * in and come out in groups, so that their cache misses overlap.
 */
public final class Selection {
    private static final int GROUP = 64;

    private final Orders table;
    private final Order order;
    private final Prefetch prefetch;
    private final Numbers offered = new Numbers(GROUP);
    private final Numbers oldest = new Numbers(GROUP);
    private int taken;

    private final OldestFirst kept = new OldestFirst();
    private Predicate<Order> wanted;

    public Selection(State state) {
        table = state.orders;
        order = new Order(table);
        prefetch = state.prefetch;
    }

    /** Starts a selection that keeps only the wanted orders of those offered. */
    public Selection of(Predicate<Order> wanted) {
        invariant(kept.size() == 0 && taken == oldest.size, "selections do not overlap");
        this.wanted = wanted;
        return this;
    }

    void offer(int row) {
        offered.add(row);
        if (offered.size == GROUP) {
            keepWanted();
        }
    }

    /** Ends the offers, and returns how many orders there are to take. */
    public int close() {
        keepWanted();
        return kept.size();
    }

    public int takeOldest() {
        if (taken == oldest.size) {
            taken = 0;
            oldest.clear();
            while (kept.size() > 0 && oldest.size < GROUP) {
                oldest.add(kept.pop());
            }
            prefetch.beforeCancelling(oldest);
        }
        return oldest.values[taken++];
    }

    /** For a closed selection whose other orders are not wanted after all. */
    public void discard() {
        kept.clear();
        taken = oldest.size;
    }

    private void keepWanted() {
        table.touch(offered);

        for (int index = 0; index < offered.size; index++) {
            if (wanted.test(order.moveTo(offered.values[index]))) {
                kept.push(Quotes.rank(order.id()), order.row());
            }
        }
        offered.clear();
    }
}
