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

    // What is tallied. The last three are sums of milliseconds.
    private static final int SLOW = 0;
    private static final int LATE = 1;
    private static final int UNSENT = 2;
    private static final int UNSEQUENCED = 3;
    private static final int RETURNING = 4;
    private static final int PARTS = 5;

    /** When the last request that was due in each millisecond was sent. That saves keeping a second time for every request. */
    private final long[] sentNanos;

    private final long[][][] tallies;

    SlowOutcomes(Timeline timeline) {
        sentNanos = new long[(int) (timeline.endNanos() / SLOT_NANOS) + 1];
        tallies = new long[seconds(timeline)][2][PARTS];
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
            tally[SLOW]++;
            tally[LATE] += nowNanos - sent > TwoSeconds.NANOS ? 1 : 0;
            tally[UNSENT] += (sent - dueNanos) / SLOT_NANOS;
            tally[UNSEQUENCED] += (sequencedNanos - sent) / SLOT_NANOS;
            tally[RETURNING] += (nowNanos - sequencedNanos) / SLOT_NANOS;
        }
    }

    void addTo(Measurements measurements) {
        for (int second = 0; second < tallies.length; second++) {
            for (int moved = 0; moved < 2; moved++) {
                long[] tally = tallies[second][moved];
                for (int part = 0; part < PARTS; part++) {
                    if (tally[part] != 0) {
                        measurements.add(name(second, moved == 1, part), tally[part]);
                    }
                }
            }
        }
    }

    private static String name(int second, boolean moved, int part) {
        return "slow." + second + (moved ? ".moved." : ".stayed.") + part;
    }

    /** A line for each second that had any, and another for the sessions that moved. */
    public static List<String> describe(Measurements measurements, Timeline timeline) {
        List<String> lines = new ArrayList<>();
        for (int second = 0; second < seconds(timeline); second++) {
            for (boolean moved : new boolean[] {false, true}) {
                long slow = measurements.count(name(second, moved, SLOW));
                if (slow > 0) {
                    lines.add(String.format(
                            Locale.ROOT,
                            "due at %d s%s: %,d over 1.5 s, %,d late; on average %d ms unsent, %d until sequenced, %d on the way back",
                            second,
                            moved ? ", and moved" : "",
                            slow,
                            measurements.count(name(second, moved, LATE)),
                            measurements.count(name(second, moved, UNSENT)) / slow,
                            measurements.count(name(second, moved, UNSEQUENCED)) / slow,
                            measurements.count(name(second, moved, RETURNING)) / slow));
                }
            }
        }
        return lines;
    }
}
