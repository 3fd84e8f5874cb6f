package meridian.sequencer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import meridian.platform.Setting;
import meridian.platform.node.LiveNode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Members that come back with less than they had. */
@Timeout(180)
@Tag("slow")
class RejoinTest {
    /** Enough for several checkpoints, so that the start of the Raft log is gone. */
    static final int PAST_COMPACTION = 20_000;

    /** Several times what an election takes. */
    static final long LONG_ENOUGH_TO_ELECT_MILLIS = 1_500;

    @TempDir
    Path directory;

    enum Disk {
        OLD,
        EMPTY
    }

    /** The schedule in which plain Ratis lost 120,000 acknowledged messages. */
    @ParameterizedTest
    @EnumSource
    void aForgetfulMemberDoesNotElectALaggard(Disk disk) throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            cluster.trade(500);
            Path copy = cluster.copyDisk(cluster.followers().get(0));
            String forgetful = copy.getFileName().toString().replace("-copy", "");
            String leader = cluster.leader();
            String laggard = cluster.followers().stream()
                    .filter(name -> !name.equals(forgetful))
                    .findFirst()
                    .orElseThrow();
            cluster.isolate(laggard, true);
            Cluster.pause(1_100); // Its links are given up, so nothing waits in them for its return.
            cluster.trade(2_000);

            cluster.crash(leader);
            cluster.crash(forgetful);
            if (disk == Disk.OLD) {
                cluster.restoreDisk(forgetful, copy);
            } else {
                cluster.wipe(forgetful);
            }
            cluster.start(forgetful);
            cluster.isolate(laggard, false);

            cluster.await("it to say why", () -> cluster.whyNotReady(forgetful).contains("not an old one"));
            Cluster.pause(LONG_ENOUGH_TO_ELECT_MILLIS);
            assertThat(cluster.leaders()).isEmpty();

