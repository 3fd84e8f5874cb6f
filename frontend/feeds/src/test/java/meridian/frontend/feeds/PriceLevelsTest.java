package meridian.frontend.feeds;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import meridian.protocol.sbe.Side;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PriceLevelsTest {
    @ParameterizedTest
    @EnumSource(names = {"Buy", "Sell"})
    void theyAgreeWithATreeWhileTheMarketDriftsAndEmpties(Side side) {
        PriceLevels levels = new PriceLevels(side);
        TreeMap<Long, Long> tree =
                new TreeMap<>(side == Side.Buy ? Comparator.<Long>reverseOrder() : Comparator.<Long>naturalOrder());
        Random random = new Random(1);
        for (int change = 0; change < 20_000; change++) {
            long price = 1_000 + Math.abs(change % 4_000 - 2_000) / 20 + random.nextInt(60);
            long quantity = change / 5_000 % 2 == 1 && random.nextInt(50) > 0 ? 0 : random.nextInt(4);
            levels.set(price, quantity);
            tree.put(price, quantity);
            tree.remove(price, 0L);

            int rank = 0;
            for (Map.Entry<Long, Long> level : tree.entrySet()) {
                if (levels.price(rank) != level.getKey() || levels.quantity(rank++) != level.getValue()) {
                    throw new AssertionError("level " + level + " is wrong after change " + change);
                }
            }
            assertThat(levels.price(rank) + levels.quantity(rank)).isZero();
        }
    }
}
