package meridian.operator.venue;

import java.math.BigDecimal;
import meridian.operator.OperatorException;
import meridian.protocol.FeeRates;

/** {@link FeeRates} as people write them, in basis points. */
public final class FeeText {
    private static final int MOST = 100_000;

    private FeeText() {}

    public static int parse(String option, String bps) {
        long rate = ListingTerms.parse(option, bps, FeeRates.BPS_DECIMALS);
        if (rate < -MOST || rate > MOST) {
            throw new OperatorException(
                    option + " is " + bps + ", and no fee or rebate can be more than " + format(MOST));
        }
        return (int) rate;
    }

    /** @param bps null if the option was left out */
    public static int parseOr(int otherwise, String option, String bps) {
        return bps == null ? otherwise : parse(option, bps);
    }

    public static String format(long rate) {
        return BigDecimal.valueOf(rate, FeeRates.BPS_DECIMALS)
                .stripTrailingZeros()
                .toPlainString();
    }
}
