package meridian.frontend.clearing;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.Deque;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.FixMessage;
import meridian.protocol.fix.Tag;
import meridian.protocol.sbe.FixRequestKind;

/** A trader's session. Its requests go to an {@link OrderFlow}, and their answers come back in its stream, as a clearing firm's reports do. */
final class TradingSession extends SequencedSession {
    /** So many take most of a second to send. */
    private static final int MANY_MESSAGES = 16;

    private static final long RESEND_PATIENCE_NANOS = SECONDS.toNanos(2);
    private static final long READING_AGAIN_NANOS = SECONDS.toNanos(1);

    /** Longer than a change of leader takes. A cancel may be among the requests that wait. */
    private static final long REPEAT_PATIENCE_NANOS = SECONDS.toNanos(1);

    /** Engines keep MsgSeqNum in 32 bits. What is left above this is for the reports of orders that are still open. */
    private static final long LAST_MSG_SEQ_NUM = 2_000_000_000;

    /** @param requestsBefore it waits for the answers to so many, so that an engine is answered in the order in which it asked */
    private record Waiting(SessionMessage message, long requestsBefore) {}

    private final InboundNumbers inbound;
    private final OrderFlow orders;
    private final String account;
    private final EngineClock engineClock;
    private final Deque<Waiting> waiting = new ArrayDeque<>();
    private boolean isEnding;
    private boolean hasStopped;
    private long received;
    private long progressNanos;
    private long backloggedNanos;
    private long owedNothingNanos;

    /** From a reset within the connection until the core has accepted it: the number that answered the Logon before. Otherwise 0. */
    private long earlierLogon;

    TradingSession(
            FixConnection connection,
            Clearing clearing,
            Engine engine,
            Logon logon,
            InboundNumbers inbound,
            OrderFlow orders,
            int accountId) {
        super(connection, clearing, engine, logon, inbound, orders::actedOn);
        this.inbound = inbound;
        this.orders = orders;
        account = Integer.toString(accountId);
        progressNanos = backloggedNanos = clearing.clock().nanoTime();
        engineClock = new EngineClock(
                logon.sentEpochMilli(), connection.lastHeardNanos(progressNanos), clearing.clock()::nanoTime);
        owedNothingNanos = progressNanos;
        orders.begin(inbound, engineClock);
    }

    @Override
    public String take(FixMessage message) {
        FixRequestKind kind = TraderRequest.kindOf(message);
        if (kind == FixRequestKind.None) {
            return "order entry takes the MsgTypes D, F, G, H, q and AY";
        }
        if (kind == FixRequestKind.Leverage && !clearing.takesLeverage()) {
            return "a leverage can be chosen once cluster version 6 is final";
        }
        if (!isEnding) {
            long nowNanos = clearing.clock().nanoTime();
            EngineClock.Sent sent = engineClock.sent(message, nowNanos);
            if (message.flag(Tag.POSS_DUP_FLAG)
                    && message.integer(Tag.MSG_SEQ_NUM) < reports.answer().setBackBefore()) {
                sent = sent.earlierBy(engineClock.setBackNanos(reports.answer().setBackMillis()));
            }
            orders.add(new TraderRequest(kind, message, account, sent, nowNanos));
        }
        return null;
    }

    @Override
    public void onUnreadable(FixMessage message, long msgSeqNum) {
        if (!isEnding && TraderRequest.kindOf(message) != FixRequestKind.None) {
            orders.add(new TraderRequest(msgSeqNum));
        }
    }

    @Override
    public void beforeMessage(FixMessage message) {
        engineClock.onMessage(message, clearing.clock().nanoTime());
    }

    /** Any message may have filled a gap. */
    @Override
    public void afterMessage() {
        super.afterMessage();
        orders.release();
        connection.serveSoon();
    }

    /** These go out slowly, so reading must never wait for them: there may be a cancel behind. Nor must a gap that holds one back. */
    @Override
    public void send(SessionMessage message) {
        if (isEnding) {
            return;
        }
        if (message.type() == Fix.RESEND_REQUEST && waiting.size() > MANY_MESSAGES) {
            waiting.addFirst(new Waiting(message, 0));
        } else {
            waiting.add(new Waiting(message, orders.released()));
        }
        clearing.requestRoom().countKept(1);
        if (waiting.size() > clearing.requestRoom().mostKept() && message.type() != Fix.LOGOUT) {
            logOut("too many messages are waiting for an answer");
        }
    }

    @Override
    void sendLast(SessionMessage logout) {
        send(logout);
    }

    @Override
    boolean owesAnswers() {
        return connection.isServed() && !orders.hasReportedAll();
    }

    @Override
    void takeNoMore() {
        isEnding = true;
        orders.takeNoMore();
    }

    @Override
    public boolean isBacklogged() {
        return super.isBacklogged() || orders.isFull();
    }

    @Override
    boolean hasFallenSilent(long nowNanos) {
        return nowNanos - backloggedNanos > READING_AGAIN_NANOS && super.hasFallenSilent(nowNanos);
    }

