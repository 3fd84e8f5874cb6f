package meridian.replica.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import meridian.platform.Clock;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;
import meridian.platform.node.LiveNode;
import meridian.protocol.Channel;
import meridian.replica.History;
import meridian.replica.peer.ArchivedFiles;
import meridian.replica.peer.PeerClient;
import meridian.replica.peer.PeerServer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** In the made-up output, record S has message S / K of response stream K for each K of {@code KEYS} that divides it. */
class OutputArchiveTest {
    private static final int[] KEYS = {1, 7, 1_000, 9_001};
    private static final int MESSAGE_BYTES = 40;
    private static final long MAX_MB = 2;

    private final Map<Integer, Snapshotter> snapshotters = new HashMap<>();
    private ClusterConfig cluster;
    private LiveNode gateway;
    private Network network;
    private ArchiveClient client;
    private long head;

    @BeforeEach
    void start(@TempDir Path directory) {
        cluster = new ClusterLayout(directory)
                .nodes(NodeRole.SNAPSHOTTER, 2)
                .nodes(NodeRole.GATEWAY, 1)
                .set(Setting.OUTPUT_ARCHIVE_MB, MAX_MB)
                .build();
        startSnapshotter(1, 0);
        startSnapshotter(2, 0);
        gateway = LiveNode.embedded(cluster, "gateway-1");
        network = gateway.newNetwork();
        client = new ArchiveClient(gateway, network);
    }

    @AfterEach
    void stop() {
        client.close();
        network.close();
        gateway.close();
        List.copyOf(snapshotters.keySet()).forEach(this::stopSnapshotter);
    }

    @Test
    void busyAndQuietStreamsReadBackFromAnyNumber() {
        produce(50_000);

        Random random = new Random(1);
        for (int key : KEYS) {
            expectMessages(key, 1, head / key);
            for (int i = 0; i < 20; i++) {
                long from = 1 + random.nextLong(head / key);
                expectMessages(key, from, Math.min(head / key, from + random.nextInt(3_000)));
            }
        }
    }

    @Test
    void outputIsServedOnlyOnceCertifiedAndAFencedCoresIsDiscarded() throws IOException {
        stopSnapshotter(2);
        produce(10_000);
        expectMessages(1, 1, 10_000);
        Snapshotter snapshotter = snapshotters.get(1);

        snapshotter.apply(20_000, 666);
        snapshotter.writer.cut(20_000);
        for (int attempt = 0; attempt < 100; attempt++) {
            assertThat(ask(1, 10_001, 10).next).isEqualTo(10_001);
        }
        snapshotter.writer.close();
        assertThat(files(1)).noneMatch(file -> file.toString().endsWith(Chunk.UNCERTIFIED_SUFFIX));

        snapshotter.loadCore(5_000);
        produce(10_000);
        expectMessages(1, 1, 20_000);
    }

    @Test
    void aRestartThatResumesWhereTheArchiveSaysLeavesNoGap() {
        stopSnapshotter(2);
        produce(20_500);
        awaitArchived(1, 15_000);
        stopSnapshotter(1);
        produce(10_000);

        startSnapshotter(1, Long.MAX_VALUE);
        produce(10_000);

        expectMessages(1, 1, head);
        expectMessages(1_000, 1, head / 1_000);
    }

    @Test
    void oneSnapshottersGapIsFilledByTheOtherAndIsNotGoneWhileThatIsAway() {
        produce(10_000);
        snapshotters.values().forEach(snapshotter -> snapshotter.writer.cut(head));
        awaitArchived(1, head);
        stopSnapshotter(1);
        produce(10_000);
        startSnapshotter(1, head);
        produce(10_000);
        expectMessages(7, 1, head / 7);

        stopSnapshotter(2);
        expectMessages(1, 25_000, head);
        Reading inTheGap = ask(1, 15_000, 10);
        assertThat(List.of(inTheGap.next, inTheGap.oldest)).containsExactly(15_000L, 0L);
    }

    /** The two end their chunks in different places, and the copies overlap the gap at both ends. */
    @Test
    void aGapIsCopiedFromTheOtherSnapshotterWhichIsThenNoLongerNeeded() {
        produce(9_000);
        snapshotters.get(1).writer.cut(head);
        produce(500);
        snapshotters.get(1).writer.cut(head);
        awaitArchived(1, head);
        stopSnapshotter(1);
        produce(10_000);
        startSnapshotter(1, head);
        for (int shortChunks = 0; shortChunks < 5; shortChunks++) {
            produce(100);
            snapshotters.get(1).writer.cut(head);
        }
        produce(10_000);
        awaitArchived(1, 25_000);
        awaitArchived(2, 25_000);
        assertThat(snapshotters.get(1).gauge("archived_after")).isEqualTo(19_500);

        refillFirstUntil(() -> snapshotters.get(1).gauge("archived_after") == 0);
        stopSnapshotter(2);

        for (long from = 1; from < head; from += 97) {
            expectMessages(1, from, Math.min(head, from + 200));
        }
        expectMessages(1_000, 1, head / 1_000);
    }

