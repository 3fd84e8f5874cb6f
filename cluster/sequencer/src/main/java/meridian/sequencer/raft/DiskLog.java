package meridian.sequencer.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import meridian.sequencer.numbering.Entry;
import meridian.sequencer.numbering.Stamp;
import meridian.sequencer.rejoin.Position;
import org.agrona.concurrent.UnsafeBuffer;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto.LogEntryBodyCase;
import org.apache.ratis.proto.RaftProtos.MetadataProto;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.metrics.RaftLogMetrics;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.LogEntryHeader;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.statemachine.TransactionContext;

/**
 * The log that Ratis is given in place of its own, over the same files. It begins no segment for a new term, keeps little on the
 * heap, and shows Ratis's state machine only the entries that name members, so that an order wakes none of Ratis's threads. See
 * {@code journal/350}. Any thread may read, and one at a time appends.
 */
final class DiskLog extends RaftLogBase {
    private static final RaftLogMetrics NO_METRICS = committed -> {};

    private final RaftStorage storage;
    private final Hooks hooks;
    private final Segments segments;
    private final LogMemory memory;
    private final LogWriter writer;

    /** Null while the log is empty. */
    private volatile TermIndex last;

    /** @param afterSync runs on the log's thread whenever more is on disk */
    DiskLog(RaftGroupMemberId member, RaftStorage storage, RaftProperties properties, Hooks hooks, Runnable afterSync) {
        super(member, hooks::checkpointIndex, properties);
        this.storage = storage;
        this.hooks = hooks;
        segments = new Segments(
                storage.getStorageDir().getCurrentDir().toPath(),
                RaftServerConfigKeys.Log.segmentSizeMax(properties).getSize(),
                hooks.keeper());
        memory = new LogMemory(getSnapshotIndex() + 1);
        writer = new LogWriter(memory, segments, hooks, afterSync);
    }

    @Override
    protected void openImpl(long checkpointIndex, Consumer<LogEntryProto> onConfiguration) throws IOException {
        try {
            segments.load((term, index, namesMembers) -> {
                memory.addOutline(term, index);
                if (namesMembers) {
                    memory.addConfiguration(segments.read(index));
                    onConfiguration.accept(memory.configuration(index));
                }
            });
        } catch (IOException | RuntimeException e) {
            segments.close();
            throw e;
        }
        last = getTermIndex(memory.nextIndex() - 1);
        writer.start();
    }

    /** Null if the entry or the log has gone. May read the disk, and throws if that has damaged it, which a restart repairs. */
    LogEntryProto entry(long index) {
        long term;
        synchronized (memory) {
            term = memory.termAt(index);
            if (term == LogMemory.NO_TERM || !isOpened()) {
                return null;
            } else if (memory.recent(index) != null) {
                return memory.recent(index);
            }
        }
        try {
            return segments.read(index);
        } catch (IOException e) {
            if (isOpened() && termAt(index) == term) {
                throw new UncheckedIOException("entry " + index + " of the Raft log cannot be read", e);
            }
            return null;
        }
    }

    /** Looks from the newest entry back. May read the disk. */
    Optional<ByteBuffer> newestInput(Predicate<ByteBuffer> wanted) {
        return newestInput(getNextIndex() - 1, wanted);
    }

    /** That of the newest input up to the index. It tells apart branches that share their terms. May read the disk. */
    Stamp stampUpTo(long index) {
        return newestInput(index, input -> input.remaining() >= Entry.HEADER_BYTES)
                .map(input -> Stamp.of(new UnsafeBuffer(input, input.position(), input.remaining())))
                .orElse(Stamp.NONE);
    }

    private Optional<ByteBuffer> newestInput(long upToIndex, Predicate<ByteBuffer> wanted) {
        return Stream.iterate(entry(upToIndex), Objects::nonNull, later -> entry(later.getIndex() - 1))
                .map(entry -> Committed.of(entry).input())
                .filter(input -> input != null && wanted.test(input))
                .findFirst();
    }

    /** 0 if the log does not hold the entry. */
    long termAt(long index) {
        synchronized (memory) {
            return memory.termAt(index);
        }
    }

    boolean hasCommittedIn(long term) {
        return termAt(getLastCommittedIndex()) == term;
    }

    Position last() {
        return Protos.position(last);
    }

    /** For Ratis's state machine. In place of an input it gets an entry that asks nothing of it. */
    @Override
    public LogEntryProto get(long index) {
        synchronized (memory) {
            if (!memory.holds(index) || memory.configuration(index) != null) {
                return memory.configuration(index);
            }
            return LogEntryProto.newBuilder()
                    .setTerm(memory.termAt(index))
                    .setIndex(index)
                    .setMetadataEntry(MetadataProto.getDefaultInstance())
                    .build();
        }
    }

