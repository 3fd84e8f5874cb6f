package meridian.replica.peer;

import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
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
    private static final int MAX_CHAINS = 1 << 18;

    private final SnapshotStore snapshots;
    private final Optional<ArchivedFiles> archive;
    private final ChainHistory chains;
    private final Executor background;
    private final Executor replicaThread;

    public PeerServer(
            SnapshotStore snapshots,
            Optional<ArchivedFiles> archive,
            ChainHistory chains,
            Executor background,
            Executor replicaThread) {
        this.snapshots = snapshots;
        this.archive = archive;
        this.chains = chains;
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
        CompletableFuture<byte[]> answer = switch (PeerQuestion.values()[frame.getByte(offset)]) {
            case SNAPSHOTS -> CompletableFuture.supplyAsync(() -> PeerQuestion.pack(snapshots.list()), background);
            case SNAPSHOT_PART ->
                CompletableFuture.supplyAsync(() -> snapshots.part(first, second, PART_BYTES), background);
            case CHAINS -> CompletableFuture.supplyAsync(() -> PeerQuestion.pack(chains(first, second)), replicaThread);
            case NEWEST_CHUNK ->
                CompletableFuture.supplyAsync(
                        () -> PeerQuestion.pack(archive.orElseThrow().newestChunk(first, second)), background);
            case CHUNK_PART ->
                CompletableFuture.supplyAsync(
                        () -> archive.orElseThrow().chunkPart(first, second, PART_BYTES), background);
        };
        answer.whenCompleteAsync((body, failure) -> reply(link, body), replicaThread);
    }

    @Override
    public void onClose(Link link, String reason) {}

    private long[] chains(long first, long last) {
        return LongStream.rangeClosed(first, Math.min(last, chains.newest()))
                .limit(MAX_CHAINS)
                .map(chains::at)
                .toArray();
    }

    private static void reply(Link link, byte[] body) {
        byte[] frame = body == null
                ? new byte[] {PeerQuestion.REFUSED}
                : ByteBuffer.allocate(1 + body.length)
                        .put(PeerQuestion.ANSWERED)
                        .put(body)
                        .array();
        link.send(new UnsafeBuffer(frame), 0, frame.length);
        link.flush();
    }
}
