package meridian.core.wire;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.Objects;

/**
 * Rapidhash V3 with seed 0. The library's gives the same values, and serves for lengths that are rare here; for the usual
 * ones this takes half the instructions, since it checks bounds only once.
 */
final class Rapidhash {
    static final Hasher64 LIBRARY = Hashing.rapidhashV3();

    private static final long S0 = 0x2D358DCCAA6C78A5L;
    private static final long S1 = 0x8BB84B93962EACC9L;
    private static final long S2 = 0x4B33A62ED433D4A3L;
    private static final long S3 = 0x4D5A2DA51DE1AA47L;
    private static final long S4 = 0xA0761D6478BD642FL;
    private static final long S5 = 0xE7037ED1A0B428DBL;
    private static final long S6 = 0x90ED1765281C388CL;
    private static final long S7 = 0xAAAAAAAAAAAAAAAAL;
    private static final int PAIR = 2 * Long.BYTES;
    private static final int STRIPE = 7 * PAIR;
    private static final MethodHandle HIGH = findHigh();
    private static final long SEED = mix(S2, S1);

    private Rapidhash() {}

    static long of(byte[] bytes, int offset, int length) {
        Objects.checkFromIndexSize(offset, length, bytes.length);
        if (length <= PAIR || length > 2 * STRIPE) {
            return LIBRARY.hashBytesToLong(bytes, offset, length);
        }
        int striped = length > STRIPE ? STRIPE : 0;
        int rest = length - striped;
        long at = (long) offset + striped;
        long state = striped == 0 ? SEED : mixStripe(bytes, offset);
        state = rest > PAIR ? mixPair(bytes, at, S2, state) : state;
        state = rest > 2 * PAIR ? mixPair(bytes, at + PAIR, S2, state) : state;
        state = rest > 3 * PAIR ? mixPair(bytes, at + 2 * PAIR, S1, state) : state;
        state = rest > 4 * PAIR ? mixPair(bytes, at + 3 * PAIR, S1, state) : state;
        state = rest > 5 * PAIR ? mixPair(bytes, at + 4 * PAIR, S2, state) : state;
        state = rest > 6 * PAIR ? mixPair(bytes, at + 5 * PAIR, S1, state) : state;
        long first = Bytes.int64(bytes, at + rest - PAIR) ^ rest ^ S1;
        long second = Bytes.int64(bytes, at + rest - Long.BYTES) ^ state;
        return mix(first * second ^ S7, high(first, second) ^ S1 ^ rest);
    }

    private static long mixStripe(byte[] bytes, long at) {
        return mixPair(bytes, at, S0, SEED)
                ^ mixPair(bytes, at + PAIR, S1, SEED)
                ^ mixPair(bytes, at + 2 * PAIR, S2, SEED)
                ^ mixPair(bytes, at + 3 * PAIR, S3, SEED)
                ^ mixPair(bytes, at + 4 * PAIR, S4, SEED)
                ^ mixPair(bytes, at + 5 * PAIR, S5, SEED)
                ^ mixPair(bytes, at + 6 * PAIR, S6, SEED);
    }

    private static long mixPair(byte[] bytes, long at, long secret, long state) {
        return mix(Bytes.int64(bytes, at) ^ secret, Bytes.int64(bytes, at + Long.BYTES) ^ state);
    }

    private static long mix(long first, long second) {
        return first * second ^ high(first, second);
    }

    /** The upper half of the unsigned product. */
    private static long high(long first, long second) {
        if (HIGH == null) {
            return Math.multiplyHigh(first, second) + (first >> 63 & second) + (second >> 63 & first);
        }
        try {
            return (long) HIGH.invokeExact(first, second);
        } catch (Throwable e) {
            throw new AssertionError(e);
        }
    }

    /** One instruction from Java 18 on, and null before. */
    private static MethodHandle findHigh() {
        try {
            MethodType type = MethodType.methodType(long.class, long.class, long.class);
            return MethodHandles.lookup().findStatic(Math.class, "unsignedMultiplyHigh", type);
        } catch (ReflectiveOperationException e) {
            return null;
        }
    }
}
