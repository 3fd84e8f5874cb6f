package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import meridian.backup.Names;
import meridian.backup.StreamPart;
import meridian.backup.place.Place;
import meridian.migration.FileTrees;
import net.jpountz.lz4.LZ4FrameInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(600)
class DamagedBackupTest extends BackupScene {
    private Path backup;
    private List<Names.Part> parts;
    private long end;

    @Test
    void damageIsRefusedWithARecordUpToWhichTheBackupIsGood() throws IOException {
        takeFourParts();
        String sound = Shell.succeed(home, "restore --verify --from " + backup);

        for (Names.Part part : parts) {
            Path file = backup.resolve(Names.of(part));
            byte[] bytes = Files.readAllBytes(file);
            for (byte[] damaged :
                    Arrays.asList(null, new byte[0], Arrays.copyOf(bytes, bytes.length - 1), flippedToEffect(bytes))) {
                assertThat(lastGoodWith(file, damaged)).isEqualTo(part.firstSequence() - 1);
            }
        }
        Path manifest = backup.resolve("manifest");
        assertThat(lastGoodWith(manifest, null)).isEqualTo(end);
        assertThat(lastGoodWith(manifest, flipped(Files.readAllBytes(manifest), 100)))
                .isEqualTo(end);

        Path last = backup.resolve(Names.of(parts.get(parts.size() - 1)));
        StreamPart contents = StreamPart.decode(Files.readAllBytes(last)).orElseThrow();
        contents.chains().replaceAll((witness, chain) -> chain + 1);
        assertThat(lastGoodWith(last, contents.encode())).isBetween(1L, end - 1);

        // A flipped bit is refused, or lies where nothing reads it.
        SplittableRandom random = new SplittableRandom(1);
        for (Path file : FileTrees.filesUnder(backup)) {
            byte[] bytes = Files.readAllBytes(file);
            for (int round = 0; round < 5; round++) {
                Files.write(file, flipped(bytes, random.nextInt(bytes.length)));
                assertThat(Shell.on(home, "restore --verify --from " + backup).output())
                        .as(file.toString())
                        .satisfiesAnyOf(
                                said -> assertThat(said).isEqualTo(sound),
                                said -> assertThat(said).contains("is damaged or incomplete"));
            }
            Files.write(file, bytes);
        }
        for (String folder : List.of("snapshots", "output")) {
            List<Path> files = FileTrees.list(backup.resolve(folder));
            Path newest = files.get(files.size() - 1);
            assertThat(lastGoodWith(newest, flipped(Files.readAllBytes(newest), 0)))
                    .isBetween(1L, end - 1);
            Files.delete(newest);
            assertThat(Shell.succeed(home, "restore --verify --from " + backup)).isEqualTo(sound);
        }
    }

    @Test
    void theStateCanBeHadWithoutItsDamagedHistory() throws IOException {
        takeFourParts();
        Files.delete(backup.resolve(Names.of(parts.get(0))));
        Path copy = home.resolve("copy");

        assertThat(refusal(copy, "restore --from " + backup))
                .contains("With --without-history it can be restored up to record " + end);
        assertThat(FileTrees.filesUnder(copy)).isEmpty();
        String hash = hashAt(end);
        Shell.succeed(copy, "restore --without-history --from " + backup);
        startRestored(copy);

        assertThat(hashAt(end)).isEqualTo(hash);
        deposit(1);
    }

    /** Otherwise the restored venue would store other records under the same numbers, beside them. */
    @Test
    void aPartThatWasStoredJustBeforeACrashCounts() throws IOException {
        takeFourParts();
        byte[] manifest = Files.readAllBytes(backup.resolve("manifest"));
        long deposited = deposit(1).get(0).sequence();
        succeed("backup --to " + backup);
        Files.write(backup.resolve("manifest"), manifest);

        cluster.config().nodes().forEach(node -> cluster.wipe(node.name()));
        String restored = succeed("restore --from " + backup);
        startAll();
        deposit(100);
        succeed("backup --to " + backup);

        assertThat(Long.valueOf(found("records 1 to (\\d+)", restored))).isGreaterThanOrEqualTo(deposited);
        assertThat(succeed("restore --verify --from " + backup)).contains("The venue's witnesses had that hash");
    }

    @Test
    void wrongPlacesAreRefusedWithTheirCause() throws IOException {
        takeFourParts();
        Path file = Files.createFile(home.resolve("file"));

        assertThat(refusal(home, "restore --from " + home.resolve("nothing"))).contains("holds no backup");
        assertThat(refusal(home, "restore --from s3:/bucket")).contains("neither a directory nor s3://");
        assertThat(refusal(cluster.directory(), "backup --to " + file)).contains("Not a directory");
        assertThat(refusal(cluster.directory(), "backup --continuous --every 0 --to " + backup))
                .contains("--every must be");
        Files.writeString(
                cluster.clusterFile(),
                Files.readString(cluster.clusterFile())
                        .replaceFirst("cluster_id = .*", "cluster_id = \"0000000000000001\""));
        assertThat(refusal(cluster.directory(), "backup --to " + backup))
                .contains("Give each cluster a place of its own");
        assertThat(refusal(cluster.directory(), "restore --from " + backup))
                .contains("is not that of the backup's cluster");
    }

    private void takeFourParts() throws IOException {
        create(layout());
        form();
        backup = home.resolve("backup");
        for (int part = 1; part <= 4; part++) {
            if (part == 3) {
                succeed("snapshot");
            }
            deposit(20);
            succeed("backup --to " + backup);
        }
        Place place = Place.named(backup.toString(), Map.of());
        parts = Names.parts(place);
        end = endOf(place);
    }

    /** From the middle on. A flipped offset can lead LZ4 to an equal run of bytes, and such a part is still sound. */
    private static byte[] flippedToEffect(byte[] part) {
        byte[] sound = unpacked(part);
        return IntStream.range(part.length / 2, part.length)
                .mapToObj(at -> flipped(part, at))
                .filter(damaged -> !Arrays.equals(unpacked(damaged), sound))
                .findFirst()
                .orElseThrow();
    }

    private static byte[] unpacked(byte[] part) {
        try (InputStream in = new LZ4FrameInputStream(new ByteArrayInputStream(part))) {
            return in.readAllBytes();
        } catch (IOException | RuntimeException damaged) {
            return new byte[0];
        }
    }

    /** @param damaged null to delete the file */
    private long lastGoodWith(Path file, byte[] damaged) throws IOException {
        byte[] sound = Files.readAllBytes(file);
        Files.delete(file);
        if (damaged != null) {
            Files.write(file, damaged);
        }
        String said = refusal(home, "restore --verify --from " + backup);
        assertThat(refusal(home.resolve("copy"), "restore --from " + backup))
                .isEqualTo(said)
                .contains("is damaged or incomplete");
        long good =
                said.contains("No record is good") ? 0 : Long.parseLong(found("The last good record is (\\d+)", said));
        if (good > 0) {
            assertThat(Shell.succeed(home, "restore --verify --from " + backup + " --sequence " + good))
                    .contains("with the hash " + hashAt(good));
        }
        Files.write(file, sound);
        return good;
    }

    private static byte[] flipped(byte[] bytes, int at) {
        byte[] copy = bytes.clone();
        copy[at] ^= 4;
        return copy;
    }
}
