package meridian.frontend.clearing;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import meridian.protocol.fix.Fix;
import meridian.protocol.fix.FixFormatException;
import meridian.protocol.fix.FixMessage;
import meridian.protocol.fix.Tag;

/**
 * What a client has asked for in its Logon.
 *
 * @param nextExpected 0 if it has not said
 */
record Logon(
        String compId,
        boolean isForRecovery,
        long msgSeqNum,
        long heartbeatSeconds,
        boolean resets,
        boolean lifelong,
        long nextExpected,
        long sentEpochSecond) {
    private static final int MAX_HEARTBEAT_SECONDS = 3600;
    private static final long CLOSE_SECONDS = 10;
    private static final long ABSURD_SECONDS = DAYS.toSeconds(3_650);

    static Logon read(FixMessage logon) {
        require(logon.type() == Fix.LOGON, "the first message must be a Logon");
        String target = logon.text(Tag.TARGET_COMP_ID);
        require(
                target.equals(Fix.VENUE) || target.equals(Fix.RECOVERY),
                "TargetCompID (56) must be exactly " + Fix.VENUE + ", or " + Fix.RECOVERY + " to fetch reports");
        String compId = logon.identifier(Tag.SENDER_COMP_ID);
        require(compId.matches("[ -~]+"), "SenderCompID (49) must be printable ASCII");
        require(
                logon.has(Tag.USERNAME) && logon.text(Tag.USERNAME).matches("-?[0-9]+"),
                "Username (553) must be the ID of a Clearing session, in digits alone");
        require(logon.has(Tag.PASSWORD), "Password (554) is missing");
        return new Logon(
                compId,
                target.equals(Fix.RECOVERY),
                logon.integer(Tag.MSG_SEQ_NUM),
                logon.integer(Tag.HEART_BT_INT),
                logon.flag(Tag.RESET_SEQ_NUM_FLAG),
                logon.has(Tag.TARGET_SUB_ID) && Fix.LIFELONG.equals(logon.text(Tag.TARGET_SUB_ID)),
                logon.has(Tag.NEXT_EXPECTED_MSG_SEQ_NUM) ? logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM) : 0,
                logon.epochSecond(Tag.SENDING_TIME));
    }

    /** What the answer's SendingTime is to be. An engine rejects what is far from its own time, whoever's clock is the wrong one. */
    long answerTimeNanos(long venueNanos) {
        long apartSeconds = Math.abs(NANOSECONDS.toSeconds(venueNanos) - sentEpochSecond);
        boolean disagree = apartSeconds > CLOSE_SECONDS && apartSeconds < ABSURD_SECONDS;
        return disagree ? SECONDS.toNanos(sentEpochSecond) : venueNanos;
    }

    String targetCompId() {
        return isForRecovery ? Fix.RECOVERY : Fix.VENUE;
    }

    Era eraOf(long number) {
        return lifelong ? Era.LIFELONG : Era.of(number);
    }

    /** Null if it can be granted. */
    String fault() {
        if (isForRecovery && msgSeqNum != 1) {
            return "in recovery, message numbers start at 1 with each Logon: set ResetOnLogon";
        }
        if (!isForRecovery && resets) {
            return "message numbers are for life: log on without ResetSeqNumFlag";
        }
        boolean inRange = heartbeatSeconds >= 1 && heartbeatSeconds <= MAX_HEARTBEAT_SECONDS;
        return inRange ? null : "HeartBtInt must be from 1 to " + MAX_HEARTBEAT_SECONDS;
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new FixFormatException(otherwise);
        }
    }
}
