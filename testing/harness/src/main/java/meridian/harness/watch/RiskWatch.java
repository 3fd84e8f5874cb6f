package meridian.harness.watch;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import meridian.harness.load.Delay;
import meridian.operator.cluster.NodeStatus;
import meridian.platform.NodeRole;
import meridian.reference.check.TwoSeconds;

/** Notes whenever the newest record that one risk replica has applied is over two seconds old. Ticks keep an idle one fresh. */
final class RiskWatch {
    private final String name;
    private final List<Delay> delays = new CopyOnWriteArrayList<>();
    private long stampNanos;
    private boolean seen;

    RiskWatch(String name, long nowNanos) {
        this.name = name;
        stampNanos = nowNanos;
    }

    /**
     * One that does not answer is taken to be where it was last seen. One that has gone back to an old snapshot is late from the
     * moment that this is seen, and not ever since that snapshot, because it was seen to be current meanwhile.
     */
    void onStatus(NodeStatus status, long askedNanos) {
        long reportedNanos = TimeUnit.MILLISECONDS.toNanos(status.number("sequence_time_ms"));
        if (reportedNanos != 0) {
            long justLateNanos = askedNanos - TwoSeconds.NANOS - 1;
            stampNanos = seen ? Math.max(reportedNanos, Math.min(stampNanos, justLateNanos)) : reportedNanos;
            seen = true;
        }
        if (askedNanos - stampNanos > TwoSeconds.NANOS) {
            delays.add(new Delay(NodeRole.RISK, name, stampNanos, askedNanos));
        }
    }

    List<Delay> delays() {
        return delays;
    }
}
