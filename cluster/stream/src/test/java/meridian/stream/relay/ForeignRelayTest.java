package meridian.stream.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import meridian.stream.History;
import meridian.stream.StreamCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sound nodes are not blamed by a relay with another cluster's disk, nor taken for one. */
class ForeignRelayTest {
    @TempDir
    Path directory;

    @Test
    void itDoesNotAccuseTheSequencersOfDissent() {
        try (var cluster = new StreamCluster(directory, 3, 2)) {
            cluster.giveForeignDisk("relay-1", 0, 1_000);
            cluster.expectReplicaStaysAt(0);
            cluster.giveForeignDisk("relay-2", 0, 2_000);
            cluster.await("it has been filled up", () -> cluster.number("relay-1", "sequence") == 2_000);

            cluster.commit(3_000);

            cluster.await("it halts", cluster.node("relay-1").haltReason()::isDone);
            assertThat(cluster.number("relay-1", "sequencer_dissents")).isZero();
        }
    }

    @Test
    void soundRelaysThatAllRestartInAnIdleVenueBecomeReady() {
        try (var cluster = new StreamCluster(directory, 3, 6)) {
            cluster.commit(1_000);
            for (int number = 1; number <= 6; number++) {
                cluster.awaitRelay("relay-" + number);
            }
            for (int number = 1; number <= 6; number++) {
                cluster.stop("relay-" + number);
            }
            for (int number = 1; number <= 6; number++) {
                cluster.start("relay-" + number);
            }

            for (int number = 1; number <= 6; number++) {
                String relay = "relay-" + number;
                cluster.await(relay + " is ready", () -> {
                    cluster.commit(History.BLOCK_RECORDS); // A tick.
                    cluster.awaitRelay(relay);
                    return cluster.number(relay, "up_and_ready") == 1;
                });
            }
        }
    }
}
