package meridian.stream.relay;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import meridian.platform.Node;
import meridian.protocol.links.Confirmation;
import meridian.stream.StreamTail.AttestationHandler;
import meridian.stream.block.Block;
import meridian.stream.log.BlockRing;
import meridian.stream.log.StreamLog;

/**
 * A relay's {@link LiveFile}, made again if somebody deletes it. Replicas that have it mapped would notice nothing, but none could
 * start. For the relay's thread; files are touched in the background.
 */
final class SharedMemory implements AttestationHandler {
    private static final long LOOK_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Node node;
    private final Path directory;
    private volatile LiveFile live;
    private AttestationHandler attestations;
    private long lookedNanos;
    private volatile boolean looking;
    private volatile LiveFile successor;
    private volatile String trouble;
    private boolean withdrawn; // Guarded by this.

    SharedMemory(Node node) throws IOException {
        this.node = node;
        directory = node.config().directory();
        LiveFile.leftBehindIn(directory).ifPresent(this::writeOut);
        live = LiveFile.create(directory, StreamLog.ringBytes(node));
        attestations = Attestations.writer(live);
        lookedNanos = node.clock().nanoTime();
    }

    /** Replicas may have read blocks that a killed relay had not yet written, and clients may have heard of them. */
    private void writeOut(Path leftBehind) {
        LiveFile old;
        try {
            old = LiveFile.openForReading(leftBehind);
        } catch (IOException | IllegalArgumentException unreadable) {
            return;
        }
        try (StreamLog log = StreamLog.open(node, new BlockRing(ByteBuffer.allocateDirect(BlockRing.bytesFor(0))))) {
            Block block = new Block();
            // An operator who has emptied the stream does not want it back.
            while (log.lastSequence() > 0
                    && old.ring().read(log.lastSequence() + 1, block)
                    && block.previousDigest() == log.lastDigest()) {
                log.appendUnproven(block);
            }
        } finally {
            old.unmap();
        }
    }

    BlockRing ring() {
        return live.ring();
    }

    boolean isPublished() {
        return live.isPublished(directory);
    }

    void publish() throws IOException {
        live.publish(directory);
    }

    @Override
    public void onAttestation(int witnessId, long sequence, long chain) {
        attestations.onAttestation(witnessId, sequence, chain);
    }

    /** Replicas read only a confirmed stream. Call it in every cycle, since the memory may be made again. */
    void confirm(Confirmation confirmation, long timelineId) {
        live.confirm(confirmation, timelineId);
    }

    /** Call it in every cycle. */
    void beat(long upstreamHead, StreamLog log, long nowNanos) {
        live.beat(upstreamHead);
        if (looking) {
            return;
        }
        if (successor != null) {
            // The old one stays mapped until it is garbage, since other threads may be reading the log's last number.
            log.moveTo(successor.ring());
            attestations = Attestations.writer(successor);
            live = successor;
            successor = null;
            node.admin().event("shared_memory_remade", log.lastSequence(), "something had deleted it");
            inBackground(this::publish);
        } else if (nowNanos - lookedNanos >= LOOK_NANOS) {
            lookedNanos = nowNanos;
            inBackground(() -> successor = live.isPublished(directory) ? null : live.successor(directory));
        }
    }

    /** For any thread. */
    Optional<String> whyNotReady() {
        return Optional.ofNullable(trouble);
    }

    synchronized void withdraw() throws IOException {
        withdrawn = true;
        live.withdraw(directory);
        if (successor != null) {
            successor.withdraw(directory);
        }
    }

    private void inBackground(FileWork work) {
        looking = true;
        node.background().execute(() -> perform(work));
    }

    private synchronized void perform(FileWork work) {
        try {
            if (!withdrawn) {
                work.perform();
            }
            trouble = null;
        } catch (IOException e) {
            trouble = "no replica can find its shared memory: " + e;
        }
        looking = false;
    }

    private interface FileWork {
        void perform() throws IOException;
    }
}
