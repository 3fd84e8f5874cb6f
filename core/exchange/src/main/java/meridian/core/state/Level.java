package meridian.core.state;

import static meridian.core.store.Table.NONE;

import meridian.core.store.Chains;
import meridian.core.store.Column;
import meridian.core.store.Cursor;
import meridian.core.store.Layout;

/** The queue of orders at one occupied price. All of it is derived from the orders. The key is its rung on the ladder. */
final class Level extends Cursor {
    private static final int WIDTH = 8;
    static final Layout LAYOUT = Layout.chained("level", WIDTH);
    static final Column QUANTITY = LAYOUT.derived("quantity", Long.SIZE);
    static final Column FIRST = LAYOUT.derived("first", Layout.ROW_BITS);
    static final Column LAST = LAYOUT.derived("last", Layout.ROW_BITS);

    private final Chains byRung;

    Level(Levels table) {
        super(table, WIDTH);
        byRung = table.chains();
    }

    Level moveTo(int row) {
        moveTo(row, WIDTH);
        return this;
    }

    /** Returns whether the rung is occupied. */
    boolean find(long rung) {
        for (int row = byRung.first(Chains.hash(rung)); row != NONE; row = byRung.next(row)) {
            if (moveTo(row).key() == rung) {
                return true;
            }
        }
        return false;
    }

    long quantity() {
        return get(QUANTITY);
    }

    long addQuantity(long change) {
        return add(QUANTITY, change);
    }

    void setFirst(int order) {
        set(FIRST, order);
    }

    int last() {
        return getInt(LAST);
    }

    void setLast(int order) {
        set(LAST, order);
    }
}
