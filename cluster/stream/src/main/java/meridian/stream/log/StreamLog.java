package meridian.stream.log;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import meridian.platform.Node;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.disk.SharedDisk;
import meridian.stream.block.Block;
import meridian.stream.block.Timelines;

/**
 * One node's copy of the stream. An append goes to a ring in memory, where readers see it at once, and reaches the
 * segment files in the background: the disk is never on an order's path. A crash loses what was not {@link #force
 * forced}, which comes again from Raft or from upstream.
 *
 * <p>One thread at a time appends, truncates or restarts. Any thread may do the rest.
 */
public final class StreamLog implements AutoCloseable {
    private static final long UPKEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A small part of the least {@code max_loss_ms}. */
    private static final long FORCING_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
    /** Retention frees a snapshot's worth of segments at once, or two. A record takes about half of this. */
    private static final int SPARE_BYTES_PER_RECORD = 128;

    private static final int MAX_SPARES = 256;

    private final Path directory;
    private final Executor background;
    private final AtomicBoolean writeScheduled = new AtomicBoolean();
    private final AtomicBoolean forceWanted = new AtomicBoolean();
    private final Runnable backgroundWrite = this::writeInBackground;
    private final long droppedBytes;
    private final StreamArchive archive; // Null if there is none.

    // Guarded by this.
    private final SegmentWriter files;
    private final Block lastWritten = new Block();
    private boolean closed;

    private volatile BlockRing ring;
    private volatile long unwrittenSlot;
    private volatile long lastDigest;
    private volatile long forcedSequence;

    private volatile boolean forcesEachWrite;
    private volatile long cuts;
    private volatile long retainFrom;
    private volatile long lastUpkeepNanos;
    private volatile RuntimeException failure;

    /** Opens the node's log, dropping a torn tail. Blocks on the disk. */
    public static StreamLog open(Node node) {
        return open(node, new BlockRing(ByteBuffer.allocateDirect(ringBytes(node))));
    }

    /** The same with a ring of {@link #ringBytes} that the caller shares with other processes. */
    public static StreamLog open(Node node, BlockRing ring) {
        Path home = node.config().directory();
        Path archive = node.cluster().get(Setting.ARCHIVE_STREAM) == 1 ? home.resolve("stream-archive") : null;
        Salvage salvage = node.config().has(NodeRole.RELAY) ? new Salvage(node) : null;
        StreamLog log = new StreamLog(
                directoryIn(home), segmentBytes(node), mostSpares(node), archive, ring, node.background(), salvage);
        if (log.droppedBytes > 0) {
            node.admin().event("stream_torn", log.lastSequence(), log.droppedBytes + " bad bytes dropped after it");
        }
        return log;
    }

    /** An empty log in {@code incoming/}, for blocks that nothing has proved yet. Nobody reads it, and it has no archive. */
    public static StreamLog openIncoming(Node node) {
        discardIncoming(node);
        BlockRing ring = new BlockRing(ByteBuffer.allocateDirect(BlockRing.bytesFor(0)));
        return new StreamLog(incomingOf(node), segmentBytes(node), 0, null, ring, node.background());
    }

