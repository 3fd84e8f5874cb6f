package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.CRC32C;
import meridian.migration.FileTrees;
import meridian.migration.Migration;
import meridian.migration.format6.OldNode;
import meridian.migration.format6.OldRelease;
import meridian.operator.local.Directories;
import meridian.platform.disk.DataFormat;
import meridian.platform.disk.DirectoryInUse;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Interruptions, and lost, old or damaged disks. Each test has a copy of one cluster that the old release ran until it was killed. */
class MigrationFaultsTest {
    private static final List<String> SEQUENCERS = List.of("sequencer-1", "sequencer-2", "sequencer-3");

    @TempDir
    static Path originals;

    private static Path killed;
    private static Path backup;
    private static Path foreign;
    private static Path release;
    private static OldRelease jars;
    private static long heard;

    @TempDir
    Path home;

    private Path venue;

    @BeforeAll
    static void runTheOldRelease() throws IOException {
        release = OldCluster.release();
        jars = OldRelease.at(release);
        killed = originals.resolve("killed");
        backup = originals.resolve("backup");
        foreign = originals.resolve("foreign");
        try (OldCluster old = new OldCluster(killed)) {
            old.run("up --base-port 0 --set SEGMENT_MB=1");
            old.run("down");
            FileTrees.copy(killed, backup);
            old.run("up");
            old.startClients(500);
            old.run("snapshot");
            heard = old.killUnderLoad();
        }
        // The kill leaves such a file whenever it meets a snapshotter that has just begun to write.
        Files.createFile(killed.resolve("risk-2/snapshots/1.draft"));
        try (OldCluster other = new OldCluster(foreign)) {
            other.run("up --base-port 0 --empty");
            other.run("down");
        }
    }

    @BeforeEach
    void copyTheCluster() throws IOException {
        venue = home.resolve("venue");
        Directories.delete(venue);
        FileTrees.copy(killed, venue);
        Directories.delete(venue.resolve("run"));
    }

    @Test
    void anInterruptionAtAnyPointIsFinishedByTheNextRunOrUndone() throws IOException {
        Map<Path, Integer> before = contents();
        migration().run(() -> jars);
        Map<Path, Integer> after = contents();
        migration().undo();
        assertThat(contents()).isEqualTo(before);

        int changes = 1;
        for (; isInterrupted(changes, migration -> migration.run(() -> jars)); changes++) {
            assertThatNoNodeWouldRunOnAMixture(before, after);
            if (changes % 2 == 0) {
                migration().run(() -> jars);
                assertThat(contents()).as("finished after change " + changes).isEqualTo(after);
                isInterrupted(changes / 2, migration -> migration.undo());
                assertThatNoNodeWouldRunOnAMixture(before, after);
            }
            migration().undo();
            assertThat(contents()).as("undone after change " + changes).isEqualTo(before);
        }
        assertThat(changes).isGreaterThan(100);
    }

    @Test
    void aSecondCommandIsRefusedWhileTheFirstIsAtWork() throws IOException {
        AtomicBoolean tried = new AtomicBoolean();
        Runnable second = () -> {
            if (!tried.getAndSet(true)) {
                assertThatThrownBy(() -> Shell.succeedInOwnProcess(venue, "migrate --undo"))
                        .hasMessageContaining("another 'meridian migrate' is at work");
            }
        };

        assertThat(migration().interruptedBy(second).run(() -> jars)).isTrue();
        assertThat(tried).isTrue();
    }

    private void assertThatNoNodeWouldRunOnAMixture(Map<Path, Integer> before, Map<Path, Integer> after)
            throws IOException {
        Map<Path, Integer> now = contents();
        for (OldNode node : OldNode.listedIn(venue.resolve("cluster.toml"))) {
            boolean isOld = Files.readString(node.directory().resolve("format")).equals("6\n");
            if (isOld || Files.notExists(node.directory().resolve(DataFormat.MIGRATING))) {
                Map<Path, Integer> whole = new HashMap<>(isOld ? before : after);
                whole.keySet().removeIf(file -> !file.startsWith(node.directory()));
                assertThat(now).containsAllEntriesOf(whole);
            } else {
                assertThatThrownBy(() -> DataFormat.check(node.directory())).hasMessageContaining("'meridian migrate'");
            }
        }
    }

    @Test
    void whatOnlyTheRaftLogsHoldIsCarriedOver() throws IOException {
        String whole = migrate();
        copyTheCluster();
        for (String keeper : List.of("sequencer-1", "sequencer-2", "sequencer-3", "relay-1", "relay-2")) {
            Path newest = last(keeper + "/stream", ".stream");
            byte[] bytes = Files.readAllBytes(newest);
            Files.write(newest, Arrays.copyOf(bytes, Math.max(0, bytes.length - 100)));
        }
        assertThat(migrate()).isEqualTo(whole);
    }

