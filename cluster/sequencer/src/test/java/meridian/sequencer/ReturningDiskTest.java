package meridian.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import meridian.platform.node.LiveNode;
import meridian.stream.log.StreamLog;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The venue has gone on without two disks, whose logs were longer and of later terms than the survivor's. Then they turn up. */
@Timeout(180)
@Tag("slow")
class ReturningDiskTest {
    private static final List<String> MEMBERS = List.of("sequencer-1", "sequencer-2", "sequencer-3");
    private static final List<String> LOST = MEMBERS.subList(0, 2);
    private static final String SURVIVOR = "sequencer-3";

    @TempDir
    Path directory;

    private long lostTerm;
    private long lostIndex;

    @Test
    void afterAPutBackTheyCatchUp() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3);
                LiveNode relay = cluster.startRelay("relay-1")) {
            leaveTheSurvivorBehind(cluster, 6_000); // More than lies between two checkpoints.
            cluster.awaitRelay(relay);
            loseTwoDisks(cluster);
            cluster.await("it to ask", () -> cluster.whyNotReady(SURVIVOR).matches(".*put-back.*lacks.*"));
            cluster.post(SURVIVOR, "/admin/put-back", Map.of("reason", "disks lost"));
            cluster.overrideThoseThatSay("have their data", "");
            cluster.trade(100);
            assertThat(cluster.gauge(cluster.leader(), "raft_committed")).isGreaterThan(lostIndex);

            bringBothBackWithoutTheirStreams(cluster);

            cluster.awaitRelay(relay);
            assertThat(relay.admin().status()).containsEntry("stream_abandoned", 0L);
            cluster.stopAndCheckStreams();
        }
    }

    @Test
    void afterAnOverrideTheirLogsAloneDoNotWin() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            leaveTheSurvivorBehind(cluster, 0);
            loseTwoDisks(cluster);
            cluster.overrideThoseThatSay("have their data", "");
            cluster.trade(100);

            bringBothBackWithoutTheirStreams(cluster);

            cluster.stopAndCheckStreams();
        }
    }

    @Test
    void oneThatIsShutOutDoesNotKeepTheOthersFromStartingAgain() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            leaveTheSurvivorBehind(cluster, 0);
            loseTwoDisks(cluster);
            cluster.overrideThoseThatSay("have their data", "");
            cluster.trade(100);
            cluster.awaitAllReady();
            cluster.await(
                    "its disk to be whole",
                    () -> Files.notExists(cluster.directory(LOST.get(1)).resolve("raft-lost")));
            MEMBERS.forEach(cluster::crash);
            String outdated = LOST.get(0);
            cluster.restoreDisk(outdated, shelf(outdated));

            cluster.startAll(MEMBERS);

            cluster.trade(100);
            cluster.await("it to say why", () -> cluster.whyNotReady(outdated).contains("have another history"));
            cluster.crash(outdated);
            cluster.stopAndCheckStreams();
        }
    }

    private void leaveTheSurvivorBehind(Cluster cluster, long requests) throws Exception {
        cluster.trade(100);
        cluster.awaitAllApplied();
        cluster.crash(SURVIVOR);
        long term = cluster.gauge(cluster.leader(), "term");
        while (cluster.gauge(cluster.leader(), "term") < term + 6) {
            try {
                cluster.post(cluster.leader(), "/admin/transfer", Map.of());
            } catch (IOException notYet) {
                Cluster.pause(20);
            }
        }
        cluster.trade(requests);
        long sequence = cluster.gauge(cluster.leader(), "sequence");
        cluster.await("a tick", () -> cluster.gauge(cluster.leader(), "sequence") > sequence + 1);
        cluster.awaitAllApplied();
        lostTerm = cluster.gauge(cluster.leader(), "term");
        lostIndex = cluster.gauge(cluster.leader(), "raft_committed");
    }

    private void loseTwoDisks(Cluster cluster) throws IOException {
        LOST.forEach(cluster::crash);
        for (String member : LOST) {
            Files.move(cluster.directory(member), shelf(member));
        }
        cluster.startAll(MEMBERS);
    }

    /** A stream that ran on beyond the venue's would show the fork, but one that is killed lacks its last moments. */
    private void bringBothBackWithoutTheirStreams(Cluster cluster) throws IOException {
        assertThat(cluster.gauge(cluster.leader(), "term")).isGreaterThan(lostTerm);
        for (String member : LOST) {
            cluster.awaitAllReady();
            cluster.crash(member);
            FileUtils.deleteFully(StreamLog.directoryIn(shelf(member)));
            cluster.restoreDisk(member, shelf(member));
            cluster.start(member);
        }
        cluster.awaitAllReady();
        cluster.crash(SURVIVOR);
        cluster.trade(100);
        cluster.start(SURVIVOR);
    }

    private Path shelf(String member) {
        return directory.resolve("lost-" + member);
    }
}
