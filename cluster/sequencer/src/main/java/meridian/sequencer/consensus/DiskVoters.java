package meridian.sequencer.consensus;

import java.util.List;

/**
 * The number of voters from which reports on disks take their quorum. The core takes a voter that has yet to report for one with no
 * room, so the number rises only when a newcomer has had time to. The consensus thread reviews; any thread may ask.
 */
public final class DiskVoters {
    /** As long as the core lets any other node be silent. */
    private static final long GRACE_NANOS = 10_000_000_000L;

    private final int self;
    private List<Integer> voters = List.of();
    private long changedNanos;
    private volatile int count;
    private volatile boolean votes;

    DiskVoters(int self) {
        this.self = self;
    }

    void review(List<Integer> present, long nowNanos) {
        if (!present.equals(voters)) {
            voters = present;
            changedNanos = nowNanos;
        }
        if (!present.isEmpty() && (count == 0 || present.size() < count || nowNanos - changedNanos >= GRACE_NANOS)) {
            count = present.size();
        }
        votes = present.contains(self);
    }

    int count() {
        return count;
    }

    /** 0 if this sequencer does not vote. */
    public int countIfAmongThem() {
        return votes ? count : 0;
    }
}
