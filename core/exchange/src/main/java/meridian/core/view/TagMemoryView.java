package meridian.core.view;

import static meridian.core.state.Arithmetic.NANOS_PER_MILLI;

import meridian.core.state.State;

/**
 * What the venue remembers of the tags that no open order has.
 *
 * @param seconds no session has lost a tag that ended less long ago
 * @param tradedSeconds the same for the tags of orders that traded
 * @param percentQueued how much of their places the tags of the last five minutes take
 */
public record TagMemoryView(long tags, long bytes, long seconds, long tradedSeconds, long percentQueued) {
    /** In place of seconds, until such a tag has been forgotten. */
    public static final long FOR_EVER = -1;

    public static TagMemoryView of(State state) {
        long nowMillis = state.venue.lastTimeNanos() / NANOS_PER_MILLI;
        return new TagMemoryView(
                state.tagMemory.count(),
                state.tagMemory.bytes(),
                secondsSince(state.tagLimits.forgottenUpToMillis(), nowMillis),
                secondsSince(state.tagLimits.tradedForgottenUpToMillis(), nowMillis),
                state.tagMemory.percentQueued());
    }

    private static long secondsSince(long forgottenMillis, long nowMillis) {
        return forgottenMillis == 0 ? FOR_EVER : (nowMillis - forgottenMillis) / 1_000;
    }
}