    /** Blocks on the disk. */
    public static void discardIncoming(Node node) {
        try {
            for (long first : Segment.list(incomingOf(node))) {
                SharedDisk.delete(Segment.path(incomingOf(node), first));
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot empty " + incomingOf(node), e);
        }
    }

    private static Path incomingOf(Node node) {
        return node.config().directory().resolve("incoming");
    }

    public static Path directoryIn(Path nodeDirectory) {
        return nodeDirectory.resolve("stream");
    }

    public static int ringBytes(Node node) {
        return BlockRing.bytesFor(segmentBytes(node));
    }

    public static long segmentBytes(Node node) {
        return node.cluster().bytes(Setting.SEGMENT_MB);
    }

    private static int mostSpares(Node node) {
        long wanted =
                node.cluster().get(Setting.SNAPSHOT_EVERY_MESSAGES) / (segmentBytes(node) / SPARE_BYTES_PER_RECORD);
        return (int) Math.min(MAX_SPARES, wanted + 2);
    }

    /**
     * @param mostSpares how many segments that retention is done with may wait to be written again; the rest are deleted
     * @param archiveDirectory where all such segments go instead, or null
     */
    public StreamLog(
            Path directory,
            long segmentBytes,
            int mostSpares,
            Path archiveDirectory,
            BlockRing ring,
            Executor background) {
        this(directory, segmentBytes, mostSpares, archiveDirectory, ring, background, null);
    }

    private StreamLog(
            Path directory,
            long segmentBytes,
            int mostSpares,
            Path archiveDirectory,
            BlockRing ring,
            Executor background,
            Salvage salvage) {
        this.directory = directory;
        this.ring = ring;
        this.background = background;
        archive = archiveDirectory == null
                ? null
                : new StreamArchive(archiveDirectory, directory.resolve("unarchived"), background);
        try {
            files = new SegmentWriter(directory, segmentBytes, mostSpares, archive, salvage);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot open the stream in " + directory, e);
        }
        droppedBytes = files.droppedBytes();
        adoptFiles();
    }

    /** The block must continue the log. Waits for the disk only if {@link #hasRoom} is false. */
    public void append(Block block) {
        appendUnproven(block);
        retainFrom = block.retainFrom();
    }

    /** The same for a block that may be of another history, and so releases nothing. */
    public void appendUnproven(Block block) {
        if (block.firstSequence() != lastSequence() + 1 || block.previousDigest() != lastDigest) {
            throw new IllegalArgumentException(
                    "the block at " + block.firstSequence() + " does not continue a log ending at " + lastSequence());
        }
        if (!ring.fits(block.length(), unwrittenSlot)) {
            withFiles(this::writeAll);
        }
        ring.add(block);
        lastDigest = block.digest();
        if (ring.bytesFrom(unwrittenSlot) >= SharedDisk.BURST_BYTES) {
            scheduleWrite();
        }
    }

    /** False while the disk is a whole ring behind. For the appending thread. */
    public boolean hasRoom() {
        return ring.fits(Block.MAX_BYTES, unwrittenSlot);
    }

    /** Sees to it that a trickle of blocks is written too, and throws if the disk has failed. Never blocks. */
    public void upkeep(long nowNanos) {
        if (failure != null) {
            throw failure;
        }
        if (Math.abs(nowNanos - lastUpkeepNanos) >= (forcesEachWrite ? FORCING_NANOS : UPKEEP_NANOS)) {
            lastUpkeepNanos = nowNanos;
            scheduleWrite();
        }
    }

    /** Returns once everything appended before the call would survive a power cut. */
    public void force() {
        withFiles(() -> {
            writeAll();
            files.force();
        });
    }

    /** The same with the next write in the background, which {@link #upkeep} sees to. Never blocks. */
    public void forceSoon() {
        forceWanted.set(true);
    }

    /** From now on a trickle of blocks is forced within moments too. For a log that stands in for Raft's at another place. */
    public void keepForced() {
        forcesEachWrite = true;
    }

    /** The last record that is known to survive a power cut. */
    public long forcedSequence() {
        return forcedSequence;
    }

    /** Drops every block that ends after the number. If that is before the oldest, the log starts again from 1. */
    public void truncateAfter(long sequence) {
        withFiles(() -> {
            writeAll();
            files.keepUpTo(sequence);
            adoptFiles();
        });
        cuts++;
    }

    /** Drops everything. The next block must follow the given number and digest. */
    public void restartAfter(long sequence, long digest) {
        withFiles(() -> {
            files.restartAfter(sequence, digest);
            adoptFiles();
        });
        cuts++;
    }

    /** Closes the other log, whose blocks have been proved to be the next of this history, and takes over its files. */
    public void continueWith(StreamLog proved) {
        proved.close();
        withFiles(() -> {
            writeAll();
            files.continueWith(proved.directory);
            adoptFiles();
        });
        cuts++;
    }

    /** Moves every block that is not of this history to that directory, from the archive too. Returns whether there was any. */
    public boolean moveAbandonedAside(Timelines history, Path aside) {
        if (lastBlock().filter(last -> !history.admits(last)).isEmpty()) {
            return false;
        }
        withFiles(() -> {
            writeAll();
            files.moveAbandonedAside(history, aside);
            adoptFiles();
        });
        cuts++;
        return true;
    }

    /** Empty if there is none, or it is damaged. May read the disk. */
    public Optional<Block> lastBlock() {
        return blockAt(lastSequence());
    }

    /** Empty if the log does not hold that record, or it is damaged. May read the disk. */
    public Optional<Block> blockAt(long sequence) {
        Block block = new Block();
        try (SegmentReader reader = new SegmentReader(directory)) {
            boolean found = ring.read(sequence, block) || reader.read(sequence, block) == SegmentReader.Result.FOUND;
            return found ? Optional.of(block) : Optional.empty();
        }
    }

    /** Goes on in an empty ring. What the old one held is then read from the files. For the appending thread. */
    public void moveTo(BlockRing empty) {
        withFiles(() -> {
            writeAll();
            empty.oldestSequence(ring.oldestSequence());
            empty.clear(ring.lastSequence());
            unwrittenSlot = empty.nextSlot();
            ring = empty;
        });
    }

    public boolean hasFailed() {
        return failure != null;
    }

    /** How often blocks have been taken back. */
    public long cuts() {
        return cuts;
    }

    /** 0 in a new log. */
    public long lastSequence() {
        return ring.lastSequence();
    }

    public long lastDigest() {
        return lastDigest;
    }

    /** One more than the last if the log is empty. */
    public long oldestSequence() {
        return ring.oldestSequence();
    }

    /** That of the newest block appended since the log was opened, or 0. */
    public long retainFrom() {
        return retainFrom;
    }

    /** The size of the torn or damaged tail that was dropped on opening. */
    public long droppedBytes() {
        return droppedBytes;
    }

    /** Where segments go when retention is done with them, if they are kept. */
    public Optional<Path> archiveDirectory() {
        return Optional.ofNullable(archive).map(StreamArchive::directory);
    }

    /** Present while segments wait because the archive will not take them. */
    public Optional<String> archiveTrouble() {
        return Optional.ofNullable(archive == null ? null : archive.trouble());
    }

    /** The newest blocks. */
    public BlockRing ring() {
        return ring;
    }

    /** For a {@link SegmentReader}, which finds every block that has left the ring. */
    public Path directory() {
        return directory;
    }

    @Override
    public synchronized void close() {
        if (!closed && failure == null) {
            force();
            withFiles(files::close);
        }
        closed = true;
    }

    private void adoptFiles() {
        lastDigest = files.lastDigest();
        retainFrom = 0;
        unwrittenSlot = ring.nextSlot();
        ring.oldestSequence(files.firsts().first());
        ring.clear(files.lastSequence());
    }

    private void scheduleWrite() {
        if (!writeScheduled.get() && writeScheduled.compareAndSet(false, true)) {
            background.execute(backgroundWrite);
        }
    }

    private synchronized void writeInBackground() {
        if (!closed) {
            withFiles(() -> {
                boolean forcing = forceWanted.getAndSet(false);
                writeAll();
                if (forcing || (forcesEachWrite && files.forcedSequence() < files.lastSequence())) {
                    files.force();
                }
                retireOneSegment();
            });
            if (archive != null) {
                archive.upkeep(lastUpkeepNanos);
            }
        }
        writeScheduled.set(false);
    }

    private void writeAll() throws IOException {
        long endSlot = ring.nextSlot();
        while (unwrittenSlot < endSlot) {
            long slot = unwrittenSlot;
            int length = 0;
            while (slot < endSlot && length < SharedDisk.BURST_BYTES) {
                length += ring.lengthAt(slot++);
            }
            long sequence = ring.lastSequenceAt(slot - 1);
            if (!ring.read(slot - 1, sequence, lastWritten)) {
                throw new IOException("the block that ends at " + sequence + " was damaged in memory");
            }
            files.write(ring.bytesOf(unwrittenSlot, length), length, sequence, lastWritten.digest());
            unwrittenSlot = slot;
        }
    }

    /** One at a time, so that writing goes on in between. */
    private void retireOneSegment() throws IOException {
        long nextOldest = files.secondOldestSequence();
        if (nextOldest <= retainFrom) {
            ring.oldestSequence(nextOldest);
            files.retireOldest();
        }
    }

    /** A failure is final: after a failed write or fsync nobody can say what the file holds. */
    synchronized void withFiles(FileWork work) {
        if (failure != null) {
            throw failure;
        }
        try {
            work.perform();
            forcedSequence = files.forcedSequence();
        } catch (IOException e) {
            failure = new UncheckedIOException("cannot write the stream in " + directory, e);
            throw failure;
        }
    }

    /** Only inside {@link #withFiles}. */
    SegmentWriter files() {
        return files;
    }

    @FunctionalInterface
    interface FileWork {
        void perform() throws IOException;
    }
}