    /** Returns true only if Ratis has more to do, which is when members are named. Its state machine also looks ten times a second. */
    @Override
    public boolean updateCommitIndex(long majorityIndex, long currentTerm, boolean isLeader) {
        long before = getLastCommittedIndex();
        if (majorityIndex <= before || !super.updateCommitIndex(majorityIndex, currentTerm, isLeader)) {
            return false;
        }
        hooks.onCommit();
        synchronized (memory) {
            return memory.hasConfigurationIn(before, getLastCommittedIndex());
        }
    }

    @Override
    public TermIndex getTermIndex(long index) {
        long term = termAt(index);
        return term == LogMemory.NO_TERM ? null : Protos.termIndex(term, index);
    }

    @Override
    public LogEntryHeader[] getEntries(long startIndex, long endIndex) {
        synchronized (memory) {
            long first = Math.max(startIndex, memory.startIndex());
            var headers = new LogEntryHeader[(int) Math.max(0, Math.min(endIndex, memory.nextIndex()) - first)];
            for (int i = 0; i < headers.length; i++) {
                headers[i] = LogEntryHeader.valueOf(
                        getTermIndex(first + i),
                        memory.configuration(first + i) == null
                                ? LogEntryBodyCase.STATEMACHINELOGENTRY
                                : LogEntryBodyCase.CONFIGURATIONENTRY);
            }
            return headers;
        }
    }

    @Override
    public long getStartIndex() {
        synchronized (memory) {
            return memory.isEmpty() ? INVALID_LOG_INDEX : memory.startIndex();
        }
    }

    @Override
    public TermIndex getLastEntryTermIndex() {
        return last;
    }

    @Override
    public long getFlushIndex() {
        return writer.syncedIndex();
    }

    @Override
    protected CompletableFuture<Long> appendEntryImpl(LogEntryProto entry, TransactionContext none) {
        return appendImpl(List.of(entry)).get(0);
    }

    /** Passes over the entries that the log has, and takes back those that they contradict. One future stands for all. */
    @Override
    protected List<CompletableFuture<Long>> appendImpl(List<LogEntryProto> entries) {
        for (LogEntryProto entry : entries) {
            if (!isOpened()) {
                return List.of(CompletableFuture.failedFuture(new IOException("the log is closed")));
            }
            long heldTerm = termAt(entry.getIndex());
            if (heldTerm != LogMemory.NO_TERM && heldTerm != entry.getTerm()) {
                takeBackFrom(entry.getIndex());
            }
            if (heldTerm != entry.getTerm()) {
                add(entry);
            }
        }
        CompletableFuture<Long> synced;
        synchronized (memory) {
            synced = writer.whenSynced(entries.get(entries.size() - 1).getIndex());
        }
        writer.wakeUp();
        return List.of(synced);
    }

    private void add(LogEntryProto entry) {
        synchronized (memory) {
            if (entry.getIndex() != memory.nextIndex() || entry.getTerm() < Math.max(1, last().term())) {
                throw new IllegalArgumentException("entry " + entry.getIndex() + " of term " + entry.getTerm()
                        + " cannot follow a log that ends at " + last());
            }
            memory.add(entry);
            last = Protos.termIndex(entry.getTerm(), entry.getIndex());
        }
    }

    private void takeBackFrom(long index) {
        List<CompletableFuture<Long>> inVain;
        synchronized (memory) {
            if (index <= getLastCommittedIndex()) {
                throw new IllegalArgumentException("entry " + index + " is committed, and cannot be taken back");
            }
            memory.forgetFrom(index);
            last = getTermIndex(index - 1);
            inVain = writer.cutFrom(index);
        }
        inVain.forEach(waiter -> waiter.completeExceptionally(new IOException("a later leader has replaced it")));
    }

    /** Lets go of whole segments, and blocks on the disk. */
    @Override
    protected CompletableFuture<Long> purgeImpl(long index) {
        long firstKept = segments.firstIndexAfterDropping(Math.min(index, getFlushIndex() - 1));
        synchronized (memory) {
            if (firstKept > memory.startIndex()) {
                memory.forgetBefore(firstKept);
            }
        }
        updateSnapshotIndexFromStateMachine();
        try {
            segments.dropBefore(firstKept);
            return CompletableFuture.completedFuture(index);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    @Override
    public void persistMetadata(RaftStorageMetadata metadata) throws IOException {
        storage.getMetadataFile().persist(metadata);
    }

    @Override
    public RaftStorageMetadata loadMetadata() throws IOException {
        return storage.getMetadataFile().getMetadata();
    }

    @Override
    public RaftLogMetrics getRaftLogMetrics() {
        return NO_METRICS;
    }

    @Override
    public EntryWithData getEntryWithData(long index) {
        throw new UnsupportedOperationException("a Replicator reads entries by itself");
    }

    @Override
    protected CompletableFuture<Long> truncateImpl(long index) {
        throw new UnsupportedOperationException("entries are taken back only for others");
    }

    @Override
    public CompletableFuture<Long> onSnapshotInstalled(long index) {
        throw new UnsupportedOperationException("the log is opened again on a peer's checkpoint");
    }

    /** Blocks until the log's thread has ended. */
    @Override
    public void close() throws IOException {
        super.close();
        writer.close();
    }
}
