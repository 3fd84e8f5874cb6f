package meridian.operator.venue;

import java.math.BigDecimal;
import java.math.RoundingMode;

/** How an instrument's integers relate to one another, worked out exactly: see section 1 of docs/rules.md. */
record Units(int priceDecimals, int quantityDecimals, int quoteDecimals) {
    /** The multiplier is ten to this power. */
    int exponent() {
        return quoteDecimals - priceDecimals - quantityDecimals;
    }

    /** The largest quantity that is worth no more than these atoms, or {@code most} if that is less. */
    long quantityWorth(long atoms, long price, long most) {
        return BigDecimal.valueOf(atoms, exponent())
                .divide(BigDecimal.valueOf(price), 0, RoundingMode.FLOOR)
                .min(BigDecimal.valueOf(most))
                .longValueExact();
    }
}
