package meridian.replica.archive;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import meridian.core.DamagedStateException;
import meridian.platform.disk.SharedDisk;
import meridian.protocol.Channel;
import meridian.protocol.OutputHandler;
import meridian.replica.lineage.Stamp;
import meridian.replica.peer.OutputKind;
import org.agrona.DirectBuffer;

/**
 * Takes one core's output as it is made, even during a replay that nobody has certified yet, and writes it out in the
 * background. A chunk is published only once the witnesses agree with this core through its end. The core's thread
 * only copies each message into a batch, and never waits here.
 */
public final class ArchiveWriter implements OutputHandler, AutoCloseable {
    /** Every output message has its record's number first, after the SBE header. */
    private static final int SEQUENCE_OFFSET = 8;

    private static final int MOST_UNWRITTEN_BATCHES = 8;

    /** What the core's thread can say of the record that it applied last, even while it applies the next. */
    public interface LastRecord {
        Stamp stampAt(long sequence);

        /** It may be later than the record's, but never earlier. */
        long runningSeconds();
    }

    private record Unwritten(ChunkStore store, Chunk chunk, Stamp stamp, OutputBatch batch) {}

    private record Uncertified(ChunkStore store, Chunk chunk) {
        Path file() {
            return chunk.uncertifiedPath(store.directory());
        }
    }

    private final ChunkStores stores;
    private final ArchiveRoom room;
    private final LastRecord lastRecord;
    private final Executor background;
    private final BooleanSupplier cutWanted;
    private final BooleanSupplier mayPublish;
    private final ChunkCutter marketData;
    private final ChunkCutter privateOutput;
    private final AtomicBoolean scheduled = new AtomicBoolean();
    private final Queue<Uncertified> uncertified = new ConcurrentLinkedQueue<>();
    private final Queue<Unwritten> unwritten = new ConcurrentLinkedQueue<>();
    private final Queue<OutputBatch> spares = new ConcurrentLinkedQueue<>();
    private volatile long certified;
    private volatile RuntimeException damage;

    // Guarded by this.
    private final ChunkWriter files = new ChunkWriter();
    private final Queue<Uncertified> uncertifiedMarketData = new ArrayDeque<>();
    private volatile boolean closed;

    ArchiveWriter(
            ChunkStores stores,
            ArchiveRoom room,
            long afterSequence,
            LastRecord lastRecord,
            int batchBytes,
            Executor background,
            BooleanSupplier cutWanted,
            BooleanSupplier mayPublish) {
        this.mayPublish = mayPublish;
        this.lastRecord = lastRecord;
        this.stores = stores;
        this.room = room;
        this.background = background;
        this.cutWanted = cutWanted;
        marketData = new ChunkCutter(stores.of(OutputKind.MARKET_DATA), afterSequence, batchBytes, this::onCut);
        privateOutput = new ChunkCutter(stores.of(OutputKind.PRIVATE), afterSequence, batchBytes, this::onCut);
    }

    @Override
    public void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
        long sequence = message.getLong(offset + SEQUENCE_OFFSET, ByteOrder.LITTLE_ENDIAN);
        ChunkCutter cutter = channel == Channel.FEED ? marketData : privateOutput;
        cutter.add(sequence, StreamId.of(channel, key), number, message, offset, length);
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
        // Not among unjudged files, one of which might seem to cover it.
        if (certifiedSequence != certified && mayPublish.getAsBoolean()) {
            certified = certifiedSequence;
        }
        marketData.endGapsThrough(appliedSequence);
        privateOutput.endGapsThrough(appliedSequence);
        if (unwritten.isEmpty() && cutWanted.getAsBoolean()) {
            cut(appliedSequence);
        }
        if (mayWrite() || mayPublishOldest()) {
            schedule();
        }
    }

    /** False while the disk is several batches behind, or has no room. The archive may have no gap, so the core must then pause. */
    public boolean hasRoom() {
        return unwritten.size() < MOST_UNWRITTEN_BATCHES && !room.isLacking();
    }

    /**
     * Ends the chunks after this record. Done at each snapshot, it lets a restart resume from that snapshot. Market data is published
     * first, since a restart goes by the responses.
     */
    public void cut(long throughSequence) {
        marketData.cut(throughSequence);
        privateOutput.cut(throughSequence);
    }

    private OutputBatch onCut(ChunkStore store, Span records, OutputBatch batch) {
        Stamp stamp = lastRecord.stampAt(records.throughSequence());
        Chunk chunk = new Chunk(
                records.afterSequence(), records.throughSequence(), stamp.timelineId(), lastRecord.runningSeconds(), 0);
        unwritten.add(new Unwritten(store, chunk, stamp, batch));
        schedule();
        return Objects.requireNonNullElseGet(spares.poll(), OutputBatch::new);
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

    private boolean mayWrite() {
        return !unwritten.isEmpty() && !room.isLacking();
    }

    private boolean mayPublishOldest() {
        Uncertified oldest = uncertified.peek();
        return oldest != null && oldest.chunk.throughSequence() <= certified;
    }

    private synchronized void writeOut() {
        if (closed || damage != null) {
            return;
        }
        try {
            if (mayWrite() && room.measure()) {
                writeOldest();
            }
            while (mayPublishOldest()) {
                Uncertified next = uncertified.remove();
                uncertifiedMarketData.remove(next);
                next.store.publish(next.file(), next.chunk);
            }
            dropExcessMarketData();
        } catch (IOException e) {
            closed = true;
            throw new UncheckedIOException("cannot write the output archive", e);
        } catch (DamagedStateException | IndexOutOfBoundsException | IllegalArgumentException e) {
            damage = e; // A damaged length or offset shows as one of the last two.
        }
    }

    private void writeOldest() throws IOException {
        Unwritten next = unwritten.element();
        long bytes = files.write(next.store.placeFor(next.chunk), next.stamp, next.batch);
        Uncertified written = new Uncertified(next.store, next.chunk.withBytes(bytes));
        uncertified.add(written);
        if (next.store == stores.of(OutputKind.MARKET_DATA)) {
            uncertifiedMarketData.add(written);
        }
        spares.add(unwritten.remove().batch);
    }

    /** A long replay may make far more than is kept before any of it is certified. */
    private void dropExcessMarketData() throws IOException {
        while (uncertifiedMarketData.size() > 1
                && uncertifiedMarketData.stream()
                                .mapToLong(each -> each.chunk.bytes())
                                .sum()
                        > stores.marketDataBytes(room.isLow())) {
            Uncertified oldest = uncertifiedMarketData.remove();
            uncertified.remove(oldest);
            SharedDisk.delete(oldest.file());
            oldest.store.expireThrough(oldest.chunk.throughSequence());
        }
    }

    /** Discards whatever is not published. A core that was fenced may have got it wrong, and replay makes it again. */
    @Override
    public synchronized void close() {
        closed = true;
        try {
            while (!uncertified.isEmpty()) {
                Files.deleteIfExists(uncertified.remove().file());
            }
            for (Unwritten perhapsBegun : unwritten) {
                Files.deleteIfExists(perhapsBegun.chunk.uncertifiedPath(perhapsBegun.store.directory()));
            }
            unwritten.clear();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
