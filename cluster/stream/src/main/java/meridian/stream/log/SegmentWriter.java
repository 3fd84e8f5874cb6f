package meridian.stream.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import meridian.platform.disk.SharedDisk;
import meridian.platform.disk.SpareFiles;
import meridian.stream.block.Block;
import meridian.stream.block.Timelines;

/** The files of one log. Every method may block on the disk, and the caller keeps them from overlapping. */
final class SegmentWriter implements AutoCloseable {
    private final Path directory;
    private final StreamArchive archive;
    private final Salvage salvage;
    private final long segmentBytes;
    private final NavigableSet<Long> firsts;
    private final SpareFiles spares;
    private OpenSegment file;
    private long unforcedBytes;
    private long forcedSequence;
    private long lastSequence;
    private long lastDigest;
    private long droppedBytes;

    /**
     * @param archive null if there is none
     * @param salvage null for a log whose blocks can be made again
     */
    SegmentWriter(Path directory, long segmentBytes, int mostSpares, StreamArchive archive, Salvage salvage)
            throws IOException {
        this.salvage = salvage;
        this.directory = Files.createDirectories(directory);
        this.archive = archive;
        this.segmentBytes = segmentBytes;
        this.spares = new SpareFiles(directory.resolve("spare"), mostSpares);
        this.firsts = Segment.list(directory);
        keepUpTo(Long.MAX_VALUE);
    }

    /** Cuts the files after the last undamaged block that ends at or before the number. */
    void keepUpTo(long sequence) throws IOException {
        close();
        while (!firsts.isEmpty()) {
            Segment newest = Segment.read(directory, firsts.last()).orElse(null);
            if (newest != null && newest.firstSequence() - 1 <= sequence) {
                reopen(newest, sequence);
                return;
            }
            if (newest == null && salvagesBehind(0, firsts.last() - 1, sequence)) {
                continue;
            }
            Path path = Segment.path(directory, firsts.pollLast());
            droppedBytes += Files.size(path);
            Files.delete(path);
        }
        begin(new Segment(1, Block.INITIAL_DIGEST));
    }

    private void reopen(Segment segment, long upToSequence) throws IOException {
        lastSequence = forcedSequence = segment.firstSequence() - 1;
        lastDigest = segment.previousDigest();
        long keptBytes = Segment.HEADER_BYTES;
        try (SegmentReader reader = new SegmentReader(directory)) {
            Block block = new Block();
            while (reader.read(lastSequence + 1, block) == SegmentReader.Result.FOUND
                    && block.previousDigest() == lastDigest
                    && block.lastSequence() <= upToSequence) {
                lastSequence = block.lastSequence();
                lastDigest = block.digest();
                keptBytes = reader.endPosition();
            }
        }
        Path path = Segment.path(directory, segment.firstSequence());
        long badBytes = OpenSegment.unmarkedBytesAfter(path, keptBytes);
        if (badBytes > 0 && salvagesBehind(keptBytes, lastSequence, upToSequence)) {
            keepUpTo(upToSequence);
            return;
        }
        droppedBytes += badBytes;
        file = OpenSegment.resume(path, keptBytes);
        SharedDisk.forceDirectory(directory);
    }

    /** Whether blocks from behind damage in the newest segment have become the newest. Not if the log is being cut back anyway. */
    private boolean salvagesBehind(long soundBytes, long soundSequence, long upToSequence) throws IOException {
        if (salvage == null || upToSequence != Long.MAX_VALUE) {
            return false;
        }
        OptionalLong first = salvage.behind(Segment.path(directory, firsts.last()), soundBytes, soundSequence);
        first.ifPresent(firsts::add);
        return first.isPresent();
    }

    /** Retires every file. Oldest first, so that a crash on the way leaves no hole. */
    void restartAfter(long sequence, long digest) throws IOException {
        close();
        // A log goes back only if its blocks are in doubt, or will come again.
        boolean isHistory = sequence > lastSequence;
        while (!firsts.isEmpty()) {
            retire(firsts.pollFirst(), isHistory);
        }
        begin(new Segment(sequence + 1, digest));
    }

