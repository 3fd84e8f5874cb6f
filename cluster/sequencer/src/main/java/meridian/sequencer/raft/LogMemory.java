package meridian.sequencer.raft;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/** What is known of the Raft log without the disk: every entry's term, the entries that name members, and the newest entries. */
final class LogMemory {
    /** Terms start at 1. */
    static final long NO_TERM = 0;

    /** However large they are, so many stay, and the consensus thread can read them without waiting for the disk. */
    static final int RECENT_ENTRIES = 32;

    private static final long RECENT_BYTES = 8 << 20;
    private static final int ENTRY_OVERHEAD_BYTES = 1024;

    private final NavigableMap<Long, Long> termsByFirstIndex = new TreeMap<>();
    private final NavigableMap<Long, LogEntryProto> configurations = new TreeMap<>();
    private final Long2ObjectHashMap<LogEntryProto> recent = new Long2ObjectHashMap<>();

    private long startIndex;
    private long nextIndex;
    private long recentBytes;

    /** @param nextIndex that of the first entry, if the log stays empty until then */
    LogMemory(long nextIndex) {
        this.startIndex = nextIndex;
        this.nextIndex = nextIndex;
    }

    /** For an entry that is on disk. */
    void addOutline(long term, long index) {
        if (isEmpty()) {
            startIndex = index;
        }
        if (isEmpty() || term != termAt(index - 1)) {
            termsByFirstIndex.put(index, term);
        }
        nextIndex = index + 1;
    }

    void addConfiguration(LogEntryProto entry) {
        configurations.put(entry.getIndex(), entry);
    }

    void add(LogEntryProto entry) {
        addOutline(entry.getTerm(), entry.getIndex());
        if (entry.hasConfigurationEntry()) {
            addConfiguration(entry);
        }
        recent.put(entry.getIndex(), entry);
        recentBytes += entry.getSerializedSize() + ENTRY_OVERHEAD_BYTES;
    }

    /** Lets go of the bodies of older entries that the disk has. */
    void onSynced(long syncedIndex) {
        while (recentBytes > RECENT_BYTES
                && recent.size() > RECENT_ENTRIES
                && nextIndex - recent.size() <= syncedIndex) {
            forgetBody(nextIndex - recent.size());
        }
    }

    private void forgetBody(long index) {
        LogEntryProto entry = recent.remove(index);
        if (entry != null) {
            recentBytes -= entry.getSerializedSize() + ENTRY_OVERHEAD_BYTES;
        }
    }

    void forgetFrom(long index) {
        while (nextIndex > index) {
            forgetBody(--nextIndex);
        }
        termsByFirstIndex.tailMap(index).clear();
        configurations.tailMap(index).clear();
    }

    /** The entry at the index must be in the log. */
    void forgetBefore(long index) {
        termsByFirstIndex.headMap(termsByFirstIndex.floorKey(index)).clear();
        configurations.headMap(index).clear();
        startIndex = index;
    }

    boolean isEmpty() {
        return startIndex >= nextIndex;
    }

    boolean holds(long index) {
        return index >= startIndex && index < nextIndex;
    }

    long startIndex() {
        return startIndex;
    }

    long nextIndex() {
        return nextIndex;
    }

    long termAt(long index) {
        Map.Entry<Long, Long> run = holds(index) ? termsByFirstIndex.floorEntry(index) : null;
        return run == null ? NO_TERM : run.getValue();
    }

    /** Null unless the entry is recent. */
    LogEntryProto recent(long index) {
        return recent.get(index);
    }

    /** Null unless the entry names the members. */
    LogEntryProto configuration(long index) {
        return configurations.get(index);
    }

    boolean hasConfigurationIn(long afterIndex, long upToIndex) {
        Long next = configurations.higherKey(afterIndex);
        return next != null && next <= upToIndex;
    }
}
