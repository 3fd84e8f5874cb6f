package meridian.sequencer.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.config.ClusterLayout;
import meridian.platform.node.LiveNode;
import meridian.sequencer.raft.engine.Entries;
import meridian.sequencer.raft.engine.LogStore.SavedVote;
import meridian.sequencer.raft.wire.EncodedEntries;
import meridian.sequencer.raft.wire.LogEntry;
import meridian.sequencer.rejoin.BootMemory;
import meridian.sequencer.rejoin.Membership;
import meridian.sequencer.rejoin.Position;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(180)
class DiskLogTest {
    private static final long LAST_TERM = 1_000;

    @TempDir
    Path directory;

    private final Queue<Runnable> heldRounds = new ArrayDeque<>();
    private final LogThread thread = new LogThread(0, (failed, error) -> this.failure = error);
    private Executor writer = thread;
    private LiveNode node;
    private FileStorage storage;
    private DiskLog log;
    private Position checkpoint = Position.NONE;
    private volatile Throwable failure;

    @BeforeEach
    void format() throws IOException {
        ClusterConfig cluster = new ClusterLayout(directory)
                .nodes(NodeRole.SEQUENCER, 1)
                .set(Setting.SEGMENT_MB, 1)
                .build();
        node = LiveNode.embedded(cluster, "sequencer-1");
        EmptyLog.write(node.config().directory(), cluster, LAST_TERM);
        storage = new FileStorage(node, thread);
        open();
    }

    @AfterEach
    void close() throws IOException {
        storage.stall(0);
        log.close();
        storage.close();
        thread.close();
        node.close();
    }

