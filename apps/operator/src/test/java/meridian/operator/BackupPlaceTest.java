package meridian.operator;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import meridian.backup.Names;
import meridian.backup.place.Place;
import meridian.migration.FileTrees;
import meridian.operator.cluster.Await;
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
        Await.until(
                "a warning",
                PATIENCE,
                () -> Await.unless(
                        Assertions.contentOf(home.resolve("log").toFile()).contains("its volume has gone"),
                        "there is none"));
        deposit(1);
        mount(volume);

        awaitBackupOfAll(place);
        assertThat(succeed("restore --verify --from " + backup)).contains("The backup is sound: records 1 to");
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
