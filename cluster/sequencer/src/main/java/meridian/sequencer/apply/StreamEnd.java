package meridian.sequencer.apply;

import meridian.stream.block.HistoryEnd;
import meridian.stream.block.Timelines;

/**
 * How far one keeper's stream goes.
 *
 * @param timelines those that it knows to have begun. After a power cut the stream may end before the last of them
 */
public record StreamEnd(Timelines timelines, long lastSequence) {
    /** Leaves out a promotion that has been decided on, but of which the keeper has no record. */
    public static StreamEnd of(Timelines named, long lastSequence) {
        boolean awaitsAPromotion = named.currentId() < 0 && named.beginsAfter(lastSequence);
        return new StreamEnd(awaitsAPromotion ? named.upTo(lastSequence) : named, lastSequence);
    }

    HistoryEnd history() {
        return new HistoryEnd(timelines.upTo(lastSequence), lastSequence);
    }

    /** Whether it holds all of the other, and has not been promoted past it. */
    boolean continues(StreamEnd other) {
        return history().includes(other.history())
                && (other.timelines.isEmpty() || timelines.promotions() == other.timelines.promotions());
    }
}
