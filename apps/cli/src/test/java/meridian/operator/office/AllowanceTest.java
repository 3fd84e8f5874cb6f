package meridian.operator.office;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class AllowanceTest {
    private static final long INTERVAL_NANOS = 1_000_000;
    private static final int BURST = 100;

    /** The session begins with any part of its allowance used, and each request costs three units. */
    @Test
    void everyRequestThatItAllowsPassesTheVenuesRule() {
        Random random = new Random(1);
        long mostAtOnce = 0;
        for (int run = 0; run < 100; run++) {
            Allowance allowance = new Allowance(1_000, BURST, 158);
            long nowNanos = 1_800_000_000_000_000_000L;
            long dueNanos = nowNanos + random.nextInt(BURST) * INTERVAL_NANOS;
            assertThat(allowance.requestsLeft()).isZero();
            for (int batch = 0; batch < 100; batch++) {
                long sure = allowance.requestsLeft();
                mostAtOnce = Math.max(mostAtOnce, sure);
                for (long request = 0; request < Math.max(1, sure); request++) {
                    if (dueNanos - nowNanos <= (BURST - 1) * INTERVAL_NANOS) {
                        dueNanos = Math.max(dueNanos, nowNanos) + 3 * INTERVAL_NANOS;
                        allowance.charge(nowNanos);
                    } else {
                        assertThat(sure).isZero();
                    }
                }
                nowNanos += random.nextInt(200) * INTERVAL_NANOS;
            }
        }
        assertThat(mostAtOnce).isEqualTo(BURST / 3);
    }
}
