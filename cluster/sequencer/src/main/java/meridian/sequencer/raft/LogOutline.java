package meridian.sequencer.raft;

import static meridian.sequencer.raft.engine.LogStore.NO_TERM;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import meridian.sequencer.raft.wire.LogEntry;
import meridian.sequencer.rejoin.Membership;
import meridian.sequencer.rejoin.Position;
import org.agrona.collections.LongArrayList;

/** What is always known of the Raft log without the disk: every entry's term, and which entries name members. */
public final class LogOutline {
    /** Where each term begins, oldest first. */
    private final LongArrayList termStarts = new LongArrayList();

    private final LongArrayList terms = new LongArrayList();
    private final NavigableMap<Long, Membership> members = new TreeMap<>();
    private long firstIndex;
    private long nextIndex;

    public void add(byte[] entry) {
        add(LogEntry.of(entry));
    }

    void add(LogEntry entry) {
        if (isEmpty()) {
            firstIndex = entry.index();
        }
        if (entry.term() != termAt(entry.index() - 1)) {
            termStarts.addLong(entry.index());
            terms.addLong(entry.term());
        }
        if (entry.members() != null) {
            members.put(entry.index(), entry.members());
        }
        nextIndex = entry.index() + 1;
    }

    /** Whether the log is empty, begins just after the checkpoint, or holds its entry. */
    public boolean continues(Position checkpoint) {
        return isEmpty()
                || firstIndex == checkpoint.index() + 1
                || (holds(checkpoint.index()) && termAt(checkpoint.index()) == checkpoint.term());
    }

    void beginIfEmptyAt(long index) {
        if (isEmpty()) {
            firstIndex = index;
            nextIndex = index;
        }
    }

    void forgetFrom(long index) {
        nextIndex = index;
        while (!terms.isEmpty() && termStarts.getLong(terms.size() - 1) >= index) {
            termStarts.removeAt(terms.size() - 1);
            terms.removeAt(terms.size() - 1);
        }
        members.tailMap(index).clear();
    }

    /** The entry at the index must be in the log. The members as of that entry stay known. */
    void forgetBefore(long index) {
        firstIndex = index;
        while (terms.size() > 1 && termStarts.getLong(1) <= index) {
            termStarts.removeAt(0);
            terms.removeAt(0);
        }
        Long stillNaming = members.lowerKey(index);
        if (stillNaming != null) {
            members.headMap(stillNaming).clear();
        }
    }

    private boolean isEmpty() {
        return firstIndex >= nextIndex;
    }

    boolean holds(long index) {
        return index >= firstIndex && index < nextIndex;
    }

    long firstIndex() {
        return firstIndex;
    }

    long nextIndex() {
        return nextIndex;
    }

    long termAt(long index) {
        for (int i = holds(index) ? terms.size() - 1 : -1; i >= 0; i--) {
            if (termStarts.getLong(i) <= index) {
                return terms.getLong(i);
            }
        }
        return NO_TERM;
    }

    boolean namesMembers(long index) {
        return holds(index) && members.containsKey(index);
    }

    /** By the index of the newest entry that names any. Null if none does. */
    Map.Entry<Long, Membership> newestMembers() {
        return members.lastEntry();
    }
}
