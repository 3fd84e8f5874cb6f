package meridian.sequencer.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import meridian.sequencer.rejoin.BootMemory;
import meridian.sequencer.rejoin.Position;

/** A real member's {@link LogKeeper}. It outlives any one opening of the log. */
record LogUpkeep(Blanks blanks, SyncedMark mark, BootMemory memory, DiskStall stall, long spinNanos)
        implements LogKeeper {
    @Override
    public void beforeWriting() {
        stall.awaitEnd();
    }

    @Override
    public void onSynced(Position last) throws IOException {
        memory.onSynced(last.term(), last.index());
        mark.set(last.index());
    }

    @Override
    public void prepareBlank() {
        blanks.prepare();
    }

    @Override
    public Optional<SegmentFile> placeBlank(Path path) throws IOException {
        return blanks.place(path);
    }
}
