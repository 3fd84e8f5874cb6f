package meridian.frontend.clearing;

import java.util.ArrayDeque;
import java.util.Queue;
import meridian.delivery.Asker;
import meridian.delivery.topics.ReportCount;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.FixMessage;
import meridian.protocol.fix.FixWriter;
import meridian.protocol.fix.ReportRequest;
import meridian.protocol.fix.Tag;
import org.agrona.DirectBuffer;

/**
 * Tells a firm its highest report number, and sends it any range of its reports. Its MsgSeqNums last only as long as the connection,
 * so it puts nothing into the sequence and disturbs no engine.
 */
final class RecoverySession implements FixSession {
    private static final int MAX_WAITING = 16;

    private record Waiting(ReportRequest request, long sinceNanos) {}

    private final FixConnection connection;
    private final Clearing clearing;
    private final int sessionId;
    private final Logon logon;
    private final FixWriter writer;
    private final ReportWriter reports;
    private final long venueMinusLocalNanos;
    private final Queue<SessionMessage> messages = new ArrayDeque<>();
    private final Queue<Waiting> requests = new ArrayDeque<>();
    private long lastSent;
    private Asker introduction;

    // Of the first request, which goes through these in turn.
    private boolean awaitsCount;
    private ReportCount count = ReportCount.UNKNOWN;
    private LossCheck lossCheck;
    private ReportRange range;

    /** Whether this connection has shown that its program holds nothing lost. A timeline's end closes it, so no later loss can matter. */
    private boolean holdsNothingLost;

    RecoverySession(FixConnection connection, Clearing clearing, int sessionId, Logon logon) {
        this.connection = connection;
        this.clearing = clearing;
        this.sessionId = sessionId;
        this.logon = logon;
        writer = connection.newWriter();
        reports = clearing.reportWriter;
        venueMinusLocalNanos = logon.answerTimeNanos(clearing.replicas().venueNanos())
                - clearing.clock().nanoTime();
        messages.add(SessionMessage.logon(logon.heartbeatSeconds(), logon.resets()));
    }

    @Override
    public boolean isLoggedOn() {
        return lastSent > 0;
    }

    @Override
    public boolean isBacklogged() {
        return messages.size() + requests.size() > MAX_WAITING;
    }

    @Override
    public void send(SessionMessage message) {
        messages.add(message);
        connection.serveSoon();
    }

    @Override
    public void logOut(String reason) {
        send(SessionMessage.logout(reason));
    }

    @Override
    public String take(FixMessage message) {
        if (!message.isOfType(Fix.REPORT_REQUEST)) {
            return "recovery takes only TradeCaptureReportRequests";
        }
        requests.add(new Waiting(ReportRequest.read(message), clearing.clock().nanoTime()));
        connection.serveSoon();
        return null;
    }

    /** A gap fill would let an acknowledgement vouch for reports that never arrived. */
    @Override
    public void onResendRequest(long from, long through) {
        logOut("recovery resends nothing: log on again and repeat the request");
    }

    @Override
    public void onLogout(String text) {
        logOut("as requested");
    }

    @Override
    public int serve(long nowNanos) {
        keepAlive(nowNanos);
        int work = 0;
        for (; !messages.isEmpty() && connection.hasRoom(); work++) {
            SessionMessage message = messages.remove();
            message.body().accept(writer.begin(message.type(), ++lastSent, sendingNanos()));
            connection.send(writer);
            if (message.type() == Fix.LOGOUT) {
                connection.close();
            }
        }
        if (!requests.isEmpty() && connection.isOpen()) {
            work += connection.hasRoom() ? serveFirstRequest(nowNanos) : 0;
            connection.serveSoon();
        }
        return work;
    }

