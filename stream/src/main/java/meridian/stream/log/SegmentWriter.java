package meridian.stream.log;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.NavigableSet;
import meridian.platform.disk.SharedDisk;
import meridian.stream.block.Block;

/** The files of one log. Every method may block on the disk, and the caller keeps them from overlapping. */
final class SegmentWriter implements AutoCloseable {
    private final Path directory;
    private final Path archiveDirectory;
    private final long segmentBytes;
    private final NavigableSet<Long> firsts;
    private FileChannel file;
    private long fileBytes;
    private long unforcedBytes;
    private long lastSequence;
    private long lastDigest;
    private long droppedBytes;

    SegmentWriter(Path directory, long segmentBytes, Path archiveDirectory) throws IOException {
        this.directory = Files.createDirectories(directory);
        this.archiveDirectory = archiveDirectory == null ? null : Files.createDirectories(archiveDirectory);
        this.segmentBytes = segmentBytes;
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
            Path path = Segment.path(directory, firsts.pollLast());
            droppedBytes += Files.size(path);
            Files.delete(path);
        }
        begin(new Segment(1, Block.INITIAL_DIGEST));
    }

    private void reopen(Segment segment, long upToSequence) throws IOException {
        lastSequence = segment.firstSequence() - 1;
        lastDigest = segment.previousDigest();
        fileBytes = Segment.HEADER_BYTES;
        try (SegmentReader reader = new SegmentReader(directory)) {
            Block block = new Block();
            while (reader.read(lastSequence + 1, block) == SegmentReader.Result.FOUND
                    && block.previousDigest() == lastDigest
                    && block.lastSequence() <= upToSequence) {
                lastSequence = block.lastSequence();
                lastDigest = block.digest();
                fileBytes = reader.endPosition();
            }
        }
        file = FileChannel.open(Segment.path(directory, segment.firstSequence()), WRITE);
        droppedBytes += file.size() - fileBytes;
        file.truncate(fileBytes).position(fileBytes);
        file.force(false);
        Segment.forceDirectory(directory);
    }

    /** Retires every file. Oldest first, so that a crash on the way leaves no hole. */
    void restartAfter(long sequence, long digest) throws IOException {
        close();
        while (!firsts.isEmpty()) {
            retire(firsts.pollFirst());
        }
        begin(new Segment(sequence + 1, digest));
    }

    void write(ByteBuffer[] blocks, int length, long newLastSequence, long newLastDigest) throws IOException {
        Segment.writeFully(file, blocks);
        lastSequence = newLastSequence;
        lastDigest = newLastDigest;
        fileBytes += length;
        unforcedBytes += length;
        if (fileBytes >= segmentBytes) {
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
        file.force(false);
        unforcedBytes = 0;
    }

    /** What would be the oldest number without the oldest segment; that of the newest is never given up. */
    long secondOldestSequence() {
        Long second = firsts.higher(firsts.first());
        return second == null ? Long.MAX_VALUE : second;
    }

    void retireOldest() throws IOException {
        retire(firsts.pollFirst());
    }

    private void retire(long first) throws IOException {
        Path path = Segment.path(directory, first);
        if (archiveDirectory == null || !Files.exists(path)) {
            SharedDisk.delete(path);
        } else {
            Files.move(path, Segment.path(archiveDirectory, first), REPLACE_EXISTING);
        }
    }

    private void begin(Segment segment) throws IOException {
        file = segment.create(Segment.path(directory, segment.firstSequence()));
        file.force(false);
        Segment.forceDirectory(directory);
        firsts.add(segment.firstSequence());
        fileBytes = Segment.HEADER_BYTES;
        lastSequence = segment.firstSequence() - 1;
        lastDigest = segment.previousDigest();
    }

    NavigableSet<Long> firsts() {
        return firsts;
    }

    long lastSequence() {
        return lastSequence;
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
