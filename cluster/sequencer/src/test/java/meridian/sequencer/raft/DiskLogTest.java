package meridian.sequencer.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import meridian.sequencer.rejoin.Position;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.SizeInBytes;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(180)
class DiskLogTest {
    private static final int SEGMENT_BYTES = 600_000;

    @TempDir
    Path directory;

    private final Semaphore writes = new Semaphore(Integer.MAX_VALUE);
    private final List<LogEntryProto> configurationsAtOpening = new ArrayList<>();
    private volatile Position lastSynced = Position.NONE;
    private volatile Throwable failure;
    private RaftStorage storage;
    private DiskLog log;

    @BeforeEach
    void format() throws IOException {
        storage = RaftStorage.newBuilder()
                .setDirectory(directory.resolve("raft").toFile())
                .setOption(RaftStorage.StartupOption.FORMAT)
                .setStorageFreeSpaceMin(SizeInBytes.ZERO)
                .build();
        storage.initialize();
        open();
    }

    @AfterEach
    void close() throws IOException {
        writes.drainPermits();
        writes.release(Integer.MAX_VALUE);
        log.close();
        storage.close();
    }

    /** The model is a list. Appends are not awaited, so they and the cuts meet the log's thread at every point of a round. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void itHoldsWhatAListWouldThroughCutsCompactionsAndRestarts(int seed) throws IOException {
        Random random = new Random(seed);
        List<LogEntryProto> model = new ArrayList<>();
        long term = 1;
        int committed = -1;
        for (int step = 0; step < 400; step++) {
            int from = model.size();
            if (random.nextInt(8) == 0) {
                from = Math.max(committed + 1, from - random.nextInt(random.nextBoolean() ? 4 : 60));
                model.subList(from, model.size()).clear();
                term++;
            }
            for (int more = 1 + random.nextInt(5); more > 0; more--) {
                model.add(random.nextInt(30) == 0 ? members(term, model.size()) : input(term, model.size(), random));
            }
            int copies = random.nextInt(4) == 0 ? Math.min(3, from - committed - 1) : 0;
            CompletableFuture<Long> synced = log.append(List.copyOf(model.subList(from - copies, model.size())))
                    .get(0);
            if (step % 25 == 24) {
                synced.join();
                assertThat(lastSynced).isEqualTo(new Position(term, model.size() - 1));
                committed = Math.max(committed, model.size() - 1 - random.nextInt(80));
                log.updateCommitIndex(committed, term, false);
                log.purge(committed - 100L).join();
                assertThat(log.getStartIndex()).isLessThanOrEqualTo(Math.max(0, committed - 99));
                assertHolds(model);
            }
            if (step % 130 == 129) {
                log.close();
                open();
                assertHolds(model);
                assertThat(configurationsAtOpening)
                        .isEqualTo(model.subList((int) log.getStartIndex(), model.size()).stream()
                                .filter(LogEntryProto::hasConfigurationEntry)
                                .toList());
            }
        }
        assertThat(log.getStartIndex()).isPositive();
        assertThat(failure).isNull();
    }

    private void assertHolds(List<LogEntryProto> model) throws IOException {
        assertThat(log.getFlushIndex()).isEqualTo(model.size() - 1);
        assertThat(log.entry(log.getStartIndex() - 1)).isNull();
        assertThat(log.entry(model.size())).isNull();
        for (LogEntryProto entry : model.subList((int) log.getStartIndex(), model.size())) {
            assertThat(entry.equals(log.entry(entry.getIndex()))).isTrue();
            assertThat(log.termAt(entry.getIndex())).isEqualTo(entry.getTerm());
        }
        long next = log.getStartIndex();
        for (SegmentName name : segments()) {
            SegmentScan scan = SegmentScan.of(ByteBuffer.wrap(Files.readAllBytes(name.path())));
            assertThat(scan.damaged()).isFalse();
            assertThat(name.firstIndex()).isEqualTo(next);
            next += scan.entries();
        }
        assertThat(next).isEqualTo(model.size());
    }

    @Test
    void anEntryThatIsReplacedWhileItIsWrittenNeverCountsAsOnDisk() {
        Random random = new Random(1);
        log.appendEntry(input(1, 0, random)).join();
        writes.drainPermits();
        CompletableFuture<Long> replaced = log.appendEntry(input(1, 1, random));
        awaitHeldUp();

        CompletableFuture<Long> replacement = log.appendEntry(input(2, 1, random));
        writes.release();
        while (writes.availablePermits() > 0) {
            LockSupport.parkNanos(100_000);
        }
        awaitHeldUp();

        assertThat(replaced).isCompletedExceptionally();
        assertThat(replacement).isNotDone();
        assertThat(log.getFlushIndex()).isZero();
        writes.release();
        assertThat(replacement.join()).isOne();
        assertThat(lastSynced).isEqualTo(new Position(2, 1));
    }

    @Test
    void aCopyIsAnsweredOnlyOnceTheOriginalIsOnDisk() {
        LogEntryProto entry = input(1, 0, new Random(1));
        writes.drainPermits();
        CompletableFuture<Long> original = log.appendEntry(entry);

        CompletableFuture<Long> copy = log.appendEntry(entry);

        awaitHeldUp();
        assertThat(copy).isNotDone();
        writes.release();
        assertThat(copy.join()).isZero();
        assertThat(original).isCompleted();
    }

    @Test
    void aCommittedEntryIsNotTakenBack() {
        log.appendEntry(members(1, 0)).join();
        log.updateCommitIndex(0, 1, false);

        assertThatThrownBy(() -> log.appendEntry(members(2, 0))).hasMessageContaining("is committed");
        assertThat(log.termAt(0)).isOne();
    }

    @Test
    void aNewTermGoesOnInTheSameSegment() throws IOException {
        log.append(List.of(members(1, 0), members(2, 1), members(5, 2))).get(0).join();

        assertThat(segments()).hasSize(1);
    }

    @Test
    void damageAfterTheOpeningIsFoundWhenTheEntryIsRead() throws IOException {
        log.appendEntry(input(1, 0, new Random(1))).join();
        log.close();
        open();
        Path path = segments().get(0).path();
        byte[] bytes = Files.readAllBytes(path);
        bytes[bytes.length - 10] ^= 1;
        Files.write(path, bytes);

        assertThatThrownBy(() -> log.entry(0)).isInstanceOf(UncheckedIOException.class);
    }

    @Test
    void aFailedWriteIsReportedAndFinal() throws IOException {
        Path obstacle = Files.createDirectory(SegmentName.whileOpen(current(), 0));
        assertThatThrownBy(log.appendEntry(members(1, 0))::join).hasCauseInstanceOf(IOException.class);
        Files.delete(obstacle);

        assertThat(failure).isInstanceOf(IOException.class);
        assertThat(log.appendEntry(members(1, 1))).isCompletedExceptionally();
        assertThat(log.getFlushIndex()).isEqualTo(-1);
    }

    private void awaitHeldUp() {
        while (!writes.hasQueuedThreads()) {
            LockSupport.parkNanos(100_000);
        }
    }

    private void open() throws IOException {
        RaftProperties properties = new RaftProperties();
        RaftServerConfigKeys.Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(SEGMENT_BYTES));
        RaftServerConfigKeys.Log.setPurgeGap(properties, 1);
        Hooks hooks = new Hooks(Position.NONE, () -> {}, () -> {}, cause -> failure = cause).keptBy(new LogKeeper() {
            private int segments;

            @Override
            public void beforeWriting() {
                writes.acquireUninterruptibly();
            }

            @Override
            public void onSynced(Position last) {
                lastSynced = last;
            }

            @Override
            public Optional<SegmentFile> placeBlank(Path path) throws IOException {
                return ++segments % 2 == 0 ? Optional.of(SegmentFile.blank(path, SEGMENT_BYTES)) : Optional.empty();
            }
        });
        RaftGroupMemberId member = RaftGroupMemberId.valueOf(Protos.peerId(1), RaftGroupId.randomId());
        log = new DiskLog(member, storage, properties, hooks, () -> {});
        configurationsAtOpening.clear();
        log.open(-1, configurationsAtOpening::add);
    }

    private Path current() {
        return storage.getStorageDir().getCurrentDir().toPath();
    }

    private List<SegmentName> segments() throws IOException {
        return SegmentName.listIn(current());
    }

    /** From a few bytes to more than a segment. */
    private static LogEntryProto input(long term, long index, Random random) {
        byte[] bytes = new byte[20 + random.nextInt(random.nextInt(60) == 0 ? 1 << 20 : 1 << random.nextInt(18))];
        random.nextBytes(bytes);
        return LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder().setLogData(ByteString.copyFrom(bytes)))
                .build();
    }

    private static LogEntryProto members(long term, long index) {
        return LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setConfigurationEntry(RaftConfigurationProto.getDefaultInstance())
                .build();
    }
}
