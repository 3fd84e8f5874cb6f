package meridian.frontend.clearing;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.FixFormatException;
import meridian.protocol.fix.FixMessage;
import meridian.protocol.fix.Tag;

/**
 * What a client has asked for in its Logon.
 *
 * @param targetSubId empty if there is none
 * @param nextExpected 0 if it has not said
 */
record Logon(
        String compId,
        String targetCompId,
        long msgSeqNum,
        long heartbeatSeconds,
        boolean resets,
        String targetSubId,
        long nextExpected,
        long sentEpochMilli) {
    private static final int MAX_HEARTBEAT_SECONDS = 3600;
    private static final long CLOSE_SECONDS = 10;
    private static final long ABSURD_SECONDS = DAYS.toSeconds(3_650);

    private static final Set<String> TARGETS = Set.of(Fix.VENUE, Fix.RECOVERY, Fix.ORDERS);
    private static final Map<Integer, Integer> REVERSED = Map.of(
            Tag.SENDER_SUB_ID, Tag.TARGET_SUB_ID,
            Tag.SENDER_LOCATION_ID, Tag.TARGET_LOCATION_ID,
            Tag.ON_BEHALF_OF_COMP_ID, Tag.DELIVER_TO_COMP_ID,
            Tag.ON_BEHALF_OF_SUB_ID, Tag.DELIVER_TO_SUB_ID,
            Tag.ON_BEHALF_OF_LOCATION_ID, Tag.DELIVER_TO_LOCATION_ID);

    /**
     * Whether this Logon, however wrong, can be refused with a Logout, which engines show to their applications. Some engines count any
     * Logout, and would skip a report for it. That cannot happen to one that has no session here, or whose order entry is at its first number.
     */
    static boolean mayBeRefusedByLogout(FixMessage logon) {
        if (logon.type() != Fix.LOGON || !logon.has(Tag.TARGET_COMP_ID)) {
            return false;
        }
        String target = logon.text(Tag.TARGET_COMP_ID);
        return targetSubId(logon).equals(Fix.LOGOUTS)
                || !TARGETS.contains(target)
                || (target.equals(Fix.ORDERS) && logon.integer(Tag.MSG_SEQ_NUM) == 1);
    }

    /** The fields of a header that take an answer to whoever is behind the sender. */
    static Map<Integer, String> routeBack(FixMessage logon) {
        Map<Integer, String> route = new TreeMap<>();
        REVERSED.forEach((from, to) -> {
            if (logon.has(from)) {
                route.put(to, logon.identifier(from));
            }
        });
        return route;
    }

    static Logon read(FixMessage logon) {
        require(logon.type() == Fix.LOGON, "the first message must be a Logon");
        String target = logon.text(Tag.TARGET_COMP_ID);
        require(
                TARGETS.contains(target),
                "TargetCompID (56) must be exactly " + Fix.VENUE + ", or " + Fix.RECOVERY + " to fetch reports, or "
                        + Fix.ORDERS + " to trade");
        String compId = logon.identifier(Tag.SENDER_COMP_ID);
        require(compId.matches("[ -~]+"), "SenderCompID (49) must be printable ASCII");
        require(
                logon.has(Tag.USERNAME) && logon.text(Tag.USERNAME).matches("-?[0-9]+"),
                "Username (553) must be the ID of a " + (target.equals(Fix.ORDERS) ? "Trader" : "Clearing")
                        + " session, in digits alone");
        require(logon.has(Tag.PASSWORD), "Password (554) is missing");
        return new Logon(
                compId,
                target,
                logon.integer(Tag.MSG_SEQ_NUM),
                logon.integer(Tag.HEART_BT_INT),
                logon.flag(Tag.RESET_SEQ_NUM_FLAG),
                targetSubId(logon),
                logon.has(Tag.NEXT_EXPECTED_MSG_SEQ_NUM) ? logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM) : 0,
                sentEpochMilli(logon));
    }

    /** For another Logon on the same connection, which changes nothing but the numbers. */
    Logon resetBy(FixMessage reset) {
        return new Logon(compId, targetCompId, 1, heartbeatSeconds, true, targetSubId, 0, sentEpochMilli(reset));
    }

    /** What the answer's SendingTime is to be. An engine rejects what is far from its own time, whoever's clock is the wrong one. */
    long answerTimeNanos(long venueNanos) {
        long sentEpochSecond = MILLISECONDS.toSeconds(sentEpochMilli);
        long apartSeconds = Math.abs(NANOSECONDS.toSeconds(venueNanos) - sentEpochSecond);
        boolean disagree = apartSeconds > CLOSE_SECONDS && apartSeconds < ABSURD_SECONDS;
        return disagree ? SECONDS.toNanos(sentEpochSecond) : venueNanos;
    }

    /** Tells the programs that share a session apart. It is never 0. */
    int program() {
        CRC32C sum = new CRC32C();
        sum.update(compId.getBytes(StandardCharsets.US_ASCII));
        return (int) sum.getValue() | 1;
    }

    boolean isForRecovery() {
        return targetCompId.equals(Fix.RECOVERY);
    }

    boolean isForOrders() {
        return targetCompId.equals(Fix.ORDERS);
    }

    boolean lifelong() {
        return !isForOrders() && targetSubId.equals(Fix.LIFELONG);
    }

    Era eraOf(long number, LogonAnswer answer) {
        if (isForOrders()) {
            return Era.from(answer.origin());
        }
        return lifelong() ? Era.LIFELONG : Era.of(number);
    }

    /** Null if it can be granted. */
    String fault() {
        if (isForOrders() && (resets ? msgSeqNum != 1 : msgSeqNum < 1)) {
            return "MsgSeqNum must be 1 with ResetSeqNumFlag, and at least 1 without";
        }
        if (isForRecovery() && msgSeqNum != 1) {
            return "in recovery, message numbers start at 1 with each Logon: set ResetOnLogon";
        }
        if (targetCompId.equals(Fix.VENUE) && resets) {
            return "message numbers are for life: log on without ResetSeqNumFlag";
        }
        boolean inRange = heartbeatSeconds >= 1 && heartbeatSeconds <= MAX_HEARTBEAT_SECONDS;
        return inRange ? null : "HeartBtInt must be from 1 to " + MAX_HEARTBEAT_SECONDS;
    }

    private static long sentEpochMilli(FixMessage logon) {
        return logon.epochSecond(Tag.SENDING_TIME) == 0 ? 0 : logon.epochMilli(Tag.SENDING_TIME);
    }

    private static String targetSubId(FixMessage logon) {
        return logon.has(Tag.TARGET_SUB_ID) ? logon.text(Tag.TARGET_SUB_ID) : "";
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new FixFormatException(otherwise);
        }
    }
}
