package meridian.core.store;

import static meridian.core.store.Invariant.invariant;

/**
 * Where one field lives in a row. It is a record because the compiler trusts a record's fields to be constant, so that
 * reading a static column costs a load, a shift and a mask.
 *
 * @param width of the row, in words
 * @param ones as many one bits as the field has
 * @param signBits the bits of a {@code long} that the field lacks if it is signed, and otherwise 0
 * @param weight the field's multiplier in the state hash, or 0 if it is derived from other state
 * @param minuend unless it is null, the row holds only how far the value lies below that of this other column
 */
public record Column(
        String name, int width, int word, int shift, long ones, int signBits, long weight, Column minuend) {

    /** The field's part of its word. */
    public long pack(long value) {
        invariant(narrow(value) == value, "a value fits its column");
        return (value & ones) << shift;
    }

    /** The same for a value that is known to fit, and is not negative. */
    public long place(long value) {
        return value << shift;
    }

    /** As {@link #read}, for a column that may have a minuend. */
    long value(long[] slab, long start) {
        return minuend == null ? read(slab, start) : minuend.read(slab, start) - read(slab, start);
    }

    /** The same in a copy of a row. */
    long value(long[] words) {
        long stored = narrow(words[word] >>> shift);
        return minuend == null ? stored : minuend.value(words) - stored;
    }

    long read(long[] slab, long start) {
        return narrow(Words.load(slab, start, word) >>> shift);
    }

    /** Moves the seal too. Returns what the change weighs in the state hash, before the factor of the record's key. */
    long write(long[] slab, long start, long value) {
        long before = read(slab, start);
        invariant(narrow(value) == value, "a value fits its column");
        Words.add(slab, start, word, (signBits == 0 ? value - before : (value & ones) - (before & ones)) << shift);
        return (value - before) * weight;
    }

    private long narrow(long value) {
        return (value & ones) << signBits >> signBits;
    }
}