    /** A replica lets a session read its firm's stream only once it has been asked for the count, and a fetch may turn to any replica. */
    @Override
    public void onSuppliedAfter(long number) {
        introduction = new Asker() {
            @Override
            public void onAnswer(DirectBuffer answer, int offset, int length) {}

            @Override
            public boolean isWanted() {
                return introduction == this && connection.isOpen();
            }
        };
        clearing.replicas().askEach(ReportCount.TOPIC, ReportCount.question(sessionId), introduction);
    }

    @Override
    public void stop() {
        if (lossCheck != null) {
            lossCheck.stop();
            lossCheck = null;
        }
        if (range != null) {
            range.stop();
            range = null;
        }
    }

    private void keepAlive(long nowNanos) {
        if (messages.isEmpty()) {
            SessionMessage due = connection.hasFallenSilent(nowNanos) && requests.isEmpty()
                    ? SessionMessage.logout("no heartbeat")
                    : connection.keepAlive(nowNanos);
            if (due != null) {
                messages.add(due);
            }
        }
    }

    private int serveFirstRequest(long nowNanos) {
        ReportRequest request = requests.element().request();
        if (count.equals(ReportCount.UNKNOWN)) {
            askForCount();
            return 0;
        }
        long highest = count.lastReportNumber();
        if (range == null) {
            lossCheck = lossCheck != null ? lossCheck : new LossCheck(connection, count, request);
            int reading = lossCheck.poll(nowNanos);
            if (!lossCheck.isDone()) {
                return reading;
            }
            long untold = firstUntoldLoss();
            String fault = lossCheck.fault(untold);
            if (fault != null || request.fault(highest) != null) {
                return finish(request.reject(beginAnswer(), fault != null ? fault : request.fault(highest)));
            }
            if (untold != 0 && request.from() >= untold) {
                holdsNothingLost = true; // By its own word, or by the report that it has named.
                if (count.firstLostReportOf(logon.program()) != 0) {
                    clearing.onToldOfLoss(clearing.engine(sessionId), logon);
                }
            }
            range = new ReportRange(connection, count, request.first(highest), request.last(highest));
        }
        int work = range.poll(nowNanos, this::offer);
        if (range.oldestRetained() != 0) {
            String reason = "reports before " + range.oldestRetained() + " are " + Fix.NOT_RETAINED;
            return finish(request.reject(beginAnswer(), reason));
        }
        return range.isDone() ? finish(request.complete(beginAnswer(), highest)) : work;
    }

    /**
     * Programs may share a name, so every connection is told while the reports can be fetched again. After that only a name that never was
     * is told. The operator's command holds no reports, and has no way to name one.
     */
    private long firstUntoldLoss() {
        if (holdsNothingLost) {
            return 0;
        }
        return count.firstLostReport() != 0 && !logon.compId().equals(Fix.OPERATOR)
                ? count.firstLostReport()
                : count.firstLostReportOf(logon.program());
    }

    /** The count must cover every report that any engine had been sent, through any front end, when the request came. */
    private void askForCount() {
        if (!awaitsCount && clearing.isUpToDateAsOf(requests.element().sinceNanos())) {
            awaitsCount = true;
            clearing.replicas().ask(ReportCount.TOPIC, ReportCount.question(sessionId), (answer, offset, length) -> {
                awaitsCount = false;
                count = ReportCount.decode(answer, offset, length);
            });
        }
    }

    private boolean offer(DirectBuffer report, int offset) {
        if (!connection.hasRoom() || !reports.load(report, offset)) {
            return false;
        }
        reports.begin(writer, ++lastSent, sendingNanos()).character(Tag.POSS_RESEND, 'Y');
        connection.send(reports.writeBody(writer));
        return true;
    }

    private FixWriter beginAnswer() {
        return writer.begin(Fix.REPORT_REQUEST_ACK, ++lastSent, sendingNanos());
    }

    private int finish(FixWriter answer) {
        connection.send(answer);
        requests.remove();
        count = ReportCount.UNKNOWN;
        stop();
        return 1;
    }

    private long sendingNanos() {
        return clearing.clock().nanoTime() + venueMinusLocalNanos;
    }
}
