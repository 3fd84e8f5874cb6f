package meridian.sequencer.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import meridian.platform.disk.SharedDisk;
import org.agrona.CloseHelper;
import org.apache.ratis.server.raftlog.RaftLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the file under each segment that Ratis opens. One that follows a well filled segment gets a {@link BlankSegment},
 * made in the background from a segment that was compacted away. So a busy log neither allocates nor frees, while a quiet
 * one, or a run of elections, takes no more room than it needs. Nothing ever waits for a blank.
 */
final class OpenSegments implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(OpenSegments.class);

    private final RaftFiles files;
    private final long segmentBytes;
    private final Executor background;

    private volatile CompletableFuture<BlankSegment> blank;
    private FileChannel current;
    private boolean wellFilled;

    OpenSegments(RaftFiles files, long segmentBytes, Executor background) {
        this.files = files;
        this.segmentBytes = segmentBytes;
        this.background = background;
    }

    /** For the log's thread, which has entries in its buffer and is about to write them. */
    void beforeFlush(RaftLog log) throws IOException {
        FileChannel file = RatisInternals.segmentFile(log);
        if (file != current) {
            current = choose(file, log.getFlushIndex() + 1);
            RatisInternals.replaceSegmentFile(log, current);
            wellFilled = false;
        }
        if (!wellFilled && current.position() >= segmentBytes / 2) {
            wellFilled = true;
            if (blank == null || blank.isCompletedExceptionally()) {
                blank = CompletableFuture.supplyAsync(this::prepare, background);
            }
        }
    }

    /** @param firstIndex of the entries about to be written, and so of the segment if it has none yet */
    private FileChannel choose(FileChannel made, long firstIndex) throws IOException {
        boolean ready = blank != null && blank.isDone() && !blank.isCompletedExceptionally();
        if (!ready || !wellFilled || made.position() != SegmentScan.HEADER.length) {
            files.forceNames(); // Ratis does not, and a file's fsync need not make its name durable.
            return new SizeKeepingChannel(made);
        }
        BlankSegment taken = blank.join();
        blank = null;
        files.replaceEmptySegment(firstIndex, taken.preparedAt());
        background.execute(() -> CloseHelper.quietClose(made)); // That frees its space.
        return taken;
    }

    private BlankSegment prepare() {
        try {
            Path spare = files.takeSpare();
            try {
                return BlankSegment.prepare(spare, segmentBytes);
            } catch (IOException e) {
                SharedDisk.delete(spare); // If the disk is full, the log itself has a better use for the room.
                throw e;
            }
        } catch (IOException e) {
            LOG.warn("the next Raft segment could not be prepared: {}", e.toString());
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        CompletableFuture<BlankSegment> unused = blank;
        if (unused != null) {
            unused.thenAccept(CloseHelper::quietClose);
        }
    }
}
