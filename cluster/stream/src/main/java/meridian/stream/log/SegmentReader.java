package meridian.stream.log;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import meridian.platform.Miniature;
import meridian.protocol.RecordHandler;
import meridian.stream.block.Block;
import meridian.stream.block.RecordCursor;
import org.agrona.CloseHelper;

/**
 * Reads blocks from a directory of segments, which another process may be writing, truncating, reusing or deleting. It
 * copies rather than maps, so none of that can crash it. Reading on is cheap; any other number costs a scan of one segment.
 */
public final class SegmentReader implements AutoCloseable {
    private static final int READ_BYTES = Miniature.size(256 << 10, 1 << 10);

    public enum Result {
        FOUND,
        /** The files begin after that number, or end before it. */
        ABSENT,
        DAMAGED
    }

    /** Records in the middle of the files cannot be read. */
    public static final class DamagedException extends IllegalStateException {
        private static final long serialVersionUID = 1;

        DamagedException(Path directory, long sequence, long nextSegment) {
            super(directory + " is damaged at " + sequence
                    + (nextSegment == Long.MAX_VALUE ? "" : ", and can be read again from " + nextSegment));
        }
    }

    private final Path directory;
    private ByteBuffer window = ByteBuffer.allocate(0);
    private Path path;
    private FileChannel file;
    private boolean inNewestSegment;
    private long nextSequence;
    private long nextPosition;
    private long lastDigest;

    public SegmentReader(Path directory) {
        this.directory = directory;
    }

    /**
     * Hands over the records from one number up to and including another, or to the end of the files. Returns the last
     * number handed over, and throws if anything on the way is gone or damaged.
     */
    public static long replay(Path directory, long fromSequence, long toSequence, RecordHandler handler) {
        Block block = new Block();
        RecordCursor records = new RecordCursor();
        long next = fromSequence;
        requireRetained(directory, next);
        try (SegmentReader reader = new SegmentReader(directory)) {
            while (next <= toSequence) {
                Result result = reader.read(next, block);
                if (result == Result.DAMAGED) {
                    throw new DamagedException(directory, next, reader.segmentAfter(next));
                } else if (result == Result.ABSENT) {
                    requireRetained(directory, next);
                    break;
                }
                next += records.open(block, next).deliver(handler, toSequence - next + 1);
            }
        }
        return next - 1;
    }

    private static void requireRetained(Path directory, long sequence) {
        long oldest = oldestSequence(directory);
        if (sequence < oldest) {
            throw new IllegalArgumentException(sequence + " is gone; the oldest in " + directory + " is " + oldest);
        }
    }

    public static long oldestSequence(Path directory) {
        try {
            return Segment.list(directory).stream()
                    .findFirst()
                    .orElseThrow(() -> new IllegalArgumentException(directory + " has no stream files"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The first number of the first segment that begins after this one, or {@code Long.MAX_VALUE}. */
    public long segmentAfter(long sequence) {
        try {
            Long next = Segment.list(directory).higher(sequence);
            return next == null ? Long.MAX_VALUE : next;
        } catch (IOException unreadable) {
            return Long.MAX_VALUE;
        }
    }

    /** The first number of the last segment that begins before this one, or 0. */
    public long segmentBefore(long sequence) {
        try {
            Long previous = Segment.list(directory).lower(sequence);
            return previous == null ? 0 : previous;
        } catch (IOException unreadable) {
            return 0;
        }
    }

    /** Points the flyweight at the block that holds the number. It stays valid until the next call. */
    public Result read(long sequence, Block into) {
        Result result;
        try {
            result = file != null && sequence == nextSequence ? find(sequence, into) : Result.ABSENT;
            if (result != Result.FOUND && Files.exists(Segment.path(directory, sequence))) {
                openSegment(sequence); // Reading on into the next file need not list days of them.
                result = find(sequence, into);
            }
            if (result != Result.FOUND) {
                result = open(sequence) ? find(sequence, into) : Result.ABSENT;
            }
        } catch (IOException unreadable) {
            result = Result.DAMAGED;
        }
        if (result == Result.FOUND) {
            return result;
        }
        close();
        // A file that has lost its name may be shrinking, or may have become another segment.
        return path != null && Files.notExists(path) ? Result.ABSENT : result;
    }

    /** Where in its file the last block that was found ends. */
    long endPosition() {
        return nextPosition;
    }

    private boolean open(long sequence) throws IOException {
        close();
        path = null;
        var firsts = Segment.list(directory);
        Long first = firsts.floor(sequence);
        if (first == null) {
            return false;
        }
        openSegment(first);
        inNewestSegment = first.equals(firsts.last());
        return true;
    }

    private void openSegment(long first) throws IOException {
        close();
        path = Segment.path(directory, first);
        file = FileChannel.open(path);
        nextSequence = first;
        nextPosition = Segment.HEADER_BYTES;
        forgetReadAhead();
    }

    /** What was read ahead may since have been written over, so only a second look is believed to fail. */
    private Result find(long sequence, Block block) throws IOException {
        if (scan(sequence, block) == Result.FOUND) {
            return Result.FOUND;
        }
        forgetReadAhead();
        return scan(sequence, block);
    }

    private void forgetReadAhead() throws IOException {
        file.position(nextPosition);
        window.limit(0);
    }

    private Result scan(long sequence, Block block) throws IOException {
        while (fill(Block.HEADER_BYTES) && !OpenSegment.startsWithEndMark(window)) {
            if (!comesNext(block.wrap(window.array(), window.position()))) {
                return Result.DAMAGED;
            }
            if (!fill(block.length())) {
                break;
            }
            boolean found = block.wrap(window.array(), window.position()).contains(sequence);
            if (found && !block.checksumMatches()) {
                return Result.DAMAGED;
            }
            window.position(window.position() + block.length());
            nextPosition += block.length();
            nextSequence += block.count();
            lastDigest = block.digest();
            if (found) {
                return Result.FOUND;
            }
        }
        return inNewestSegment ? Result.ABSENT : Result.DAMAGED;
    }

    private boolean comesNext(Block block) {
        return block.isPlausible()
                && block.firstSequence() == nextSequence
                && (nextPosition == Segment.HEADER_BYTES || block.previousDigest() == lastDigest);
    }

    private boolean fill(int bytes) throws IOException {
        if (window.remaining() >= bytes) {
            return true;
        }
        window = window.capacity() >= bytes
                ? window.compact()
                : ByteBuffer.allocate(bytes + READ_BYTES).put(window);
        int read = 0;
        while (window.position() < bytes && read >= 0) {
            read = file.read(window);
        }
        return window.flip().remaining() >= bytes;
    }

    /** Lets go of the open file. The reader can still be used. */
    @Override
    public void close() {
        CloseHelper.quietClose(file);
        file = null;
    }
}
