package meridian.core.state;

import java.util.stream.IntStream;
import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;
import meridian.core.store.Store;
import meridian.protocol.sbe.TimelineCause;

/** Every timeline that this history has passed through. They are numbered from 1, and 0 is the time before the first. */
public final class Timelines extends DenseTable {
    private static final Layout LAYOUT = new Layout("timeline", 8);
    private static final Column ID = LAYOUT.number("timelineId");
    private static final Column CAUSE = LAYOUT.unsigned("cause", Byte.SIZE);
    private static final Column FIRST_SEQUENCE = LAYOUT.number("firstSequence");
    private static final Column STARTED = LAYOUT.number("startedNanos");
    private static final Column MISSED = LAYOUT.number("missedNanos");
    private static final Column MEASURED = LAYOUT.unsigned("measured", Layout.FLAG_BITS);
    private static final Column STILL_BEHIND = LAYOUT.unsigned("stillBehind", Layout.FLAG_BITS);
    /** So that no sum of times overflows. */
    private static final long MOST_MISSED_NANOS = 1L << 60;

    Timelines(Store store) {
        super(store, LAYOUT);
    }

    /** The record being applied is the new timeline's first. */
    public void begin(long id, short cause, Venue venue) {
        int number = insert(current() + 1L);
        set(number, ID, id);
        set(number, CAUSE, cause);
        set(number, FIRST_SEQUENCE, venue.sequence());
        set(number, STARTED, venue.nowNanos());
    }

    /** A majority of clocks has measured the outage before the present timeline. */
    public void noteMeasured() {
        set(current(), MEASURED, true);
    }

    public boolean isMeasured() {
        return current() != 0 && is(check(current()), MEASURED);
    }

    /** Venue time may have missed so much of the outage before the present timeline. */
    public void noteMissed(long nanos) {
        set(current(), MISSED, Math.max(0, Math.min(nanos, MOST_MISSED_NANOS)));
        set(current(), STILL_BEHIND, nanos > 0);
    }

    /** How far venue time may still be behind. */
    public long behindNanos() {
        return current() != 0 && is(check(current()), STILL_BEHIND) ? get(current(), MISSED) : 0;
    }

    /** The clocks agree on this time, so one that put the timeline's start later was wrong. */
    public void noteCaughtUp(long nowNanos) {
        set(current(), MISSED, Math.min(behindNanos(), nowNanos - startedNanos(current())));
        set(current(), STILL_BEHIND, false);
    }

    /** The number of the latest. Two branches of history can reach the same number, but never the same ID. */
    public int current() {
        return highestRow();
    }

    /** Is 0 before the first timeline. */
    public long currentId() {
        return id(current());
    }

    /** Whether there were records before the latest began. */
    public boolean hasPredecessor() {
        return current() != 0 && firstSequence(current()) > 1;
    }

    /** Whether the venue knew, when that timeline began, that clients may have heard of records which it lacks. */
    public boolean followsALoss(int number) {
        long cause = get(check(number), CAUSE);
        return cause == TimelineCause.RecordsGivenUp.value()
                || cause == TimelineCause.Restored.value()
                || cause == TimelineCause.Promoted.value();
    }

    public boolean anyFollowsALoss() {
        return IntStream.rangeClosed(1, current()).anyMatch(this::followsALoss);
    }

    public long id(int number) {
        return number == 0 ? 0 : get(check(number), ID);
    }

    public TimelineCause cause(int number) {
        return TimelineCause.get((short) get(check(number), CAUSE));
    }

    public long firstSequence(int number) {
        return get(check(number), FIRST_SEQUENCE);
    }

    /** By the sequencers' clocks, which can be far ahead of the time that its first record bears. */
    public long startedByTheClocksNanos(int number) {
        return startedNanos(number) + get(number, MISSED);
    }

    public long startedNanos(int number) {
        return get(check(number), STARTED);
    }
}
