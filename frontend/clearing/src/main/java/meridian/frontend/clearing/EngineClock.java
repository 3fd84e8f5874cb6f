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

    /** An engine whose clock is so far behind still has its orders taken before it has been tested. */
    private static final long LATE_LOGON_MILLIS = 1_000;

    /** An engine may be slow to answer the first, while it catches up. */
    private static final int QUICK_TESTS = 3;

    private static final long TEST_INTERVAL_NANOS = SECONDS.toNanos(5);
    private static final long CORRECTION_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

    /** Within the time for which the venue remembers the ClOrdID of an order that has ended. */
    private static final long REMEMBERED_MILLIS = MINUTES.toMillis(1);

    private static final long LONG_AGO_MILLIS = DAYS.toMillis(1);

    private final long cameNanos;

    /** What the Logon's SendingTime may lack, if it has only whole seconds. */
    private final long truncationMillis;

    private long localMinusEngineMillis;

    /** Of the last message. */
    private long delayMillis;

    private long testedNanos;
    private int tests;

    private boolean awaitsAnswer;

    /** Whether nothing is known yet of the engine's clock. */
    private boolean isUnknown;

    private long loggedOnNanos;

    private final long logonEpochMilli;

    /** By how much the promptest message has come sooner than the Logon did. */
    private long gainMillis;

    /** How much of the Logon's delay the core has been told of. */
    private long correctedMillis;

    private long correctedNanos;

    /**
     * A Logon may have been held up for any time, so it says nothing by itself. But if it is about right by this machine's wall clock,
     * then so is the engine's.
     */
    EngineClock(long logonEpochMilli, long cameEpochMilli, long cameNanos) {
        long lateMillis = cameEpochMilli - logonEpochMilli;
        isUnknown = lateMillis < -DOUBT_MILLIS || lateMillis > LATE_LOGON_MILLIS;
        localMinusEngineMillis = NANOSECONDS.toMillis(cameNanos) - Math.max(logonEpochMilli, cameEpochMilli);
        testedNanos = cameNanos - TEST_INTERVAL_NANOS;
        this.cameNanos = cameNanos;
        truncationMillis = logonEpochMilli % 1_000 == 0 ? 999 : 0;
        loggedOnNanos = cameNanos;
        this.logonEpochMilli = logonEpochMilli;
        correctedNanos = cameNanos - CORRECTION_INTERVAL_NANOS;
    }

    /** The Logon had not been answered by then. */
    void notLoggedOnAt(long nowNanos) {
        loggedOnNanos = nowNanos;
    }

    void onMessage(FixMessage message, long nowNanos) {
        long sentMilli = message.epochMilli(Tag.SENDING_TIME);
        if (isUnknown) {
            isUnknown = false;
            localMinusEngineMillis =
                    leastApartMillis(loggedOnNanos, sentMilli); // It has waited for the Logon's answer.
        }
        if (message.type() == Fix.HEARTBEAT
                && message.has(Tag.TEST_REQ_ID)
                && message.text(Tag.TEST_REQ_ID).equals(testId())) {
            awaitsAnswer = false;
            localMinusEngineMillis = Math.max(localMinusEngineMillis, leastApartMillis(testedNanos, sentMilli));
        }
        long apartMillis = NANOSECONDS.toMillis(nowNanos) - sentMilli;
        localMinusEngineMillis = Math.min(localMinusEngineMillis, apartMillis);
        delayMillis = apartMillis - localMinusEngineMillis;
        gainMillis = Math.max(gainMillis, NANOSECONDS.toMillis(cameNanos) - logonEpochMilli - apartMillis);
    }

    /** The core has taken the Logon's delay for an error of the clock. If it is to be put right now, this is the engine's time, and else 0. */
    long takeCorrection(long nowNanos) {
        long logonDelayMillis = gainMillis + NANOSECONDS.toMillis(loggedOnNanos - cameNanos);
        if (logonDelayMillis - correctedMillis <= DOUBT_MILLIS
                || nowNanos - correctedNanos < CORRECTION_INTERVAL_NANOS) {
            return 0;
        }
        correctedMillis = logonDelayMillis;
        correctedNanos = nowNanos;
        return logonEpochMilli + gainMillis + NANOSECONDS.toMillis(nowNanos - cameNanos);
    }

    /** The TestRequest that is due, or null. */
    SessionMessage test(long nowNanos) {
        boolean mayAsk = (tests < QUICK_TESTS && !awaitsAnswer) || nowNanos - testedNanos >= TEST_INTERVAL_NANOS;
        if (!mayAsk || (!isUnknown && delayMillis <= DOUBT_MILLIS)) {
            return null;
        }
        testedNanos = nowNanos;
        tests++;
        awaitsAnswer = true;
        return SessionMessage.testRequest(testId());
    }

    /** Some engines give only whole seconds. The middle of that second is then wrong by no more than an order's deadline has to spare. */
    private static long leastApartMillis(long askedNanos, long answeredMilli) {
        return NANOSECONDS.toMillis(askedNanos) - answeredMilli - (answeredMilli % 1_000 == 0 ? 500 : 0);
    }

    /** For the last message. */
    long firstSentNanos(FixMessage message, long nowNanos) {
        long ageMillis = delayMillis + millisSinceFirstCopy(message, message.epochMilli(Tag.SENDING_TIME));
        return nowNanos - MILLISECONDS.toNanos(Math.min(ageMillis, LONG_AGO_MILLIS));
    }

    /**
     * How far the clock has been set back since the Logon before this one. A resent message may be that much older than it says.
     *
     * @param seemingMillis as the core has measured it, which includes the time that this Logon has waited in the venue
     */
    long setBackNanos(long seemingMillis) {
        long setBackMillis = seemingMillis - NANOSECONDS.toMillis(loggedOnNanos - cameNanos);
        return setBackMillis > DOUBT_MILLIS + truncationMillis
                ? MILLISECONDS.toNanos(Math.min(setBackMillis, LONG_AGO_MILLIS))
                : 0;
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
