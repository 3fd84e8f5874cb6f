package meridian.replica.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import meridian.core.Core;
import meridian.protocol.OutputHandler;
import meridian.replica.lineage.Stamp;
import meridian.stream.block.Timelines;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotStoreTest {
    private static final OutputHandler UNHEARD = (channel, key, number, message, offset, length) -> {};

    @TempDir
    Path home;

    @Test
    void exactlyTheSnapshotsBeyondTheirTimelinesEndAreMovedAside() throws IOException {
        SnapshotStore store = new SnapshotStore(home.resolve("snapshots"));
        for (long sequence : new long[] {800, 900, 901}) {
            store.publish(store.writeDraft(new Core(UNHEARD).freeze(), new Stamp(sequence, 0, 7)), sequence);
        }

        store.moveForeignOnes(Timelines.NONE.then(7, 1, 0).then(8, 901, 0), home.resolve("aside"));

        assertThat(store.list()).containsExactlyInAnyOrder(800, 900);
        assertThat(home.resolve("aside").resolve(store.file(901).getFileName())).exists();
    }

    @Test
    void aSnapshotWrittenOverARetiredOneOfAnySizeHasOnlyItsOwnBytes() throws IOException {
        SnapshotStore store = new SnapshotStore(home.resolve("snapshots"));
        Core core = new Core(UNHEARD);
        store.publish(store.writeDraft(core.freeze(), Stamp.EMPTY), 1);
        byte[] expected = Files.readAllBytes(store.file(1));

        for (int staleBytes : new int[] {3, expected.length, expected.length + 3_000_000}) {
            Object retired = identityOf(Files.write(store.file(1), new byte[staleBytes]));
            store.retire(1);
            assertThat(store.list()).isEmpty();
            assertThat(home.resolve("snapshots-spare")).isNotEmptyDirectory();

            store.publish(store.writeDraft(core.freeze(), Stamp.EMPTY), 1);

            assertThat(identityOf(store.file(1))).isEqualTo(retired);
            assertThat(store.file(1)).hasBinaryContent(expected);
            assertThat(SnapshotStore.read(store.file(1), UNHEARD).chain()).isEqualTo(core.chain());
        }
    }

    private static Object identityOf(Path file) throws IOException {
        return Files.readAttributes(file, BasicFileAttributes.class).fileKey();
    }
}
