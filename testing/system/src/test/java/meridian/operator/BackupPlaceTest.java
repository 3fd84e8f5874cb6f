package meridian.operator;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import meridian.backup.Manifest;
import meridian.backup.Names;
import meridian.backup.place.Place;
import meridian.migration.FileTrees;
import meridian.operator.cluster.Await;
import meridian.operator.local.Distribution;
import meridian.operator.local.Jvm;
import meridian.platform.disk.DataFormat;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Things happen to a place behind a backup's back. */
@Timeout(600)
class BackupPlaceTest extends BackupScene {
    private Path backup;

    @BeforeEach
    void openTheVenue() {
        create(layout());
        form();
        backup = home.resolve("backup");
    }

    @Test
    void theNextBackupStoresAgainWhateverHasGone() throws IOException {
        for (int part = 1; part <= 4; part++) {
            deposit(20);
            succeed("snapshot");
            succeed("backup --to " + backup);
        }
        Place place = Place.named(backup.toString(), Map.of());
        List<Names.Part> parts = Names.parts(place);
        Path output = backup.resolve(Names.of(Names.chunks(place).get(0)));
        Files.delete(output);
        Files.delete(backup.resolve(Names.of(parts.get(1))));
        Files.write(backup.resolve(Names.of(parts.get(parts.size() - 1))), new byte[9]);

        succeed("backup --to " + backup);

        assertThat(succeed("restore --verify --from " + backup)).contains("The backup is sound: records 1 to");
        assertThat(output).exists();
    }

    @Test
    void aContinuousBackupWaitsForItsVolume() throws IOException {
        Path volume = Files.createDirectory(home.resolve("volume"));
        Path beneath = Files.createDirectory(home.resolve("beneath"));
        Place place = Place.named(backup.toString(), Map.of());
        mount(volume);
        launch(Map.of(), "backup --continuous --every 1 --to " + backup + " -c " + cluster.directory());
        awaitBackupOfAll(place);

        mount(beneath);
        awaitInLog("its volume has gone");
        deposit(1);
        mount(volume);

        awaitBackupOfAll(place);
        assertThat(succeed("restore --verify --from " + backup)).contains("The backup is sound: records 1 to");
    }

    @Test
    void andForAManifestThatReadsBadlyForAWhile() throws IOException {
        Path volume = Files.createDirectory(home.resolve("volume"));
        Path misread = home.resolve("misread");
        Place place = Place.named(backup.toString(), Map.of());
        mount(volume);
        succeed("backup --to " + backup);
        copyAll(volume, misread);
        Files.write(misread.resolve(Manifest.NAME), new byte[100]);
        launch(Map.of(), "backup --continuous --every 1 --to " + backup + " -c " + cluster.directory());
        awaitInLog("copying the stream");

        mount(misread);
        awaitInLog("manifest is missing or damaged");
        deposit(1);
        mount(volume);

        awaitBackupOfAll(place);
        assertThat(succeed("restore --verify --from " + backup)).contains("The backup is sound: records 1 to");
    }

    private void awaitInLog(String text) {
        Await.until(
                "'" + text + "' in the backup's log",
                PATIENCE,
                () -> Await.unless(
                        Assertions.contentOf(home.resolve("log").toFile()).contains(text), "it is not there"));
    }

    @Test
    void whatTheBackupOfAnAbandonedHistoryStoresLateIsPassedOver() throws IOException {
        Path late = home.resolve("late");
        succeed("backup --to " + backup);
        copyAll(backup, late);
        for (int part = 1; part <= 2; part++) {
            deposit(1);
            succeed("snapshot");
            succeed("backup --to " + late);
        }
        long abandoned = cluster.venue().presentSequence();
        cluster.config().nodes().forEach(node -> cluster.wipe(node.name()));
        succeed("restore --from " + backup);
        startAll();
        while (cluster.venue().presentSequence() <= abandoned) {
            deposit(100);
        }
        succeed("backup --to " + backup);
        String sound = succeed("restore --verify --from " + backup);

        copyAll(late, backup);

        assertThat(succeed("restore --verify --from " + backup)).isEqualTo(sound);
        long last = deposit(1).get(0).sequence();
        succeed("backup --to " + backup);
        assertThat(succeed("restore --verify --from " + backup + " --sequence " + last))
                .contains("with the hash " + hashAt(last));
    }

    @Test
    void aRestoreLeavesTheFilesOfOneThatStillRunsAlone() throws IOException {
        succeed("backup --to " + backup);
        Path copy = home.resolve("copy");
        Path fetched = Files.createDirectories(copy.resolve("relay-1/fetched"));

        try (FileChannel mark = FileChannel.open(fetched.resolveSibling(DataFormat.RESTORING), CREATE, WRITE)) {
            mark.lock();
            assertThat(refusal(copy, "restore --from " + backup)).contains("another restore is filling");
        }

        assertThat(fetched).exists();
        Shell.succeed(copy, "restore --from " + backup);
    }

