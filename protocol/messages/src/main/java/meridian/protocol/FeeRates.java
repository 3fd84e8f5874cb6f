package meridian.protocol;

/**
 * A fee's <i>rate</i> is in millionths, so 550 is 5.5 basis points. Messages carry it as whole basis points, rounded up, and a
 * discount from those. Orders hold money for the whole basis points.
 */
public final class FeeRates {
    public static final int PER_BPS = 100;
    /** Of a rate that is written in basis points. */
    public static final int BPS_DECIMALS = 2;
    /** Of a rate that is written as a share of the notional. */
    public static final int DECIMALS = 6;

    private FeeRates() {}

    public static int of(int bps, int discount) {
        return bps * PER_BPS - discount;
    }

    /** For a report, in which a discount that its version lacks reads as negative. */
    public static int reported(int bps, int discount) {
        return of(bps, Math.max(0, discount));
    }

    public static short bps(int rate) {
        return (short) Math.max(Short.MIN_VALUE, Math.min(Short.MAX_VALUE, (rate + (long) discount(rate)) / PER_BPS));
    }

    public static byte discount(int rate) {
        return (byte) Math.floorMod(-(long) rate, PER_BPS);
    }

    public static boolean isDiscount(int discount) {
        return discount >= 0 && discount < PER_BPS;
    }
}
