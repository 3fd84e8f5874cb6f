package meridian.sequencer.raft.engine;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import meridian.sequencer.raft.engine.SimulatedDisk.Entry;

/** What must hold after every step of any member. */
final class Checks {
    /** @param seenInTerm the term of the member that first took it for committed */
    private record Commit(Entry entry, long seenInTerm) {}

    private final Map<Long, Integer> leaders = new HashMap<>();
    private final List<Commit> commits = new ArrayList<>();

    static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new AssertionError(otherwise);
        }
    }

    /** Returns the index up to which this member has now been checked. The last such entry is looked at again each time. */
    long after(int id, Raft raft, SimulatedStore store, long checkedIndex) {
        if (raft.leads()) {
            Integer earlier = leaders.putIfAbsent(raft.term(), id);
            require(earlier == null || earlier == id, "a term has two leaders");
            if (earlier == null) {
                requireEveryCommit(raft.term(), store);
            }
        }
        require(raft.committedIndex() >= checkedIndex, "a commit is taken back");
        for (long index = Math.max(0, checkedIndex); index <= raft.committedIndex(); index++) {
            Entry entry = store.entry(index);
            require(entry != null, "an entry is committed that the log lacks");
            if (index == commits.size()) {
                commits.add(new Commit(entry, raft.term()));
            }
            require(commits.get((int) index).entry().equals(entry), "a committed entry has changed");
        }
        return raft.committedIndex();
    }

    private void requireEveryCommit(long term, SimulatedStore store) {
        for (int index = 0; index < commits.size(); index++) {
            Commit commit = commits.get(index);
            require(
                    commit.seenInTerm() > term || commit.entry().equals(store.entry(index)),
                    "a new leader lacks a committed entry");
        }
    }

    static void requireOnAMajority(long index, SimulatedStore leader, List<SimulatedNode> nodes) {
        List<Integer> holders = nodes.stream()
                .filter(node -> node.hasWritten(index, leader.entry(index)))
                .map(node -> node.id)
                .toList();
        require(leader.members().isMajority(holders), "an entry is committed that no majority has written");
    }

    long committedIndex() {
        return commits.size() - 1;
    }

    int terms() {
        return leaders.size();
    }

    long jointEntries() {
        return commits.stream()
                .filter(commit -> commit.entry().members() != null
                        && commit.entry().members().isChanging())
                .count();
    }
}
