package meridian.core.state;

import meridian.core.store.Cursor;

/** The queue of orders at one price: a word for what they show, and one for the first and the last. All of it is derived from the orders. */
final class Level extends Cursor {
    static final int WORDS = 2;

    private int quantityWord;

    Level(Levels table) {
        super(table, Levels.WIDTH);
    }

    Level moveTo(int level) {
        standOn(Levels.page(level), Levels.WIDTH, Levels.WIDTH);
        quantityWord = WORDS * (level & Levels.PAIR_ONES);
        return this;
    }

    long quantity() {
        return word(quantityWord);
    }

    long addQuantity(long change) {
        long quantity = Math.addExact(quantity(), change);
        addToWord(quantityWord, change);
        return quantity;
    }

    int first() {
        return (int) word(quantityWord + 1);
    }

    int last() {
        return (int) (word(quantityWord + 1) >>> Integer.SIZE);
    }

    /** Makes an order the last, and returns the one that was, or {@code NONE}. */
    int append(int order) {
        int last = last();
        int first = order & (last - 1) >> Integer.SIZE - 1;
        addToWord(quantityWord + 1, (((long) order - last) << Integer.SIZE) + first);

        return last;
    }

    /** Returns whether that leaves the whole page empty. */
    boolean vacate() {
        addToWord(Levels.OCCUPIED.word(), -occupiedBit());
        return !is(Levels.OCCUPIED);
    }

    private long occupiedBit() {
        return Levels.OCCUPIED.place(1L << Levels.place(quantityWord / WORDS));
    }

    void setFirst(int order) {
        addToWord(quantityWord + 1, (long) order - first());
    }

    void setLast(int order) {
        addToWord(quantityWord + 1, ((long) order - last()) << Integer.SIZE);
    }

    // For reading ahead.

    static long peekQuantity(Levels table, int level) {
        return table.peekLong(WORDS * level);
    }

    static int peekFirst(Levels table, int level) {
        return (int) table.peekLong(WORDS * level + 1);
    }

    static int peekLast(Levels table, int level) {
        return (int) (table.peekLong(WORDS * level + 1) >>> Integer.SIZE);
    }
}
