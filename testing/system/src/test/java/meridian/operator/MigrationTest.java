package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import meridian.migration.FileTrees;
import meridian.migration.format6.OldNode;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.Cluster;
import meridian.operator.local.Directories;
import meridian.operator.local.StartRecords;
import meridian.operator.venue.Passwords;
import meridian.operator.venue.Venue;
import meridian.platform.config.ClusterFile;
import meridian.platform.config.FreePorts;
import meridian.platform.disk.DataFormat;
import meridian.protocol.version.ClusterVersions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Clusters that the old release really ran are migrated, while its clients wait to go on. */
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MigrationTest {
    @TempDir
    Path home;

    @Test
    void aClusterThatWasKilledUnderLoadGoesOnWithAllThatItHadAcknowledged() throws IOException {
        Path directory = home.resolve("venue");
        try (OldCluster old = new OldCluster(directory)) {
            old.run(
                    "up --base-port 0 --set SEGMENT_MB=1,SNAPSHOT_EVERY_MESSAGES=10000,RETAIN_MESSAGES=20000,ARCHIVE_STREAM=1");
            old.run("deposit 10 1 BTC --reference 46395");
            old.startClients(80_000);
            Path archive = directory.resolve("relay-1/stream-archive");
            Await.until(
                    "the relay to archive its first segment",
                    Duration.ofMinutes(2),
                    () -> Await.unless(hasASegment(archive), "it has not"));
            String firstRecords = old.run("replay --to 200 --files " + archive);
            long heard = old.killUnderLoad();

            assertThat(Shell.on(directory, "up").output()).contains("'meridian migrate'");
            assertThat(Shell.on(directory, "node relay-1").output()).contains("'meridian migrate'");
            assertThat(Shell.succeed(directory, "migrate"))
                    .contains("The cluster is migrated")
                    .doesNotContain("lost");
            assertThat(Shell.succeed(directory, "migrate")).contains("already");
            addHistory(directory);
            Shell.succeed(directory, "up");

            old.letClientsCheck();
            Shell.succeed(directory, "await-ready history-1");
            assertThat(Shell.succeed(directory, "statement 11")).contains("Opening", "the history begins at");
            assertThat(Shell.succeed(directory, "reconcile")).contains("no difference");
            assertThat(Shell.succeed(directory, "replay --from 1 --to 200")
                            .lines()
                            .map(MigrationTest::withoutFields))
                    .containsExactlyElementsOf(firstRecords
                            .lines()
                            .map(MigrationTest::withoutFields)
                            .toList());
            assertThat(Shell.succeed(directory, "replay --from 1 --to " + (heard + 1_000))
                            .lines()
                            .map(MigrationTest::number)
                            .toList())
                    .isEqualTo(LongStream.rangeClosed(1, heard + 1_000).boxed().toList());
            assertThat(Shell.succeed(
                            directory, "replay --from " + heard + " --files " + directory.resolve("relay-2/format-6")))
                    .startsWith(heard + "  ");
            assertThat(Shell.succeed(directory, "rehearse 2")).contains("would have gone differently");
            assertThat(Shell.on(directory, "migrate --undo").output()).contains("still running");

            Shell.succeed(directory, "down");
            Directories.delete(directory.resolve("sequencer-2"));
            Directories.delete(directory.resolve("relay-1"));
            Directories.delete(directory.resolve("risk-1"));
            Shell.succeed(directory, "up");
            assertThat(Shell.succeed(directory, "order buy 0.01 BTC-USD")).containsIgnoringCase("filled");
            assertThat(Shell.succeed(directory, "order buy 0.01 BTC-PERP")).containsIgnoringCase("filled");
            assertThatNoRollbackEndsAProtectionUnseen(directory);
            assertThatAnOldNumberIsNotTakenForADate(directory);
            assertThatNoLoneFeedGetsIntoVersionSix(directory);
            Shell.succeed(directory, "hashes");
            assertNobodyWasFenced(directory);
            Shell.succeed(directory, "down --erase");
            assertThat(directory).doesNotExist();
        }
    }

    /** Only a migrated venue has version 3. */
    private static void assertThatNoRollbackEndsAProtectionUnseen(Path directory) {
        Shell.succeed(directory, "cluster-version --activate 4");
        Shell.succeed(directory, "protect --fills 5");

        assertThat(Shell.on(directory, "cluster-version --roll-back").output()).contains("the accounts [11]");
        Path file = directory.resolve("cluster.toml");
        Venue venue = new Venue(new Cluster(ClusterFile.read(file)), Passwords.beside(file), Passwords.FIRST_OPERATOR);
        assertThatThrownBy(() -> venue.request(operator -> operator.setVersion(3)))
                .hasMessageContaining("VersionOutOfReach");

        Shell.succeed(directory, "protect --off");
        assertThat(Shell.succeed(directory, "cluster-version --roll-back")).contains("version 3 is active");
    }

    private static void assertThatAnOldNumberIsNotTakenForADate(Path directory) {
        List.of("--activate 4", "--finalise 4", "--activate 5")
                .forEach(step -> Shell.succeed(directory, "cluster-version " + step));
        Shell.succeed(directory, "deposit 11 50 USD --reference 2027-01-08");
    }

    /** Release 0.2.0 priced its example's perpetuals by one feed. */
    private static void assertThatNoLoneFeedGetsIntoVersionSix(Path directory) {
        Shell.succeed(directory, "cluster-version --finalise 5");
        Shell.succeed(directory, "set-feeds ETH-PERP --none");
        assertThat(Shell.on(directory, "cluster-version --activate 6").output())
                .contains("three price feeds", ": BTC-PERP. ");

        List.of(71, 72).forEach(id -> Shell.succeed(directory, "open-session " + id + " --kind pricefeed"));
        Shell.succeed(directory, "set-feeds BTC-PERP 2,71,72");
        Shell.succeed(directory, "cluster-version --activate 6");
    }

    /** As docs/history.md says. */
    private static void addHistory(Path directory) throws IOException {
        Files.writeString(directory.resolve("history.toml"), "file = \"history-1/history.db\"\n");
        Files.writeString(
                directory.resolve("cluster.toml"), """

                [[node]]
                id = 99
                name = "history-1"
                roles = ["history"]
                host = "127.0.0.1"
                port = %d
                directory = "history-1"
                """.formatted(FreePorts.next()), StandardOpenOption.APPEND);
    }

    /** It follows docs/runbooks/migration.md, with copies of directories in place of rsync. */
    @Test
    void nodesOnSeparateMachinesAreMigratedThroughCopiesAndCanGoBack() throws IOException, InterruptedException {
        Path directory = home.resolve("venue");
        Path file = directory.resolve("cluster.toml");
        try (OldCluster old = new OldCluster(directory)) {
            old.run("up --base-port 0 --tls");
            old.startClients(2_000);
            old.run("down");
            old.killUnderLoad();
            String oldFile = Files.readString(file);
            List<OldNode> nodes = OldNode.listedIn(file);

            migrateThroughCopies(directory, nodes, home.resolve("first-copies"));
            for (OldNode node : nodes) {
                Shell.succeed(directory, "migrate --undo --node-directory " + node.directory());
            }
            Files.writeString(file, oldFile);
            old.run("up");
            assertThat(old.runOncePriced("book BTC-USD")).contains("BTC");
            old.run("down");

            migrateThroughCopies(directory, nodes, home.resolve("copies"));
            Shell.succeed(directory, "up");
            old.letClientsCheck();
            assertNobodyWasFenced(directory);
            Shell.succeed(directory, "down");

            assertThat(Shell.on(directory, "migrate --undo").output()).contains("no way back");
            for (OldNode node : nodes) {
                DataFormat.markFinal(node.directory(), ClusterVersions.FIRST + 1);
            }
            String newFile = Files.readString(file);
            Shell.succeed(directory, "migrate");
            assertThat(Shell.on(directory, "migrate --undo").output()).contains("no way back");
            assertThat(file).hasContent(newFile);
        }
    }

    private static void migrateThroughCopies(Path directory, List<OldNode> nodes, Path copies)
            throws IOException, InterruptedException {
        for (OldNode node : nodes) {
            if (!node.isFrontEnd()) {
                FileTrees.copy(node.directory(), copies.resolve(node.name()));
            }
        }
        Shell.succeedInOwnProcess(directory, "migrate --copies " + copies + " --old-release " + OldCluster.release());
        for (OldNode node : nodes) {
            FileTrees.copy(
                    copies.resolve(node.name()).resolve("format-7.new"),
                    node.directory().resolve("format-7.new"));
            assertThat(Shell.run("migrate", "--node-directory", node.directory().toString())
                            .output())
                    .contains("this release's format, as " + node.name());
        }
        Path file = directory.resolve("cluster.toml");
        Files.copy(copies.resolve("cluster.toml.format-7.new"), file, StandardCopyOption.REPLACE_EXISTING);
        new StartRecords(file).forget();
    }

    private static boolean hasASegment(Path archive) {
        String[] segments = archive.toFile().list((directory, name) -> name.endsWith(".stream"));
        return segments != null && segments.length > 0;
    }

    private static void assertNobodyWasFenced(Path directory) throws IOException {
        for (Path log : FileTrees.list(directory.resolve("logs"))) {
            assertThat(Files.readString(log)).as(log.toString()).doesNotContain("fenced", "diverged", "other_history");
        }
    }

    /** A later schema may show more fields. */
    private static String withoutFields(String record) {
        return record.replaceAll(" \\w+=.*", "");
    }

    private static long number(String record) {
        return Long.parseLong(record.substring(0, record.indexOf(' ')));
    }
}
