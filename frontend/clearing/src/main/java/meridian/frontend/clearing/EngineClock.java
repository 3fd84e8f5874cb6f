package meridian.frontend.clearing;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.LongSupplier;
import meridian.platform.Allowance;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.FixMessage;
import meridian.protocol.fix.Tag;

/**
 * Tells when an engine first sent a message, by this front end's monotonic clock, however wrong the engine's is. No message comes before it
 * was sent, and no answer is sent before its question. Those two bound how far the clocks are apart, and no wall clock is trusted, so no
 * delay can pass for an error of the engine's clock (journal/891).
 */
final class EngineClock {
    /** A message that seems later or earlier than this has the engine's clock tested. */
    private static final long DOUBT_MILLIS = 250;

    /** An engine may be slow to answer the first, while it catches up. */
    private static final int QUICK_TESTS = 3;

    private static final long TEST_INTERVAL_NANOS = SECONDS.toNanos(5);
    private static final long CORRECTION_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

    /** An order of this age has just time enough to be sequenced. */
    private static final long OLD_NANOS = SECONDS.toNanos(1);

    /** Within the time for which the venue remembers the ClOrdID of an order that has ended. */
    private static final long REMEMBERED_MILLIS = MINUTES.toMillis(1);

    /** No later age is told apart, so that nothing overflows. */
    private static final long LONG_AGO_MILLIS = DAYS.toMillis(3_650);

    /**
     * When a message was first sent at the latest, and the bounds as they were when it came.
     *
     * @param latestNanos by this front end's clock
     */
    record Sent(long latestNanos, long leastApartMillis, long mostApartMillis) {
        Sent earlierBy(long nanos) {
            return new Sent(latestNanos - nanos, leastApartMillis, mostApartMillis);
        }
    }

    /** The engine's time now, and how much its clock has lost since the core was last told. */
    record Correction(long epochMilli, int lossMillis) {}

    private final LongSupplier nanoTime;
    private final long cameNanos;
    private final long logonEpochMilli;
    private final Allowance testAllowance;

    // This front end's time less the engine's lies between these. Nothing is known of the first until the engine has
    // been heard.
    private long leastApartMillis = Long.MIN_VALUE;
    private long mostApartMillis;
    private boolean hasBeenHeard;

    /** Of the last message. */
    private long apartMillis;

    /** When the Logon's answer had yet to be sent, for the last time that is known. */
    private long unansweredNanos;

    private boolean wantsTest;
    private int tests;
    private boolean awaitsAnswer;
    private long testedNanos;

    /** Whether a message has come before it can have been sent, and no test has shown whether the clock has stayed so. */
    private boolean hasJumped;

    /** The MsgSeqNum of the answer that last showed the clock to have lost time. */
    private long lossShownBy;

    /** All that it has lost while a message from before the loss could still be missing. */
    private long lostMillis;

    /** What the core takes the difference to be, at most. It has counted the Logon's delay. */
    private long toldApartMillis;

    private long correctedNanos;

    EngineClock(long logonEpochMilli, long cameNanos, LongSupplier nanoTime) {
        this.logonEpochMilli = logonEpochMilli;
        this.cameNanos = cameNanos;
        this.nanoTime = nanoTime;
        testAllowance = new Allowance((QUICK_TESTS - 1) * TEST_INTERVAL_NANOS, cameNanos);
        toldApartMillis = mostApartMillis = NANOSECONDS.toMillis(cameNanos) - logonEpochMilli;
        unansweredNanos = cameNanos;
        correctedNanos = cameNanos - CORRECTION_INTERVAL_NANOS;
    }

    /** The core had not accepted the Logon by then. One that is on probation has been answered all the same. */
    void notLoggedOnAt(long nowNanos, boolean isAnswered) {
        unansweredNanos = isAnswered ? unansweredNanos : nowNanos;
        toldApartMillis = NANOSECONDS.toMillis(nowNanos) - logonEpochMilli;
    }

    void onMessage(FixMessage message, long nowNanos) {
        long sentMilli = message.epochMilli(Tag.SENDING_TIME);
        apartMillis = NANOSECONDS.toMillis(nowNanos) - sentMilli;
        if (!hasBeenHeard) {
            hasBeenHeard = true;
            leastApartMillis = leastApartMillis(unansweredNanos, sentMilli); // It has waited for the Logon's answer.
        }
        if (awaitsAnswer
                && message.type() == Fix.HEARTBEAT
                && message.has(Tag.TEST_REQ_ID)
                && message.text(Tag.TEST_REQ_ID).equals(testId())) {
            onAnswer(leastApartMillis(testedNanos, sentMilli), message.integer(Tag.MSG_SEQ_NUM));
        }
        hasJumped |= apartMillis < leastApartMillis - DOUBT_MILLIS;
        mostApartMillis = Math.min(mostApartMillis, apartMillis);
        leastApartMillis = Math.min(leastApartMillis, mostApartMillis);
        wantsTest = hasJumped || apartMillis - leastApartMillis > DOUBT_MILLIS;
    }

    private void onAnswer(long provenMillis, long msgSeqNum) {
        awaitsAnswer = false;
        hasJumped = false;
        leastApartMillis = Math.max(leastApartMillis, provenMillis);
        if (provenMillis > mostApartMillis) {
            lostMillis += apartMillis - mostApartMillis;
            mostApartMillis = apartMillis;
            lossShownBy = msgSeqNum;
        }
    }

