package meridian.frontend.clearing;

import meridian.frontend.common.Cursor;
import meridian.frontend.common.MessageRun;
import meridian.protocol.ClearingStream;

/** Has every report in a range of the stream repeated, because the engine may have rejected any of them in a message that was lost. */
final class DoubtedReports {
    private static final int NUMBERS_PER_TURN = 1_024;

    private final Engine engine;
    private final Repeats repeats;
    private final Cursor cursor;

    /** What lies before it has been dealt with, or is about to be. */
    private long end;

    // Reports that follow one another share a reservation.
    private long runFirst;
    private int runLength;

    DoubtedReports(Engine engine, Repeats repeats, Cursor cursor) {
        this.engine = engine;
        this.repeats = repeats;
        this.cursor = cursor;
    }

    /** Each of the reports before the last call's end has a later repeat, so the range begins there at the earliest. */
    void add(long first, long before) {
        if (before > Math.max(first, end)) {
            cursor.seek(isPending() ? cursor.next() : Math.max(first, end));
            end = before;
        }
    }

    boolean isPending() {
        return cursor.next() < end;
    }

    /** Returns how many numbers it has read. */
    int poll(long nowNanos) {
        if (!isPending() || engine.hasAnyToRepeat()) {
            return 0;
        }
        int read = 0;
        for (; read < NUMBERS_PER_TURN && isPending(); read++) {
            long number = cursor.next();
            MessageRun run = cursor.fetch(nowNanos);
            if (run == null && cursor.oldestRetained() == 0) {
                break;
            }
            if (run != null) {
                repeat(
                        ClearingStream.isReport(run.bytes(), run.offset(number))
                                ? number
                                : -ClearingStream.token(run.bytes(), run.offset(number)));
            }
            cursor.seek(Math.max(number + 1, cursor.oldestRetained()));
        }
        endRun();
        if (!isPending()) {
            stop();
        }
        return read;
    }

    void stop() {
        cursor.stop();
    }

    /** @param original not positive for a session message */
    private void repeat(long original) {
        if (original <= 0 || !repeats.owe(original)) {
            return;
        }
        if (original != runFirst + runLength || runLength > Reservation.MOST_FURTHER_REPEATS) {
            endRun();
        }
        runFirst = runLength == 0 ? original : runFirst;
        runLength++;
    }

    private void endRun() {
        if (runLength > 0) {
            engine.repeat(Reservation.ofRepeats(runFirst, runLength));
            runLength = 0;
        }
    }
}
