package meridian.frontend.clearing;

import meridian.delivery.topics.ReportCount;
import meridian.protocol.fix.ReportRequest;

/**
 * Finds out whether a fetch would go on from history that the venue has lost. An ID names its timeline, so if the program holds the same
 * report before the first as the venue does, all its earlier ones stand too. A program that names none is judged by what it has been told.
 */
final class LossCheck {
    private final ReportCount count;
    private final ReportRequest request;
    private final boolean namesAReport;

    /** Null unless the venue has a report with the number of the one that is named. */
    private final ReportRange before;

    private boolean isTheSame;

    LossCheck(FixConnection connection, ReportCount count, ReportRequest request) {
        this.count = count;
        this.request = request;
        long held = request.from() - 1;
        namesAReport = held > 0 && !request.heldId().isEmpty();
        before = namesAReport && held <= count.lastReportNumber()
                ? new ReportRange(connection, count, held, held)
                : null;
    }

    int poll(long nowNanos) {
        return before == null
                ? 0
                : before.poll(nowNanos, (report, offset) -> {
                    isTheSame = ReportRequest.idOf(report, offset).equals(request.heldId());
                    return true;
                });
    }

    boolean isDone() {
        return before == null || before.isDone() || before.oldestRetained() != 0;
    }

    void stop() {
        if (before != null) {
            before.stop();
        }
    }

    /**
     * Why the request is to be rejected, or null.
     *
     * @param untold the first report of a loss that this program is not known to have dealt with, or 0
     */
    String fault(long untold) {
        if (isTheSame) {
            return null;
        }
        if (untold != 0 && request.from() > untold) {
            return notice(untold);
        }
        if (!namesAReport || (before != null && before.oldestRetained() != 0)) {
            return null;
        }
        if (count.firstLostReport() != 0 && request.from() > count.firstLostReport()) {
            return notice(count.firstLostReport());
        }
        return "the venue has no report " + (request.from() - 1) + " with that ID. If you have named the right one,"
                + " the venue has lost history: void it, and name the one before";
    }

    private static String notice(long firstLost) {
        return "the venue has lost history. It has the firm's earlier reports only through number " + (firstLost - 1)
                + ": void any later ones, and then fetch from " + firstLost;
    }
}
