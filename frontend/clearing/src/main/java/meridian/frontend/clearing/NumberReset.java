package meridian.frontend.clearing;

/** Ends an {@link Era} on one connection. The firm must first show that it has read all of that, since it cannot ask for those numbers afterwards. */
final class NumberReset {
    private static final String TEST_REQUEST_ID = "RESET";

    private enum Stage {
        NOT_DUE,
        FIRM_TESTED,
        FIRM_READY,
        DONE
    }

    private final SessionWriter writer;
    private Stage stage = Stage.NOT_DUE;
    /** The next MsgSeqNum for a message that leads up to the reset. */
    private long spare = Era.LAST_MSG_SEQ_NUM + 1;

    NumberReset(SessionWriter writer) {
        this.writer = writer;
    }

    long takeSpareNumber(long atLeast) {
        spare = Math.max(spare, atLeast);
        return spare++;
    }

    boolean awaitsFirm() {
        return stage == Stage.FIRM_TESTED;
    }

    boolean isDone() {
        return stage == Stage.DONE;
    }

    void testFirm() {
        stage = Stage.FIRM_TESTED;
        writer.send(SessionMessage.testRequest(TEST_REQUEST_ID), spare++);
    }

    void onHeartbeat(String testRequestId) {
        if (awaitsFirm() && testRequestId.equals(TEST_REQUEST_ID)) {
            stage = Stage.FIRM_READY;
        }
    }

    /** A firm that has missed the test is tested again. */
    void resendSpareNumbers(long firstMsgSeqNum) {
        if (firstMsgSeqNum < spare) {
            writer.sendGapFill(firstMsgSeqNum, spare, true);
            stage = Stage.NOT_DUE;
        }
    }

    /** Returns whether it has reset the numbers. */
    boolean resetIfReady(Logon logon) {
        if (stage != Stage.FIRM_READY) {
            return false;
        }
        stage = Stage.DONE;
        spare = Era.LAST_MSG_SEQ_NUM + 1;
        writer.send(SessionMessage.logon(logon.heartbeatSeconds(), true), 1);
        return true;
    }
}
