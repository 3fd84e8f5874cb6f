package meridian.platform.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CrowdPaceTest {
    private final CrowdPace pace = new CrowdPace();
    private long nowNanos;

    @ParameterizedTest
    @CsvSource({"10, 1, 0", "25, 1000, 0", "50, 1000, 300", "75, 1000, 1150", "25, 1, 2000"})
    void aThreadNapsOnlyWhileItsSocketsKeepItBusyAndLongerIfTheSameOnesDo(int busyPercent, int speakers, int micros) {
        assertThat(paceAfterATenthOfASecondAt(busyPercent, speakers)).isEqualTo(1_000L * micros);
        assertThat(paceAfterATenthOfASecondAt(0, speakers)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "30, 15", "500, 20"})
    void handshakesMayHaveHalfOfALongCycle(long cycleMillis, long budgetMillis) {
        pace.paceNanos(nowNanos);
        pace.paceNanos(nowNanos + 1_000_000 * cycleMillis);

        assertThat(pace.taskBudgetNanos()).isEqualTo(1_000_000 * budgetMillis);
    }

    private long paceAfterATenthOfASecondAt(int busyPercent, int speakers) {
        long[] readNanos = new long[speakers];
        for (int milli = 0; milli < 100; milli++) {
            nowNanos += 1_000_000;
            pace.onIdle((100 - busyPercent) * 10_000L);
            pace.paceNanos(nowNanos);
            readNanos[milli % speakers] = pace.onRead(readNanos[milli % speakers]);
        }
        return pace.paceNanos(nowNanos);
    }
}