    /** The model is a list. Appends are not awaited, so they and the cuts meet the log's thread at every point of a round. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void itHoldsWhatAListWouldThroughCutsCompactionsAndRestarts(int seed) throws IOException {
        Random random = new Random(seed);
        List<LogEntryProto> model = new ArrayList<>();
        long term = 1;
        int committed = -1;
        long segmentBytes = node.cluster().bytes(Setting.SEGMENT_MB) / 2;
        long largerThanASegment = 0;
        for (int step = 0; step < 400; step++) {
            int from = model.size();
            if (random.nextInt(8) == 0) {
                from = Math.max(committed + 1, from - random.nextInt(random.nextBoolean() ? 4 : 60));
                model.subList(from, model.size()).clear();
                log.cutFrom(from, step);
                term++;
            }
            for (int more = 1 + random.nextInt(5); more > 0; more--) {
                model.add(random.nextInt(30) == 0 ? members(term, model.size()) : input(term, model.size(), random));
            }
            List<LogEntryProto> added = model.subList(from, model.size());
            largerThanASegment += added.stream()
                    .filter(entry -> entry.getSerializedSize() > segmentBytes)
                    .count();
            append(added);
            if (step % 25 == 24) {
                await(() -> log.syncedIndex() == model.size() - 1);
                committed = Math.max(committed, model.size() - 1 - random.nextInt(80));
                if (committed >= 0) {
                    checkpoint = new Position(model.get(committed).getTerm(), committed);
                    log.compact(checkpoint, committed - 100L).run();
                }
                assertThat(log.firstIndex()).isLessThanOrEqualTo(Math.max(0, committed - 99));
                assertHolds(model);
            }
            if (step % 130 == 129) {
                reopen();
                assertHolds(model);
            }
        }
        assertThat(log.firstIndex()).isPositive();
        assertThat(largerThanASegment).isGreaterThan(3);
        assertThat(failure).isNull();
    }

    private void assertHolds(List<LogEntryProto> model) throws IOException {
        assertThat(log.syncedIndex()).isEqualTo(model.size() - 1);
        assertThat(log.newReader().entry(log.firstIndex() - 1)).isNull();
        assertThat(log.newReader().entry(model.size())).isNull();
        for (long index = log.firstIndex(); index < model.size(); ) {
            Entries read = log.read(index, model.size(), 200_000);
            for (int i = 0; i < read.count(); i++, index++) {
                EncodedEntries encoded = (EncodedEntries) read;
                byte[] bytes = new byte[encoded.length(i)];
                encoded.buffer().getBytes(encoded.offset(i), bytes);
                LogEntryProto expected = model.get((int) index);
                assertThat(ByteBuffer.wrap(bytes).equals(ByteBuffer.wrap(expected.toByteArray())))
                        .isTrue();
                assertThat(List.of(log.termAt(index), read.term(i))).containsOnly(expected.getTerm());
                assertThat(log.namesMembers(index)).isEqualTo(expected.hasConfigurationEntry());
            }
        }
        model.subList((int) log.firstIndex(), model.size()).stream()
                .filter(LogEntryProto::hasConfigurationEntry)
                .reduce((earlier, later) -> later)
                .ifPresent(newest -> assertThat(log.members()).isEqualTo(membersAt(newest.getIndex())));
        long next = log.firstIndex();
        for (SegmentName name : segments()) {
            SegmentScan scan = SegmentScan.of(ByteBuffer.wrap(Files.readAllBytes(name.path())));
            assertThat(scan.damaged()).isFalse();
            assertThat(name.firstIndex()).isEqualTo(next);
            next += scan.entries();
        }
        assertThat(next).isEqualTo(model.size());
    }

    @Test
    void anEntryThatIsReplacedWhileItIsWrittenNeverCountsAsOnDisk() throws Exception {
        Random random = new Random(1);
        append(List.of(input(1, 0, random)));
        writer = heldRounds::add;
        reopen();
        storage.stall(Long.MAX_VALUE / 2);
        append(List.of(input(1, 1, random)));
        Thread round = new Thread(heldRounds.remove());
        round.start();
        await(() -> round.getState() == Thread.State.TIMED_WAITING);

        log.cutFrom(1, 1);
        append(List.of(input(2, 1, random)));
        storage.stall(0);
        round.join();

        assertThat(log.syncedIndex()).isZero();
        heldRounds.remove().run();
        assertThat(log.syncedIndex()).isOne();
        reopen();
        assertThat(log.last()).isEqualTo(new Position(2, 1));
    }

    @Test
    void aVotePassesEntriesButNoEntryPassesTheVoteOfItsTerm() throws IOException {
        writer = heldRounds::add;
        reopen();
        append(List.of(members(LAST_TERM, 0), members(LAST_TERM + 1, 1)));
        heldRounds.remove().run();
        assertThat(log.syncedIndex()).isZero();

        log.saveVote(LAST_TERM + 1, 3);
        assertThat(new RaftFiles(node).vote().read()).isEqualTo(new SavedVote(LAST_TERM + 1, 3));
        heldRounds.remove().run();
        assertThat(log.syncedIndex()).isOne();
    }

    @Test
    void aVoteThatIsOlderThanTheLogCountsAsOneOfItsLastTerm() throws IOException {
        append(List.of(members(7, 0)));
        new RaftFiles(node).vote().save(new SavedVote(2, 3));
        reopen();

        assertThat(log.savedVote().term()).isEqualTo(7);
    }

    @Test
    void aVoteIsNotWrittenOverABackupsLinkToTheLast() throws IOException {
        VoteFile file = new RaftFiles(node).vote();
        VoteFile backup = new VoteFile(Files.createLink(directory.resolve("backup"), file.path()));

        log.saveVote(LAST_TERM + 1, 3);

        assertThat(List.of(backup.read().term(), file.read().term())).containsExactly(LAST_TERM, LAST_TERM + 1);
    }

    @Test
    void aNewTermGoesOnInTheSameSegment() throws IOException {
        append(List.of(members(1, 0), members(2, 1), members(5, 2)));
        await(() -> log.syncedIndex() == 2);

        assertThat(segments()).hasSize(1);
    }

    @Test
    void damageAfterTheOpeningIsFoundWhenTheEntryIsRead() throws IOException {
        append(List.of(input(1, 0, new Random(1))));
        reopen();
        Path path = segments().get(0).path();
        byte[] bytes = Files.readAllBytes(path);
        bytes[bytes.length - 10] ^= 1;
        Files.write(path, bytes);

        assertThatThrownBy(() -> log.newReader().entry(0)).isInstanceOf(UncheckedIOException.class);
    }

    @Test
    void aFailedWriteIsReportedAndFinal() throws IOException {
        writer = Runnable::run;
        reopen();
        Path obstacle = Files.createDirectory(SegmentName.whileOpen(new RaftFiles(node).logDirectory(), 0));
        append(List.of(members(1, 0)));
        Files.delete(obstacle);
        append(List.of(members(1, 1)));

        assertThat(failure).isInstanceOf(IOException.class);
        assertThat(log.syncedIndex()).isEqualTo(-1);
    }

    @Test
    void aVoteThatCannotBeSavedIsReportedAndNoEntryOfItsTermIsWritten() throws IOException {
        writer = Runnable::run;
        reopen();
        Path vote = new RaftFiles(node).vote().path();
        Files.delete(vote);
        Files.createFile(Files.createDirectory(vote).resolve("obstacle"));

        log.saveVote(LAST_TERM + 1, 3);

        assertThat(failure).isInstanceOf(IOException.class);
        append(List.of(members(LAST_TERM + 1, 0)));
        assertThat(log.syncedIndex()).isEqualTo(-1);
    }

    @Test
    void aSecondProcessLeavesTheLogAlone() throws IOException {
        append(List.of(members(1, 0)));

        try (FileStorage second = new FileStorage(node, thread)) {
            assertThatThrownBy(() -> second.open(Position.NONE)).hasMessageContaining("another process");
        }
        reopen();
        assertThat(log.last()).isEqualTo(new Position(1, 0));
    }

    private void append(List<LogEntryProto> entries) {
        EncodedEntries encoded = RatisEntries.encode(entries);
        for (int i = 0; i < encoded.count(); i++) {
            log.append(encoded, i);
        }
        log.flush();
    }

    private void reopen() throws IOException {
        log.close();
        open();
    }

    private void open() throws IOException {
        Executor atOnce = Runnable::run;
        var helpers = new DiskLog.Helpers(writer, new SlowLane(atOnce), atOnce, () -> {}, cause -> failure = cause);
        RaftStorage.Opened opened = storage.open(checkpoint);
        assertThat(opened.damaged()).isFalse();
        log = new DiskLog(opened, checkpoint, Membership.UNKNOWN, BootMemory.none(), helpers);
    }

    private static void await(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            assertThat(Thread.interrupted()).as("timed out").isFalse();
            LockSupport.parkNanos(100_000);
        }
    }

    private List<SegmentName> segments() throws IOException {
        return new RaftFiles(node).segments();
    }

    /** From a few bytes to more than a segment. */
    private static LogEntryProto input(long term, long index, Random random) {
        byte[] bytes = new byte[20 + random.nextInt(random.nextInt(60) == 0 ? 1 << 20 : 1 << random.nextInt(18))];
        random.nextBytes(bytes);
        return RatisEntries.input(term, index, bytes);
    }

    private static LogEntryProto members(long term, long index) throws IOException {
        return LogEntryProto.parseFrom(LogEntry.naming(membersAt(index), term, index));
    }

    private static Membership membersAt(long index) {
        return Membership.of(List.of(1, 2, 3 + (int) index));
    }
}
