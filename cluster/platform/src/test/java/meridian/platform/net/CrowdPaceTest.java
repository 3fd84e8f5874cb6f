package meridian.platform.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CrowdPaceTest {
    private final CrowdPace pace = new CrowdPace();
    private long nowNanos;

    @Test
    void aThreadNapsOnlyWhileItsSocketsKeepItBusy() {
        assertThat(isBusyAfterATenthOfASecondAt(10_000)).isFalse();
        assertThat(isBusyAfterATenthOfASecondAt(35_000)).isTrue();
        assertThat(isBusyAfterATenthOfASecondAt(0)).isFalse();
    }

    private boolean isBusyAfterATenthOfASecondAt(int eventsPerSecond) {
        for (int milli = 0; milli < 100; milli++) {
            nowNanos += 1_000_000;
            pace.onPolled(eventsPerSecond / 1_000, nowNanos);
        }
        return pace.isBusy();
    }
}
