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
     * One that does not answer, or has gone back to a snapshot, is taken to be at the furthest that it was seen. Otherwise it
     * would seem to have been behind ever since that snapshot, although it was seen to be current.
     */
    void onStatus(NodeStatus status, long askedNanos) {
        long reportedNanos = TimeUnit.MILLISECONDS.toNanos(status.number("sequence_time_ms"));
        stampNanos = reportedNanos == 0 ? stampNanos : seen ? Math.max(stampNanos, reportedNanos) : reportedNanos;
        seen |= reportedNanos != 0;
        if (askedNanos - stampNanos > TwoSeconds.NANOS) {
            delays.add(new Delay(NodeRole.RISK, name, stampNanos, askedNanos));
        }
    }

    List<Delay> delays() {
        return delays;
    }
}
