package meridian.client;

import java.math.BigDecimal;

/** Converts between the decimals that people write and the venue's integers, exactly or not at all. */
public final class Decimals {
    private Decimals() {}

    /** {@code parse("1.5", 2)} is 150. */
    public static long parse(String text, int decimals) {
        try {
            return read(text).scaleByPowerOfTen(decimals).longValueExact();
        } catch (ArithmeticException e) {
            throw new IllegalArgumentException(text + " is too large or has more than " + decimals + " decimal places");
        }
    }

    /** How many decimal places the number needs: 2 for "0.01", and for "0.01000000". */
    public static int places(String text) {
        BigDecimal number = read(text);
        return number.scale() <= 0 ? 0 : Math.max(0, number.stripTrailingZeros().scale());
    }

    /** {@code format(150, 2)} is "1.50". */
    public static String format(long units, int decimals) {
        return BigDecimal.valueOf(units, decimals).toPlainString();
    }

    private static BigDecimal read(String text) {
        try {
            return new BigDecimal(text.strip());
        } catch (NumberFormatException e) {
            throw new IllegalArgumentException(
                    "'" + text + "' is not a decimal number: write it as 2500.5, with a point and without separators");
        }
    }
}
