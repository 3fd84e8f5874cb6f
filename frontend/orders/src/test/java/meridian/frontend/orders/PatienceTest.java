package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The exact limits. Clients cannot tell which one applies, so the simulation holds a desk only to the shorter ones. */
class PatienceTest {
    private static final boolean QUIET = true;
    private static final boolean BUSY = false;

    private final Patience patience = new Patience(0);

    @Test
    void aBusySessionHasHalfASecond() {
        assertLimit(500, BUSY, 60_000);
    }

    @Test
    void aQuietSessionHasASecondEvenInAnOverload() {
        assertLimit(1_000, QUIET, 60_000);
        assertLimit(1_000, QUIET, 60_001);
    }

    @Test
    void everybodyHasASecondForFiveSecondsAfterAStall() {
        patience.onStall(MILLISECONDS.toNanos(60_000));
        assertLimit(1_000, BUSY, 64_999);

        patience.onStall(MILLISECONDS.toNanos(70_000));
        assertLimit(500, BUSY, 75_000);
    }

    @Test
    void theBusyHaveATenthOfASecondUntilNothingHasPassedThatForHalfASecond() {
        assertLimit(500, BUSY, 60_000);
        assertLimit(100, BUSY, 60_499);
        assertLimit(100, BUSY, 60_998);
        assertLimit(500, BUSY, 61_498);
    }

    /** An order passes the limit here, so the desk is in overload afterwards. */
    private void assertLimit(long limitMillis, boolean quiet, long nowMillis) {
        long limitNanos = MILLISECONDS.toNanos(limitMillis);
        long nowNanos = MILLISECONDS.toNanos(nowMillis);
        assertThat(patience.isOver(limitNanos - 1, quiet, nowNanos)).isFalse();
        assertThat(patience.isOver(limitNanos, quiet, nowNanos)).isTrue();
    }
}
