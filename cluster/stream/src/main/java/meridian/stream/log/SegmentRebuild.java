package meridian.stream.log;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import meridian.platform.disk.SharedDisk;
import meridian.stream.block.Block;

/**
 * A fresh copy of a segment that is damaged, or older than the log's oldest. It takes its place only if it ends in the digest that the following
 * segment starts from, so it may come from anybody. Every method blocks on the disk.
 */
public final class SegmentRebuild implements AutoCloseable {
    private final StreamLog log;
    private final boolean isOlder;
    private long firstSequence;
    private final Segment successor;
    private final Path temporary;
    private FileChannel file;

    private SegmentRebuild(StreamLog log, long firstSequence, Segment successor, boolean isOlder) {
        this.isOlder = isOlder;
        this.log = log;
        this.firstSequence = firstSequence;
        this.successor = successor;
        this.temporary = log.directory().resolve("rebuild.partial");
    }

    /** Empty if the number can be read after all, or is not one that the files should hold. */
    public static Optional<SegmentRebuild> around(StreamLog log, long sequence) throws IOException {
        log.force();
        try (SegmentReader reader = new SegmentReader(log.directory())) {
            if (sequence < log.oldestSequence()
                    || sequence > log.lastSequence()
                    || reader.read(sequence, new Block()) == SegmentReader.Result.FOUND) {
                return Optional.empty();
            }
        }
        NavigableSet<Long> firsts = new TreeSet<>();
        log.withFiles(() -> {
            log.files().roll();
            firsts.addAll(log.files().firsts());
        });
        // If the successor cannot say where this segment ends, it goes first, and this one is reported again.
        Long first = firsts.floor(sequence);
        for (long next : firsts.tailSet(sequence, false)) {
            Optional<Segment> successor = headerOf(log.directory(), next);
            if (first != null && successor.isPresent()) {
                return Optional.of(new SegmentRebuild(log, first, successor.get(), false));
            }
            first = next;
        }
        return Optional.empty();
    }

    /** About this many records before the log's oldest. Empty if that segment cannot say what it follows. */
    public static Optional<SegmentRebuild> before(StreamLog log, long records) throws IOException {
        return headerOf(log.directory(), log.oldestSequence())
                .filter(oldest -> oldest.firstSequence() > 1)
                .map(oldest -> new SegmentRebuild(log, Math.max(1, oldest.firstSequence() - records), oldest, true));
    }

    /** Whether it lies before the log, and so may begin with any block. */
    public boolean isOlder() {
        return isOlder;
    }

    private static Optional<Segment> headerOf(Path directory, long firstSequence) throws IOException {
        try {
            return Segment.read(directory, firstSequence);
        } catch (NoSuchFileException lost) {
            return Optional.empty();
        }
    }

    public long firstSequence() {
        return firstSequence;
    }

    public long lastSequence() {
        return successor.firstSequence() - 1;
    }

    /** Adds whole blocks, which the caller has checked to be authentic and chained to each other. */
    public void write(byte[] blocks, int length) throws IOException {
        if (file == null) {
            Block first = new Block().wrap(blocks, 0);
            if (isOlder) {
                firstSequence = first.firstSequence();
            } else if (first.firstSequence() != firstSequence) {
                throw new IOException("the copy begins at " + first.firstSequence());
            }
            file = new Segment(firstSequence, first.previousDigest()).create(temporary);
        }
        Segment.writeFully(file, ByteBuffer.wrap(blocks, 0, length));
        file.force(false);
    }

    public void install(long lastDigest) throws IOException {
        if (lastDigest != successor.previousDigest()) {
            throw new IOException("the copy belongs to another history");
        }
        log.withFiles(() -> {
            if (isStillWanted(log.files().firsts())) {
                Files.move(temporary, Segment.path(log.directory(), firstSequence), ATOMIC_MOVE);
                SharedDisk.forceDirectory(log.directory());
                log.files().firsts().add(firstSequence);
                log.ring().oldestSequence(log.files().firsts().first());
            }
        });
    }

    /** Retention or a truncation may have overtaken us. */
    private boolean isStillWanted(NavigableSet<Long> firsts) throws IOException {
        Long before = firsts.lower(successor.firstSequence());
        return (isOlder ? before == null : Long.valueOf(firstSequence).equals(before))
                && headerOf(log.directory(), successor.firstSequence()).equals(Optional.of(successor));
    }

    @Override
    public void close() throws IOException {
        if (file != null) {
            file.close();
        }
        Files.deleteIfExists(temporary);
    }
}
