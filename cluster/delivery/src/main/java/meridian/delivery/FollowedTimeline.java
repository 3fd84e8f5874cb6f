package meridian.delivery;

import meridian.protocol.links.OutputDecoder;

/** The timeline of the last record that a front end has passed on. Sequence numbers alone cannot show that records have been given up. */
final class FollowedTimeline {
    private boolean known;
    private long id;
    private long firstSequence;
    private long startedNanos;

    void follow(OutputDecoder batch) {
        known = true;
        id = batch.timelineId();
        firstSequence = batch.timelineFirstSequence();
        startedNanos = batch.timelineStartedNanos();
    }

    boolean has(OutputDecoder batch) {
        return known && batch.timelineId() == id;
    }

    boolean endsBefore(OutputDecoder batch) {
        return known && batch.timelineId() != id;
    }

    void forget() {
        known = false;
    }

    /** Whether the batch can belong to the same history: to this timeline, to one that follows the position, or to an earlier one. */
    boolean admits(OutputDecoder batch, long position) {
        return !known
                || batch.timelineId() == id
                || batch.timelineFirstSequence() > position
                || (batch.through() < firstSequence && batch.timelineStartedNanos() <= startedNanos);
    }
}
