package meridian.core.state;

import static meridian.core.store.Invariant.invariant;

import meridian.core.store.KeyedTable;
import meridian.core.store.Store;

/** The table of {@link Level}s, in the order of the {@link Ladder}. */
final class Levels extends KeyedTable {
    final Ladder ladder;

    Levels(Store store) {
        super(store, Level.LAYOUT);
        ladder = store.add(new Ladder(store));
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
        invariant(get(level, Level.QUANTITY) == 0, "an empty level shows nothing");
        ladder.vacate(key(level));
        remove(level);
    }
}
