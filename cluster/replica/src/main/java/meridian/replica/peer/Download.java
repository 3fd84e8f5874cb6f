package meridian.replica.peer;

import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * One snapshot on its way from a peer, over one link and through one buffer. A buffer for each part would leave the whole file as old
 * garbage, and the replica would stop to collect it ({@code journal/1282}). For the thread of its {@link PeerClient}.
 */
public final class Download {
    public static final int ANY_SIZE = 0;

    private final PeerClient peers;
    private final PeerClient.Call call;
    private final long sequence;
    private final int partBytes;
    private final CompletableFuture<Void> whole = new CompletableFuture<>();

    Download(PeerClient peers, PeerClient.Call call, long sequence, int partBytes) {
        this.peers = peers;
        this.call = call;
        this.sequence = sequence;
        this.partBytes = partBytes;
    }

    /**
     * One part is in flight at a time, which paces it.
     *
     * @param keep has a part until the future that it returns is completed, which must be on this thread
     */
    public CompletableFuture<Void> into(Function<ByteBuffer, CompletableFuture<Void>> keep) {
        fetchFrom(0, keep);
        return whole.whenComplete((done, failure) -> call.hangUp());
    }

    private void fetchFrom(long offset, Function<ByteBuffer, CompletableFuture<Void>> keep) {
        var unused = peers.snapshotPart(call, sequence, offset, partBytes)
                .thenCompose(part -> {
                    int bytes = part.remaining();
                    return bytes == 0
                            ? CompletableFuture.completedFuture(0)
                            : keep.apply(part).thenApply(kept -> bytes);
                })
                .whenComplete((bytes, failure) -> {
                    if (failure != null) {
                        whole.completeExceptionally(failure);
                    } else if (bytes == 0) {
                        whole.complete(null);
                    } else {
                        fetchFrom(offset + bytes, keep);
                    }
                });
    }
}
