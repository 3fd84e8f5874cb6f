package meridian.replica.peer;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import meridian.platform.Miniature;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.replica.certify.ChainHistory;
import meridian.replica.snapshot.SnapshotStore;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Answers other replicas' questions. Files are read off the replica's thread. */
public final class PeerServer implements LinkHandler {
    private static final int PART_BYTES = Miniature.size(2 << 20, 1 << 10);
    private static final int MAX_CHAINS = PART_BYTES / Long.BYTES;
    private static final int MAX_SPARE_REPLIES = 8;

    /** What only the replica's thread knows. */
    public interface Answers {
        /** Throws if there is no core. */
        ChainHistory chains();

        CompletableFuture<Long> freshSnapshot();

        Availability availability(long lastMarker);

        /** Empty unless this replica is current. */
        Optional<Long> keepFromSecond();
    }

    private final SnapshotStore snapshots;
    private final Answers replica;
    private final Supplier<Optional<ArchivedFiles>> archive;
    private final Executor background;
    private final Executor replicaThread;
    /** Otherwise each snapshot that is fetched would leave its size in garbage. */
    private final Deque<ByteBuffer> spareReplies = new ArrayDeque<>();

    public PeerServer(
            SnapshotStore snapshots,
            Answers replica,
            Supplier<Optional<ArchivedFiles>> archive,
            Executor background,
            Executor replicaThread) {
        this.snapshots = snapshots;
        this.replica = replica;
        this.archive = archive;
        this.background = background;
        this.replicaThread = replicaThread;
    }

    @Override
    public void onOpen(Link link) {}

    @Override
    public void onFrame(Link link, DirectBuffer frame, int offset, int length) {
        if (length != PeerQuestion.LENGTH
                || Byte.toUnsignedInt(frame.getByte(offset)) >= PeerQuestion.values().length) {
            link.close();
            return;
        }
        long first = frame.getLong(offset + 1);
        long second = frame.getLong(offset + 1 + Long.BYTES);
        OutputKind kind = frame.getByte(offset + PeerQuestion.OUTPUT_KIND) == OutputKind.MARKET_DATA.ordinal()
                ? OutputKind.MARKET_DATA
                : OutputKind.PRIVATE;
        ByteBuffer reply = spareReplies.isEmpty() ? ByteBuffer.allocate(1 + PART_BYTES) : spareReplies.pop();
        reply.clear().put(PeerQuestion.ANSWERED);
        CompletableFuture<?> answer = switch (PeerQuestion.values()[frame.getByte(offset)]) {
            case SNAPSHOTS -> inBackground(() -> reply.put(PeerQuestion.pack(snapshots.list())));
            case SNAPSHOT_PART -> inBackground(() -> readPart(snapshots.file(first), second, reply));
            case CHAINS ->
                CompletableFuture.runAsync(() -> reply.put(PeerQuestion.pack(chains(first, second))), replicaThread);
            case NEWEST_CHUNK ->
                inBackground(() ->
                        reply.put(PeerQuestion.pack(archive.get().orElseThrow().newestChunk(kind, first, second))));
            case CHUNK_PART ->
                inBackground(() -> readPart(archive.get().orElseThrow().chunkFile(kind, first), second, reply));
            case NEEDS_HISTORY_AFTER ->
                inBackground(() -> reply.putLong(archive.get().orElseThrow().needsHistoryAfter()));
            case GIVEN_UP_THROUGH ->
                inBackground(() -> reply.putLong(archive.get().orElseThrow().givenUpThrough()));
            case KEEP_FROM ->
                CompletableFuture.runAsync(
                        () -> reply.putLong(replica.keepFromSecond().orElseThrow()), replicaThread);
            case FRESH_SNAPSHOT -> replica.freshSnapshot().thenAccept(reply::putLong);
            case AVAILABILITY ->
                CompletableFuture.completedFuture(
                        reply.put((byte) replica.availability(first).ordinal()));
        };
        answer.whenCompleteAsync(
                (done, failure) ->
                        send(link, failure == null ? reply : reply.clear().put(PeerQuestion.REFUSED)),
                replicaThread);
    }

    @Override
    public void onClose(Link link, String reason) {}

    private long[] chains(long first, long last) {
        ChainHistory kept = replica.chains();
        return LongStream.rangeClosed(first, Math.min(last, kept.newest()))
                .limit(MAX_CHAINS)
                .map(kept::at)
                .toArray();
    }

    private CompletableFuture<Void> inBackground(Runnable work) {
        return CompletableFuture.runAsync(work, background);
    }

    private static void readPart(Path path, long offset, ByteBuffer into) {
        try (FileChannel file = FileChannel.open(path)) {
            file.position(offset);
            for (int read = 0; read >= 0 && into.hasRemaining(); ) {
                read = file.read(into);
            }
            if (Files.notExists(path)) {
                throw new NoSuchFileException(path + " was retired, and may have been written over");
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void send(Link link, ByteBuffer reply) {
        link.send(new UnsafeBuffer(reply.array()), 0, reply.position());
        link.flush();
        if (spareReplies.size() < MAX_SPARE_REPLIES) {
            spareReplies.push(reply);
        }
    }
}
