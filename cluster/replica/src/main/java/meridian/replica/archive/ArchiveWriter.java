package meridian.replica.archive;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import meridian.core.DamagedStateException;
import meridian.protocol.Channel;
import meridian.protocol.OutputHandler;
import meridian.replica.lineage.Stamp;
import org.agrona.DirectBuffer;

/**
 * Takes one core's output as it is made, even during a replay that nobody has certified yet, and writes it out in the
 * background. A chunk is published only once the witnesses agree with this core through its end. The core's thread
 * only copies each message into a batch, and never waits here. Of what lies before the archive's end, it writes only the gaps.
 */
public final class ArchiveWriter implements OutputHandler, AutoCloseable {
    /** Every output message has its record's number first, after the SBE header. */
    private static final int SEQUENCE_OFFSET = 8;

    private static final int MOST_UNWRITTEN_BATCHES = 8;

    private record Unwritten(Chunk chunk, Stamp stamp, OutputBatch batch) {}

    private final ChunkStore store;
    private final DiskRoom room;
    private final LongFunction<Stamp> stamps;
    private final Executor background;
    private final BooleanSupplier cutWanted;
    private final BooleanSupplier mayPublish;
    private final int batchBytes;
    private final AtomicBoolean scheduled = new AtomicBoolean();
    private final Queue<Chunk> uncertified = new ConcurrentLinkedQueue<>();
    private final Queue<Unwritten> unwritten = new ConcurrentLinkedQueue<>();
    private final Queue<OutputBatch> spares = new ConcurrentLinkedQueue<>();
    private OutputBatch filling = new OutputBatch();
    /** The runs of records whose output is to be written. The last has no end. */
    private final Queue<Chunk> wanted = new ArrayDeque<>();

    private long wantedThrough;
    private long cutSequence;
    private long outputSequence;
    private volatile long certified;
    private volatile RuntimeException damage;

    // Guarded by this.
    private final ChunkWriter files = new ChunkWriter();
    private volatile boolean closed;

    ArchiveWriter(
            ChunkStore store,
            DiskRoom room,
            long afterSequence,
            LongFunction<Stamp> stamps,
            int batchBytes,
            Executor background,
            BooleanSupplier cutWanted,
            BooleanSupplier mayPublish) {
        this.mayPublish = mayPublish;
        this.stamps = stamps;
        this.store = store;
        this.room = room;
        this.background = background;
        this.cutWanted = cutWanted;
        this.batchBytes = batchBytes;
        Holdings held = store.holdings();
        wanted.addAll(held.gaps(Math.max(afterSequence, store.unwantedThrough()), held.throughSequence));
        wanted.add(new Chunk(Math.max(afterSequence, held.throughSequence), Long.MAX_VALUE, 0));
        beginNextRun();
    }

    private void beginNextRun() {
        Chunk run = wanted.remove();
        cutSequence = Math.max(cutSequence, run.afterSequence());
        wantedThrough = run.throughSequence();
    }

    /** The chunk may end later than its gap, since any output in between would have ended it sooner. */
    private void endGapsThrough(long sequence) {
        while (wantedThrough <= sequence) {
            endChunk(sequence);
            beginNextRun();
        }
    }

    @Override
    public void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
        long sequence = message.getLong(offset + SEQUENCE_OFFSET, ByteOrder.LITTLE_ENDIAN);
        endGapsThrough(sequence - 1);
        if (sequence <= cutSequence) {
            return; // A replay of what is archived already.
        }
        if (sequence != outputSequence && filling.bytes() >= batchBytes) {
            cut(sequence - 1);
        }
        outputSequence = sequence;
        filling.add(StreamId.of(channel, key), number, message, offset, length);
    }

    /**
     * Call it in every duty cycle, between records.
     *
     * @throws DamagedStateException if output has changed in memory, so that only a replay can make it again
     */
    public void advance(long appliedSequence, long certifiedSequence) {
        if (damage != null) {
            throw new DamagedStateException("output changed in memory on its way to the archive: " + damage);
        }
        // Not among unjudged files: a chunk of this history would vouch for them at the next start, or thin them
        // meanwhile.
        if (certifiedSequence != certified && mayPublish.getAsBoolean()) {
            certified = certifiedSequence;
        }
        endGapsThrough(appliedSequence);
        if (unwritten.isEmpty() && cutWanted.getAsBoolean()) {
            cut(appliedSequence);
        }
        Chunk oldest = uncertified.peek();
        if (mayWrite() || oldest != null && oldest.throughSequence() <= certified) {
            schedule();
        }
    }

    /** False while the disk is several batches behind, or has no room. The archive may have no gap, so the core must then pause. */
    public boolean hasRoom() {
        return unwritten.size() < MOST_UNWRITTEN_BATCHES && !store.awaitsRoom();
    }

    /** Ends the chunk after this record. Done at each snapshot, it lets a restart resume from that snapshot. */
    public void cut(long throughSequence) {
        endGapsThrough(throughSequence);
        endChunk(throughSequence);
    }

    private void endChunk(long throughSequence) {
        if (throughSequence <= cutSequence) {
            return;
        }
        unwritten.add(
                new Unwritten(new Chunk(cutSequence, throughSequence, 0), stamps.apply(throughSequence), filling));
        filling = Objects.requireNonNullElseGet(spares.poll(), OutputBatch::new);
        cutSequence = throughSequence;
        schedule();
    }

    private void schedule() {
        if (!scheduled.get() && scheduled.compareAndSet(false, true)) {
            background.execute(() -> {
                do {
                    writeOut();
                } while (mayWrite() && !closed && damage == null);
                scheduled.set(false);
            });
        }
    }

    /** Batches wait in memory while the core waits for room, unless the disk has none that is still to be certified. */
    private boolean mayWrite() {
        return !unwritten.isEmpty() && (uncertified.isEmpty() || !store.awaitsRoom());
    }

    private synchronized void writeOut() {
        if (closed || damage != null) {
            return;
        }
        try {
            if (mayWrite()) {
                Unwritten next = unwritten.element();
                Chunk chunk = next.chunk();
                long bytes = files.write(store.placeFor(chunk), next.stamp(), next.batch());
                uncertified.add(new Chunk(chunk.afterSequence(), chunk.throughSequence(), bytes));
                spares.add(unwritten.remove().batch());
            }
            while (!uncertified.isEmpty() && uncertified.peek().throughSequence() <= certified) {
                store.publishThinnedThrough(certified);
                Chunk chunk = uncertified.remove();
                store.publish(chunk.uncertifiedPath(store.directory()), chunk);
            }
            noteOldestUncertified();
            // A long replay may outgrow the archive before any of it is certified.
            while (uncertified.size() > 1
                    && uncertified.stream().mapToLong(Chunk::bytes).sum() > store.roomForUncertified()) {
                store.thinUncertified(uncertified.remove());
                noteOldestUncertified();
            }
        } catch (ChunkReader.DamagedException e) {
            damage = new DamagedStateException(e.getMessage());
        } catch (IOException e) {
            closed = true;
            throw new UncheckedIOException("cannot write the output archive in " + store.directory(), e);
        } catch (DamagedStateException | IndexOutOfBoundsException | IllegalArgumentException e) {
            damage = e; // A damaged length or offset shows as one of the last two.
        }
    }

    private void noteOldestUncertified() {
        store.wholeUncertifiedAfter(
                uncertified.isEmpty() ? Long.MAX_VALUE : uncertified.peek().afterSequence());
        room.measure();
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
