package meridian.replica.host;

import java.util.List;
import meridian.core.view.TimelineView;
import meridian.delivery.Outlets.Timeline;

/**
 * How far one core has got, for all of the replica's threads. Each field has one writer. Whoever reads a number here also sees
 * the output, the losses and the answers of all records up to it. It does not refer to the core, so a role that has stalled
 * keeps no abandoned core in memory.
 */
public final class Standing {
    private volatile long applied;
    private volatile long appliedNanos;
    private volatile long certified;
    private volatile boolean live;
    private volatile boolean current;
    private volatile boolean seesLate;
    private volatile Bearing bearing = Bearing.NONE;
    private volatile long appliedByRisk;
    private volatile List<Timeline> timelines = List.of();
    private volatile boolean disksFull;
    private volatile long haltedAt;
    private volatile RuntimeException failure;

    public Standing(long sequence, long timeNanos) {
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
    public void onRiskProgress(long sequence) {
        appliedByRisk = Math.max(appliedByRisk, sequence);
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
