package meridian.frontend.clearing;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import meridian.protocol.fix.Fix;
import meridian.protocol.fix.FixMessage;
import meridian.protocol.fix.Tag;

/**
 * Tells when an engine first sent a message, by this front end's clock, however wrong the engine's is. No message comes before it was sent,
 * and no answer is sent before its question. Those two bound the difference between the clocks, so no delay can pass for a clock that was set back.
 */
final class EngineClock {
    /** A message that seems later than this has the engine's clock tested. */
    private static final long DOUBT_MILLIS = 250;

    private static final long TEST_INTERVAL_NANOS = SECONDS.toNanos(5);

    /** Within the time for which the venue remembers the ClOrdID of an order that has ended. */
    private static final long REMEMBERED_MILLIS = MINUTES.toMillis(1);

    private static final long LONG_AGO_MILLIS = DAYS.toMillis(1);

    private long localMinusEngineMillis;

    /** Of the last message. */
    private long delayMillis;

    private long testedNanos;
    private int tests;

    EngineClock(long logonEpochMilli, long nowNanos) {
        localMinusEngineMillis = NANOSECONDS.toMillis(nowNanos) - logonEpochMilli;
        testedNanos = nowNanos - TEST_INTERVAL_NANOS;
    }

    void onMessage(FixMessage message, long nowNanos) {
        long sentMilli = message.epochMilli(Tag.SENDING_TIME);
        if (message.type() == Fix.HEARTBEAT
                && message.has(Tag.TEST_REQ_ID)
                && message.text(Tag.TEST_REQ_ID).equals(testId())) {
            localMinusEngineMillis = Math.max(localMinusEngineMillis, NANOSECONDS.toMillis(testedNanos) - sentMilli);
        }
        long apartMillis = NANOSECONDS.toMillis(nowNanos) - sentMilli;
        localMinusEngineMillis = Math.min(localMinusEngineMillis, apartMillis);
        delayMillis = apartMillis - localMinusEngineMillis;
    }

    /** The TestRequest that is due, or null. */
    SessionMessage test(long nowNanos) {
        if (delayMillis <= DOUBT_MILLIS || nowNanos - testedNanos < TEST_INTERVAL_NANOS) {
            return null;
        }
        testedNanos = nowNanos;
        tests++;
        return SessionMessage.testRequest(testId());
    }

    /** For the last message. */
    long firstSentNanos(FixMessage message, long nowNanos) {
        long ageMillis = delayMillis + millisSinceFirstCopy(message, message.epochMilli(Tag.SENDING_TIME));
        return nowNanos - MILLISECONDS.toNanos(Math.min(ageMillis, LONG_AGO_MILLIS));
    }

    private String testId() {
        return "CLOCK-" + tests;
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