    @ParameterizedTest
    @ValueSource(strings = {"sequencer-1", "sequencer-2", "sequencer-3", "relay-1", "risk-1"})
    void oneLostDiskLosesNothing(String node) {
        Directories.delete(venue.resolve(node));
        assertThat(migrate()).doesNotContain("lost");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "risk-1/output",
                "risk-1/output risk-2/output",
                "risk-1/snapshots risk-2/snapshots sequencer-1/stream sequencer-2/stream sequencer-3/stream"
            })
    void damagedFilesAreMadeUpForByOtherCopiesOrByReplay(String directories) throws IOException {
        String whole = migrate();
        byte[] state = Files.readAllBytes(last("matching-1/snapshots", ".snapshot"));
        copyTheCluster();
        for (String directory : List.of(directories.split(" "))) {
            for (Path file : FileTrees.filesUnder(venue.resolve(directory))) {
                damage(file, Files.size(file) / 2);
            }
        }
        assertThat(migrate()).isEqualTo(whole);
        assertThat(last("matching-1/snapshots", ".snapshot")).hasBinaryContent(state);
    }

    @Test
    void aMajorityOfLostOrDamagedLogsIsRefused() throws IOException {
        Directories.delete(venue.resolve("sequencer-1"));
        for (Path file : FileTrees.filesUnder(venue.resolve("sequencer-2/raft"))) {
            if (file.getFileName().toString().startsWith("log_")) {
                damage(file, 20);
            }
        }
        assertRefused("acknowledged orders may be missing", "only [sequencer-3]", "sequencer-2: its Raft log");
    }

    @Test
    void sequencersThatAreOlderThanARelayOrASnapshotAreRefused() throws IOException {
        for (String sequencer : SEQUENCERS) {
            replaceWith(backup, sequencer);
        }
        assertRefused("acknowledged orders may be missing", "relay-1 has record");
        replaceWith(backup, "relay-1");
        replaceWith(backup, "relay-2");
        assertRefused("acknowledged orders may be missing", ".snapshot has record");
    }

    @Test
    void anotherClustersFilesAreRefusedOrPassedOver() throws IOException {
        replaceWith(foreign, "sequencer-3");
        assertRefused("different clusters", "[sequencer-3]");
        replaceWith(killed, "sequencer-3");
        replaceWith(foreign, "relay-2");
        assertRefused("relay-2 holds another record");
        replaceWith(killed, "relay-2");
        replaceWith(foreign, "risk-1");
        String withForeignReplica = migrate();
        copyTheCluster();
        assertThat(withForeignReplica).isEqualTo(migrate());
    }

    @Test
    void filesThatWerePreparedFromOutdatedCopiesOrDamagedOnTheWayAreNotSwitchedTo() throws IOException {
        Path copies = home.resolve("copies");
        FileTrees.copy(backup, copies);
        Shell.succeed(venue, "migrate --copies " + copies + " --old-release " + release);
        for (String node : List.of("sequencer-1", "risk-1")) {
            FileTrees.copy(copies.resolve(node + "/format-7.new"), venue.resolve(node + "/format-7.new"));
        }
        damage(last("risk-1/format-7.new/snapshots", ".snapshot"), 100);
        Map<Path, Integer> before = contents();

        assertThat(switchOne("sequencer-1")).contains("the old release has run since");
        assertThat(switchOne("risk-1")).contains("differs from what was written");
        assertThat(switchOne("risk-2")).contains("is missing or unfinished");
        assertThat(contents()).isEqualTo(before);
    }

    @Test
    void everyNodeThatHasRunRefusesToGoBackEvenIfItHasWrittenNothing() throws Exception {
        migrate();
        Map<Path, Integer> migrated = contents();

        for (OldNode node : OldNode.listedIn(venue.resolve("cluster.toml"))) {
            DirectoryInUse.mark(node.directory()).close();
            assertThat(Shell.on(venue, "migrate --undo --node-directory " + node.directory())
                            .output())
                    .contains("no way back");
        }

        assertThat(contents()).isEqualTo(migrated);
    }

    @Test
    void filesThatWereOnlyAddedCountAsNew() throws IOException {
        migrate();
        Path replica = venue.resolve("risk-1");
        Files.writeString(replica.resolve("snapshots/later.snapshot"), "a later state");

        assertThat(Shell.on(venue, "migrate --undo --node-directory " + replica).output())
                .contains("no way back");
        assertThat(replica.resolve("snapshots/later.snapshot")).exists();
    }

    @Test
    void goingBackPassesOverANodeThatWasAddedAndIncludesOneThatWasRemoved() throws IOException {
        Map<Path, Integer> before = contents();
        migrate();
        Path file = venue.resolve("cluster.toml");
        Files.writeString(file, Files.readString(file).replace("relay-2", "relay-9"));
        Files.createDirectory(venue.resolve("relay-9"));
        Files.copy(venue.resolve("relay-2/format"), venue.resolve("relay-9/format"));

        Shell.succeed(venue, "migrate --undo");

        assertThat(contents()).containsAllEntriesOf(before);
    }

    @Test
    void goingBackIsRefusedIfTheOldClusterFileWouldMissADirectoryThatHasMoved() throws IOException {
        migrate();
        Path file = venue.resolve("cluster.toml");
        Files.move(venue.resolve("risk-1"), venue.resolve("elsewhere"));
        Files.writeString(file, Files.readString(file).replaceAll("(directory *= *\"[^\"]*)risk-1", "$1elsewhere"));
        Map<Path, Integer> before = contents();

        assertThat(Shell.on(venue, "migrate --undo").output()).contains("risk-1 has moved", "cluster.toml.format-6");
        assertThat(contents()).isEqualTo(before);
    }

    @Test
    void nothingThatTheNewReleaseHasConfirmedCanBeUndone() throws IOException {
        venue = home.resolve("own");
        try (OldCluster old = new OldCluster(venue)) {
            old.run("up --base-port 0");
            old.run("down");
            Shell.succeed(venue, "migrate --old-release " + release);
            Shell.succeed(venue, "up");
            Shell.succeed(venue, "halt BTC-USD");
            Shell.succeed(venue, "down");
            Map<Path, Integer> confirmed = contents();

            assertThat(Shell.on(venue, "migrate --undo --lose-new-records").status())
                    .isNotZero();
            assertThat(Shell.on(venue, "migrate --undo").output()).contains("no way back");
            assertThat(contents()).isEqualTo(confirmed);
        }
    }

    @Test
    void mistakesAreRefusedWithTheirCause() throws Exception {
        assertThat(Shell.on(venue, "migrate").output()).contains("--old-release");
        assertThat(Shell.on(venue, "migrate --old-release " + home).output()).contains("is not a release");
        Files.createDirectory(home.resolve("lib"));
        assertThat(Shell.on(venue, "migrate --old-release " + home).output()).contains("a8213a42");
        assertThat(Shell.on(venue, "migrate --copies " + home).output()).contains("Copy the directory of sequencer-1");
        try (AutoCloseable running = DirectoryInUse.mark(venue.resolve("relay-2"))) {
            assertRefused("a node is running in " + venue.resolve("relay-2"));
        }
        Files.writeString(venue.resolve("risk-2/format"), "5\n");
        assertRefused("risk-2 is not in data format 6");
    }

    /** Returns what it printed, which has the last record and the numbers of rows and messages. */
    private String migrate() {
        String output = Shell.succeed(venue, "migrate --old-release " + release);
        assertThat(Long.parseLong(output.replaceFirst("(?s).*ends at record (\\d+).*", "$1")))
                .isGreaterThanOrEqualTo(heard);
        return output;
    }

    private String switchOne(String node) {
        return Shell.run("migrate", "--node-directory", venue.resolve(node).toString())
                .output();
    }

    private void assertRefused(String... causes) throws IOException {
        Map<Path, Integer> before = contents();
        Shell.Result result = Shell.on(venue, "migrate --old-release " + release);
        assertThat(result.output()).contains(causes);
        assertThat(result.status()).isEqualTo(1);
        assertThat(contents()).isEqualTo(before);
    }

    private Migration migration() throws IOException {
        return Migration.inPlace(venue.resolve("cluster.toml"), line -> {});
    }

    private interface Action {
        void on(Migration migration) throws IOException;
    }

    private static final class Interruption extends RuntimeException {}

    private boolean isInterrupted(int afterChanges, Action action) throws IOException {
        AtomicInteger changes = new AtomicInteger();
        try {
            action.on(migration().interruptedBy(() -> {
                if (changes.incrementAndGet() == afterChanges) {
                    throw new Interruption();
                }
            }));
            return false;
        } catch (Interruption asPlanned) {
            return true;
        }
    }

    private Map<Path, Integer> contents() throws IOException {
        Map<Path, Integer> contents = new TreeMap<>();
        for (Path file : FileTrees.filesUnder(venue)) {
            // Ratis dates its file in a comment, which the hidden manifest's checksums then show. The other hidden
            // files are locks.
            if (file.endsWith("raft-meta")) {
                contents.put(file, Files.readString(file).replaceAll("#.*", "").hashCode());
            } else if (!Files.isHidden(file)) {
                CRC32C checksum = new CRC32C();
                checksum.update(Files.readAllBytes(file));
                contents.put(file, (int) checksum.getValue());
            }
        }
        return contents;
    }

    private Path last(String directory, String suffix) throws IOException {
        return FileTrees.list(venue.resolve(directory)).stream()
                .filter(file -> file.toString().endsWith(suffix))
                .max(Comparator.naturalOrder())
                .orElseThrow();
    }

    private void replaceWith(Path cluster, String node) throws IOException {
        Directories.delete(venue.resolve(node));
        FileTrees.copy(cluster.resolve(node), venue.resolve(node));
    }

    /** A file that the kill has left too short gains the byte. */
    private static void damage(Path file, long position) throws IOException {
        byte[] bytes = Arrays.copyOf(Files.readAllBytes(file), (int) Math.max(Files.size(file), position + 1));
        bytes[(int) position] ^= 0x10;
        Files.write(file, bytes);
    }
}
