package meridian.stream.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import meridian.stream.History;
import meridian.stream.StreamCluster;
import meridian.stream.block.Block;
import meridian.stream.log.BlockRing;
import meridian.stream.log.SegmentReader;
import meridian.stream.log.StreamLog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a relay keeps across a start, when nobody else may have its records, and what it leaves alone. */
class RelayRestartTest {
    private static final String RELAY = "relay-1";
    private static final List<String> SEQUENCERS = List.of("sequencer-1", "sequencer-2", "sequencer-3");

    @TempDir
    Path directory;

    /** The segment's header, and the first block's length, digest and records. */
    @ParameterizedTest
    @ValueSource(ints = {5, 25, 34, 1_000})
    void soundBlocksBehindABadBitStayInTheStream(int position) throws IOException {
        try (StreamCluster cluster = new StreamCluster(directory, 3, 1)) {
            Path home = storeAndStopAll(cluster);
            flipBit(home, position);

            cluster.start(RELAY);

            assertThat(cluster.number(RELAY, "sequence")).isEqualTo(1_000);
            assertThat(replay(StreamLog.directoryIn(home), 101)).isEqualTo(1_000);
            SEQUENCERS.forEach(cluster::start);
            cluster.commit(100);
            cluster.seek(1);
            cluster.awaitReplica();
        }
    }

    @Test
    void blocksThatNothingProvesAreKeptAside() throws IOException {
        try (StreamCluster cluster = new StreamCluster(directory, 3, 1)) {
            Path home = storeAndStopAll(cluster);
            flipBit(home, 1_000);
            Files.deleteIfExists(home.resolve("stream-end"));

            cluster.start(RELAY);

            assertThat(cluster.number(RELAY, "sequence")).isZero();
            assertThat(cluster.events(RELAY)).contains("stream_salvaged");
            assertThat(replay(home.resolve("stream-damaged"), 101)).isEqualTo(1_000);
        }
    }

    @Test
    void blocksThatAKilledRelayHadOnlyInMemoryAreWrittenByTheNext() throws IOException {
        try (StreamCluster cluster = new StreamCluster(directory, 3, 1)) {
            Path home = storeAndStopAll(cluster);
            Block last = new Block();
            try (SegmentReader files = new SegmentReader(StreamLog.directoryIn(home))) {
                assertThat(files.read(1_000, last)).isEqualTo(SegmentReader.Result.FOUND);
            }
            LiveFile killed = published(home);
            killed.ring().add(History.block(1_001, last.digest(), 0, 0));
            Path left = leaveAsIfKilled(killed, home);
            Path neighbour = directory.resolve("neighbour");
            published(neighbour).withdraw(neighbour);

            cluster.start(RELAY);

            assertThat(replay(StreamLog.directoryIn(home), 1)).isEqualTo(1_100);
            assertThat(left).doesNotExist();
        }
    }

    @Test
    void aRelayThatIsStoppedKeepsItsMemoryIfItCouldNotWrite() throws IOException {
        try (StreamCluster cluster = new StreamCluster(directory, 3, 1)) {
            Path home = cluster.config(RELAY).directory();
            Path memory = LiveFile.publishedBy(home);
            Files.createDirectory(home.resolve("stream-end"));
            cluster.commit(1_000);
            cluster.await(
                    "a write fails", () -> cluster.node(RELAY).haltReason().isDone());

            cluster.stop(RELAY);

            assertThat(memory).exists();
            assertThat(LiveFile.publishedBy(home)).isEqualTo(memory);
            LiveFileLock.deleteWith(memory);
        }
    }

    /** Two containers can share their memory and the path of their relays' directories. */
    @Test
    void theMemoryOfALivingRelayIsLeftAlone() throws IOException {
        LiveFile living = published(directory);

        published(directory).withdraw(directory);

        assertThat(living.path()).exists();
        living.withdraw(directory);
    }

    @Test
    void thatOfADeadOneGoesOnceItsDirectoryHas() throws IOException {
        Path home = directory.resolve("dead");
        LiveFile killed = published(home);
        Path left = leaveAsIfKilled(killed, home);
        Files.delete(home.resolve("live.path"));

        published(directory).withdraw(directory);

        assertThat(left).doesNotExist();
    }

    @Test
    void butNotWhileItsVolumeIsUnmounted() throws IOException {
        Path home = directory.resolve("dead");
        LiveFile killed = published(home);
        String owner = Files.readString(LiveFileLock.of(killed.path()));
        Path left = leaveAsIfKilled(killed, home);
        Files.writeString(LiveFileLock.of(left), owner.replace("\0", "\0another device than "));
        Files.delete(home.resolve("live.path"));
        Files.delete(home);

        published(directory).withdraw(directory);

        assertThat(left).exists();
        LiveFileLock.deleteWith(left);
    }

    private static LiveFile published(Path home) throws IOException {
        LiveFile live = LiveFile.create(home, BlockRing.bytesFor(0));
        live.publish(home);
        return live;
    }

    /** Returns the file, which is now that of another process, and is not locked. */
    private static Path leaveAsIfKilled(LiveFile live, Path home) throws IOException {
        Path left =
                live.path().resolveSibling(live.path().getFileName().toString().replaceFirst("\\d+", "0"));
        Files.move(live.path(), left);
        live.withdraw(home);
        Files.writeString(home.resolve("live.path"), left.toString());
        Files.writeString(Path.of(left + ".lock"), home.toAbsolutePath().toString());
        return left;
    }

    private static Path storeAndStopAll(StreamCluster cluster) {
        cluster.commit(1_000);
        cluster.awaitRelay(RELAY);
        cluster.stop(RELAY);
        SEQUENCERS.forEach(cluster::stop);
        return cluster.config(RELAY).directory();
    }

    private static void flipBit(Path home, int position) throws IOException {
        Path segment = StreamLog.directoryIn(home).resolve("0000000000000000001.stream");
        byte[] bytes = Files.readAllBytes(segment);
        bytes[position] ^= 1;
        Files.write(segment, bytes);
    }

    private static long replay(Path files, long from) {
        return SegmentReader.replay(files, from, Long.MAX_VALUE, new History.Checker(from));
    }
}