    @Test
    void aRestoredCopyNeverTakesOverAPlaceWhoseManifestHasNoAddresses() throws IOException {
        Path ofTheCopy = home.resolve("of-the-copy");
        Path later = home.resolve("later");
        Path copy = home.resolve("copy");
        succeed("backup --to " + backup);
        copyAll(backup, ofTheCopy);
        copyAll(backup, later);
        Shell.succeed(copy, "restore --from " + backup);
        nameSequencers(later, List.of());
        deposit(1);
        succeed("backup --to " + later);
        startRestored(copy);

        nameSequencers(backup, List.of());
        assertThat(refusal(copy, "backup --to " + backup)).contains("Give a copy");

        // An earlier release let the copy in, and the venue then stored one more part.
        nameSequencers(ofTheCopy, Manifest.sequencersOf(cluster.config()));
        succeed("backup --to " + ofTheCopy);
        nameSequencers(later, List.of());
        copyAll(later, ofTheCopy);
        assertThat(refusal(copy, "restore --verify --from " + ofTheCopy)).contains("is damaged or incomplete");
    }

    @Test
    void aCheckRefusesAClusterFileThatARestoreWouldRefuse() throws IOException {
        succeed("backup --to " + backup);
        String witness = "id = " + cluster.cluster().node("matching-1").id() + "\n";
        Path renumbered = Files.writeString(
                home.resolve("new.toml"),
                Files.readString(cluster.clusterFile()).replace(witness, "id = 99\n"));

        assertThat(Shell.on(renumbered, "restore --verify --from " + backup))
                .satisfies(
                        result -> assertThat(result.status()).isEqualTo(1),
                        result -> assertThat(result.output()).contains("is a witness"));
    }

    /** Release 0.3.0 named none. */
    private static void nameSequencers(Path directory, List<String> sequencers) throws IOException {
        Place place = Place.named(directory.toString(), Map.of());
        Manifest was = Manifest.asWritten(place).orElseThrow();
        new Manifest(
                        was.format(),
                        was.clusterId(),
                        sequencers,
                        was.startsAfter(),
                        was.sequence(),
                        was.digest(),
                        was.timeNanos(),
                        was.outputAfter(),
                        was.outputThrough(),
                        was.clusterFile())
                .writeTo(place);
    }

    @Test
    void aBackupOfAVenueWithoutSequencersHasItsResponses() throws IOException {
        long deposited = deposit(1).get(0).sequence();
        succeed("snapshot");
        Path control = home.resolve("control");
        Await.until("the output to be archived", PATIENCE, () -> {
            succeed("backup --to " + control);
            return Await.unless(outputThrough(control) >= deposited, "it is not");
        });
        cluster.process("sequencer-1").kill();
        Await.pause(Duration.ofSeconds(4)); // With the roll call, it outlasts a replica's trust in its own files.

        assertThat(refusal(cluster.directory(), "backup --to " + backup)).contains("can be restored", "no majority");

        assertThat(outputThrough(backup)).isGreaterThanOrEqualTo(deposited);
    }

    private static long outputThrough(Path directory) {
        try {
            return Manifest.in(Place.named(directory.toString(), Map.of()))
                    .orElseThrow()
                    .outputThrough();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Closing any descriptor of a file ends its process's lock, which only another process could see. */
    @Test
    void aRestoreClosesNoDescriptorOfItsMarkUntilThatIsDeleted() throws Exception {
        succeed("backup --to " + backup);
        Path trace = home.resolve("trace");
        ProcessBuilder restore = Jvm.process(
                Distribution.current(),
                List.of("-XX:TieredStopAtLevel=1"),
                Main.class,
                List.of("restore", "--from=" + backup, "--cluster=" + home.resolve("copy")));
        List<String> traced = new ArrayList<>(List.of(
                Tools.findOrSkip("strace", "a restore's lock").getPath(),
                "-fy",
                "--seccomp-bpf",
                "-e",
                "close",
                "-o" + trace));
        traced.addAll(restore.command());

        assertThat(restore.command(traced).start().waitFor()).isZero();

        assertThat(Files.readAllLines(trace))
                .filteredOn(call -> call.contains(DataFormat.RESTORING))
                .isNotEmpty()
                .allMatch(call -> call.contains("(deleted)"));
    }

    private void mount(Path volume) throws IOException {
        Files.move(Files.createSymbolicLink(home.resolve("link"), volume), backup, ATOMIC_MOVE);
    }

    private static void copyAll(Path from, Path to) throws IOException {
        for (Path file : FileTrees.filesUnder(from)) {
            Path copy = to.resolve(from.relativize(file));
            Files.createDirectories(copy.getParent());
            Files.copy(file, copy, REPLACE_EXISTING);
        }
    }
}
