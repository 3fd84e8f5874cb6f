package meridian.sequencer.raft.engine;

/** Appends whose answers wait for the disk, oldest first. An answer stands for all earlier ones, so the newest may be overwritten. */
final class OwedAnswers {
    private static final int CAPACITY = Replicator.WINDOW_ENTRIES;

    private final long[] links = new long[CAPACITY];
    private final long[] calls = new long[CAPACITY];
    private final long[] callIds = new long[CAPACITY];
    private final long[] indices = new long[CAPACITY];
    private int oldest;
    private int count;

    void add(long link, Append append, long lastIndex) {
        count = Math.min(count + 1, CAPACITY);
        int slot = (oldest + count - 1) % CAPACITY;
        links[slot] = link;
        calls[slot] = append.call;
        callIds[slot] = append.callId;
        indices[slot] = lastIndex;
    }

    boolean hasOneUpTo(long syncedIndex) {
        return count > 0 && indices[oldest] <= syncedIndex;
    }

    /** Moves the oldest into the answer, and returns its link. */
    long takeInto(Appended answer) {
        int slot = oldest;
        oldest = (oldest + 1) % CAPACITY;
        count--;
        answer.call = calls[slot];
        answer.callId = callIds[slot];
        answer.matchedIndex = indices[slot];
        answer.nextIndex = indices[slot] + 1;
        return links[slot];
    }

    void clear() {
        count = 0;
    }
}
