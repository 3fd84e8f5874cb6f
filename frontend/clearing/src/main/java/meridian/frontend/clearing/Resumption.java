package meridian.frontend.clearing;

import static java.util.concurrent.TimeUnit.SECONDS;

import meridian.protocol.fix.Fix;
import meridian.protocol.sbe.LogonBar;

/**
 * Keeps an engine from resuming beyond what this history has sent it. While the session has a limit, the answer to each Logon leaves
 * a gap, so the engine uses up no number and must say which it expects. It is sent nothing more until the core has accepted that one.
 */
final class Resumption {
    private static final long PATIENCE_NANOS = SECONDS.toNanos(5);

    private enum State {
        AWAITING_ENGINE,
        AWAITING_CORE,
        SETTLED
    }

    private final FixConnection connection;
    private final Clearing clearing;
    private final Engine engine;
    private final Logon logon;
    private final LogonAnswer answer;
    private final long sinceNanos;
    private State state;
    private long token;
    private long expected;
    private boolean answeredOutOfTurn;

    Resumption(FixConnection connection, Clearing clearing, Engine engine, Logon logon, LogonAnswer answer) {
        this.connection = connection;
        this.clearing = clearing;
        this.engine = engine;
        this.logon = logon;
        this.answer = answer;
        sinceNanos = clearing.clock().nanoTime();
        boolean leavesAGap = answer.resumeLimit() != 0 || (answer.bar() == LogonBar.LossUnconfirmed && !logon.resets());
        state = leavesAGap ? State.AWAITING_ENGINE : State.SETTLED;
        expected = answer.number();
    }

    /** Once it is settled: the number of the stream that the engine expected when it logged on, if it had to say so. */
    long expected() {
        return expected;
    }

    boolean isSettled() {
        return state == State.SETTLED;
    }

    boolean awaitsEngine() {
        return state == State.AWAITING_ENGINE;
    }

    /**
     * An engine hangs up at an answer that is too low, and would never hear the reason. So one that has done so is given a higher one.
     *
     * @param expectedBefore the MsgSeqNum that it expected at its last attempt, or 0
     */
    long msgSeqNumOfAnswer(long inTurn, long expectedBefore) {
        answeredOutOfTurn = awaitsEngine() && expectedBefore + 1 >= inTurn;
        return answeredOutOfTurn ? expectedBefore + 2 : inTurn; // It may have counted a Logout since.
    }

    /** Takes the engine's word for where it is. Returns false if that has ended the connection. */
    boolean onExpects(Era era, long msgSeqNum) {
        long number = era.base() + msgSeqNum;
        if (number > limit()) {
            clearing.resume(engine, logon, answer.number(), number);
            clearing.onEngineAhead(engine, msgSeqNum);
            engine.noteExpected(msgSeqNum);
            connection.logOutUnnumbered(Fix.CANNOT_RESUME + cause(), logon.answerTimeNanos(answer.timeNanos()));
        } else if (awaitsEngine() && answer.bar() == LogonBar.HistoryLost) {
            clearing.resume(engine, logon, answer.number(), number);
            connection.refuse(answer.refusalForLoss());
        } else if (answeredOutOfTurn) {
            clearing.resume(engine, logon, answer.number(), number);
            connection.refuse("the number that you expect is right now: log on again");
        } else if (awaitsEngine()) {
            state = State.AWAITING_CORE;
            expected = number;
            token = clearing.resume(engine, logon, answer.number(), number);
        }
        return connection.isServed();
    }

    void onReserved(long reservedToken) {
        if (state == State.AWAITING_CORE && reservedToken == token) {
            state = State.SETTLED;
        }
    }

    void poll(long nowNanos) {
        if (!isSettled() && nowNanos - sinceNanos > PATIENCE_NANOS) {
            connection.refuse(
                    awaitsEngine()
                            ? "the venue may have lost history, so say which number you expect, with a ResendRequest or"
                                    + " NextExpectedMsgSeqNum"
                            : "the number that you expect could not be checked in time: log on again");
        }
    }

    private long limit() {
        return answer.resumeLimit() == 0 ? answer.number() : answer.resumeLimit();
    }

    private String cause() {
        long highest = limit() - logon.eraOf(limit(), answer).base();
        if (answer.resumeLimit() == 0 || answer.reportsKept() < 0) {
            return "you expect a number that this session has not reached. Set it to the one after the last that you have"
                    + " had from this session, which is at most " + highest;
        }
        return "the venue has lost history that your numbers count. It has the firm's reports only through number "
                + answer.reportsKept() + ": void any later ones, and then expect MsgSeqNum " + highest;
    }
}
