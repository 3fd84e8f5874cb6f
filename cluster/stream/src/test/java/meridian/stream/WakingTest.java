package meridian.stream;

import org.junit.jupiter.params.provider.ValueSource;
import java.util.concurrent.TimeUnit;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.api.Timeout;
import static org.assertj.core.api.Assertions.assertThat;

@Timeout(120)
class WakingTest {
    /** Without notices only the relay's ten statuses a second would wake the reader, and the test would time out. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSleepingReaderIsWokenForEveryBlockAlsoByARelayThatHasRestarted(boolean ordersWait, @TempDir Path directory) {
        try (var cluster = new StreamCluster(directory, 3, 1)) {
            RelayTail tail = ((RelayTail) cluster.tail()).wokenByRelays(ordersWait);
            long watchingNanos = tail.idleNanos();
            long[] last = {0};
            for (int life = 0; life < 2; life++) {
                cluster.await("the first notice", () -> tail.idleNanos() > watchingNanos);
                for (int round = 0; round < 1_000; round++) {
                    long wanted = last[0] + History.BLOCK_RECORDS;
                    cluster.commit(History.BLOCK_RECORDS);
                    while (last[0] < wanted) {
                        assertThat(Thread.interrupted()).as("timed out").isFalse();
                        if (tail.poll((sequence, time, kind, writer, payload, offset, length) -> last[0] = sequence, 10_000) == 0) {
                            cluster.network().poll(TimeUnit.HOURS.toNanos(1));
                        }
                    }
                }
                cluster.stop("relay-1");
                cluster.await("it watches the memory again", () -> tail.idleNanos() == watchingNanos);
                cluster.start("relay-1");
            }
        }
    }
}
