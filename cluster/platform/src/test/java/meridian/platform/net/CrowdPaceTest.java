package meridian.platform.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CrowdPaceTest {
    private final CrowdPace pace = new CrowdPace();
    private long nowNanos;

    @Test
    void aThreadNapsOnlyWhileItsSocketsKeepItBusy() {
        assertThat(paceAfterATenthOfASecondAt(10)).isZero();
        assertThat(paceAfterATenthOfASecondAt(50)).isEqualTo(500_000);
        assertThat(paceAfterATenthOfASecondAt(100)).isEqualTo(1_000_000);
        assertThat(paceAfterATenthOfASecondAt(0)).isZero();
    }

    private long paceAfterATenthOfASecondAt(int busyPercent) {
        for (int milli = 0; milli < 100; milli++) {
            nowNanos += 1_000_000;
            pace.onIdle((100 - busyPercent) * 10_000L);
            pace.paceNanos(nowNanos);
        }
        return pace.paceNanos(nowNanos);
    }
}
