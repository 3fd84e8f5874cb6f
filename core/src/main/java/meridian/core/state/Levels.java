package meridian.core.state;

import static meridian.core.store.Invariant.invariant;

import meridian.core.store.Column;
import meridian.core.store.KeyedTable;
import meridian.core.store.Layout;
import meridian.core.store.Store;

/** The queue of orders at each occupied price. All of it is derived from the orders. */
final class Levels extends KeyedTable {
    private static final int WIDTH = 8;
    private static final Layout LAYOUT = Layout.chained("level", WIDTH);
    private static final Column QUANTITY = LAYOUT.derived("quantity", Long.SIZE);
    private static final Column FIRST = LAYOUT.derived("first", Layout.ROW_BITS);
    private static final Column LAST = LAYOUT.derived("last", Layout.ROW_BITS);

    private final Ladder ladder;

    Levels(Store store) {
        super(store, LAYOUT);
        ladder = store.add(new Ladder(store));
    }

    @Override
    protected int width() {
        return WIDTH;
    }

    /** The level with the next worse price on the same side of the same book. */
    int behind(int level) {
        return behindRung(key(level));
    }

    /** The rung itself need not be occupied. */
    int behindRung(long ahead) {
        long rung = ladder.after(ahead);
        return rung == 0 ? NONE : occupied(rung);
    }

    int occupied(long rung) {
        int level = find(rung);
        invariant(level != NONE, "an occupied price has a level");
        return level;
    }

    int open(long rung) {
        ladder.occupy(rung);
        return insert(rung);
    }

    void close(int level) {
        invariant(quantity(level) == 0, "an empty level shows nothing");
        ladder.vacate(key(level));
        remove(level);
    }

    long quantity(int level) {
        return get(level, QUANTITY);
    }

    long addQuantity(int level, long change) {
        return add(level, QUANTITY, change);
    }

    int first(int level) {
        return getInt(level, FIRST);
    }

    void setFirst(int level, int order) {
        set(level, FIRST, order);
    }

    int last(int level) {
        return getInt(level, LAST);
    }

    void setLast(int level, int order) {
        set(level, LAST, order);
    }
}
