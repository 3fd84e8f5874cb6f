package meridian.reference.model;

import static meridian.reference.model.Rejection.require;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import meridian.protocol.sbe.DiskLevel;
import meridian.protocol.sbe.DiskReportDecoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SetRetentionDecoder;

/** Section 9: the disk level, and what it stops. */
final class Disks {
    private record Report(long runningNanos, Flag sequencer, int quorum, DiskLevel level) {}

    private final Map<Integer, Report> lastReports = new HashMap<>();
    private DiskLevel level = DiskLevel.Ample;

    /** The period changes no output. */
    void setRetention(SetRetentionDecoder request) {
        require(request.seconds() >= 1, RejectReason.InvalidField);
    }

    void onReport(int nodeId, DiskReportDecoder report, long runningNanos) {
        if (!Numbers.isKnown(report.sequencer()) || !Numbers.isKnown(report.level()) || report.quorum() < 1) {
            return;
        }
        lastReports.put(nodeId, new Report(runningNanos, report.sequencer(), report.quorum(), report.level()));
        List<Report> current = lastReports.values().stream()
                .filter(last -> runningNanos - last.runningNanos <= 10 * Numbers.SECOND)
                .toList();
        level = current.stream()
                .filter(one -> one.quorum
                        > current.stream()
                                .filter(other ->
                                        other.sequencer == one.sequencer && other.level.compareTo(one.level) < 0)
                                .count())
                .map(Report::level)
                .max(DiskLevel::compareTo)
                .orElse(DiskLevel.Ample);
    }

    boolean areAmple() {
        return level == DiskLevel.Ample;
    }

    boolean areFull() {
        return level == DiskLevel.Full;
    }

    void check(Order order) {
        require(!areFull(), RejectReason.DisksFull);
        require(
                level == DiskLevel.Ample
                        || (order.instrument.perpetual && order.position.isClosedBy(order.side, order.open)),
                RejectReason.DisksLow);
    }
}
