package meridian.sequencer.raft;

import java.io.IOException;
import meridian.sequencer.raft.engine.LogStore.SavedVote;

/** One opening of the log in its files. The {@link SyncedMark} never claims more than the segments durably hold. */
final class FileLog implements LogDisk {
    private final RaftFiles files;
    private final Segments segments;
    private final SyncedMark mark;
    private final DiskStall stall;
    private boolean closed;

    FileLog(RaftFiles files, Segments segments, SyncedMark mark, DiskStall stall) {
        this.files = files;
        this.segments = segments;
        this.mark = mark;
        this.stall = stall;
    }

    @Override
    public void saveVote(SavedVote vote) throws IOException {
        files.vote().save(vote);
    }

    @Override
    public void append(long index, byte[] bytes, int offset, int length) throws IOException {
        stall.awaitEnd();
        segments.append(index, bytes, offset, length);
    }

    @Override
    public void force(long lastIndex) throws IOException {
        segments.force();
        mark.set(lastIndex);
    }

    @Override
    public void cutFrom(long index) throws IOException {
        mark.set(index - 1);
        segments.cutFrom(index);
    }

    @Override
    public byte[] read(long index) throws IOException {
        return segments.read(index);
    }

    @Override
    public long firstIndexAfterDropping(long index) {
        return segments.firstIndexAfterDropping(index);
    }

    @Override
    public void dropBefore(long firstIndex) throws IOException {
        synchronized (this) {
            if (closed) {
                return;
            }
            files.holdSegmentsUpTo(firstIndex - 1);
            segments.dropBefore(firstIndex);
            files.forceNames();
        }
        files.retireSpent();
    }

    @Override
    public synchronized void close() {
        closed = true;
        segments.close();
    }
}
