package meridian.core.admin;

import java.util.stream.LongStream;
import meridian.core.trading.MarginRates;

/** A size of position whose holder could meet its initial margin before an amendment, and be below maintenance after it. */
public record MarginStep(long size, long oldInitialBps, long newMaintenanceBps) {
    /** A higher rate revives orders that the mark has passed by up to half of it, and the old rate must have covered that loss. */
    public static int highestMaintenanceBps(int presentBps) {
        return 2 * presentBps;
    }

    /** Is null if there is none. The old rates only rise with the size, so the smallest size of each new tier is the one to test. */
    public static MarginStep firstTooLarge(
            int initialBps, long oldTierQuantity, long maxQuantity, int maintenanceBps, long newTierQuantity) {
        return LongStream.rangeClosed(0, Math.min(MarginRates.HIGHEST_TIER, (maxQuantity - 1) / newTierQuantity))
                .map(tier -> tier * newTierQuantity + 1)
                .mapToObj(size -> new MarginStep(
                        size,
                        MarginRates.initialBps(initialBps, oldTierQuantity, size),
                        MarginRates.maintenanceBps(maintenanceBps, newTierQuantity, size)))
                .filter(step -> step.newMaintenanceBps() > step.oldInitialBps())
                .findFirst()
                .orElse(null);
    }
}
