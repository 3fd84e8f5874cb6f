package meridian.stream.log;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** How many bytes each stretch of the sequence takes, to the nearest segment, going by one node's files at one moment. */
public final class StreamSize {
    public static final StreamSize UNKNOWN = new StreamSize(new long[0], new long[0]);

    // Newest first: each segment's first number, and the size of the stream from there on.
    private final long[] firsts;
    private final long[] bytesFrom;

    private StreamSize(long[] firsts, long[] bytesFrom) {
        this.firsts = firsts;
        this.bytesFrom = bytesFrom;
    }

    /** Blocks on the disk. The node may be running. What cannot be read counts as nothing, which only keeps more history. */
    public static StreamSize of(Path nodeDirectory) {
        Path directory = StreamLog.directoryIn(nodeDirectory);
        long[] firsts;
        try {
            firsts = Segment.list(directory).descendingSet().stream()
                    .mapToLong(Long::longValue)
                    .toArray();
        } catch (IOException unreadable) {
            return UNKNOWN;
        }
        long[] bytesFrom = new long[firsts.length];
        long bytes = 0;
        for (int i = 0; i < firsts.length; i++) {
            bytes += sizeOf(Segment.path(directory, firsts[i]));
            bytesFrom[i] = bytes;
        }
        return new StreamSize(firsts, bytesFrom);
    }

    private static long sizeOf(Path segment) {
        try {
            return Files.size(segment);
        } catch (IOException retiredMeanwhile) {
            return 0;
        }
    }

    public int segments() {
        return firsts.length;
    }

    /** The first number of the newest segment, or 0. */
    public long newestSegment() {
        return firsts.length == 0 ? 0 : firsts[0];
    }

    /** The size of the segments that begin after the number. */
    public long bytesAfter(long sequence) {
        long bytes = 0;
        for (int i = 0; i < firsts.length && firsts[i] > sequence; i++) {
            bytes = bytesFrom[i];
        }
        return bytes;
    }

    /** The last number that has to be dropped for the rest to fit in so many bytes, the newest segment apart; 0 if none. */
    public long excessThrough(long limitBytes) {
        for (int i = 1; i < firsts.length; i++) {
            if (bytesFrom[i] > limitBytes) {
                return firsts[i - 1] - 1;
            }
        }
        return 0;
    }
}
