package meridian.reference.model;

import java.math.BigInteger;
import meridian.protocol.sbe.Side;

/** Section 1 of the rules. Every divisor is positive, and a result that does not fit 64 bits throws. */
final class Numbers {
    static final long BPS = 10_000;
    static final long MILLION = 1_000_000;
    static final long SECOND = 1_000_000_000;
    static final int MAX_SMALL_ID = 1_023;
    static final int MAX_LARGE_ID = 999_999;
    static final int MARGIN_ASSET = 1;

    private Numbers() {}

    static long bps(long amount, long rate) {
        return towardZero(amount, rate, BPS);
    }

    /** {@code a × b / divisor}, with the product worked out exactly. */
    static long towardZero(long a, long b, long divisor) {
        return (a < 0) == (b < 0) ? floor(a, b, divisor) : ceil(a, b, divisor);
    }

    static long ceil(long a, long b, long divisor) {
        return -floor(-a, b, divisor);
    }

    static long floor(long a, long b, long divisor) {
        long low = a * b;
        boolean fits = Math.multiplyHigh(a, b) == low >> (Long.SIZE - 1);
        return fits ? Math.floorDiv(low, divisor) : floor(big(a).multiply(big(b)), divisor);
    }

    static long floor(BigInteger dividend, long divisor) {
        return dividend.subtract(dividend.mod(big(divisor)))
                .divide(big(divisor))
                .longValueExact();
    }

    static long ceil(long dividend, long divisor) {
        return -Math.floorDiv(-dividend, divisor);
    }

    static BigInteger big(long value) {
        return BigInteger.valueOf(value);
    }

    static long least(long a, long b, long c) {
        return Math.min(a, Math.min(b, c));
    }

    static long clamp(long value, long lowest, long highest) {
        return Math.max(lowest, Math.min(highest, value));
    }

    static boolean between(long value, long lowest, long highest) {
        return lowest <= value && value <= highest;
    }

    static long powerOfTen(int exponent) {
        return BigInteger.TEN.pow(exponent).longValueExact();
    }

    static boolean isKnown(Enum<?> value) {
        return !value.name().equals("SBE_UNKNOWN") && !value.name().equals("NULL_VAL");
    }

    static Side opposite(Side side) {
        return side == Side.Buy ? Side.Sell : Side.Buy;
    }
}
