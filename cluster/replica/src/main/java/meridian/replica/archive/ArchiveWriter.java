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
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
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
 * background. A chunk is published only once the witnesses agree with this core through its end. The replica's thread
 * only copies each message into a batch, and never waits here.
 */
public final class ArchiveWriter implements OutputHandler, AutoCloseable {
    /** Every output message has its record's number first, after the SBE header. */
    private static final int SEQUENCE_OFFSET = 8;

    private static final int MOST_UNWRITTEN_BATCHES = 8;
    /** In a crash at 600,000 requests a second, the output is more than one thread can compress and force (journal/252). */
    private static final int WRITERS = 3;

    /** What is known of the record whose output came last, even while that of the next is coming. */
    public interface LastRecord {
        Stamp stampAt(long sequence);

        /** It may be later than the record's, but never earlier. */
        long runningSeconds();
    }

    /** The size of its file is 0 until that is durable. */
    private record Unwritten(ChunkStore store, Chunk chunk, Stamp stamp, OutputBatch batch, AtomicLong fileBytes) {}

    private interface DiskWork {
        void run() throws IOException;
    }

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
    private final AtomicBoolean publishing = new AtomicBoolean();
    private final Queue<ChunkWriter> idleWriters = new ConcurrentLinkedQueue<>();
    /** Shared by those who write a file, so that closing can wait for them. */
    private final ReadWriteLock open = new ReentrantReadWriteLock();

    private final Queue<Uncertified> uncertified = new ConcurrentLinkedQueue<>();
    private final Queue<Unwritten> unwritten = new ConcurrentLinkedQueue<>();
    private final Queue<Unwritten> unbegun = new ConcurrentLinkedQueue<>();
    private final Queue<OutputBatch> spares = new ConcurrentLinkedQueue<>();
    private long heapBytes;
    private volatile long certified;
    private volatile RuntimeException damage;

    // Guarded by this.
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
        for (int writer = 0; writer < WRITERS; writer++) {
            idleWriters.add(new ChunkWriter());
        }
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
        startAWriter();
        if (mayPublishOldest() && publishing.compareAndSet(false, true)) {
            inBackground(this::publish, () -> publishing.set(false));
        }
    }

    /** What its batches keep alive, as of when each was last full. */
    public long heapBytes() {
        return heapBytes;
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
        heapBytes += batch.takeGrowth();
        Stamp stamp = lastRecord.stampAt(records.throughSequence());
        Chunk chunk = new Chunk(
                records.afterSequence(), records.throughSequence(), stamp.timelineId(), lastRecord.runningSeconds(), 0);
        Unwritten full = new Unwritten(store, chunk, stamp, batch, new AtomicLong());
        unwritten.add(full);
        unbegun.add(full);
        startAWriter();
        return Objects.requireNonNullElseGet(spares.poll(), OutputBatch::new);
    }

    /** On a disk that is nearly full there is only one, so that each chunk's room is measured after the last has been written. */
    private void startAWriter() {
        boolean wanted = !unbegun.isEmpty() && !room.isLacking() && (!room.isLow() || idleWriters.size() == WRITERS);
        ChunkWriter writer = wanted ? idleWriters.poll() : null;
        if (writer != null) {
            inBackground(() -> writeWith(writer), () -> idleWriters.add(writer));
        }
    }

    private boolean mayPublishOldest() {
        Uncertified oldest = uncertified.peek();
        return oldest != null && oldest.chunk.throughSequence() <= certified;
    }

    private void inBackground(DiskWork work, Runnable afterwards) {
        background.execute(() -> {
            open.readLock().lock();
            try {
                if (!closed && damage == null) {
                    work.run();
                }
            } catch (IOException e) {
                closed = true;
                throw new UncheckedIOException("cannot write the output archive", e);
            } catch (DamagedStateException | IndexOutOfBoundsException | IllegalArgumentException e) {
                damage = e; // A damaged length or offset shows as one of the last two.
            } finally {
                open.readLock().unlock();
            }
            afterwards.run();
        });
    }

    private void writeWith(ChunkWriter writer) throws IOException {
        while (!closed && damage == null && !unbegun.isEmpty() && room.measure()) {
            Unwritten next = unbegun.poll();
            if (next != null) {
                next.fileBytes.set(writer.write(next.store.placeFor(next.chunk), next.stamp, next.batch));
                publish();
            }
        }
    }

    /** Chunks may be written in any order, but are published in the order in which they were cut. */
    private synchronized void publish() throws IOException {
        while (!unwritten.isEmpty() && unwritten.element().fileBytes.get() != 0) {
            Unwritten next = unwritten.element();
            Uncertified written = new Uncertified(next.store, next.chunk.withBytes(next.fileBytes.get()));
            uncertified.add(written);
            if (next.store == stores.of(OutputKind.MARKET_DATA)) {
                uncertifiedMarketData.add(written);
            }
            spares.add(unwritten.remove().batch);
        }
        while (!closed && mayPublishOldest()) {
            Uncertified next = uncertified.remove();
            uncertifiedMarketData.remove(next);
            next.store.publish(next.file(), next.chunk);
        }
        dropExcessMarketData();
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
    public void close() {
        closed = true;
        open.writeLock().lock();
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
        } finally {
            open.writeLock().unlock();
        }
    }
}