            cluster.start(leader);
            cluster.trade(500);
            cluster.stopAndCheckStreams();
        }
    }

    @Test
    void aColdStartWithOneStaleDiskAndOneLaggardLosesNothing() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            cluster.trade(500);
            Path copy = cluster.copyDisk("sequencer-1");
            cluster.crash("sequencer-2");
            cluster.trade(2_000);
            cluster.names().forEach(cluster::crash);
            cluster.restoreDisk("sequencer-1", copy);

            cluster.start("sequencer-1");
            cluster.start("sequencer-2");
            Cluster.pause(LONG_ENOUGH_TO_ELECT_MILLIS);
            assertThat(cluster.leaders()).isEmpty();
            cluster.start("sequencer-3");

            cluster.trade(500);
            cluster.stopAndCheckStreams();
        }
    }

    @Test
    void oneThatStoodUnheardAndThenRebootedRejoins() throws Exception {
        try (Cluster cluster = new Cluster(directory, 3, 3, Map.of(Setting.ELECTION_TIMEOUT_MS, 2_000L))) {
            cluster.trade(500);
            String follower = cluster.followers().get(0);
            long laterTerm = cluster.gauge(cluster.leader(), "term") + 50;
            cluster.crash(follower);
            Files.writeString(oldest(cluster.directory(follower), "raft-meta$"), "term=" + laterTerm + "\nvotedFor=\n");

            cluster.start(follower);

            cluster.awaitAllReady();
            cluster.trade(500);
            cluster.stopAndCheckStreams();
        }
    }

    @Test
    void aWipedMemberComesBackByItselfWithTheWholeStream() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            cluster.trade(PAST_COMPACTION);
            cluster.traders().forEach(Trader::keepSending);
            String wiped = cluster.followers().get(0);
            cluster.crash(wiped);
            cluster.wipe(wiped);

            cluster.start(wiped, true); // Even if it is wrongly told that the cluster is new.
            cluster.awaitAllReady();
            assertThat(cluster.status(wiped).get("events").toString()).contains("restored");

            cluster.crash(cluster.leader());
            cluster.awaitProgress();
            cluster.stopAndCheckStreams();
        }
    }

    /** It dies with the stream fetched and the checkpoint not yet saved. Then its disk is one of the two that are left. */
    @Test
    void aMemberThatDiesInTheMiddleOfARestoreHasLostNothing() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            cluster.trade(100);
            List<String> members = cluster.names();
            String laggard = cluster.followers().get(0);
            cluster.crash(laggard);
            Cluster.pause(5_100); // For that long the leader keeps the log for it.
            cluster.trade(PAST_COMPACTION);
            Path obstacle = Files.createDirectory(cluster.directory(laggard).resolve("checkpoint.new"));
            cluster.start(laggard);
            try (LiveNode dying = cluster.disown(laggard)) {
                cluster.await("it to die", dying.haltReason()::isDone);
                assertThat(dying.admin().status().get("events").toString()).contains("fetching a peer's checkpoint");
            }
            Files.delete(obstacle);
            String wiped = cluster.followers().get(0);
            cluster.names().forEach(cluster::crash);
            cluster.wipe(wiped);

            for (String member : members) {
                cluster.start(member);
            }
            cluster.await("its log to open", () -> !cluster.whyNotReady(laggard).contains("opening"));

            assertThat(cluster.status(laggard).get("events").toString()).doesNotContain("short of its own stream");
            cluster.trade(100);
            cluster.stopAndCheckStreams();
        }
    }

    @Test
    void damagedFilesAreReplacedFromPeers() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            cluster.trade(PAST_COMPACTION);
            for (String damaged : List.of("log_inprogress", "log_\\d+-", "checkpoint", "raft-meta$")) {
                String member = cluster.followers().get(0);
                cluster.crash(member);
                Path victim = oldest(cluster.directory(member), damaged);
                scribbleOn(victim, bytesBeforeZeros(victim) / 2);
                cluster.start(member);
                cluster.trade(2_000);
                cluster.awaitAllReady();
            }
            cluster.stopAndCheckStreams();
        }
    }

    @Test
    void twoEmptyDisksOfThreeWaitForAnOperator() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            cluster.trade(1_000);
            long committed = cluster.gauge(cluster.leader(), "raft_committed");
            cluster.await("the survivor", () -> cluster.gauge("sequencer-3", "raft_committed") >= committed);
            assertThatThrownBy(() -> cluster.post("sequencer-1", "/admin/override", Map.of("reason", "none")))
                    .hasMessageContaining("not waiting");
            List<String> members = cluster.names();
            members.forEach(cluster::crash);
            cluster.wipe("sequencer-1");
            cluster.wipe("sequencer-2");
            for (String member : members) {
                cluster.start(member);
            }
            cluster.await(
                    "all to say why",
                    () -> members.stream()
                            .allMatch(member -> cluster.whyNotReady(member).contains("an operator")));

            override(cluster, members.get(0));
            override(cluster, members.get(1));
            overrideUnlessALeaderHasVouchedFor(cluster, members.get(2));

            cluster.trade(1_000);
            assertThat(cluster.directory("sequencer-1").resolve("overrides.log"))
                    .content()
                    .contains("both disks burnt");
            cluster.stopAndCheckStreams();
        }
    }

    @Test
    void anOverrideAlsoWorksWhileTheSurvivorKeepsRunning() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            cluster.trade(1_000);
            String survivor = cluster.leader();
            List<String> lost = cluster.followers();
            lost.forEach(cluster::crash);
            cluster.await(
                    "the survivor to step down",
                    () -> cluster.whyNotReady(survivor).contains("no leader"));
            for (String member : lost) {
                cluster.wipe(member);
                cluster.start(member);
            }
            for (String member : lost) {
                cluster.await("it to say why", () -> cluster.whyNotReady(member).contains("an operator"));
            }

            override(cluster, lost.get(0));
            overrideUnlessALeaderHasVouchedFor(cluster, lost.get(1));

            cluster.trade(1_000);
            cluster.stopAndCheckStreams();
        }
    }

    private static void override(Cluster cluster, String member) throws Exception {
        cluster.post(member, "/admin/override", Map.of("reason", "both disks burnt"));
    }

    /** The two others are a majority by now, and may elect before this member is asked. */
    private static void overrideUnlessALeaderHasVouchedFor(Cluster cluster, String member) throws Exception {
        try {
            override(cluster, member);
        } catch (IllegalStateException refused) {
            assertThat(refused).hasMessageContaining("not waiting");
            cluster.leader();
        }
    }

    @Test
    void aMajorityOfLostTermsIsNotForgottenByRestarting() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            cluster.trade(PAST_COMPACTION);
            List<String> members = cluster.names();
            members.forEach(cluster::crash);
            Files.writeString(oldest(cluster.directory("sequencer-1"), "raft-meta$"), "term=?");
            Files.writeString(oldest(cluster.directory("sequencer-2"), "raft-meta$"), "term=?");

            assertAllWaitForAnOperatorAtEveryStart(cluster, members);
        }
    }

    @Test
    void aMajorityOfDamagedLogsIsNotTakenForTornTails() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            List<String> members = cluster.names();
            cluster.crash(cluster.followers().get(0));
            cluster.trade(500); // Some 200 kB in one segment, which only the two others have.
            cluster.awaitAllApplied();
            for (String holder : cluster.names()) {
                cluster.crash(holder);
                scribbleOn(oldest(cluster.directory(holder), "log_inprogress"), 50_000);
            }

            assertAllWaitForAnOperatorAtEveryStart(cluster, members);
        }
    }

    static void assertAllWaitForAnOperatorAtEveryStart(Cluster cluster, List<String> members) throws IOException {
        for (int start = 0; start < 2; start++) {
            for (String member : members) {
                cluster.start(member);
            }
            cluster.await("all to wait", () -> {
                assertThat(cluster.leaders()).isEmpty();
                return members.stream()
                        .allMatch(member -> cluster.whyNotReady(member).contains("an operator"));
            });
            members.forEach(cluster::crash);
        }
    }

    @Test
    void threeGrowToFiveAndOneIsReplacedWhileTrading() throws Exception {
        try (Cluster cluster = new Cluster(directory, 3, 6)) {
            cluster.trade(PAST_COMPACTION);
            for (String founder : cluster.names()) { // So that they read the longer cluster file.
                cluster.stop(founder);
                cluster.start(founder);
                cluster.awaitAllReady();
            }
            cluster.traders().forEach(Trader::keepSending);
            cluster.start("sequencer-4");
            cluster.start("sequencer-5");
            changeMembersToTheRunning(cluster, "sequencer-4", "sequencer-5");

            cluster.crash("sequencer-1");
            cluster.start("sequencer-6");
            changeMembersToTheRunning(cluster, "sequencer-6");

            cluster.crash("sequencer-2");
            cluster.awaitProgress();
            String restarted = cluster.followers().get(0);
            cluster.crash(restarted);
            cluster.start(restarted); // One of five is dead, and the other three can vouch for it.
            cluster.awaitAllReady();
            cluster.crash(cluster.leader());
            cluster.awaitProgress();
            cluster.stopAndCheckStreams();
        }
    }

    private static void changeMembersToTheRunning(Cluster cluster, String... newcomers) throws Exception {
        for (String newcomer : newcomers) {
            cluster.await("it to wait", () -> cluster.whyNotReady(newcomer).contains("not a member"));
            assertThat(cluster.votersClaimedBy(newcomer)).isZero();
        }
        cluster.changeMembers(cluster.names());
        cluster.awaitAllReady();
        assertThat(cluster.status(cluster.leader()).get("members")).isEqualTo(cluster.names());
        assertThat(cluster.votersClaimedBy(cluster.leader()))
                .isEqualTo(cluster.names().size());
    }

    /** Among the files in use. */
    static Path oldest(Path directory, String namePattern) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.filter(path -> !directory.relativize(path).toString().matches("(raft-|rehearsal).*"))
                    .filter(path -> path.getFileName().toString().matches(namePattern + ".*"))
                    .min(Comparator.comparing(path -> path.toFile().lastModified()))
                    .orElseThrow();
        }
    }

    /** A segment that began as a blank may be mostly zeros, and damage to those loses nothing. */
    private static int bytesBeforeZeros(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        int length = bytes.length;
        while (length > 0 && bytes[length - 1] == 0) {
            length--;
        }
        return length;
    }

    static void scribbleOn(Path victim, long offset) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(victim.toFile(), "rw")) {
            file.seek(offset);
            file.write(new byte[] {-1, -2, -3, -4, -5, -6, -7, -8, -9, -10, -11, -12, -13, -14, -15, -16});
        }
    }
}
