package meridian.core.theft;

import java.math.BigInteger;

/** {@code a × b / divisor}, rounded once. The search has its own arithmetic, so that it shares no mistake with the core. */
final class Exact {
    static final long BPS = 10_000;

    private Exact() {}

    static long floor(long a, long b, long divisor) {
        long product = a * b;
        if (Math.multiplyHigh(a, b) == product >> 63) {
            return Math.floorDiv(product, divisor);
        }
        BigInteger[] parts =
                BigInteger.valueOf(a).multiply(BigInteger.valueOf(b)).divideAndRemainder(BigInteger.valueOf(divisor));
        return parts[0].longValueExact() - (parts[1].signum() < 0 ? 1 : 0);
    }

    static long ceil(long a, long b, long divisor) {
        return -floor(-a, b, divisor);
    }

    static long towardZero(long a, long b, long divisor) {
        return (a ^ b) < 0 ? ceil(a, b, divisor) : floor(a, b, divisor);
    }

    static long bps(long amount, long rate) {
        return towardZero(amount, rate, BPS);
    }

    static long tenTo(int power) {
        return power <= 0 ? 1 : 10 * tenTo(power - 1);
    }
}
