package meridian.sequencer.raft;

import java.nio.ByteBuffer;
import java.util.Map;
import meridian.sequencer.raft.wire.EncodedEntries;
import meridian.sequencer.raft.wire.LogEntry;
import meridian.sequencer.rejoin.Membership;
import meridian.sequencer.rejoin.Position;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * The Raft log as far as it is in memory. Only the consensus thread changes it, and so reads without a lock. Other threads hold this
 * object's monitor while they read, and never while they wait for a disk.
 */
final class LogMemory {
    private final LogOutline outline;
    private final RecentEntries recent;
    private final Map.Entry<Long, Membership> membersWithoutAnEntry;
    private final LogEntry entry = new LogEntry();
    private Position checkpoint;
    private volatile Map.Entry<Long, Membership> members;

    /** @param firstMembers those who count as the members until an entry names any */
    LogMemory(LogOutline outline, Position checkpoint, Membership firstMembers) {
        this.outline = outline;
        this.checkpoint = checkpoint;
        outline.beginIfEmptyAt(checkpoint.index() + 1);
        recent = new RecentEntries(outline.nextIndex());
        membersWithoutAnEntry = Map.entry(checkpoint.index(), firstMembers);
        reviewMembers();
    }

    synchronized void addInput(long term, ByteBuffer input, long syncedIndex) {
        int offset = recent.makeRoom(input.remaining() + LogEntry.MOST_OVERHEAD_BYTES, syncedIndex);
        take(offset, entry.writeInput(recent.buffer(), offset, term, lastIndex() + 1, input));
    }

    synchronized void add(DirectBuffer bytes, int from, int length, long syncedIndex) {
        int offset = recent.makeRoom(length, syncedIndex);
        recent.buffer().putBytes(offset, bytes, from, length);
        take(offset, length);
    }

    private void take(int offset, int length) {
        entry.read(recent.buffer(), offset, length);
        if (entry.index() != lastIndex() + 1 || entry.term() < termAt(lastIndex())) {
            throw new IllegalArgumentException(
                    new Position(entry.term(), entry.index()) + " cannot follow a log that ends at " + last());
        }
        recent.add(offset, length);
        outline.add(entry);
        if (entry.members() != null) {
            reviewMembers();
        }
    }

    synchronized void forgetFrom(long index) {
        outline.forgetFrom(index);
        recent.forgetFrom(index);
        reviewMembers();
    }

    /** @param firstKept the log holds it, and the checkpoint's entry too */
    synchronized void compact(Position newCheckpoint, long firstKept) {
        checkpoint = newCheckpoint;
        outline.forgetBefore(firstKept);
    }

    private void reviewMembers() {
        Map.Entry<Long, Membership> named = outline.newestMembers();
        members = named == null ? membersWithoutAnEntry : named;
    }

    /** With the index of the entry that names them. Any thread may ask without the lock. */
    Map.Entry<Long, Membership> members() {
        return members;
    }

    Position checkpoint() {
        return checkpoint;
    }

    long firstIndex() {
        return outline.firstIndex();
    }

    long lastIndex() {
        return outline.nextIndex() - 1;
    }

    synchronized Position last() {
        return new Position(termAt(lastIndex()), lastIndex());
    }

    /** It knows the checkpoint's term too. */
    long termAt(long index) {
        return index == checkpoint.index() ? checkpoint.term() : outline.termAt(index);
    }

    /** {@code NO_TERM} unless the log holds the entry itself. */
    synchronized long heldTermAt(long index) {
        return outline.termAt(index);
    }

    synchronized boolean namesMembers(long index) {
        return outline.namesMembers(index);
    }

    boolean isRecent(long index) {
        return outline.holds(index) && recent.holds(index);
    }

    /** Shows recent entries where they lie, until the next is added. */
    EncodedEntries view(long fromIndex, long endIndex, int enoughBytes, EncodedEntries view) {
        view.noneYetIn(recent.buffer());
        for (long index = fromIndex; index < endIndex && view.bytes() < enoughBytes; index++) {
            view.add(outline.termAt(index), recent.offset(index), recent.length(index));
        }
        return view;
    }

    /** Returns the entry's length, or 0 unless it is recent. */
    synchronized int copy(long index, MutableDirectBuffer into, int offset) {
        if (!isRecent(index)) {
            return 0;
        }
        into.putBytes(offset, recent.buffer(), recent.offset(index), recent.length(index));
        return recent.length(index);
    }
}
