package meridian.frontend.clearing;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import meridian.protocol.fix.FixMessage;
import meridian.protocol.fix.Tag;

/**
 * Tells when an engine first sent a message, by this front end's clock. It uses only differences between the engine's own times, so that
 * clock may be wrong. The message that has come quickest counts as having taken no time.
 */
final class EngineClock {
    /** A socket that was read for so long, and gave nothing, was empty. */
    private static final long EMPTY_NANOS = MILLISECONDS.toNanos(5);

    /** Cycles come more often than this unless the process has been held up. */
    private static final long STALL_NANOS = MILLISECONDS.toNanos(200);

    /** Within the time for which the venue remembers the ClOrdID of an order that has ended. */
    private static final long REMEMBERED_MILLIS = MINUTES.toMillis(4);

    private static final long LONG_AGO_MILLIS = DAYS.toMillis(1);

    private long localMinusEngineMillis;
    private long cycleNanos;
    private long quietSinceNanos;
    private boolean isQuiet;

    EngineClock(long logonEpochMilli, long nowNanos) {
        localMinusEngineMillis = NANOSECONDS.toMillis(nowNanos) - logonEpochMilli;
        cycleNanos = nowNanos;
    }

    void onCycle(boolean isReading, long nowNanos) {
        if (!isQuiet || nowNanos - cycleNanos > STALL_NANOS) {
            quietSinceNanos = nowNanos;
        }
        isQuiet = isReading;
        cycleNanos = nowNanos;
    }

    long firstSentNanos(FixMessage message, long nowNanos) {
        long sentMilli = message.epochMilli(Tag.SENDING_TIME);
        long apartMillis = NANOSECONDS.toMillis(nowNanos) - sentMilli;
        // What finds the socket empty has not waited here. So a clock that drifts, or is set back, is soon followed.
        boolean isFresh =
                isQuiet && cycleNanos - quietSinceNanos >= EMPTY_NANOS && nowNanos - cycleNanos <= STALL_NANOS;
        localMinusEngineMillis = isFresh ? apartMillis : Math.min(localMinusEngineMillis, apartMillis);
        isQuiet = false;
        long ageMillis = apartMillis - localMinusEngineMillis + millisSinceFirstCopy(message, sentMilli);
        return nowNanos - MILLISECONDS.toNanos(Math.min(ageMillis, LONG_AGO_MILLIS));
    }

    /** To send an order again under a new number is a new decision, unless the venue might no longer know the first. */
    private static long millisSinceFirstCopy(FixMessage message, long sentMilli) {
        if (message.flag(Tag.POSS_RESEND)
                && message.has(Tag.TRANSACT_TIME)
                && sentMilli - message.epochMilli(Tag.TRANSACT_TIME) > REMEMBERED_MILLIS) {
            return LONG_AGO_MILLIS;
        }
        return message.flag(Tag.POSS_DUP_FLAG) ? Math.max(0, sentMilli - message.epochMilli(Tag.ORIG_SENDING_TIME)) : 0;
    }
}
