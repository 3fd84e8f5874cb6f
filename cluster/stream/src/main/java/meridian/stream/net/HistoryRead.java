package meridian.stream.net;

import java.nio.file.Path;
import java.util.concurrent.Executor;
import meridian.protocol.links.Feed;
import meridian.stream.block.Block;
import meridian.stream.log.SegmentReader;

/** Fills one frame at a time from the segment files, off the server's thread, since they may be cold. */
final class HistoryRead {
    private final SegmentReader files;
    private final Executor background;
    private final Runnable whenDone;
    private final Block block = new Block();
    private final DataFrame frame = new DataFrame();
    private final Runnable read = this::read;
    private boolean started;
    private volatile boolean done;

    HistoryRead(Path directory, Executor background, Runnable whenDone) {
        this.files = new SegmentReader(directory);
        this.background = background;
        this.whenDone = whenDone;
    }

    boolean isStarted() {
        return started;
    }

    void start(int subscription, Feed feed, long fromSequence) {
        frame.begin(subscription, feed, fromSequence);
        started = true;
        done = false;
        background.execute(read);
    }

    /** The frame, once, when it is ready; otherwise null. It is empty if its first block could not be read. */
    DataFrame take() {
        if (!started || !done) {
            return null;
        }
        started = false;
        return frame;
    }

    /** An open file keeps its space on disk after retention has deleted it. */
    void releaseFile() {
        background.execute(this::closeFile);
    }

    private synchronized void read() {
        while (!frame.isFull() && files.read(frame.nextSequence(), block) == SegmentReader.Result.FOUND) {
            frame.add(block);
        }
        done = true;
        whenDone.run();
    }

    private synchronized void closeFile() {
        files.close();
    }
}