    @Override
    public int serve(long nowNanos) {
        int work = takeTurn(nowNanos);
        orders.setOutcomesAwaited(isEnding || earlierLogon != 0 || !waiting.isEmpty());
        return work;
    }

    private int takeTurn(long nowNanos) {
        backloggedNanos = isBacklogged() ? nowNanos : backloggedNanos;
        if (isLoggedOn()) {
            SessionMessage test = isEnding || reports.waitingMessages() > 1 ? null : engineClock.test(nowNanos);
            if (test != null) {
                reports.enqueue(test);
            }
            EngineClock.Correction correction =
                    clearing.hasRoomInSequence() ? engineClock.takeCorrection(orders.actedOn(), nowNanos) : null;
            if (correction != null) {
                clearing.onEngineTime(engine, reports.answer().number(), correction);
            }
            watchNumbers(nowNanos);
        } else {
            engineClock.notLoggedOnAt(nowNanos, connection.probation() != null);
        }
        if (earlierLogon != 0) {
            return serveReset(nowNanos);
        }
        if (!waiting.isEmpty()
                && reports.waitingMessages() == 0
                && waiting.element().requestsBefore() <= orders.answered()) {
            reports.enqueue(waiting.remove().message());
            clearing.requestRoom().countKept(-1);
        }
        int work = super.serve(nowNanos);
        orders.onReported(reports.writer().takeAnswersSent());
        // A request tells the core that every message before it has been dealt with, so it must not overtake the repeat
        // for a Reject.
        owedNothingNanos = reports.owesRepeats() ? owedNothingNanos : nowNanos;
        orders.pauseUntil(
                reports.owesRepeats() ? owedNothingNanos + REPEAT_PATIENCE_NANOS : nowNanos, reports.owesRepeats());
        return isLoggedOn() && connection.isServed()
                ? work + orders.poll(reports.answer().number(), this, nowNanos)
                : work;
    }

    /** Before cluster version 6 a reset would lose the reports that are on their way. */
    boolean mayResetWithinConnection() {
        return !isEnding && reports.answer().keepsReceipts();
    }

    /** Returns the session that takes this one's place. The login for orders stays, so nothing is cancelled on disconnect. */
    TradingSession resetBy(Logon reset, InboundNumbers numbers) {
        stopSending();
        TradingSession next =
                new TradingSession(connection, clearing, engine, reset, numbers, orders, Integer.parseInt(account));
        next.earlierLogon = reports.answer().number();
        next.reports.takeOverFrom(reports);
        return next;
    }

    /** The core takes no request of a Logon that has been replaced, so the reset waits for the outcomes of those. */
    private int serveReset(long nowNanos) {
        orders.forgetUnreported();
        int work = orders.poll(earlierLogon, this, nowNanos);
        if (connection.hasFallenSilent(nowNanos)) {
            connection.close();
        } else if (orders.answered() == orders.released()) {
            work += super.serve(nowNanos);
        }
        if (isLoggedOn()) {
            earlierLogon = 0;
            orders.forgetUnreported();
        }
        return work;
    }

    private void stopSending() {
        super.stop();
        isEnding = true;
        clearing.requestRoom().countKept(-waiting.size());
        waiting.clear();
    }

    @Override
    public void stop() {
        stopSending();
        if (hasStopped) {
            return;
        }
        hasStopped = true;
        if (orders.outliveConnection()) {
            long logon = reports.answer() != null ? reports.answer().number() : earlierLogon;
            clearing.pollUntilDone(nowNanos -> orders.finish(logon, engine.newestLogon(), nowNanos));
        } else {
            orders.close();
        }
    }

    /** For an engine that has passed its {@link Probation} and hung up. It has been answered, so its reset and its cancels must count. */
    void stopOnceDecided(Runnable readRequests) {
        long closedNanos = clearing.clock().nanoTime();
        clearing.pollUntilDone(nowNanos -> {
            LogonAnswer answer = reports.awaitDecision(nowNanos);
            if (answer == null && nowNanos - closedNanos < OrderFlow.LAST_CANCEL_NANOS) {
                return false;
            }
            if (answer != null && answer.accepted() && !hasStopped) {
                readRequests.run();
                orders.open();
            }
            stop();
            return true;
        });
    }

    private void watchNumbers(long nowNanos) {
        if (!inbound.hasGap()
                || inbound.received() != received
                || isBacklogged()
                || !waiting.isEmpty()
                || reports.waitingMessages() > 0) {
            received = inbound.received();
            progressNanos = nowNanos;
        } else if (nowNanos - progressNanos > RESEND_PATIENCE_NANOS) {
            send(inbound.askAgain());
        }
        if (orders.released() > 0 && reports.lastMsgSeqNum() > LAST_MSG_SEQ_NUM) {
            logOut("the message numbers are running out: log on with ResetSeqNumFlag");
        }
    }
}
