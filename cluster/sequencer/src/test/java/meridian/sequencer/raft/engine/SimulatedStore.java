package meridian.sequencer.raft.engine;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import meridian.sequencer.raft.engine.SimulatedDisk.Entry;
import meridian.sequencer.rejoin.Membership;

/** A store whose writes reach the disk only when the test says so. The rest are lost with it. */
final class SimulatedStore implements LogStore {
    /** So large that the window of bytes fills. */
    private static final int ENTRY_BYTES = 100 << 10;

    record Batch(List<Entry> entries) implements Entries {
        @Override
        public int count() {
            return entries.size();
        }

        @Override
        public long term(int offset) {
            return entries.get(offset).term();
        }

        @Override
        public int bytes() {
            return entries.size() * ENTRY_BYTES;
        }
    }

    private record Write(Runnable onDisk, Consumer<Raft> report) {}

    final SimulatedDisk disk;
    private final Membership firstMembers;
    private final List<Entry> entries;
    private final Queue<Write> writes = new ArrayDeque<>();
    private long cut;
    private int membersIndex;

    SimulatedStore(SimulatedDisk disk, Membership firstMembers) {
        this.disk = disk;
        this.firstMembers = firstMembers;
        entries = new ArrayList<>(disk.entries);
        findMembers();
    }

    int unsyncedWrites() {
        return writes.size();
    }

    /** Makes the oldest write durable, and returns what the engine is to be told. */
    Consumer<Raft> completeOne() {
        Write write = writes.remove();
        write.onDisk().run();
        return write.report();
    }

    /** Also one that has been compacted, or null. */
    Entry entry(long index) {
        return index < entries.size() ? entries.get((int) index) : null;
    }

    @Override
    public SavedVote savedVote() {
        return disk.vote;
    }

    @Override
    public void saveVote(long term, int candidate) {
        writes.add(
                new Write(() -> disk.vote = new SavedVote(term, candidate), raft -> raft.onVoteSaved(term, candidate)));
    }

    @Override
    public long checkpointIndex() {
        return disk.checkpointIndex;
    }

    @Override
    public long firstIndex() {
        return disk.firstIndex;
    }

    @Override
    public long lastIndex() {
        return entries.size() - 1L;
    }

    @Override
    public long termAt(long index) {
        boolean known = index >= 0 && index <= lastIndex() && (index >= firstIndex() || index == checkpointIndex());
        return known ? entry(index).term() : NO_TERM;
    }

    @Override
    public Membership members() {
        return membersIndex < 0 ? firstMembers : entry(membersIndex).members();
    }

    @Override
    public long membersIndex() {
        return membersIndex;
    }

    @Override
    public long stampUpTo(long index) {
        for (long at = index; at >= firstIndex(); at--) {
            if (entry(at).stamp() != NO_STAMP) {
                return entry(at).stamp();
            }
        }
        return NO_STAMP;
    }

    @Override
    public Entries read(long fromIndex, long endIndex, int enoughBytes) {
        Scene.require(fromIndex >= firstIndex(), "a compacted entry is read");
        long end = Math.min(endIndex, fromIndex + 1 + enoughBytes / (long) ENTRY_BYTES);
        return new Batch(List.copyOf(entries.subList((int) fromIndex, (int) end)));
    }

    @Override
    public void appendInput(long term, ByteBuffer input) {
        add(new Entry(term, input.getLong(0), null));
    }

    @Override
    public void appendMembers(long term, Membership members) {
        add(new Entry(term, NO_STAMP, members));
    }

    @Override
    public void append(Entries batch, int offset) {
        add(((Batch) batch).entries().get(offset));
    }

    private void add(Entry entry) {
        entries.add(entry);
        long index = lastIndex();
        long afterCut = cut;
        membersIndex = entry.members() == null ? membersIndex : (int) index;
        writes.add(new Write(() -> disk.entries.add(entry), raft -> raft.onSynced(afterCut, index)));
    }

    @Override
    public void cutFrom(long index, long number) {
        cut = number;
        entries.subList((int) index, entries.size()).clear();
        findMembers();
        writes.add(new Write(
                () -> disk.entries.subList((int) index, disk.entries.size()).clear(), raft -> {}));
    }

    private void findMembers() {
        membersIndex = entries.size() - 1;
        while (membersIndex >= 0 && entry(membersIndex).members() == null) {
            membersIndex--;
        }
    }
}
