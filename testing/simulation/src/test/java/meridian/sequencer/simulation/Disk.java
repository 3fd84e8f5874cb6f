package meridian.sequencer.simulation;

import java.util.ArrayList;
import java.util.List;
import meridian.sequencer.peer.Lives;
import meridian.sequencer.raft.engine.LogStore;
import meridian.sequencer.raft.engine.LogStore.SavedVote;
import meridian.sequencer.raft.engine.Raft;

/** What outlasts a power cut. The entries before the first index stand for the checkpoint, and the store hides them. */
final class Disk {
    final List<Logged> entries = new ArrayList<>();
    SavedVote vote = new SavedVote(0, Raft.NOBODY);
    long checkpointIndex = LogStore.NO_INDEX;
    long firstIndex;
    Lives lives = Lives.UNKNOWN;
    long seal;
    boolean markedLost;

    /** A committed entry that has gone bad since the log was opened. */
    long damagedIndex = LogStore.NO_INDEX;

    /** Only the checks know this. */
    boolean isOfAnotherVenue;

    boolean holds(long index, Logged entry) {
        return index < entries.size() && entries.get((int) index).equals(entry);
    }

    void cutFrom(long index) {
        entries.subList((int) Math.min(index, entries.size()), entries.size()).clear();
    }

    Disk copy() {
        Disk copy = new Disk();
        copy.entries.addAll(entries);
        copy.vote = vote;
        copy.checkpointIndex = checkpointIndex;
        copy.firstIndex = firstIndex;
        copy.lives = lives;
        copy.seal = seal;
        copy.markedLost = markedLost;
        return copy;
    }

    /** Of a venue that was copied at the checkpoint, and has since had the same elections but other input. */
    Disk ofAnotherVenue() {
        Disk other = copy();
        other.isOfAnotherVenue = true;
        other.entries
                .subList((int) Math.min(checkpointIndex + 1, entries.size()), entries.size())
                .replaceAll(
                        entry -> entry.members() == null ? new Logged(entry.term(), entry.stamp() + 1, null) : entry);
        return other;
    }
}
