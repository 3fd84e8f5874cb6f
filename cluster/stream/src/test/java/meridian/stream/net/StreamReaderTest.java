package meridian.stream.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;
import meridian.platform.Clock;
import meridian.stream.History;
import meridian.stream.StreamCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StreamReaderTest {
    @TempDir
    Path directory;

    @Test
    void itReadsHistoryThenFollowsLiveAndChangesRelayWithoutAGap() {
        try (var cluster = new StreamCluster(directory, 3, 2)) {
            cluster.commit(300_000);
            var checker = new History.Checker(12_345);
            var reader = StreamReader.ofRecords(Clock.SYSTEM, cluster.network(), relays(cluster), 12_345, checker);
            read(cluster, reader, () -> checker.last() > 50_000);

            cluster.node("relay-1").isolate(true);
            cluster.commit(1_000);
            read(cluster, reader, () -> checker.last() == 301_000);

            cluster.node("relay-1").isolate(false);
            cluster.stop("relay-2");
            cluster.commit(1_000);
            read(cluster, reader, () -> checker.last() == 302_000);
        }
    }

    @Test
    void itSaysWhenTheStartIsGone() {
        try (var cluster = new StreamCluster(directory, 3, 2)) {
            cluster.releaseHistoryBefore(50_000);
            cluster.commit(100_000);
            for (String relay : List.of("relay-1", "relay-2")) {
                cluster.await("retention", () -> cluster.number(relay, "stream_oldest") > 1);
            }
            var checker = new History.Checker(1);
            var reader = StreamReader.ofRecords(Clock.SYSTEM, cluster.network(), relays(cluster), 1, checker);

            read(cluster, reader, reader::gone);

            assertThat(reader.oldest()).isBetween(2L, 50_000L);
            assertThat(checker.last()).isZero();
        }
    }

    private static List<InetSocketAddress> relays(StreamCluster cluster) {
        return List.of(
                cluster.config("relay-1").peerAddress(),
                cluster.config("relay-2").peerAddress());
    }

    private static void read(StreamCluster cluster, StreamReader reader, BooleanSupplier until) {
        cluster.await("the reader gets there", () -> {
            reader.doWork(System.nanoTime());
            return until.getAsBoolean();
        });
    }
}