    /** The TestRequest that is due, or null. An engine that speaks straight after its Logon needs none. */
    SessionMessage test(long nowNanos) {
        boolean isSilent =
                !hasBeenHeard && tests == 0 && NANOSECONDS.toMillis(nowNanos - unansweredNanos) > DOUBT_MILLIS;
        if (!(wantsTest || isSilent)
                || (awaitsAnswer && nowNanos - testedNanos < TEST_INTERVAL_NANOS)
                || !testAllowance.isLeft(nowNanos)) {
            return null;
        }
        testAllowance.spend(TEST_INTERVAL_NANOS, nowNanos);
        testedNanos = nowNanos;
        tests++;
        wantsTest = false;
        awaitsAnswer = true;
        String id = testId();
        return new SessionMessage(Fix.TEST_REQUEST, body -> {
            testedNanos = nanoTime.getAsLong(); // The wait for its number is no part of the round trip.
            body.text(Tag.TEST_REQ_ID, id);
        });
    }

    /**
     * What the core is to be told now, or null. It adds any step back that it finds at the next Logon to the age of resent orders. So it
     * may hear of a step only once it has every message from before that.
     *
     * @param actedOn the MsgSeqNum up to which it has
     */
    Correction takeCorrection(long actedOn, long nowNanos) {
        lostMillis = actedOn < lossShownBy ? lostMillis : 0;
        long lossMillis = mostApartMillis - toldApartMillis;
        if (Math.abs(lossMillis) <= DOUBT_MILLIS
                || hasJumped
                || (lossMillis > 0 && actedOn < lossShownBy)
                || nowNanos - correctedNanos < CORRECTION_INTERVAL_NANOS) {
            return null;
        }
        toldApartMillis = mostApartMillis;
        correctedNanos = nowNanos;
        return new Correction(NANOSECONDS.toMillis(nowNanos) - mostApartMillis, (int)
                Math.max(0, Math.min(lossMillis, Integer.MAX_VALUE)));
    }

    /** For the last message. */
    Sent sent(FixMessage message, long nowNanos) {
        long ageMillis =
                apartMillis - mostApartMillis + millisSinceFirstCopy(message, message.epochMilli(Tag.SENDING_TIME));
        if (message.flag(Tag.POSS_DUP_FLAG) && message.integer(Tag.MSG_SEQ_NUM) < lossShownBy) {
            ageMillis += lostMillis; // Its OrigSendingTime may be by the clock as it was.
        }
        return new Sent(nowNanos - toNanos(ageMillis), leastApartMillis, mostApartMillis);
    }

    /** The time from which its deadline counts. A test that was answered after it came can make that later. */
    long earliestNanos(Sent sent) {
        long doubtMillis = sent.mostApartMillis() - Math.max(sent.leastApartMillis(), leastApartMillis);
        return sent.latestNanos() - toNanos(Math.max(0, doubtMillis));
    }

    /** Whether an order would be too old only because the engine has been slow to answer, and its next answer may still come in time. */
    boolean isWorthWaitingFor(Sent sent, long nowNanos) {
        return tests <= QUICK_TESTS
                && (awaitsAnswer || wantsTest)
                && nowNanos - earliestNanos(sent) > OLD_NANOS
                && nowNanos - sent.latestNanos() < OLD_NANOS;
    }

    /**
     * How far the clock has been set back since the Logon before this one. A resent message may be that much older than it says.
     *
     * @param seemingMillis as the core has measured it, which includes the time that this Logon has waited in the venue
     */
    long setBackNanos(long seemingMillis) {
        long setBackMillis = seemingMillis - NANOSECONDS.toMillis(unansweredNanos - cameNanos);
        long truncationMillis = logonEpochMilli % 1_000 == 0 ? 999 : 0;
        return setBackMillis > DOUBT_MILLIS + truncationMillis ? toNanos(setBackMillis) : 0;
    }

    /** Some engines give only whole seconds. The middle of that second is then wrong by no more than an order's deadline has to spare. */
    private static long leastApartMillis(long askedNanos, long answeredMilli) {
        return NANOSECONDS.toMillis(askedNanos) - answeredMilli - (answeredMilli % 1_000 == 0 ? 500 : 0);
    }

    private String testId() {
        return "CLOCK-" + tests;
    }

    /** To send an order again under a new number is a new decision, unless the venue might no longer know the first. */
    private static long millisSinceFirstCopy(FixMessage message, long sentMilli) {
        if (message.flag(Tag.POSS_RESEND) && message.has(Tag.TRANSACT_TIME)) {
            long sinceMadeMillis = sentMilli - message.epochMilli(Tag.TRANSACT_TIME);
            if (sinceMadeMillis > REMEMBERED_MILLIS) {
                return sinceMadeMillis;
            }
        }
        return message.flag(Tag.POSS_DUP_FLAG) ? Math.max(0, sentMilli - message.epochMilli(Tag.ORIG_SENDING_TIME)) : 0;
    }

    private static long toNanos(long millis) {
        return MILLISECONDS.toNanos(Math.min(millis, LONG_AGO_MILLIS));
    }
}
