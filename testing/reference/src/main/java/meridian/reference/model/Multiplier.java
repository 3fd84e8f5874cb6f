package meridian.reference.model;

import java.math.BigDecimal;
import java.math.RoundingMode;

/** A power of ten, which may be a fraction, by which a price times a quantity becomes atoms (section 1). */
record Multiplier(int exponent, long numerator, long denominator) {
    static Multiplier tenToThe(int exponent) {
        return new Multiplier(
                exponent, Numbers.powerOfTen(Math.max(0, exponent)), Numbers.powerOfTen(Math.max(0, -exponent)));
    }

    boolean isFractional() {
        return denominator > 1;
    }

    long down(long price, long quantity) {
        return isFractional()
                ? Numbers.floor(price, quantity, denominator)
                : Math.multiplyExact(Math.multiplyExact(price, quantity), numerator);
    }

    long up(long price, long quantity) {
        return -down(-price, quantity);
    }

    /** {@link #up} for terms that have not been checked yet, and may be worth anything. */
    BigDecimal upUnbounded(long price, long quantity) {
        return times(quantity).multiply(BigDecimal.valueOf(price)).setScale(0, RoundingMode.CEILING);
    }

    /** The price at which the quantity is worth these atoms, or {@code atMost} if that is less. */
    long priceOf(long atoms, long quantity, RoundingMode rounding, long atMost) {
        return BigDecimal.valueOf(atoms)
                .divide(times(quantity), 0, rounding)
                .min(BigDecimal.valueOf(atMost))
                .longValueExact();
    }

    private BigDecimal times(long quantity) {
        return BigDecimal.valueOf(quantity).scaleByPowerOfTen(exponent);
    }
}
