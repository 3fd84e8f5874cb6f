package meridian.sequencer.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import meridian.platform.disk.SharedDisk;
import org.agrona.CloseHelper;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the log's next segment in the background, from one that was compacted away. So a busy log neither allocates nor frees,
 * while a quiet one takes no more room than it needs. Nothing ever waits for a blank. For the log's thread.
 */
final class Blanks implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Blanks.class);

    private final RaftFiles files;
    private final long segmentBytes;
    private final Executor background;

    private volatile CompletableFuture<SegmentFile> blank;

    Blanks(RaftFiles files, long segmentBytes, Executor background) {
        this.files = files;
        this.segmentBytes = segmentBytes;
        this.background = background;
    }

    void prepare() {
        if (blank == null || blank.isCompletedExceptionally()) {
            blank = CompletableFuture.supplyAsync(this::make, background);
        }
    }

    Optional<SegmentFile> place(Path path) throws IOException {
        if (blank == null || !blank.isDone() || blank.isCompletedExceptionally()) {
            return Optional.empty();
        }
        SegmentFile taken = blank.join();
        files.placeSpare(taken.openedAt(), path);
        blank = null;
        return Optional.of(taken);
    }

    private SegmentFile make() {
        try {
            Path spare = files.takeSpare();
            try {
                return SegmentFile.blank(spare, segmentBytes);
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
        CompletableFuture<SegmentFile> last = blank;
        if (last != null) {
            var unused = last.thenAccept(CloseHelper::quietClose); // A failure to make it has been logged.
        }
    }
}
