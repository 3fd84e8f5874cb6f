package meridian.core.store;

/**
 * Where one field lives in a row. It is a record because the compiler trusts a record's fields to be constant, so that
 * reading a static column costs a load, a shift and a mask.
 *
 * @param weight the field's multiplier in the state hash, or 0 if it is derived from other state
 */
public record Column(String name, int word, int shift, int bits, boolean signed, long weight) {
    long read(long packed) {
        long atTop = packed << (Long.SIZE - shift - bits);
        return signed ? atTop >> (Long.SIZE - bits) : atTop >>> (Long.SIZE - bits);
    }

    long write(long packed, long value) {
        long mask = -1L >>> (Long.SIZE - bits) << shift;
        return (packed & ~mask) | (value << shift & mask);
    }
}
