package meridian.frontend.common;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

/**
 * How far one reader is behind in what it has been sent. What then waits in sockets and on the way only the reader can measure, so one
 * that names a time of its own clock is told by that clock (journal/790).
 */
final class ReaderLag {
    private static final long REVIEW_INTERVAL_NANOS = MILLISECONDS.toNanos(50);
    private static final long STAMP_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

    /** One that has just moved here knows that it has something to catch up on. */
    private static final long SETTLING_NANOS = MILLISECONDS.toNanos(500);

    /** The reader's clock is taken to lose up to one part in so many. */
    private static final int DRIFT = 1_000;

    private final FrontEnd frontEnd;
    private final long sinceNanos;
    private long reviewedNanos;
    private long asOfNanos;
    private boolean isKnown;

    /** Negative unless the reader has named a time. */
    private long readerMillis = -1;

    private long readAtNanos;
    private long stampedNanos;
    private boolean lastStampWasKnown;

    ReaderLag(FrontEnd frontEnd, long nowNanos) {
        this.frontEnd = frontEnd;
        sinceNanos = nowNanos;
        reviewedNanos = stampedNanos = nowNanos - STAMP_INTERVAL_NANOS;
        asOfNanos = frontEnd.asOfNanos(Cursor.NOTHING_UNSENT);
    }

    /** A reading that was held up on its way says less than an earlier one. */
    void onReadersClock(long millis, long nowNanos) {
        if (readerMillis < 0 || millis >= readersMillisAt(nowNanos)) {
            readerMillis = millis;
            readAtNanos = nowNanos;
        }
    }

    boolean needsReview(long nowNanos) {
        return nowNanos - reviewedNanos >= REVIEW_INTERVAL_NANOS;
    }

    /** Returns whether the reader is late. */
    boolean review(long oldestUnsentVenueNanos, long nowNanos) {
        reviewedNanos = nowNanos;
        isKnown = oldestUnsentVenueNanos != Cursor.UNKNOWN_AGE;
        asOfNanos = isKnown ? frontEnd.asOfNanos(oldestUnsentVenueNanos) : asOfNanos;
        return nowNanos - asOfNanos >= FrontEnd.LATE_NANOS && nowNanos - sinceNanos >= SETTLING_NANOS;
    }

    /** @param isWriting whether something is being sent anyway, so that a stamp costs no system call */
    boolean needsStamp(long nowNanos, boolean isWriting) {
        return readerMillis >= 0
                && (isWriting || !lastStampWasKnown)
                && nowNanos - stampedNanos >= STAMP_INTERVAL_NANOS;
    }

    /** The number for the notice {@code as_of}, just after a review. */
    long stamp(long nowNanos) {
        stampedNanos = nowNanos;
        lastStampWasKnown = isKnown;
        return isKnown ? Math.max(0, readersMillisAt(asOfNanos)) : 0;
    }

    private long readersMillisAt(long nanos) {
        long apartNanos = nanos - readAtNanos;
        return readerMillis + NANOSECONDS.toMillis(apartNanos - Math.abs(apartNanos) / DRIFT);
    }
}
