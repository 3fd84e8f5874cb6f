package meridian.core.state;

import static meridian.core.store.Invariant.invariant;

import java.util.function.IntConsumer;
import meridian.core.store.Column;
import meridian.core.store.Index;
import meridian.core.store.Layout;
import meridian.core.store.PooledTable;
import meridian.core.store.Store;

/** The queue of orders at each occupied price. All of it is derived from the orders. */
final class Levels extends PooledTable {
    private static final int WIDTH = 4;
    private static final Layout LAYOUT = new Layout("level", WIDTH);
    private static final Column QUANTITY = LAYOUT.derived("quantity", Long.SIZE);
    private static final Column FIRST = LAYOUT.derived("first", Layout.ROW_BITS);
    private static final Column LAST = LAYOUT.derived("last", Layout.ROW_BITS);

    final Index byRung = new Index();
    private final Ladder ladder = new Ladder();

    Levels(Store store) {
        super(store, LAYOUT);
    }

    @Override
    protected int width() {
        return WIDTH;
    }

    int find(long rung) {
        int level = (int) byRung.get(rung);
        return level == NONE ? NONE : check(level, rung);
    }

    /** The level with the next worse price on the same side of the same book. */
    int behind(int level) {
        return behindRung(key(level));
    }

    /** The rung itself need not be occupied. */
    int behindRung(long ahead) {
        long rung = ladder.after(ahead);
        return rung == 0 ? NONE : check((int) byRung.get(rung), rung);
    }

    @Override
    protected int insert(long rung) {
        int level = take(rung);
        byRung.put(rung, level);
        ladder.add(rung);
        return level;
    }

    void remove(int level) {
        invariant(quantity(level) == 0, "an empty level shows nothing");
        byRung.put(key(level), NONE);
        ladder.remove(key(level));
        recycle(level, 0);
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

    @Override
    public void forEach(IntConsumer visitor) {
        throw new UnsupportedOperationException("levels have no logical content");
    }
}
