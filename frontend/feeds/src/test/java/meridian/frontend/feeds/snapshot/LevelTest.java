package meridian.frontend.feeds.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import meridian.protocol.sbe.Side;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class LevelTest {
    private static final int ORDERS = 1_000_000;

    /** It takes a fraction of a second, where a search of the queue for each takes minutes. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aLongLevelCanBeCancelledFromItsFront() {
        Level level = new Level(Side.Buy, 100);
        for (int orderId = 1; orderId <= ORDERS; orderId++) {
            level.add(orderId, 2);
        }
        for (int orderId = 1; orderId <= ORDERS; orderId++) {
            level.reduce(orderId, 2);
        }
        level.add(1, 5);
        level.reduce(1, 1);

        assertThat(level.total).isEqualTo(4);
        assertThat(level.quantity(ORDERS)).isEqualTo(4);
    }
}
