package meridian.client;

import java.math.BigDecimal;

/** Converts between the decimals that people write and the venue's integers, exactly or not at all. */
public final class Decimals {
    private Decimals() {}

    /** {@code parse("1.5", 2)} is 150. */
    public static long parse(String text, int decimals) {
        try {
            return new BigDecimal(text).scaleByPowerOfTen(decimals).longValueExact();
        } catch (NumberFormatException e) {
            throw new IllegalArgumentException("'" + text + "' is not a decimal number");
        } catch (ArithmeticException e) {
            throw new IllegalArgumentException(text + " is too large or has more than " + decimals + " decimal places");
        }
    }

    /** {@code format(150, 2)} is "1.50". */
    public static String format(long units, int decimals) {
        return BigDecimal.valueOf(units, decimals).toPlainString();
    }
}
