package meridian.sequencer.numbering;

import org.agrona.DirectBuffer;

/** An entry's venue time, and how far that was ahead of the sequencers' wall clocks. */
public record Stamp(long timeNanos, long leadNanos) {
    public static final Stamp NONE = new Stamp(0, 0);

    public static Stamp of(DirectBuffer entry) {
        return new Stamp(Entry.timeNanos(entry), Entry.leadNanos(entry));
    }

    public Stamp orLater(Stamp other) {
        return other.timeNanos > timeNanos ? other : this;
    }
}
