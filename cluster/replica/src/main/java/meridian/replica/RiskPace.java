package meridian.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;

/**
 * How far the risk replicas have got, for admission to go by. One that has lost ground in an overload can make it up only if the venue waits.
 * So the slowest counts, less some slack, unless waiting for it would cost the venue over a third of its pace ({@code journal/481}).
 */
public final class RiskPace {
    private static final long SAMPLE_NANOS = MILLISECONDS.toNanos(50);
    /** A pace is what has been applied in this many. */
    private static final int SAMPLES = 40;
    /** With the desks' own allowance, no order waits for one that holds its distance at up to 1.7 s. */
    private static final int SLACK_SAMPLES = 20;

    private static final int RECENT_SAMPLES = 8;

    private static final class Progress {
        final int nodeId;
        final long[] before = new long[SAMPLES];
        long claimed;
        long applied;
        long slack;
        /** The fastest one's, when this one last kept nobody waiting. */
        long freePace;

        /** One that has been given up counts again only once it has caught up. */
        boolean awaited;

        Progress(int nodeId) {
            this.nodeId = nodeId;
        }
    }

    private final List<Progress> replicas = new ArrayList<>();
    private final long[] fastestBefore = new long[SAMPLES];
    private long fastest;
    private int oldest;
    private long sampledNanos;

    public RiskPace(long nowNanos) {
        sampledNanos = nowNanos;
    }

    public void add(int nodeId) {
        replicas.add(new Progress(nodeId));
    }

    /** It ignores a node that has not been added. */
    public void onAttestation(int nodeId, long sequence) {
        for (int index = 0; index < replicas.size(); index++) {
            Progress replica = replicas.get(index);
            replica.claimed = replica.nodeId == nodeId ? Math.max(replica.claimed, sequence) : replica.claimed;
        }
    }

    /** Returns the record to go by. No claim counts beyond {@code certified}, so a wild one does not last. */
    public long poll(long nowNanos, long certified) {
        for (int index = 0; index < replicas.size(); index++) {
            Progress replica = replicas.get(index);
            replica.applied = Math.max(replica.applied, Math.min(replica.claimed, certified));
            replica.claimed = 0;
            fastest = Math.max(fastest, replica.applied);
        }
        if (nowNanos - sampledNanos >= SAMPLE_NANOS) {
            sampledNanos = nowNanos;
            sample();
        }
        long slowest = fastest;
        for (int index = 0; index < replicas.size(); index++) {
            Progress replica = replicas.get(index);
            slowest = replica.awaited ? Math.min(slowest, replica.applied + replica.slack) : slowest;
        }
        return slowest;
    }

    private void sample() {
        long pace = fastest - fastestBefore[oldest];
        for (Progress replica : replicas) {
            replica.slack = slackOf(replica);
            long behind = fastest - replica.applied;
            if (replica.awaited && behind > replica.slack) {
                replica.awaited = 3 * (replica.applied - replica.before[oldest]) >= 2 * replica.freePace
                        && behind <= Math.max(pace, replica.freePace)
                        && !fallsAway(replica);
            } else {
                replica.freePace = pace;
                replica.awaited |= behind <= replica.slack;
            }
            replica.before[oldest] = replica.applied;
        }
        fastestBefore[oldest] = fastest;
        oldest = (oldest + 1) % SAMPLES;
    }

    /** Admission takes a second to bite, so one that is losing ground has less. */
    private long slackOf(Progress replica) {
        long ofFastest = fastest - fastestBefore[ago(SLACK_SAMPLES)];
        long lost = Math.max(0, ofFastest - (replica.applied - replica.before[ago(SLACK_SAMPLES)]));
        return Math.max(0, ofFastest - 2 * lost);
    }

    private int ago(int samples) {
        return (oldest + SAMPLES - samples) % SAMPLES;
    }

    /** A pace is slow to show a sudden fault, and orders would wait meanwhile. */
    private boolean fallsAway(Progress replica) {
        int lately = ago(RECENT_SAMPLES);
        return 5 * (replica.applied - replica.before[lately]) < 2 * (fastest - fastestBefore[lately]);
    }
}
