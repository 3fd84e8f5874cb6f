package meridian.client.dropcopy;

import static java.util.concurrent.TimeUnit.SECONDS;
import static meridian.protocol.fix.ReportRequest.ABSENT;

import java.net.InetSocketAddress;
import java.util.List;
import meridian.client.connection.ConnectionListener;
import meridian.platform.Clock;
import meridian.platform.net.ClientNetwork;
import meridian.protocol.ClearingStream;
import meridian.protocol.Envelope;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.FixMessage;
import meridian.protocol.fix.FixWriter;
import meridian.protocol.fix.ReportRequest;
import meridian.protocol.fix.Tag;
import meridian.protocol.sbe.MessageHeaderDecoder;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/**
 * Fetches a clearing firm's reports by their report numbers. It may use any of the firm's sessions, and does not disturb that
 * session's engine. Each call polls the network until it is done, moving between front ends as needed, or throws
 * {@link ReportException}. To be called from another client's listener, it needs a network of its own.
 */
public final class ReportClient extends FixInitiator {
    private static final long TIMEOUT_NANOS = SECONDS.toNanos(20);

    @FunctionalInterface
    public interface Receiver {
        /** In order and once, in the form that {@link DropCopyListener} describes. */
        void onReport(long reportNumber, DirectBuffer report, int offset, int length);
    }

    private static final class Trouble implements ConnectionListener {
        private String last = "no answer";

        /** Null unless the client has given up. */
        private String fatal;

        @Override
        public void onDisconnected(InetSocketAddress frontEnd, String reason) {
            last = frontEnd + ": " + reason;
        }

        @Override
        public void onFailed(String reason) {
            fatal = reason;
        }
    }

    private final ClientNetwork network;
    private final Trouble trouble;
    private final ReportReader reports = new ReportReader();
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();

    /** The report that the caller has had last. A request for the next one names it. */
    private final ExpandableArrayBuffer held = new ExpandableArrayBuffer();

    private long heldNumber;

    /** Null between calls. */
    private Receiver receiver;

    private long requestId;
    private long next;
    private long last;
    private long progressAtNanos;
    private boolean answered = true;
    private long highest;
    private String rejection;

    public ReportClient(
            ClientNetwork network,
            Clock clock,
            List<InetSocketAddress> frontEnds,
            int clearingSessionId,
            String password) {
        this(network, clock, frontEnds, clearingSessionId, Integer.toString(clearingSessionId), password);
    }

    /** @param senderCompId a lasting name of the program's own, so that it is told even of a loss of history that is older than the retention period */
    public ReportClient(
            ClientNetwork network,
            Clock clock,
            List<InetSocketAddress> frontEnds,
            int clearingSessionId,
            String senderCompId,
            String password) {
        this(network, clock, frontEnds, clearingSessionId, senderCompId, password, new Trouble());
    }

    private ReportClient(
            ClientNetwork network,
            Clock clock,
            List<InetSocketAddress> frontEnds,
            int sessionId,
            String senderCompId,
            String password,
            Trouble trouble) {
        super(network, clock, frontEnds, sessionId, password, new FixWriter(senderCompId, Fix.RECOVERY), trouble);
        this.network = network;
        this.trouble = trouble;
    }

    /** It is 0 if the firm has no report yet, and no lower than any that an engine had been sent before the call. */
    public long highestReportNumber() {
        return ask(ABSENT, ABSENT, (number, report, offset, length) -> {});
    }

    /** Fetches from the first report to the highest, whose number it returns. The first may be the one after that. */
    public long fetchFrom(long first, Receiver to) {
        checkRange(first, first);
        return ask(first, ABSENT, to);
    }

    /**
     * Fetches all that follow a report which the caller holds, and returns the highest number. The venue checks that report, so the call
     * throws exactly if history that the caller has is lost, whoever else uses the session.
     */
    public long fetchAfter(DirectBuffer heldReport, int offset, Receiver to) {
        hold(heldReport, offset);
        return fetchFrom(ClearingStream.reportNumber(heldReport, offset) + 1, to);
    }

    public void fetch(long first, long through, Receiver to) {
        checkRange(first, through);
        ask(first, through, to);
    }

    @Override
    long position() {
        return next;
    }

    @Override
    FixWriter addToLogon(FixWriter logon) {
        return logon.character(Tag.RESET_SEQ_NUM_FLAG, 'Y');
    }

    @Override
    void onMessage(FixMessage message) {
        if (message.type() == Fix.LOGON) {
            onLoggedIn();
            sendRequest();
        } else if (message.type() == Fix.LOGOUT || message.type() == Fix.REJECT) {
            leaveAfter(message);
        } else if (message.isOfType(Fix.REPORT_REQUEST_ACK)) {
            rejection = ReportRequest.isCompleted(message) ? null : message.text(Tag.TEXT);
            highest = rejection == null ? message.integer(Tag.TEXT) : 0;
            answered = true;
        } else if (!answered) {
            onReport(reports.read(message));
        }
    }

    private void onReport(DirectBuffer report) {
        if (report == null) {
            return;
        }
        if (ClearingStream.reportNumber(report, 0) != next) {
            moveOn("it has sent another report than number " + next);
            return;
        }
        hold(report, 0);
        receiver.onReport(next++, report, 0, report.capacity());
        progressAtNanos = clock.nanoTime();
    }

    private void hold(DirectBuffer report, int offset) {
        held.putBytes(
                0,
                report,
                offset,
                Envelope.HEADER_BYTES + header.wrap(report, offset).blockLength());
        heldNumber = ClearingStream.reportNumber(report, offset);
    }

    private long ask(long first, long through, Receiver to) {
        if (receiver != null) {
            throw new IllegalStateException("a callback cannot ask while another request is under way");
        }
        receiver = to;
        next = first;
        last = through;
        answered = false;
        try {
            awaitAnswer();
        } finally {
            receiver = null;
            if (!answered) {
                answered = true;
                moveOn("no answer"); // The rest of it would pass for the answer to the next call.
            }
        }
        if (rejection != null) {
            throw new ReportException(rejection);
        }
        return highest;
    }

    private void awaitAnswer() {
        sendRequest();
        progressAtNanos = clock.nanoTime();
        while (!answered) {
            if (trouble.fatal != null) {
                throw new ReportException(trouble.fatal);
            }
            if (clock.nanoTime() - progressAtNanos > TIMEOUT_NANOS) {
                throw new ReportException(
                        connected()
                                ? "the reports cannot be had just now: the venue has no quorum, or its archives are away"
                                : "no front end answered; the last was " + trouble.last);
            }
            doWork(clock.nanoTime());
            network.poll(idleNanos());
        }
    }

    /** After a move it asks for what is left, which may be only the acknowledgement. */
    private void sendRequest() {
        if (connected() && !answered) {
            String id = Long.toString(++requestId);
            boolean hasAll = last != ABSENT && next > last;
            String heldId = !hasAll && heldNumber > 0 && next == heldNumber + 1 ? ReportRequest.idOf(held, 0) : "";
            send(new ReportRequest(id, hasAll ? ABSENT : next, hasAll ? ABSENT : last, heldId)
                    .write(begin(Fix.REPORT_REQUEST)));
        }
    }

    private static void checkRange(long first, long through) {
        if (first < 1 || through < first || through > Fix.MAX_NUMBER) {
            throw new IllegalArgumentException(
                    "report numbers go from 1 to 10^17, and the first must not be above the last");
        }
    }
}
