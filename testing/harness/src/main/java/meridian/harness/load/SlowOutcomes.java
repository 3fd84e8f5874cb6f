package meridian.harness.load;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import meridian.harness.traffic.Timeline;
import meridian.reference.check.TwoSeconds;

/** Says where the slowest requests spent their time, for each second in which they were due. Times are on the {@link Timeline}. */
public final class SlowOutcomes {
    private static final long SLOW_NANOS = 1_500_000_000;

    private static final long SECOND_NANOS = 1_000_000_000;
    private static final long SLOT_NANOS = 1_000_000;

    /** The last three are sums of milliseconds. */
    private enum Tally {
        SLOW,
        LATE,
        UNSENT,
        UNSEQUENCED,
        RETURNING
    }

    /** When the last request that was due in each millisecond was sent. That saves keeping a second time for every request. */
    private final long[] sentNanos;

    private final long[][][] tallies;

    SlowOutcomes(Timeline timeline) {
        sentNanos = new long[(int) (timeline.endNanos() / SLOT_NANOS) + 1];
        tallies = new long[seconds(timeline)][2][Tally.values().length];
    }

    private static int seconds(Timeline timeline) {
        return (int) (timeline.endNanos() / SECOND_NANOS) + 1;
    }

    void onSend(long dueNanos, long nowNanos) {
        sentNanos[(int) (dueNanos / SLOT_NANOS)] = nowNanos;
    }

    /** @param moved whether the session has logged in since the request was due */
    void onOutcome(long dueNanos, long sequencedNanos, long nowNanos, boolean moved) {
        if (nowNanos - dueNanos > SLOW_NANOS) {
            long sent = Math.min(sentNanos[(int) (dueNanos / SLOT_NANOS)], sequencedNanos);
            long[] tally = tallies[(int) (dueNanos / SECOND_NANOS)][moved ? 1 : 0];
            tally[Tally.SLOW.ordinal()]++;
            tally[Tally.LATE.ordinal()] += nowNanos - sent > TwoSeconds.NANOS ? 1 : 0;
            tally[Tally.UNSENT.ordinal()] += (sent - dueNanos) / SLOT_NANOS;
            tally[Tally.UNSEQUENCED.ordinal()] += (sequencedNanos - sent) / SLOT_NANOS;
            tally[Tally.RETURNING.ordinal()] += (nowNanos - sequencedNanos) / SLOT_NANOS;
        }
    }

    void addTo(Measurements measurements) {
        for (int second = 0; second < tallies.length; second++) {
            for (int moved = 0; moved < 2; moved++) {
                long[] tally = tallies[second][moved];
                for (Tally part : Tally.values()) {
                    if (tally[part.ordinal()] != 0) {
                        measurements.add(name(second, moved == 1, part), tally[part.ordinal()]);
                    }
                }
            }
        }
    }

    private static String name(int second, boolean moved, Tally part) {
        return "slow." + second + (moved ? ".moved." : ".stayed.") + part;
    }

    /** A line for each second that had any, and another for the sessions that moved. */
    public static List<String> describe(Measurements measurements, Timeline timeline) {
        List<String> lines = new ArrayList<>();
        for (int second = 0; second < seconds(timeline); second++) {
            for (boolean moved : new boolean[] {false, true}) {
                long slow = measurements.count(name(second, moved, Tally.SLOW));
                if (slow > 0) {
                    lines.add(String.format(
                            Locale.ROOT,
                            "due at %d s%s: %,d over 1.5 s, %,d late; on average %d ms unsent, %d until sequenced, %d on the way back",
                            second,
                            moved ? ", and moved" : "",
                            slow,
                            measurements.count(name(second, moved, Tally.LATE)),
                            measurements.count(name(second, moved, Tally.UNSENT)) / slow,
                            measurements.count(name(second, moved, Tally.UNSEQUENCED)) / slow,
                            measurements.count(name(second, moved, Tally.RETURNING)) / slow));
                }
            }
        }
        return lines;
    }
}
