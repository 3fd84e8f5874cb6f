package meridian.sequencer;

import static meridian.protocol.sbe.TimelineCause.ColdStart;
import static meridian.protocol.sbe.TimelineCause.Founded;
import static meridian.protocol.sbe.TimelineCause.RecordsGivenUp;
import static meridian.protocol.sbe.TimelineCause.Restored;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import meridian.platform.NodeRole;
import meridian.platform.disk.OriginalMark;
import meridian.platform.net.Network;
import meridian.platform.node.LiveNode;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.TimelineCause;
import meridian.protocol.sbe.TimelineStartedDecoder;
import meridian.stream.block.HistoryEnd;
import meridian.stream.log.SegmentReader;
import meridian.stream.log.StreamLog;
import meridian.stream.log.TimelinesFile;
import meridian.stream.net.SightingReporter;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** When timelines begin, and what becomes of the disks of a branch that was given up. */
@Timeout(180)
@Tag("slow")
class TimelineTest {
    private static final List<String> MEMBERS = List.of("sequencer-1", "sequencer-2", "sequencer-3");

    @TempDir
    Path directory;

    @Test
    void neitherAFailoverNorARollingRestartBeginsOne() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            for (int round = 0; round < 4; round++) {
                cluster.trade(100);
                cluster.awaitAllApplied();
                String leader = cluster.leader();
                if (round % 2 == 0) {
                    cluster.crash(leader);
                } else {
                    cluster.stop(leader);
                }
                cluster.trade(100);
                cluster.start(leader);
                cluster.awaitAllReady();
            }
            assertThat(stopAndListCauses(cluster)).containsExactly(Founded);
        }
    }

    @Test
    void aStartOfMostMembersDoesAlthoughOneRanOn() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            cluster.trade(100);
            List<String> most = List.of(cluster.leader(), cluster.followers().get(0));
            most.forEach(cluster::crash);
            cluster.startAll(most);
            cluster.trade(100);
            assertThat(stopAndListCauses(cluster)).containsExactly(Founded, ColdStart);
        }
    }

    @Test
    void anOverrideIsNamedAsTheCauseEvenIfAnotherMemberLeads() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            cluster.trade(100);
            List<String> lost = cluster.followers();
            String survivor = cluster.leader();
            lost.forEach(cluster::crash);
            cluster.await("it to step down", () -> cluster.gauge(survivor, "leader") == 0);
            for (String member : lost) {
                cluster.wipe(member);
            }
            cluster.startAll(lost);
            cluster.await("it to ask", () -> cluster.whyNotReady(lost.get(0)).contains("have their data"));
            cluster.post(lost.get(0), "/admin/override", Map.of("reason", "two disks lost"));
            cluster.trade(100);
            assertThat(stopAndListCauses(cluster)).containsExactly(Founded, RecordsGivenUp);
        }
    }

    @Test
    void aStartFromCopiesIsARestoreAndTheNextStartIsNot() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            Map<String, Path> backup = backUp(cluster);
            MEMBERS.forEach(cluster::crash);
            restore(cluster, backup);
            cluster.trade(100);
            cluster.awaitAllApplied();
            MEMBERS.forEach(cluster::stop);
            cluster.startAll(MEMBERS);
            cluster.trade(100);
            assertThat(stopAndListCauses(cluster)).containsExactly(Founded, Restored, ColdStart);
        }
    }

    @Test
    void aLoneSequencerGoesOnFromACopy() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 1)) {
            cluster.trade(100);
            Path copy = cluster.copyDisk("sequencer-1");
            long term = cluster.gauge("sequencer-1", "term");
            cluster.crash("sequencer-1");
            cluster.restoreDisk("sequencer-1", copy);

            cluster.start("sequencer-1");
            cluster.trade(100);

            assertThat(cluster.gauge("sequencer-1", "term")).isGreaterThan(term);
            assertThat(stopAndListCauses(cluster)).containsExactly(Founded, Restored);
        }
    }

    @Test
    void oneFounderIsEnough() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            MEMBERS.forEach(cluster::crash);
            for (String member : MEMBERS) {
                cluster.wipe(member);
                cluster.start(member, member.equals("sequencer-2"));
            }
            cluster.awaitAllReady();
            assertThat(cluster.leaders()).hasSize(1);
        }
    }

    /** Its log is the longest, and of the highest term. */
    @Test
    void aSequencersDiskFromBeforeARestoreIsShutOut() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            Map<String, Path> backup = backUp(cluster);
            for (int election = 0; election < 4; election++) {
                cluster.awaitAllReady();
                String leader = cluster.leader();
                cluster.crash(leader);
                cluster.leader();
                cluster.start(leader);
            }
            cluster.awaitAllReady();
            MEMBERS.forEach(cluster::crash);
            Path abandoned = Files.move(cluster.directory("sequencer-3"), directory.resolve("abandoned"));
            restore(cluster, backup);
            long term = cluster.gauge(cluster.leader(), "term");

            cluster.crash("sequencer-3");
            cluster.restoreDisk("sequencer-3", abandoned);
            cluster.start("sequencer-3");

            cluster.await(
                    "it to say why", () -> cluster.whyNotReady("sequencer-3").contains("[1, 2] have another history"));
            cluster.trade(100);
            assertThat(cluster.gauge(cluster.leader(), "term")).isLessThanOrEqualTo(term + 1);
            cluster.crash("sequencer-3");
            cluster.stopAndCheckStreams();
        }
    }

    @Test
    void aRelaysDiskFromBeforeARestoreHoldsNobodyUpAndIsCutBack() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            restoreWithoutALongerRelay(cluster, backUp(cluster));

            expectAStartBesideTheRelayToCutItBack(cluster);
        }
    }

    @Test
    void norDoesOneThatIsInATimelineWhichTheCopiesNeverKnew() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            restoreWithoutARelayOfALaterTimeline(cluster);

            expectAStartBesideTheRelayToCutItBack(cluster);
        }
    }

    @Test
    void aMemberThatWasNotToldOfThatRelayTakesItsPeersWordForIt() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            restoreWithoutARelayOfALaterTimeline(cluster);
            String best = cluster.leader();
            cluster.followers().forEach(cluster::crash);
            cluster.await("it to step down", () -> cluster.gauge(best, "leader") == 0);
            Files.deleteIfExists(cluster.directory(best).resolve("lost-relays"));

            expectAStartBesideTheRelayToCutItBack(cluster);
        }
    }

    private static void restoreWithoutARelayOfALaterTimeline(Cluster cluster) throws IOException {
        Map<String, Path> backup = backUp(cluster);
        MEMBERS.forEach(cluster::crash);
        cluster.startAll(MEMBERS);
        restoreWithoutALongerRelay(cluster, backup);
    }

    private static void expectAStartBesideTheRelayToCutItBack(Cluster cluster) throws IOException {
        cluster.names().forEach(cluster::crash);
        try (LiveNode relay = cluster.startRelay("relay-1")) {
            cluster.startAll(MEMBERS);

            cluster.awaitAllReady();
            cluster.await("the relay", () -> relay.admin().reasonsNotReady().isEmpty());
            assertThat(relay.admin().sequence()).isLessThan(4_000);
            assertThat(relay.admin().status()).containsEntry("stream_abandoned", 1L);
            cluster.await(
                    "it to count again",
                    () -> MEMBERS.stream()
                            .allMatch(member -> cluster.directory(member)
                                            .resolve("lost-relays")
                                            .toFile()
                                            .length()
                                    == 0));
        }
    }

    /** As after a crash between logging a timeline's start and applying it. */
    @Test
    void aMemberThatHasOnlyLoggedTheRestoreTakesItsPeersWordForIt() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            restoreWithoutALongerRelay(cluster, backUpInThePresentTimeline(cluster));
            String best = cluster.leader();
            cluster.followers().forEach(cluster::crash);
            // It logs ticks until then, so its log is the best.
            cluster.await("it to step down", () -> cluster.gauge(best, "leader") == 0);
            cluster.crash(best);
            for (String member : MEMBERS) {
                Files.deleteIfExists(cluster.directory(member).resolve("lost-relays"));
            }
            Files.delete(cluster.directory(best).resolve("timelines"));
            FileUtils.deleteFully(StreamLog.directoryIn(cluster.directory(best)));

            try (LiveNode relay = cluster.startRelay("relay-1")) {
                cluster.startAll(MEMBERS);
                cluster.awaitAllReady();
                cluster.await("the relay", () -> relay.admin().reasonsNotReady().isEmpty());
                assertThat(relay.admin().status()).containsEntry("stream_abandoned", 1L);
            }
        }
    }

    /** An election in the moment after the last copy's restart may begin a timeline, which none of the copies knows. */
    private static Map<String, Path> backUpInThePresentTimeline(Cluster cluster) throws IOException {
        while (true) {
            Map<String, Path> backup = backUp(cluster);
            cluster.trade(1);
            cluster.awaitAllApplied();
            if (TimelinesFile.read(backup.get("sequencer-3"))
                    .equals(TimelinesFile.read(cluster.directory("sequencer-3")))) {
                return backup;
            }
            for (Path copy : backup.values()) {
                FileUtils.deleteFully(copy);
            }
        }
    }

    private static void restoreWithoutALongerRelay(Cluster cluster, Map<String, Path> backup) throws IOException {
        try (LiveNode relay = cluster.startRelay("relay-1")) {
            cluster.trade(2_000);
            cluster.await("the relay", () -> relay.admin().sequence() > 4_000);
        }
        MEMBERS.forEach(cluster::crash);
        restore(cluster, backup);
    }

    @Test
    void putBackGoesWithoutOnlyThoseRelaysThatAreNamedAsLost() throws Exception {
        try (Cluster cluster = Cluster.withTwoRelays(directory);
                LiveNode relay = cluster.startRelay("relay-1")) {
            cluster.trade(100);
            cluster.await("the relay", () -> relay.admin().sequence() > 200);
            MEMBERS.forEach(cluster::crash);
            for (String member : MEMBERS) {
                cluster.wipe(member);
            }
            cluster.startAll(MEMBERS);
            cluster.await("it to ask", () -> cluster.whyNotReady("sequencer-1").contains("put-back"));

            assertThatThrownBy(() -> putBack(cluster, "")).hasMessageContaining("relay-2 does not answer");
            assertThatThrownBy(() -> putBack(cluster, "relay-1,relay-2")).hasMessageContaining("relay-1 answers");
            assertThat(putBack(cluster, "relay-2"))
                    .isEqualTo(Map.of("sequence", relay.admin().sequence()));
        }
    }

    @Test
    void aPutBackFromARelayThatMayHaveForgottenAdmitsALoss() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            try (LiveNode relay = cluster.startRelay("relay-1")) {
                cluster.trade(100);
                Path copy = cluster.copyDisk("sequencer-1");
                cluster.trade(100);
                cluster.awaitAllApplied();
                cluster.crash("sequencer-3");
                cluster.trade(1_000);
                cluster.awaitRelay(relay);
                List.of("sequencer-1", "sequencer-2").forEach(cluster::crash);
                cluster.restoreDisk("sequencer-1", copy);
                cluster.wipe("sequencer-2");
            }
            OriginalMark.markAsCopy(cluster.directory("relay-1"));

            try (LiveNode relay = cluster.startRelay("relay-1")) {
                cluster.startAll(MEMBERS);
                cluster.await(
                        "it to ask", () -> cluster.whyNotReady("sequencer-3").contains("put-back"));
                cluster.post("sequencer-3", "/admin/put-back", Map.of("reason", "disks lost"));
                cluster.awaitRelay(relay);

                assertThat(stopAndListCauses(cluster)).containsExactly(Founded, TimelineCause.RecordsGivenUp);
            }
        }
    }

    private static Object putBack(Cluster cluster, String lost) throws Exception {
        return cluster.post("sequencer-1", "/admin/put-back", Map.of("reason", "disks lost", "lost", lost));
    }

    private static Map<String, Path> backUp(Cluster cluster) throws IOException {
        cluster.trade(100);
        Map<String, Path> copies = new TreeMap<>();
        for (String member : MEMBERS) {
            copies.put(member, cluster.copyDisk(member));
        }
        return copies;
    }

    private static void restore(Cluster cluster, Map<String, Path> backup) throws IOException {
        for (String member : MEMBERS) {
            cluster.restoreDisk(member, backup.get(member));
        }
        boolean hasARelay = Files.exists(cluster.directory("relay-1").resolve("timelines"));
        cluster.startAll(MEMBERS);
        if (hasARelay) {
            cluster.overrideThoseThatSay("every relay to answer", "relay-1");
        }
        cluster.awaitAllReady();
        cluster.trade(1);
        cluster.awaitAllApplied();
    }

    @Test
    void aSightingThatComesAfterAColdStartBeginsOneThatAdmitsTheLossOnce() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            cluster.trade(100);
            long founded = HexFormat.fromHexDigitsToLong(
                    cluster.status(cluster.leader()).get("timeline").toString());
            MEMBERS.forEach(cluster::crash);
            LiveNode relay = cluster.startRelay("relay-1");
            cluster.startAll(MEMBERS);
            cluster.trade(100);
            cluster.traders().forEach(Trader::keepSendingFew);

            try (relay;
                    LiveNode backup = cluster.cutOff("gateway-2", List.of());
                    Network network = backup.newNetwork();
                    SightingReporter reporter = new SightingReporter(
                            backup.clock(),
                            network,
                            cluster.file().nodes(NodeRole.SEQUENCER),
                            SightingReporter.BACKUP,
                            () -> HistoryEnd.at(founded, 1_000_000))) {
                cluster.await("the loss to be found", () -> {
                    reporter.keepReporting(backup.clock().nanoTime());
                    network.poll(0);
                    return MEMBERS.stream()
                            .anyMatch(member -> cluster.status(member)
                                    .get("events")
                                    .toString()
                                    .contains("loss_found"));
                });
                cluster.awaitProgress();
            }

            assertThat(stopAndListCauses(cluster))
                    .containsExactly(Founded, TimelineCause.ColdStart, TimelineCause.RecordsGivenUp);
        }
    }

    static List<TimelineCause> stopAndListCauses(Cluster cluster) {
        cluster.stopAndCheckStreams();
        List<TimelineCause> causes = new ArrayList<>();
        SegmentReader.replay(
                StreamLog.directoryIn(cluster.directory("sequencer-1")),
                1,
                Long.MAX_VALUE,
                (sequence, time, kind, writerId, payload, offset, length) -> {
                    if (kind == RecordKind.SERVICE && writerId == 0) {
                        causes.add(new TimelineStartedDecoder()
                                .wrapAndApplyHeader(payload, offset, new MessageHeaderDecoder())
                                .cause());
                    }
                });
        return causes;
    }
}