    /** The log goes last, since only its last block shows after a crash that there is more to do. */
    void moveAbandonedAside(Timelines history, Path aside) throws IOException {
        close();
        if (archive != null) {
            archive.moveAbandonedAside(history, aside);
        }
        AbandonedBlocks.moveAside(directory, history, aside);
        firsts.retainAll(Segment.list(directory));
        keepUpTo(Long.MAX_VALUE);
    }

    /** Moves in the segments of another directory, oldest first. If they do not begin where these end, these are retired. */
    void continueWith(Path other) throws IOException {
        NavigableSet<Long> arriving = Segment.list(other);
        Segment first = Segment.read(other, arriving.first()).orElseThrow(() -> new IOException(other + " is damaged"));
        if (first.firstSequence() != lastSequence + 1) {
            restartAfter(first.firstSequence() - 1, first.previousDigest());
        }
        force();
        close();
        for (long sequence : arriving) {
            Files.move(
                    Segment.path(other, sequence), Segment.path(directory, sequence), StandardCopyOption.ATOMIC_MOVE);
            firsts.add(sequence);
        }
        keepUpTo(Long.MAX_VALUE);
    }

    void write(ByteBuffer[] blocks, int length, long newLastSequence, long newLastDigest) throws IOException {
        file.append(blocks, length);
        if (salvage != null) {
            salvage.onWritten(newLastDigest);
        }
        lastSequence = newLastSequence;
        lastDigest = newLastDigest;
        unforcedBytes += length;
        if (file.bytes() >= segmentBytes) {
            roll();
        } else if (unforcedBytes >= SharedDisk.BURST_BYTES) {
            force();
        }
    }

    /** A segment is durable before the next exists, so only the newest can be torn. */
    void roll() throws IOException {
        if (lastSequence >= firsts.last()) {
            force();
            close();
            begin(new Segment(lastSequence + 1, lastDigest));
        }
    }

    void force() throws IOException {
        file.force();
        unforcedBytes = 0;
        forcedSequence = lastSequence;
    }

    /** What would be the oldest number without the oldest segment; that of the newest is never given up. */
    long secondOldestSequence() {
        Long second = firsts.higher(firsts.first());
        return second == null ? Long.MAX_VALUE : second;
    }

    void retireOldest() throws IOException {
        retire(firsts.pollFirst(), true);
    }

    private void retire(long first, boolean isHistory) throws IOException {
        Path path = Segment.path(directory, first);
        if (archive == null || !Files.exists(path) || Files.size(path) <= Segment.HEADER_BYTES) {
            spares.retire(path);
        } else {
            archive.take(path, isHistory);
        }
    }

    private void begin(Segment segment) throws IOException {
        Path path = Segment.path(directory, segment.firstSequence());
        Optional<Path> spare = spareFor(segment);
        if (spare.isPresent()) {
            file = OpenSegment.overwrite(segment, spare.get());
            spares.place(spare.get(), path);
        } else {
            file = OpenSegment.create(segment, path);
            SharedDisk.forceDirectory(directory);
        }
        firsts.add(segment.firstSequence());
        lastSequence = forcedSequence = segment.firstSequence() - 1;
        lastDigest = segment.previousDigest();
    }

    /**
     * A power cut can lose the end mark, so no stale block may pass for the next one. To do that it must follow the same digest,
     * and so the same blocks, at the same position in the file. It cannot if its own segment began earlier.
     */
    private Optional<Path> spareFor(Segment segment) throws IOException {
        Optional<Path> spare = spares.take();
        if (spare.isEmpty() || beganBefore(spare.get(), segment)) {
            return spare;
        }
        SharedDisk.delete(spare.get());
        return Optional.empty();
    }

    private static boolean beganBefore(Path spare, Segment segment) {
        try {
            return Segment.read(spare)
                    .filter(old -> old.firstSequence() < segment.firstSequence())
                    .isPresent();
        } catch (IOException unreadable) {
            return false;
        }
    }

    NavigableSet<Long> firsts() {
        return firsts;
    }

    long lastSequence() {
        return lastSequence;
    }

    long forcedSequence() {
        return forcedSequence;
    }

    long lastDigest() {
        return lastDigest;
    }

    long droppedBytes() {
        return droppedBytes;
    }

    @Override
    public void close() throws IOException {
        if (file != null) {
            file.close();
        }
    }
}
