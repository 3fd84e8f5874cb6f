package meridian.frontend.clearing;

import meridian.frontend.common.Cursor;
import meridian.frontend.common.MessageRun;

/**
 * Knows which reports a reset has sent again under new MsgSeqNums. The core forgets that in a rollback to cluster version 5, but the
 * answer to the reset is still in the stream, behind those reports.
 */
final class EarlierResets {
    private static final int NUMBERS_PER_TURN = 4_096;

    private final FixConnection connection;
    private final Cursor cursor;
    private long resetAt;

    // The range that is being read. All from its end on has been.
    private long first;
    private long end;

    /** @param mayBeForgotten false if the answer is all that there is to know */
    EarlierResets(FixConnection connection, Cursor cursor, LogonAnswer answer, boolean mayBeForgotten) {
        this.connection = connection;
        this.cursor = cursor;
        resetAt = answer.resetAt();
        first = mayBeForgotten ? answer.number() : 0;
    }

    /** Only once it {@linkplain #isKnown is known}. */
    boolean hasRepeated(long number) {
        return number < resetAt;
    }

    void onResendFrom(long number) {
        if (number < first) {
            end = cursor.next() < end ? end : first;
            first = number;
            cursor.seek(number);
        }
    }

    /** Reads on, if it is not. */
    boolean isKnown(long nowNanos) {
        if (cursor.next() >= end) {
            return true;
        }
        for (int read = 0; cursor.next() < end; read++) {
            if (read == NUMBERS_PER_TURN) {
                connection.serveSoon();
                return false;
            }
            long number = cursor.next();
            MessageRun run = cursor.fetch(nowNanos);
            if (run == null && cursor.oldestInReach() <= number) {
                return false;
            }
            LogonAnswer earlier = run == null ? null : LogonAnswer.read(number, run.bytes(), run.offset(number));
            resetAt = earlier == null ? resetAt : Math.max(resetAt, earlier.resetAt());
            cursor.seek(Math.max(number + 1, cursor.oldestInReach()));
        }
        stop();
        return true;
    }

    void stop() {
        cursor.stop();
    }
}
