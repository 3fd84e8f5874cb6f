package meridian.core.store;

import static meridian.core.store.Invariant.invariant;

/** The memory of a table: slabs cut into rows of {@link Words}. A row that was never used is blank, and sealed as such. */
abstract class Rows extends Slabs {
    /** Words in a row, a power of two from 4. Where speed counts it is passed as a constant instead. */
    final int width;

    private int highestRow;

    Rows(Store store, int width) {
        super(store);
        this.width = width;
    }

    public final int highestRow() {
        return highestRow;
    }

    /** Whether the row can be read, used or not. */
    public final boolean isAllocated(int row) {
        return row <= highestRow && slabOrNull(row, width) != null;
    }

    /** For reading ahead: a field of any row at all, unchecked. */
    public final long peek(int row, Column column) {
        return column.read(anySlab(slabIndex(row, column.width())), start(row, column.width()));
    }

    /** Likewise. */
    public final long peekKey(int row, int width) {
        return Words.load(anySlab(slabIndex(row, width)), start(row, width), Words.KEY);
    }

    /** Starts bringing the first cache line of each row into the cache. The rows need not exist. */
    public final void touch(Numbers rows) {
        touchWords(rows, width);
    }

    public final void touch(int row) {
        touchWord(row * width);
    }

    /** See {@link #wantWord}. It is for a row's first line. */
    public final void want(int row) {
        wantWord(row * width);
    }

    public final void wantIf(int isWanted, int row) {
        wantWordIf(isWanted, row * width);
    }

    public final void wantSecondLineIf(int isWanted, int row) {
        wantWordIf(isWanted, row * width + Words.PER_LINE);
    }

    final long start(int row, int width) {
        return offset(row * width);
    }

    final long[] slabOrNull(int row, int width) {
        return slabOrNull(slabIndex(row, width));
    }

    final long[] slab(int row, int width) {
        assert width == this.width : "tests see to it that a column is used with its own table";
        return slab(slabIndex(row, width));
    }

    final long word(int row, int word) {
        return Words.load(slab(row, width), start(row, width), word);
    }

    final boolean isSealed(int row) {
        return isAllocated(row) && isSealed(slab(row, width), row, width);
    }

    /** The first row from one up to but not including another that exists and is damaged, or else that other. */
    final int firstDamaged(int from, int to) {
        for (int row = from; row < to; row++) {
            long[] slab = slabOrNull(row, width);
            if (slab != null && !isSealed(slab, row, width)) {
                return row;
            }
        }
        return to;
    }

    /** Makes room for the row, and returns it. */
    protected final int allocate(int row) {
        invariant(row >= 0 && row <= Integer.MAX_VALUE / width, "a table's words can be counted");
        if (slabOrNull(row, width) == null) {
            long[] slab = slabOrNew(slabIndex(row, width));
            int first = row & -(WORDS / width);
            for (int blank = first; blank - first < WORDS / width; blank++) {
                Words.store(slab, start(blank, width), Words.SEAL, blank);
            }
        }
        highestRow = Math.max(highestRow, row);
        return row;
    }

    /** The row must be blank. A slab that this leaves unused is released. */
    final void dropHighestRow() {
        int row = highestRow--;
        if (row % (WORDS / width) == 0) {
            for (int blank = row; blank - row < WORDS / width; blank++) {
                Words.store(slab(blank, width), start(blank, width), Words.SEAL, 0);
            }
            release(slabIndex(row, width));
        }
    }

    /** With a constant width the check has no loop. */
    final boolean isSealed(long[] slab, int row, int words) {
        long start = start(row, width);
        return switch (words) {
            case 4 -> Words.isSealed(slab, start, row, 4);
            case 8 -> Words.isSealed(slab, start, row, 8);
            case 16 -> Words.isSealed(slab, start, row, 16);
            default -> Words.isSealed(slab, start, row, words);
        };
    }

    private static int slabIndex(int row, int width) {
        return row >>> BITS - Integer.numberOfTrailingZeros(width);
    }
}
