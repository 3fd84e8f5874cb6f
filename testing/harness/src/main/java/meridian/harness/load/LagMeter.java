package meridian.harness.load;

import meridian.harness.traffic.Timeline;
import meridian.platform.NodeRole;
import meridian.reference.check.TwoSeconds;
import org.HdrHistogram.Histogram;
import org.agrona.collections.Long2ObjectHashMap;

/** Times market data or drop copy from the sequencer's stamp, and keeps the worst delay of each tenth of a second of stamps. */
final class LagMeter {
    private final NodeRole role;
    private final Timeline timeline;
    private final Histogram lag = Measurements.newHistogram();
    private final Long2ObjectHashMap<Delay> worstBySlot = new Long2ObjectHashMap<>();
    private final WaitLog unconflated = new WaitLog();
    private long startNanos = Long.MAX_VALUE;

    LagMeter(NodeRole role, Timeline timeline) {
        this.role = role;
        this.timeline = timeline;
    }

    void startTimeline(long nanos) {
        startNanos = nanos;
    }

    void onArrival(long stampNanos, long nowNanos) {
        if (timeline.isMeasured(stampNanos - startNanos)) {
            unconflated.add(stampNanos - startNanos, nowNanos - stampNanos);
        }
        onConflatedArrival(stampNanos, nowNanos);
    }

    /** Conflation holds changes back on purpose, so such a message is no part of the lag between faults. */
    void onConflatedArrival(long stampNanos, long nowNanos) {
        if (timeline.isMeasured(stampNanos - startNanos)) {
            Measurements.record(lag, nowNanos - stampNanos);
        }
        noteIfLate(stampNanos, nowNanos);
    }

    /** For messages that must be on time, but are not part of the reported lag. */
    void noteIfLate(long stampNanos, long nowNanos) {
        if (nowNanos - stampNanos > TwoSeconds.NANOS && nowNanos >= startNanos) {
            long slot = stampNanos / Measurements.WAIT_SLOT_NANOS;
            Delay worst = worstBySlot.get(slot);
            if (worst == null || worst.nanos() < nowNanos - stampNanos) {
                worstBySlot.put(slot, new Delay(role, null, stampNanos, nowNanos));
            }
        }
    }

    void addTo(Measurements measurements, String histogramName, FaultWindows faults) {
        Histogram between = Measurements.newHistogram();
        unconflated.forEachOutside(faults, (stampNanos, micros, count) -> between.recordValueWithCount(micros, count));
        measurements.add(Measurements.betweenFaults(histogramName), between);
        measurements.add(histogramName, lag);
        measurements.delays().addAll(worstBySlot.values());
    }
}
