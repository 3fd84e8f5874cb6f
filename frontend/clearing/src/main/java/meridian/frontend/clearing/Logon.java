package meridian.frontend.clearing;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32C;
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
        long msgSeqNum,
        long heartbeatSeconds,
        boolean resets,
        boolean lifelong,
        long nextExpected,
        long sentEpochSecond) {
    private static final int MAX_HEARTBEAT_SECONDS = 3600;
    private static final int MAX_IDENTIFIER_LENGTH = 64;
    private static final long CLOSE_SECONDS = 10;
    private static final long ABSURD_SECONDS = DAYS.toSeconds(3_650);

    static Logon read(FixMessage logon) {
        if (logon.type() != Fix.LOGON || !Fix.VENUE.equals(logon.text(Tag.TARGET_COMP_ID))) {
            throw new FixFormatException("the first message must be a Logon to " + Fix.VENUE);
        }
        return new Logon(
                identifier(logon, Tag.SENDER_COMP_ID),
                logon.integer(Tag.MSG_SEQ_NUM),
                logon.integer(Tag.HEART_BT_INT),
                logon.flag(Tag.RESET_SEQ_NUM_FLAG),
                logon.has(Tag.TARGET_SUB_ID) && Fix.LIFELONG.equals(logon.text(Tag.TARGET_SUB_ID)),
                logon.has(Tag.NEXT_EXPECTED_MSG_SEQ_NUM) ? logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM) : 0,
                logon.epochSecond(Tag.SENDING_TIME));
    }

    static String identifier(FixMessage message, int tag) {
        String text = message.text(tag);
        if (text.length() > MAX_IDENTIFIER_LENGTH) {
            throw new FixFormatException("tag " + tag + " is longer than " + MAX_IDENTIFIER_LENGTH);
        }
        return text;
    }

    /** What the answer's SendingTime is to be. An engine rejects what is far from its own time, whoever's clock is the wrong one. */
    long answerTimeNanos(long venueNanos) {
        long apartSeconds = Math.abs(NANOSECONDS.toSeconds(venueNanos) - sentEpochSecond);
        boolean disagree = apartSeconds > CLOSE_SECONDS && apartSeconds < ABSURD_SECONDS;
        return disagree ? SECONDS.toNanos(sentEpochSecond) : venueNanos;
    }

    /** Tells this engine from the session's others, at every front end alike. */
    int engine() {
        CRC32C sum = new CRC32C();
        sum.update(compId.getBytes(StandardCharsets.UTF_8));
        return (int) sum.getValue();
    }

    /** Null if it can be granted. */
    String fault() {
        if (resets) {
            return "message numbers are for life: log on without ResetSeqNumFlag";
        }
        boolean inRange = heartbeatSeconds >= 1 && heartbeatSeconds <= MAX_HEARTBEAT_SECONDS;
        return inRange ? null : "HeartBtInt must be from 1 to " + MAX_HEARTBEAT_SECONDS;
    }
}
