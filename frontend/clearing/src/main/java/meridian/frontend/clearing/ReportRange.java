package meridian.frontend.clearing;

import java.util.concurrent.TimeUnit;
import meridian.delivery.topics.ReportCount;
import meridian.frontend.common.ClientConnection;
import meridian.frontend.common.Cursor;
import meridian.frontend.common.MessageRun;
import meridian.frontend.common.SharedStream;
import meridian.protocol.ClearingStream;
import org.agrona.DirectBuffer;

/**
 * Reads a firm's reports by their report numbers. Those never fall along the stream, and rise by at most one with each message, so
 * the first is found by a search and needs no index. The search starts near the end, since most ranges are recent.
 */
final class ReportRange {
    /** So many messages are read one by one, in a cycle or in place of searching further. */
    private static final int SHORT_RUN = 256;

    private static final long REST_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    @FunctionalInterface
    interface Receiver {
        /** Returns false if the report is to be offered again later. */
        boolean offer(DirectBuffer report, int offset);
    }

    private final ClientConnection connection;
    private final SharedStream stream;
    private final ReportCount count;
    private final long last;
    private long next;
    private long oldestRetained;

    // The numbers of the stream between which the first report lies, if it is retained.
    private long low;
    private long high;
    private long stride = SHORT_RUN;

    private Cursor cursor;

    /** Whether it has passed over numbers that an absent node may have. No report can then be called expired. */
    private boolean isInDoubt;

    private boolean rests;
    private long restsSinceNanos;

    /** The range may be empty, and must not go beyond the count. */
    ReportRange(ClientConnection connection, ReportCount count, long first, long last) {
        this.connection = connection;
        this.count = count;
        this.last = last;
        next = first;
        stream = Engine.newStream(count.firmId());
        stream.hasReached(count.lastNumber());
        beginSearch();
    }

    private void beginSearch() {
        isInDoubt = false;
        low = next;
        high = count.lastNumber() - (count.lastReportNumber() - next);
        cursor = new Cursor(connection, stream, guess());
    }

    boolean isDone() {
        return next > last;
    }

    /** Not 0 once the next report has been found to be no longer retained. */
    long oldestRetained() {
        return oldestRetained;
    }

    int poll(long nowNanos, Receiver receiver) {
        rests &= nowNanos - restsSinceNanos < REST_NANOS;
        int steps = 0;
        while (!rests && steps < SHORT_RUN && !isDone() && oldestRetained == 0) {
            MessageRun run = cursor.fetch(nowNanos);
            if (!(isSearching() ? narrow(run) : read(run, receiver))) {
                break;
            }
            steps++;
        }
        if (oldestRetained != 0 && isInDoubt) {
            oldestRetained = 0;
            rests = true;
            restsSinceNanos = nowNanos;
            cursor.stop();
            beginSearch();
        }
        return steps;
    }

    void stop() {
        cursor.stop();
    }

    private boolean isSearching() {
        return high - low > SHORT_RUN;
    }

    private long guess() {
        return isSearching() ? high - Math.min(stride, (high - low) / 2) : low;
    }

    private long passExpired() {
        isInDoubt |= cursor.oldestRetained() == 0;
        return Math.max(cursor.next() + 1, cursor.oldestInReach());
    }

    /** Returns false if it has to wait. */
    private boolean narrow(MessageRun run) {
        long number = cursor.next();
        if (run != null) {
            long reportsBeyond = ClearingStream.reportNumber(run.bytes(), run.offset(number)) - next;
            high = reportsBeyond >= 0 ? number - reportsBeyond : high;
            low = reportsBeyond < 0 ? number - reportsBeyond : low;
        } else if (cursor.oldestInReach() != 0) {
            low = passExpired();
        } else {
            return false;
        }
        stride = Math.min(8 * stride, count.lastNumber());
        cursor.stop();
        cursor = new Cursor(connection, stream, guess()); // A new one asks for few messages.
        return true;
    }

    /** So does this. */
    private boolean read(MessageRun run, Receiver receiver) {
        long number = cursor.next();
        if (run == null) {
            if (!cursor.isBehind()) {
                oldestRetained = count.lastReportNumber() + 1;
            } else if (cursor.oldestInReach() != 0) {
                cursor.seek(passExpired());
            }
            return false;
        }
        boolean isReport = ClearingStream.isReport(run.bytes(), run.offset(number));
        long firstFromHere = ClearingStream.reportNumber(run.bytes(), run.offset(number)) + (isReport ? 0 : 1);
        if (firstFromHere > next) {
            oldestRetained = firstFromHere;
        } else if (isReport && firstFromHere == next) {
            if (!receiver.offer(run.bytes(), run.offset(number))) {
                return false;
            }
            next++;
        }
        cursor.seek(number + 1);
        return true;
    }
}
