package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import meridian.platform.Clock;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.admin.AdminRegistry;
import meridian.protocol.soup.OrderEntry;
import org.junit.jupiter.api.Test;

class OutcomeTimerTest implements Clock {
    private final AdminRegistry admin =
            new AdminRegistry(new NodeConfig(1, "gateway", NodeRole.GATEWAY, "", 0, Path.of("")), this, false);
    private final OutcomeTimer timer = new OutcomeTimer(this);
    private long nowNanos;

    @Test
    void percentilesCoverOneSecondAndCountsCoverAll() {
        OutcomeTimer.report(admin, List.of(new OutcomeTimer(this), timer));
        for (int request = 0; request < 98; request++) {
            outcomeAfter(200);
        }
        outcomeAfter(60_000);
        outcomeAfter(3_600_000_000L);
        timer.publishEachSecond(nowNanos);
        assertThat(figure("latency_p50_us")).isEqualTo(200);
        assertThat(figure("latency_p99_us")).isBetween(60_000L, 60_600L);
        assertThat(figure("latency_max_us")).isGreaterThanOrEqualTo(60_000_000);

        nowNanos += 1_000_000_000;
        timer.publishEachSecond(nowNanos);
        assertThat(figure("latency_max_us")).isZero();
        assertThat(figure("outcomes_timed")).isEqualTo(100);
        assertThat(figure("outcomes_slow")).isEqualTo(2);
        assertThat(figure("outcomes_late")).isEqualTo(1);
    }

    @Test
    void aWaitThatFillsAClientsWindowIsCountedAlthoughItIsNotLate() {
        OutcomeTimer.report(admin, List.of(timer));
        outcomeAfter(400_000);
        outcomeAfter(OrderEntry.WINDOW_NANOS / 1_000);
        timer.publishEachSecond(nowNanos);

        assertThat(figure("outcomes_stalled")).isEqualTo(1);
        assertThat(figure("outcomes_late")).isZero();
    }

    private void outcomeAfter(long micros) {
        long startNanos = timer.start();
        nowNanos += MICROSECONDS.toNanos(micros);
        timer.stop(startNanos);
    }

    private long figure(String name) {
        return (long) admin.status().get(name);
    }

    @Override
    public long nanoTime() {
        return nowNanos;
    }

    @Override
    public long epochNanos() {
        return nowNanos;
    }
}
