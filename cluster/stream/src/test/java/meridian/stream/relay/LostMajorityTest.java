package meridian.stream.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import meridian.stream.StreamCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A relay that can get no block vouched for is not ready, and says why. */
@Tag("slow")
class LostMajorityTest {
    @TempDir
    Path directory;

    @Test
    void relaysThatHearOnlyEachOtherAreNotReady() {
        try (var cluster = new StreamCluster(directory, 3, 5)) {
            cluster.commit(1_000);
            cluster.awaitRelay("relay-5");

            cluster.stop("sequencer-1", "sequencer-3");
            cluster.awaitRelayComplaint("relay-1", "no majority of sequencers: it hears only [sequencer-2]");
            cluster.awaitRelayComplaint("relay-5", "no majority of sequencers: it hears only [sequencer-2]");
            assertThat(cluster.number("relay-1", "unvouched")).isOne();

            cluster.start("sequencer-3");
            cluster.await("it is ready", () -> cluster.number("relay-1", "up_and_ready") == 1);
            assertThat(cluster.number("relay-1", "unvouched")).isZero();
        }
    }

    @Test
    void aRelayThatStartsAmongRemovedMembersIsNotReady() {
        try (var cluster = new StreamCluster(directory, 5, 1)) {
            cluster.commit(1_000);
            cluster.awaitRelay("relay-1");
            cluster.stop("relay-1", "sequencer-3", "sequencer-4", "sequencer-5");
            List<Integer> oldVoters = Stream.of("sequencer-1", "sequencer-2", "sequencer-3")
                    .map(name -> cluster.config(name).id())
                    .toList();
            cluster.report(oldVoters, 7, "sequencer-1", "sequencer-2");

            cluster.start("relay-1");

            cluster.awaitRelayComplaint("relay-1", "none of which leads");
        }
    }

    @Test
    void sequencersThatDifferAreNoMajority() {
        try (var cluster = new StreamCluster(directory, 3, 1)) {
            cluster.stop("sequencer-3");
            cluster.commit(1_000);
            cluster.awaitReplica();

            cluster.corrupt("sequencer-2");
            cluster.commit(1_000);

            cluster.awaitRelayComplaint("relay-1", "no majority of sequencers vouches for 1001");
        }
    }
}
