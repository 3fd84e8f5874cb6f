package meridian.replica.archive;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteOrder;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import meridian.platform.disk.SharedDisk;
import meridian.protocol.Channel;
import meridian.protocol.OutputHandler;
import org.agrona.DirectBuffer;

/**
 * Takes one core's output as it is made, even during a replay that nobody has certified yet, and writes it out in the
 * background. A chunk is published only once the witnesses agree with this core through its end. If the disk falls a
 * whole batch behind, the caller does the writing itself: nobody waits for a snapshotter.
 */
public final class ArchiveWriter implements OutputHandler, AutoCloseable {
    /** Every output message has its record's number first, after the SBE header. */
    private static final int SEQUENCE_OFFSET = 8;

    private final ChunkStore store;
    private final Executor background;
    private final BooleanSupplier cutWanted;
    private final int batchBytes;
    private final AtomicBoolean scheduled = new AtomicBoolean();
    private final Queue<Chunk> uncertified = new ConcurrentLinkedQueue<>();
    private OutputBatch filling = new OutputBatch();
    private long cutSequence;
    private long outputSequence;
    private volatile long certified;

    // Guarded by this.
    private final ChunkWriter files = new ChunkWriter();
    private OutputBatch spare = new OutputBatch();
    private volatile Chunk unwritten;
    private boolean closed;

    ArchiveWriter(
            ChunkStore store, long afterSequence, int batchBytes, Executor background, BooleanSupplier cutWanted) {
        this.store = store;
        this.background = background;
        this.cutWanted = cutWanted;
        this.batchBytes = batchBytes;
        this.cutSequence = Math.max(afterSequence, store.throughSequence());
    }

    @Override
    public void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
        long sequence = message.getLong(offset + SEQUENCE_OFFSET, ByteOrder.LITTLE_ENDIAN);
        if (sequence <= cutSequence) {
            return; // A replay of what is archived already.
        }
        if (sequence != outputSequence && filling.bytes() >= batchBytes) {
            cut(sequence - 1);
        }
        outputSequence = sequence;
        filling.add(StreamId.of(channel, key), number, message, offset, length);
    }

    /** Call it in every duty cycle, between records. */
    public void advance(long appliedSequence, long certifiedSequence) {
        certified = certifiedSequence;
        if (cutWanted.getAsBoolean()) {
            cut(appliedSequence);
        }
        Chunk oldest = uncertified.peek();
        if (unwritten != null || oldest != null && oldest.throughSequence() <= certifiedSequence) {
            schedule();
        }
    }

    /** Ends the chunk after this record. Done at each snapshot, it lets a restart resume from that snapshot. */
    public void cut(long throughSequence) {
        if (throughSequence <= cutSequence) {
            return;
        }
        synchronized (this) {
            writeOut();
            OutputBatch full = filling;
            filling = spare;
            spare = full;
            unwritten = new Chunk(cutSequence, throughSequence, 0);
        }
        cutSequence = throughSequence;
        schedule();
    }

    private void schedule() {
        if (!scheduled.get() && scheduled.compareAndSet(false, true)) {
            background.execute(() -> {
                writeOut();
                scheduled.set(false);
            });
        }
    }

    private synchronized void writeOut() {
        if (closed) {
            return;
        }
        try {
            if (unwritten != null) {
                long bytes = files.write(store.placeFor(unwritten), spare);
                uncertified.add(new Chunk(unwritten.afterSequence(), unwritten.throughSequence(), bytes));
                unwritten = null;
            }
            while (!uncertified.isEmpty() && uncertified.peek().throughSequence() <= certified) {
                Chunk chunk = uncertified.remove();
                store.publish(chunk.uncertifiedPath(store.directory()), chunk);
            }
            // A long replay may outgrow the archive before any of it is certified.
            while (uncertified.size() > 1
                    && uncertified.stream().mapToLong(Chunk::bytes).sum() > store.maxBytes()) {
                SharedDisk.delete(uncertified.remove().uncertifiedPath(store.directory()));
            }
        } catch (IOException e) {
            closed = true;
            throw new UncheckedIOException("cannot write the output archive in " + store.directory(), e);
        }
    }

    /** Discards whatever is not published. A core that was fenced may have got it wrong, and replay makes it again. */
    @Override
    public synchronized void close() {
        if (closed) {
            return;
        }
        closed = true;
        try {
            store.deleteUncertified();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