    @Test
    void aDamagedChunkIsNotCopiedAndOlderOnesStillAre() throws IOException {
        stopSnapshotter(1);
        produce(20_000);
        snapshotters.get(2).writer.cut(head);
        awaitArchived(2, head);
        Path damaged = files(2).get(2);
        byte[] bytes = Files.readAllBytes(damaged);
        bytes[bytes.length / 2] ^= 0x10;
        Files.write(damaged, bytes);
        startSnapshotter(1, head);

        int sound = files(2).size() - 1;
        refillFirstUntil(() -> snapshotters.get(1).gauge("archive_chunks_copied") == sound);

        assertThat(files(1)).extracting(Path::getFileName).doesNotContain(damaged.getFileName());
        assertThat(snapshotters.get(1).node.admin().status().toString()).contains("archive_damaged");
    }

    private void refillFirstUntil(BooleanSupplier done) {
        Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
        Snapshotter second = snapshotters.get(2);
        Optional<ArchivedFiles> files = Optional.of(second.archive.files());
        network.listen(
                second.node.config().peerAddress(),
                Wire.PEER,
                new PeerServer(null, null, () -> files, second.node.background(), tasks::add));
        ArchiveRefill refill = snapshotters
                .get(1)
                .archive
                .newRefill(new PeerClient(network, Clock.SYSTEM), tasks::add, stamp -> false);
        await(() -> {
            refill.poll(System.nanoTime(), head);
            for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
                task.run();
            }
            return done.getAsBoolean();
        });
    }

    @Test
    void aCutOffSnapshotterIsPassedOver() {
        produce(10_000);
        for (int cutOff = 1; cutOff <= 2; cutOff++) {
            expectMessages(1, 1, head);
            snapshotters.get(cutOff).node.isolate(true);
            expectMessages(1, 1, head);
            snapshotters.get(cutOff).node.isolate(false);
        }
    }

    @Test
    void outputThatIsPastItsPeriodIsDroppedAndThenClearlyGone() throws IOException {
        snapshotters.values().forEach(snapshotter -> snapshotter.archive.keepFrom(1));
        produce(400_000);
        expectMessages(1, head, head);
        snapshotters.values().forEach(snapshotter -> snapshotter.writer.cut(head));
        awaitArchived(1, head);
        awaitArchived(2, head);

        await(() -> snapshotters.values().stream().allMatch(each -> each.gauge("archive_bytes") <= MAX_MB << 20));
        long oldest = awaitGone(1, 1);

        assertThat(oldest).isGreaterThan(1);
        assertThat(awaitGone(1, oldest - 1)).isEqualTo(oldest);
        expectMessages(1, oldest, head);
        assertThat(awaitGone(5, 1)).as("a stream with nothing left").isEqualTo(head / 5 + 1);
        assertThat(files(1).stream().mapToLong(file -> file.toFile().length()).sum())
                .isBetween(1L << 20, (MAX_MB + 1) << 20);
    }

    @Test
    void damageIsReportedAndNeverServed() throws IOException {
        produce(30_000);
        awaitArchived(1, 25_000);
        awaitArchived(2, 25_000);
        Random random = new Random(2);
        for (int i = 0; i < 8; i++) {
            Path file = files(1 + i % 2).get(i);
            byte[] bytes = Files.readAllBytes(file);
            bytes[i < 4 ? bytes.length - 1 - 5 * i : random.nextInt(bytes.length / 2)] ^= 0x10;
            Files.write(file, bytes);
        }

        expectMessages(1, 1, head);

        for (Snapshotter snapshotter : snapshotters.values()) {
            assertThat(snapshotter.node.admin().status().toString()).contains("archive_damaged");
        }
    }

    @Test
    void aCrowdOfReadersIsServedAndThoseWhoHaveLeftAreSkipped() {
        produce(20_000);
        expectMessages(1, 1, head);
        List<Reading> crowd = new ArrayList<>();
        for (int i = 0; i < 300; i++) {
            Reading reading = new Reading(1 + 37 * i);
            reading.wanted = i % 3 != 0;
            crowd.add(reading);
            client.read(Channel.RESPONSE, 1, reading.next, i % 10 == 1 ? 500 : 3, head, head + 1, reading);
        }

        await(() -> crowd.stream().allMatch(reading -> reading.ended));

        for (int i = 0; i < crowd.size(); i++) {
            assertThat(crowd.get(i).next - (1 + 37 * i)).isEqualTo(i % 3 == 0 ? 0 : i % 10 == 1 ? 500 : 3);
        }
    }

    private void produce(long records) {
        head += records;
        snapshotters.values().forEach(snapshotter -> snapshotter.apply(head, 0));
    }

    private void expectMessages(int key, long from, long through) {
        long[] next = {from};
        await(() -> {
            Reading reading = ask(key, next[0], (int) Math.min(2_000, through - next[0] + 1));
            assertThat(reading.oldest)
                    .as("%d of stream %d is not gone", next[0], key)
                    .isZero();
            next[0] = reading.next;
            return next[0] > through;
        });
        assertThat(next[0]).isEqualTo(through + 1);
    }

    private long awaitGone(int key, long from) {
        await(() -> ask(key, from, 1).oldest != 0);
        return ask(key, from, 1).oldest;
    }

    private void awaitArchived(int number, long sequence) {
        await(() -> snapshotters.get(number).archive.resumeAfter() != Long.MAX_VALUE
                && snapshotters.get(number).archive.resumeAfter() >= sequence);
    }

    private Reading ask(int key, long from, int limit) {
        Reading reading = new Reading(from);
        client.read(Channel.RESPONSE, key, from, limit, Math.max(head, from * key), head / key + 1, reading);
        await(() -> reading.ended);
        return reading;
    }

    private void await(BooleanSupplier condition) {
        long start = System.nanoTime();
        while (!condition.getAsBoolean()) {
            assertThat(System.nanoTime() - start).isLessThan(TimeUnit.SECONDS.toNanos(60));
            snapshotters.values().forEach(snapshotter -> snapshotter.writer.advance(snapshotter.applied, head));
            client.poll(System.nanoTime());
            network.poll(TimeUnit.MILLISECONDS.toNanos(1));
        }
    }

    private List<Path> files(int number) throws IOException {
        try (Stream<Path> files =
                Files.list(snapshotters.get(number).node.config().directory().resolve("output"))) {
            return files.sorted().toList();
        }
    }

    /** {@code Long.MAX_VALUE} starts the core somewhat before where the archive asks it to. */
    private void startSnapshotter(int number, long coreSequence) {
        Snapshotter snapshotter = new Snapshotter(LiveNode.embedded(cluster, "snapshotter-" + number));
        snapshotter.loadCore(coreSequence == Long.MAX_VALUE ? snapshotter.archive.resumeAfter() - 1_234 : coreSequence);
        snapshotters.put(number, snapshotter);
    }

    private void stopSnapshotter(int number) {
        Snapshotter snapshotter = snapshotters.remove(number);
        snapshotter.writer.close();
        snapshotter.node.close();
    }

    private static long contentOf(int key, long number) {
        return (number * 31 + key) * 0x9E37_79B9_7F4A_7C15L;
    }

    private final class Snapshotter {
        final LiveNode node;
        final OutputArchive archive;
        ArchiveWriter writer;
        long applied;

        Snapshotter(LiveNode node) {
            this.node = node;
            this.archive = OutputArchive.start(node, () -> true);
        }

        long gauge(String name) {
            return (Long) node.admin().status().get(name);
        }

        void loadCore(long sequence) {
            applied = sequence;
            writer = archive.writerAfter(sequence, SimulatedArchives.lastRecordAt(() -> 0));
        }

        void apply(long throughSequence, long error) {
            UnsafeBuffer message = new UnsafeBuffer(new byte[MESSAGE_BYTES]);
            while (applied < throughSequence) {
                message.putLong(8, ++applied);
                for (int key : KEYS) {
                    if (applied % key == 0) {
                        message.putLong(16, contentOf(key, applied / key) + error);
                        writer.onOutput(Channel.RESPONSE, key, applied / key, message, 0, MESSAGE_BYTES);
                    }
                }
                if (applied % 10 == 0) {
                    writer.onOutput(Channel.FEED, 7, applied / 10, message, 0, 16);
                    writer.advance(applied, Math.min(applied, head));
                }
            }
        }
    }

    private static final class Reading implements History.Reader {
        long next;
        long oldest;
        boolean ended;
        boolean wanted = true;

        Reading(long from) {
            next = from;
        }

        @Override
        public void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
            assertThat(number).isEqualTo(next++);
            assertThat(length).isEqualTo(MESSAGE_BYTES);
            assertThat(message.getLong(offset + 16)).isEqualTo(contentOf(key, number));
        }

        @Override
        public boolean isWanted() {
            return wanted;
        }

        @Override
        public void onEnd() {
            ended = true;
        }

        @Override
        public void onGone(long oldestRetained) {
            oldest = oldestRetained;
            ended = true;
        }
    }
}
