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

    boolean holds(long index, Entry entry) {
        return index < entries.size() && entries.get((int) index).equals(entry);
    }

    SimulatedDisk copy() {
        SimulatedDisk copy = new SimulatedDisk();
        copy.entries.addAll(entries);
        copy.vote = vote;
        copy.checkpointIndex = checkpointIndex;
        copy.firstIndex = firstIndex;
        return copy;
    }

    /** Takes a peer's checkpoint in place of the log. */
    void install(SimulatedDisk peer) {
        entries.clear();
        entries.addAll(peer.entries.subList(0, (int) peer.checkpointIndex + 1));
        checkpointIndex = peer.checkpointIndex;
        firstIndex = checkpointIndex + 1;
    }
}
