package meridian.core.state;

import java.math.BigInteger;

/** Products that are divided before they are rounded, and may pass 64 bits on the way. Every divisor is positive. */
public final class Arithmetic {
    public static final long NANOS_PER_MILLI = 1_000_000;

    public static final long BPS = 10_000;
    public static final long MILLION = 1_000_000;

    private Arithmetic() {}

    /** Rounds toward zero. */
    public static long bps(long amount, long rate) {
        return truncate(amount, rate, BPS);
    }

    public static long bpsUp(long amount, long rate) {
        return isSmall(amount, rate) ? (amount * rate + BPS - 1) / BPS : ceil(amount, rate, BPS);
    }

    /** Neither is negative, and their product is far inside 64 bits. */
    private static boolean isSmall(long amount, long rate) {
        return ((amount >>> 48) | (rate >>> 14)) == 0;
    }

    public static long truncate(long a, long b, long divisor) {
        long product = a * b;
        return fits(a, b, product) ? product / divisor : wide(a, b, divisor, (a ^ b) < 0);
    }

    public static long floor(long a, long b, long divisor) {
        long product = a * b;
        return fits(a, b, product) ? Math.floorDiv(product, divisor) : wide(a, b, divisor, false);
    }

    public static long ceil(long a, long b, long divisor) {
        return Math.negateExact(floor(-a, b, divisor));
    }

    /** It allocates, so it is only for an operator's request. No factor is negative. */
    public static BigInteger ceilUnbounded(long a, long b, long c, long divisor) {
        return BigInteger.valueOf(a)
                .multiply(BigInteger.valueOf(b))
                .multiply(BigInteger.valueOf(c))
                .add(BigInteger.valueOf(divisor - 1))
                .divide(BigInteger.valueOf(divisor));
    }

    /** Is -1 unless the value is 0, without a branch. */
    public static long maskUnlessZero(long value) {
        return (value | -value) >> Long.SIZE - 1;
    }

    public static long clamp(long value, long limit) {
        return Math.max(-limit, Math.min(limit, value));
    }

    private static boolean fits(long a, long b, long product) {
        return Math.multiplyHigh(a, b) == product >> Long.SIZE - 1;
    }

    /** Long division of the 128-bit product, a bit at a time. Only very large orders come here. */
    private static long wide(long a, long b, long divisor, boolean roundUp) {
        long remainder = Math.multiplyHigh(Math.abs(a), Math.abs(b));
        long low = Math.abs(a) * Math.abs(b);
        long quotient = 0;
        boolean overflows = remainder >= divisor;
        for (int bit = Long.SIZE - 1; bit >= 0; bit--) {
            remainder = remainder << 1 | low >>> bit & 1;
            if (Long.compareUnsigned(remainder, divisor) >= 0) {
                remainder -= divisor;
                quotient |= 1L << bit;
            }
        }
        if (overflows || quotient < 0) {
            throw new ArithmeticException("the listing's limits should have kept this amount inside 64 bits");
        }
        boolean negative = (a ^ b) < 0;
        long magnitude = remainder != 0 && negative != roundUp ? Math.addExact(quotient, 1) : quotient;
        return negative ? -magnitude : magnitude;
    }
}
