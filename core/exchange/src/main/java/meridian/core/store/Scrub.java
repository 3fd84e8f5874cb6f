package meridian.core.store;

import org.agrona.collections.IntArrayList;

/**
 * Goes round all of a store's memory in order, which is several times cheaper than following links, to find damage that nothing else reads.
 * The core's thread {@link #plan}s some pieces and then {@link #check}s them. Between those, any thread may {@link #clearWhole} to spare it the reading.
 */
public final class Scrub {
    /** Checking a slab of an index takes about as long as checking this many rows. */
    static final int STEPS_PER_PIECE = 1_024;

    private static final int NUMBERS_PER_PIECE = 3;

    private final Store store;
    /** For each, its part and then its first and its end row, or for an index its slab twice. */
    private final IntArrayList pieces = new IntArrayList();

    /** The table, or after those the index, that it has reached, and how far it has come there. */
    private int part;

    private int step;

    public Scrub(Store store) {
        this.store = store;
    }

    /** It comes round again after {@link Store#rows} steps. */
    public void plan(int steps) {
        pieces.clear();
        for (int left = steps; left > 0; ) {
            int end = isTable(part)
                    ? table(part).highestRow() + 1
                    : STEPS_PER_PIECE * index(part).slabsUsed();
            int taken = Math.min(Math.min(left, end - step), STEPS_PER_PIECE - step % STEPS_PER_PIECE);
            if (isTable(part)) {
                add(step, step + taken);
                table(part).checkCopies(step, step + taken);
            } else if (step < end && step % STEPS_PER_PIECE == 0) {
                int slab = index(part).usedSlab(step / STEPS_PER_PIECE);
                add(slab, slab);
            }
            left -= taken;
            step += taken;
            if (step == end) {
                part = (part + 1) % (store.tables.size() + store.indexes.size());
                step = 0;
            }
        }
    }

    /** Drops the pieces that add up. One that the core is changing may not, so those that remain are only suspects. */
    public void clearWhole() {
        for (int at = pieces.size() - NUMBERS_PER_PIECE; at >= 0; at -= NUMBERS_PER_PIECE) {
            if (isWhole(pieces.getInt(at), pieces.getInt(at + 1), pieces.getInt(at + 2))) {
                for (int number = NUMBERS_PER_PIECE - 1; number >= 0; number--) {
                    pieces.fastUnorderedRemove(at + number);
                }
            }
        }
    }

    /** Throws if a piece is damaged. */
    public void check() {
        for (int at = 0; at < pieces.size(); at += NUMBERS_PER_PIECE) {
            int owner = pieces.getInt(at);
            if (isTable(owner)) {
                table(owner).checkRows(pieces.getInt(at + 1), pieces.getInt(at + 2));
            } else {
                Invariant.invariant(index(owner).addsUp(pieces.getInt(at + 1)), "an index matches its sum");
            }
        }
        pieces.clear();
    }

    private boolean isWhole(int owner, int from, int to) {
        return isTable(owner)
                ? table(owner).firstDamaged(from, to) == to
                : index(owner).addsUp(from);
    }

    private void add(int from, int to) {
        pieces.addInt(part);
        pieces.addInt(from);
        pieces.addInt(to);
    }

    private boolean isTable(int number) {
        return number < store.tables.size();
    }

    private Table table(int number) {
        return store.tables.get(number);
    }

    private SummedSlabs index(int number) {
        return store.indexes.get(number - store.tables.size());
    }
}
