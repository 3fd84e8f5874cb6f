package meridian.sequencer;

import static meridian.protocol.sbe.TimelineCause.Promoted;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import meridian.platform.disk.OriginalMark;
import meridian.platform.node.LiveNode;
import meridian.sequencer.numbering.TimelineStart;
import meridian.sequencer.standby.Promotion;
import meridian.stream.log.StreamLog;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A leader decides on the timeline before anything of its term is committed. Its followers' stuck disks hold it at that point. */
@Timeout(180)
@Tag("slow")
class EarlyLeaderTest {
    @TempDir
    Path directory;

    @Test
    void aPromotedOneBeginsItsTimelineAlthoughItsPeersAreStillInTheOld() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3);
                LiveNode relay = cluster.startRelay("relay-1")) {
            cluster.stayOnOneBoot(directory.resolve("memory"));
            cluster.finalise(TimelineStart.PROMOTION_VERSION);
            cluster.trade(100);
            cluster.awaitRelay(relay);
            String leader = stallAllButOne(cluster);
            cluster.await(
                    "the relay",
                    () -> cluster.names().stream()
                            .allMatch(member -> cluster.gauge(member, "sequence")
                                    <= relay.admin().sequence()));
            Map<String, String> promotion =
                    new TreeMap<>(new Promotion(-7, relay.admin().sequence(), 0, 1_000_000).fields());
            promotion.put("reason", "the other site is lost");

            cluster.post(leader, "/admin/promote", promotion);
            goOnOnceItHasDecided(cluster, leader, "leads in term 10000000");

            assertThat(TimelineTest.stopAndListCauses(cluster)).containsOnlyOnce(Promoted);
        }
    }

    @Test
    void oneThatHasYetToReplayItsLogBeginsNone() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            cluster.stayOnOneBoot(directory.resolve("memory"));
            cluster.trade(100);
            String leader = stallAllButOne(cluster);
            Object timeline = cluster.status(leader).get("timeline");
            cluster.crash(leader);
            FileUtils.deleteFully(StreamLog.directoryIn(cluster.directory(leader)));

            cluster.start(leader);
            goOnOnceItHasDecided(cluster, leader, "leads in term");

            assertThat(cluster.status(leader)).containsEntry("timeline", timeline);
        }
    }

    @Test
    void oneThatHasToOutrankLostDisksIsElectedAlthoughNoPeerStands() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            cluster.trade(100);
            String leader = stallAllButOne(cluster);
            cluster.crash(leader);
            cluster.crash(cluster.names().get(0));
            cluster.start(leader);
            cluster.await("it to ask", () -> cluster.whyNotReady(leader).matches(".*waiting for sequencers .\\d].*"));

            cluster.post(leader, "/admin/override", Map.of("reason", "the third is dead"));
            goOnOnceItHasDecided(cluster, leader, "leads in term");

            assertThat(cluster.gauge(leader, "term")).isGreaterThan(100_000);
        }
    }

    @Test
    void aLoneOneDoesNotVouchForItself() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 1)) {
            String lone = cluster.leader();
            Path copy = cluster.copyDisk(lone);
            cluster.crash(lone);
            cluster.restoreDisk(lone, copy);
            OriginalMark.markAsCopy(cluster.directory(lone));
            cluster.startRelay("relay-1").close();
            cluster.start(lone);
            cluster.await(
                    "a verdict",
                    () -> !cluster.leaders().isEmpty()
                            || cluster.whyNotReady(lone).contains("every relay to answer"));
            Cluster.pause(RejoinTest.LONG_ENOUGH_TO_ELECT_MILLIS);
            assertThat(cluster.leaders()).isEmpty();

            try (LiveNode relay = cluster.startRelay("relay-1")) {
                cluster.trade(100);
                assertThat(relay.haltReason()).isNotDone();
            }

            assertThat(cluster.gauge(lone, "term")).isGreaterThan(100_000);
        }
    }

    /** Returns the one that can still be elected. Its log is the best, since it has led for longer than the others' could grow. */
    private static String stallAllButOne(Cluster cluster) {
        while (true) {
            String leader = cluster.leader();
            long term = cluster.gauge(leader, "term");
            List<String> others = cluster.names().stream()
                    .filter(name -> !name.equals(leader))
                    .toList();
            others.forEach(member -> cluster.stall(member, 120_000));
            cluster.await(
                    "both disks to be stuck",
                    () -> cluster.gauge(leader, "term") != term
                            || others.stream()
                                    .allMatch(member ->
                                            cluster.whyNotReady(member).contains("disk is stuck")));
            if (cluster.gauge(leader, "term") == term) {
                return leader;
            }
            others.forEach(member -> cluster.stall(member, 0));
        }
    }

    private static void goOnOnceItHasDecided(Cluster cluster, String leader, String event) {
        cluster.await(
                "its election",
                () -> cluster.status(leader).get("events").toString().contains(event));
        Cluster.pause(200);
        cluster.names().forEach(member -> cluster.stall(member, 0));
        cluster.leader();
        cluster.awaitAllReady();
        long sequence = cluster.gauge(leader, "sequence");
        cluster.await("a tick", () -> cluster.gauge(leader, "sequence") > sequence + 1);
    }
}
