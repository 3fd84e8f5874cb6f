package meridian.core.store;

/**
 * Where one field lives in a row. It is a record because the compiler trusts a record's fields to be constant, so that
 * reading a static column costs a load, a shift and a mask.
 *
 * @param width of the row, in words
 * @param weight the field's multiplier in the state hash, or 0 if it is derived from other state
 */
public record Column(String name, int width, int word, int shift, int bits, boolean signed, long weight) {
    long read(long packed) {
        return signed ? packed << -(shift + bits) >> -bits : packed >>> shift & -1L >>> -bits;
    }

    boolean fits(long value) {
        return read(value << shift) == value;
    }

    /** What must be added to the word to give the field this value. */
    long difference(long packed, long value) {
        return (value & -1L >>> -bits) - (packed >>> shift & -1L >>> -bits) << shift;
    }
}
