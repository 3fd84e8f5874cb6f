package meridian.replica.host;

import java.util.List;
import java.util.function.LongUnaryOperator;
import meridian.core.view.TimelineView;
import meridian.delivery.Outlets.Timeline;
import meridian.platform.Miniature;

/**
 * How far one core has got, for all of the replica's threads. Each field has one writer. Whoever reads a number here also sees
 * the output, the losses and the answers of all records up to it. It does not refer to the core, so a role that has stalled
 * keeps no abandoned core in memory.
 */
public final class Standing {
    /** A witness that is further ahead has nobody to agree with just now. This also bounds what front ends must hold. */
    private static final int MOST_RECORDS_AHEAD = Miniature.size(1_024, 32);

    private final LongUnaryOperator chains;
    private volatile long applied;
    private volatile long appliedNanos;
    private volatile long certified;
    private volatile long witnessAfter = Long.MAX_VALUE;
    private volatile boolean live;
    private volatile boolean current;
    private volatile boolean seesLate;
    private volatile Bearing bearing = Bearing.NONE;
    private volatile long head;
    private volatile long appliedByRisk;
    private volatile long admissionLimit;
    private volatile List<Timeline> timelines = List.of();
    private volatile boolean disksFull;
    private volatile long haltedAt;
    private volatile RuntimeException failure;

    /** @param chains the chain value at a record that has been applied, for any thread */
    public Standing(long sequence, long timeNanos, LongUnaryOperator chains) {
        this.chains = chains;
        applied = sequence;
        appliedNanos = timeNanos;
        certified = sequence;
    }

    /** For the replica's thread. */
    public void onApplied(long sequence, long timeNanos) {
        applied = sequence;
        appliedNanos = timeNanos;
    }

    /** For the replica's thread. */
    public void onCertified(long sequence, boolean isCurrent) {
        current = isCurrent;
        certified = sequence;
    }

    /** For the replica's thread. */
    public void setLive(boolean isLive) {
        live = isLive;
    }

    /** For the replica's thread. */
    public void onEcho(boolean isLate, Bearing newest) {
        seesLate = isLate;
        bearing = newest;
    }

    /** For the replica's thread. */
    public void onHead(long sequence) {
        head = sequence;
    }

    long head() {
        return head;
    }

    /** For the replica's thread. */
    public void onRiskProgress(long sequence) {
        appliedByRisk = Math.max(appliedByRisk, sequence);
    }

    /** For the replica's thread. */
    public void onAdmissionLimit(long sequence) {
        admissionLimit = sequence;
    }

    long admissionLimit() {
        return admissionLimit;
    }

    /** For any thread that finds that this core cannot go on. */
    public synchronized void fail(RuntimeException cause) {
        if (failure == null) {
            failure = cause;
        }
    }

    public long applied() {
        return applied;
    }

    /** The venue time of a record that is no later than what {@link #applied} says next. */
    long appliedNanos() {
        return appliedNanos;
    }

    public long certified() {
        return certified;
    }

    /**
     * For the core's thread, before that record is published.
     *
     * @param oneMoreIsAMajority whether this replica is a witness from that record on, and makes a majority with any other
     */
    public void onWitnesses(long sequence, boolean oneMoreIsAMajority) {
        witnessAfter = oneMoreIsAMajority ? sequence : Long.MAX_VALUE;
    }

    /**
     * How far this replica's word and one more witness's would prove its output. As for the {@code Certifier}, new witnesses count only
     * once the change is certified.
     */
    long attestable() {
        long newest = applied; // First, so that any change up to it is seen.
        long agreed = certified;
        return agreed >= witnessAfter && newest - agreed <= MOST_RECORDS_AHEAD ? newest : 0;
    }

    long chainAt(long sequence) {
        return chains.applyAsLong(sequence);
    }

    /** Whether the roles may be open. */
    public boolean live() {
        return live && failure == null;
    }

    boolean current() {
        return current;
    }

    boolean seesLate() {
        return seesLate;
    }

    Bearing bearing() {
        return bearing;
    }

    /** For the core's thread, before the first record of the newest can be certified. */
    public void setTimelines(List<TimelineView> oldestFirst) {
        timelines = oldestFirst.stream()
                .map(view -> new Timeline(view.id(), view.firstSequence(), view.startedNanos()))
                .toList();
    }

    Timeline timelineOf(long sequence) {
        List<Timeline> known = timelines;
        for (int index = known.size() - 1; index >= 0; index--) {
            if (known.get(index).firstSequence() <= sequence) {
                return known.get(index);
            }
        }
        return Timeline.NONE;
    }

    public void setDisksFull(boolean full) {
        disksFull = full;
    }

    boolean disksAreFull() {
        return disksFull;
    }

    long appliedByRisk() {
        return appliedByRisk;
    }

    public void setHaltedAt(long sequence) {
        haltedAt = sequence;
    }

    long haltedAt() {
        return haltedAt;
    }

    /** Null while all is well. */
    public RuntimeException failure() {
        return failure;
    }
}
