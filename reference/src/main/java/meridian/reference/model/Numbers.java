package meridian.reference.model;

import java.math.BigInteger;
import meridian.protocol.sbe.Side;

/** Section 1 of the rules. */
final class Numbers {
    static final long BPS = 10_000;
    static final int MAX_SMALL_ID = 1_023;
    static final int MAX_LARGE_ID = 999_999;
    static final int MARGIN_ASSET = 1;
    static final long SECOND = 1_000_000_000;

    private Numbers() {}

    static long fee(long notional, long bps) {
        return notional * bps / BPS;
    }

    /** The divisor is positive. */
    static long ceil(long dividend, long divisor) {
        return dividend / divisor + (dividend % divisor > 0 ? 1 : 0);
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
