package meridian.sequencer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import meridian.platform.net.Network;
import meridian.platform.node.LiveNode;
import meridian.sequencer.peer.Peers;
import meridian.stream.relay.Relay;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One sequencer is restored from the backup of an earlier cluster of the same name, whose log looks the better. */
@Timeout(180)
@Tag("slow")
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

    /** An empty disk has no history to tell it from. What was sent meanwhile gets its outcome once the sound one is back. */
    @Test
    void norBesideAnEmptyDisk() throws Exception {
        Path backup = backUpALoneSequencer();
        try (Cluster cluster = Cluster.of(directory, 3)) {
            cluster.trade(100);
            cluster.awaitAllApplied();
            cluster.names().forEach(cluster::crash);
            cluster.restoreDisk(LONE, backup);
            cluster.wipe("sequencer-2");

            cluster.start("sequencer-2");
            cluster.start(LONE);
            cluster.traders().forEach(trader -> trader.send(100));

            expectItNotToLead(cluster);
            assertThat(cluster.whyNotReady(LONE)).contains("until sequencers [3] have answered");
            assertThat(cluster.votersClaimedBy(LONE)).isZero();
            cluster.crash(LONE);
            cluster.wipe(LONE);
            cluster.start(LONE);
            cluster.start("sequencer-3");
            overrideUntilOneLeads(cluster);
            cluster.stopAndCheckStreams();
        }
    }

    @Test
    void aClusterOfOneStillGrows() throws Exception {
        try (Cluster cluster = new Cluster(directory, 1, 3)) {
            cluster.trade(100);
            cluster.stop(LONE);
            List<String> all = List.of(LONE, "sequencer-2", "sequencer-3");
            for (String member : all) {
                cluster.start(member);
            }

            cluster.changeMembers(all);

            cluster.trade(100);
            cluster.stopAndCheckStreams();
        }
    }

    /** The empty one hears both others, and the foreign log looks the best. */
    @Test
    void nobodyAsksForPutBackBesideAForeignDiskAndAnEmptyOne() throws Exception {
        Path backup = backUpAnEarlierCluster();
        try (Cluster cluster = Cluster.of(directory, 3);
                LiveNode relay = LiveNode.embedded(cluster.file(), "relay-1")) {
            Relay.start(relay);
            cluster.trade(2_000);
            cluster.awaitAllApplied();
            long sequence = cluster.gauge(cluster.leader(), "sequence");
            cluster.await("the relay", () -> relay.admin().sequence() >= sequence);
            List<String> members = cluster.names();
            members.forEach(cluster::crash);
            cluster.restoreDisk(RESTORED, backup);
            cluster.wipe("sequencer-2");

            for (String member : members) {
                cluster.start(member);
            }

            for (String member : members) {
                cluster.await("the relay's answer", () -> cluster.gauge(member, "log_ends_at") >= 0);
            }
            Cluster.pause(ELECTION_MILLIS);
            for (String member : members) {
                assertThat(cluster.whyNotReady(member))
                        .doesNotContain("put-back")
                        .contains("some disk is of an abandoned timeline");
            }
            for (String member : members) {
                for (String action : List.of("/admin/put-back", "/admin/override")) {
                    assertThatThrownBy(() -> cluster.post(member, action, Map.of("reason", "status said so")))
                            .hasMessageContaining("some disk is of an abandoned timeline");
                }
            }
        }
    }

    /** The emptied one greets at once, but reports nothing until its log is open. Here it never gets so far. */
    @Test
    void anOverrideDoesNotGoByWhatTheForeignOneSaidBeforeItWasEmptied() throws Exception {
        Path backup = backUpAnEarlierCluster();
        String empty = "sequencer-2";
        try (Cluster cluster = Cluster.of(directory, 3)) {
            cluster.trade(100);
            cluster.awaitAllApplied();
            List<String> members = cluster.names();
            members.forEach(cluster::crash);
            cluster.restoreDisk(RESTORED, backup);
            cluster.wipe(empty);
            for (String member : members) {
                cluster.start(member);
            }
            cluster.await("the doubt", () -> cluster.whyNotReady(empty).contains("an abandoned timeline"));
            cluster.await("the foreign log to open", () -> cluster.gauge(RESTORED, "term") > 0);
            Cluster.pause(ELECTION_MILLIS);
            cluster.crash(RESTORED);
            cluster.wipe(RESTORED);

            try (LiveNode opening = LiveNode.embedded(cluster.file(), RESTORED);
                    Network network = opening.newNetwork()) {
                new Peers(opening, network);
                cluster.await("the doubt to end", () -> {
                    network.poll(0);
                    return !cluster.whyNotReady(empty).contains("an abandoned timeline");
                });

                assertThatThrownBy(() -> cluster.post(empty, "/admin/override", Map.of("reason", "two disks lost")))
                        .hasMessageContaining("3] have not answered");
            }
        }
    }

    private static void overrideUntilOneLeads(Cluster cluster) {
        cluster.await("a leader", () -> {
            cluster.names().stream()
                    .filter(member -> cluster.whyNotReady(member).contains("an operator: only"))
                    .forEach(member -> cluster.ask(member, "/admin/override", Map.of("reason", "two disks lost")));
            return !cluster.leaders().isEmpty();
        });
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
