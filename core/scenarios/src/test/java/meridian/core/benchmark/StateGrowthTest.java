package meridian.core.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class StateGrowthTest {
    @Test
    void onceEveryAccountHasTradedEveryBookTheStateGrowsNoMore() {
        Traffic traffic = new Traffic(Case.NAMED.get("cached"), UnaryOperator.identity());
        traffic.trade(200_000);
        long bytes = traffic.core.stateBytes();
        long rows = traffic.core.records();

        traffic.trade(1_000_000);

        assertThat(traffic.core.stateBytes()).isPositive().isEqualTo(bytes);
        // Only the most orders and prices that there have ever been at once may creep up.
        assertThat(traffic.core.records()).isLessThan(rows + 100);
    }
}
