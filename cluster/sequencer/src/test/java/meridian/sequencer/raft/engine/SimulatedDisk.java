package meridian.sequencer.raft.engine;

import java.util.ArrayList;
import java.util.List;
import meridian.sequencer.rejoin.Membership;

/** What outlasts a power cut. Entries before the first index stand for the checkpoint, and the store hides them. */
final class SimulatedDisk {
    /** @param stamp names an input, and is 0 if the entry names members */
    record Entry(long term, long stamp, Membership members) {}

    final List<Entry> entries = new ArrayList<>();
    LogStore.SavedVote vote = new LogStore.SavedVote(0, Raft.NOBODY);
    long checkpointIndex = LogStore.NO_INDEX;
    long firstIndex;
}
