package meridian.frontend.clearing;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.LongSupplier;
import meridian.protocol.ClearingStream;
import meridian.protocol.sbe.LogonBar;
import org.agrona.DirectBuffer;

/**
 * Repeats the notice of lost history to a trader, since the refusal that had it may never have arrived. The notice and a TestRequest take
 * the place of two gap fills, for which the core has left room before any new report. Those reports wait until the core knows that the
 * engine has read the notice, because a later one would have them voided.
 */
final class LossNotice {
    private static final String TEST_ID = "HISTORY";

    /** The engine's program may be voiding reports. */
    private static final long PATIENCE_NANOS = SECONDS.toNanos(30);

    private enum State {
        OWED,
        SENT,
        AWAITING_ENGINE,
        AWAITING_CORE,
        HEARD
    }

    private final Logon logon;
    private final LogonAnswer answer;
    private final Resumption resumption;
    private final LongSupplier tellCore;

    private State state;
    private long token;

    /** The engine has been sent all that it lacked up to this number of the stream. */
    private long sentThrough;

    private long progressNanos;

    /** @param tellCore returns the token with which the core will answer */
    LossNotice(Logon logon, LogonAnswer answer, Resumption resumption, LongSupplier tellCore, long nowNanos) {
        this.logon = logon;
        this.answer = answer;
        this.resumption = resumption;
        this.tellCore = tellCore;
        state = answer.bar() == LogonBar.LossUnconfirmed ? State.OWED : State.HEARD;
        progressNanos = nowNanos;
    }

    /** Nothing goes out beyond a gap meanwhile, since a new report may lie in that. */
    boolean holdsBack(long number) {
        long next = Math.max(sentThrough + 1, resumption.expected());
        return switch (state) {
            case OWED, SENT -> number > (next == answer.number() ? next + 1 : next);
            case AWAITING_ENGINE, AWAITING_CORE -> true;
            case HEARD -> false;
        };
    }

    boolean isOverdue(long nowNanos) {
        return nowNanos - progressNanos > PATIENCE_NANOS;
    }

    /** Returns whether a report may be sent. An engine that comes to a new one unasked has read the notice on an earlier connection. */
    boolean admit(DirectBuffer report, int offset) {
        if (state == State.HEARD || ClearingStream.reportNumber(report, offset) <= answer.reportsKept()) {
            return true;
        }
        confirm();
        return false;
    }

    /** What is to be sent in place of a gap fill with this number, or null. */
    SessionMessage take(long number) {
        if (number == answer.number() || number <= sentThrough) {
            return null;
        }
        if (state == State.OWED) {
            state = State.SENT;
            return SessionMessage.notice(logon.msgSeqNum(), answer.noticeOfLoss());
        }
        if (state == State.SENT) {
            state = State.AWAITING_ENGINE;
            return SessionMessage.testRequest(TEST_ID);
        }
        return null;
    }

    void onSent(long number, long nowNanos) {
        sentThrough = Math.max(sentThrough, number);
        progressNanos = nowNanos;
    }

    void onHeartbeat(String testRequestId) {
        if (state == State.AWAITING_ENGINE && testRequestId.equals(TEST_ID)) {
            confirm();
        }
    }

    void onReserved(long reservedToken) {
        if (state == State.AWAITING_CORE && reservedToken == token) {
            state = State.HEARD;
        }
    }

    private void confirm() {
        state = State.AWAITING_CORE;
        token = tellCore.getAsLong();
    }
}
