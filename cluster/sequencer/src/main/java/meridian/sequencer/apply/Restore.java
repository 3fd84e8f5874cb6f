package meridian.sequencer.apply;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import meridian.platform.Node;
import meridian.platform.net.Network;
import meridian.stream.log.StreamLog;

/** Takes a peer's checkpoint, fetches the stream up to it, and makes both durable. */
final class Restore implements AutoCloseable {
    private static final long RETRY_NANOS = 50_000_000;

    private final Node node;
    private final Network network;
    private final StreamLog log;
    private final Consumer<Checkpoint> save;
    private final Supplier<CompletableFuture<Optional<Checkpoint>>> source;

    private CompletableFuture<Optional<Checkpoint>> fetching;
    private long fetchedNanos;
    private Checkpoint checkpoint;
    private volatile StreamRefill refill;
    private CompletableFuture<Void> saving;

    Restore(
            Node node,
            Network network,
            StreamLog log,
            Consumer<Checkpoint> save,
            Supplier<CompletableFuture<Optional<Checkpoint>>> source) {
        this.node = node;
        this.network = network;
        this.log = log;
        this.save = save;
        this.source = source;
    }

    int doWork(long nowNanos) {
        if (checkpoint == null) {
            fetch(nowNanos);
        } else if (!refill.isProved()) {
            return refill.doWork(nowNanos);
        } else if (saving == null) {
            saving = CompletableFuture.runAsync(() -> save.accept(checkpoint), node.background());
        }
        return 0;
    }

    /** The blocks follow the checkpoint. After a crash, a stream beyond both it and the log would count as a log that has lost data. */
    void finish() {
        refill.install();
    }

    /** For any thread. */
    long lastSequence() {
        return refill == null ? log.lastSequence() : refill.lastSequence();
    }

    /** Throws if the disk has failed. */
    boolean isDone() {
        if (saving == null || !saving.isDone()) {
            return false;
        }
        saving.join();
        return true;
    }

    private void fetch(long nowNanos) {
        if (fetching != null && fetching.isDone() && fetching.join().isPresent()) {
            checkpoint = fetching.join().orElseThrow();
            refill = new StreamRefill(node, network, log, checkpoint.state());
        } else if (fetching == null || (fetching.isDone() && nowNanos - fetchedNanos > RETRY_NANOS)) {
            fetching = source.get();
            fetchedNanos = nowNanos;
        }
    }

    @Override
    public void close() {
        if (refill != null) {
            refill.close();
        }
    }
}
