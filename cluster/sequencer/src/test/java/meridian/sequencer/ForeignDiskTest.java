package meridian.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One sequencer is restored from the backup of an earlier cluster of the same name, whose log looks the better. */
@Timeout(180)
class ForeignDiskTest {
    private static final String RESTORED = "sequencer-3";
    private static final String LONE = "sequencer-1";
    private static final int LONE_TERM = 5;
    private static final int ELECTION_MILLIS = 2_000;

    @TempDir
    Path directory;

    @Test
    void itIsNotElectedAfterAPowerCut() throws Exception {
        Path backup = backUpAnEarlierCluster();
        try (Cluster cluster = Cluster.of(directory, 3)) {
            cluster.trade(100);
            cluster.awaitAllApplied();
            List<String> members = cluster.names();
            members.forEach(cluster::crash);
            cluster.restoreDisk(RESTORED, backup);

            for (String member : members) {
                cluster.start(member);
            }

            expectItToBeShutOut(cluster, "sequencer-1");
        }
    }

    /** The one that is asked has never made the first block, and so has to know from its leader whose history it has. */
    @Test
    void norBesideAMemberThatStartedFromACheckpoint() throws Exception {
        Path backup = backUpAnEarlierCluster();
        try (Cluster cluster = Cluster.of(directory, 3)) {
            cluster.trade(16_000);
            cluster.crash("sequencer-2");
            cluster.wipe("sequencer-2");
            cluster.start("sequencer-2");
            cluster.awaitAllReady();
            assertThat(cluster.status("sequencer-2").get("events").toString()).contains("restored");
            List<String> members = cluster.names();
            members.forEach(cluster::crash);
            cluster.restoreDisk(RESTORED, backup);

            for (String member : members) {
                cluster.start(member);
            }

            expectItToBeShutOut(cluster, "sequencer-2");
        }
    }

    /** It is a majority by its own membership, and submitters follow whoever leads in the highest term. */
    @Test
    void oneThatLedAloneTakesNoInput() throws Exception {
        Path backup = backUpALoneSequencer();
        try (Cluster cluster = Cluster.of(directory, 3)) {
            cluster.trade(100);
            cluster.awaitAllApplied();
            cluster.crash(LONE);
            cluster.restoreDisk(LONE, backup);

            cluster.start(LONE);

            expectItNotToLead(cluster);
            assertThat(cluster.whyNotReady(LONE)).contains("sequencers [2, 3] have another");
            cluster.trade(100);
            cluster.crash(LONE);
            cluster.stopAndCheckStreams();
        }
    }

    @Test
    @ExpectedToFail(
            value = "D27: submitters cannot tell whose history a leader has",
            withExceptions = AssertionError.class)
    void norWhileTheOthersAreDown() throws Exception {
        Path backup = backUpALoneSequencer();
        try (Cluster cluster = Cluster.of(directory, 3)) {
            cluster.trade(100);
            cluster.names().forEach(cluster::crash);
            cluster.restoreDisk(LONE, backup);

            cluster.start(LONE);

            expectItNotToLead(cluster);
        }
    }

    private static void expectItNotToLead(Cluster cluster) {
        cluster.await("it to elect itself", () -> cluster.gauge(LONE, "term") > LONE_TERM);
        Cluster.pause(ELECTION_MILLIS);
        assertThat(cluster.leaders()).doesNotContain(LONE);
    }

    private Path backUpALoneSequencer() throws Exception {
        try (Cluster earlier = Cluster.of(directory, 1)) {
            earlier.trade(100);
            while (earlier.gauge(earlier.leader(), "term") < LONE_TERM) {
                earlier.crash(LONE);
                earlier.start(LONE);
            }
            Path backup = earlier.copyDisk(LONE);
            earlier.crash(LONE);
            earlier.wipe(LONE);
            return backup;
        }
    }

    private static void expectItToBeShutOut(Cluster cluster, String asked) throws Exception {
        cluster.await(
                "a verdict",
                () -> !cluster.leaders().isEmpty()
                        || cluster.whyNotReady(asked).contains("sequencers [3] have another"));
        Cluster.pause(ELECTION_MILLIS);
        assertThat(cluster.leaders()).isEmpty();
        cluster.await("it to say why", () -> cluster.whyNotReady(RESTORED).contains("sequencers [1, 2] have another"));

        cluster.crash(RESTORED);
        cluster.wipe(RESTORED);
        cluster.start(RESTORED);
        cluster.trade(100);
        cluster.stopAndCheckStreams();
    }

    private Path backUpAnEarlierCluster() throws Exception {
        try (Cluster earlier = Cluster.of(directory, 3)) {
            earlier.trade(100);
            while (earlier.gauge(earlier.leader(), "term") < 6) {
                earlier.awaitAllReady();
                earlier.crash(earlier.leader());
                earlier.leader();
                for (String member : List.of("sequencer-1", "sequencer-2", RESTORED)) {
                    if (!earlier.names().contains(member)) {
                        earlier.start(member);
                    }
                }
            }
            earlier.awaitAllReady();
            Path backup = earlier.copyDisk(RESTORED);
            for (String member : earlier.names()) {
                earlier.crash(member);
                earlier.wipe(member);
            }
            return backup;
        }
    }
}
