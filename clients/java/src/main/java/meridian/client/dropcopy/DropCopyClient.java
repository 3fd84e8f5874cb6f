package meridian.client.dropcopy;

import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import meridian.platform.Clock;
import meridian.platform.net.ClientNetwork;
import meridian.protocol.Envelope;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.FixMessage;
import meridian.protocol.fix.FixWriter;
import meridian.protocol.fix.Tag;
import meridian.protocol.sbe.ClearingFillDecoder;
import org.agrona.DirectBuffer;

/**
 * A small FIX initiator for firms without an engine of their own. It moves between replicas and asks for what it missed.
 * Like any engine it needs a session of its own. It has no thread: poll its network and call {@link #doWork} in turn.
 */
public final class DropCopyClient extends FixInitiator {
    private static final int MOST_TESTS_UNANSWERED = 3;
    private static final Pattern ANSWER = Pattern.compile(Fix.AS_OF + "([0-9]{1,15})");

    private final DropCopyListener listener;
    private final ReportReader reports = new ReportReader();
    private final Set<InetSocketAddress> replicas;
    /** Those that have said that they no longer have the next message. */
    private final Set<InetSocketAddress> withoutNext = new HashSet<>();

    private long next;
    private int testsUnanswered;

    /**
     * For a session that has no SenderCompID, or whose SenderCompID is its ID.
     *
     * @param nextNumber 1 for a new clearing session
     */
    public DropCopyClient(
            ClientNetwork network,
            Clock clock,
            List<InetSocketAddress> replicas,
            int clearingSessionId,
            String password,
            long nextNumber,
            DropCopyListener listener) {
        this(
                network,
                clock,
                replicas,
                clearingSessionId,
                Integer.toString(clearingSessionId),
                password,
                nextNumber,
                listener);
    }

    /** @param senderCompId the session's */
    public DropCopyClient(
            ClientNetwork network,
            Clock clock,
            List<InetSocketAddress> replicas,
            int clearingSessionId,
            String senderCompId,
            String password,
            long nextNumber,
            DropCopyListener listener) {
        super(network, clock, replicas, clearingSessionId, password, new FixWriter(senderCompId, Fix.VENUE), listener);
        if (nextNumber < 1 || nextNumber > Fix.MAX_NUMBER) {
            throw new IllegalArgumentException("nextNumber must be from 1 to 10^17");
        }
        this.replicas = Set.copyOf(replicas);
        this.listener = listener;
        this.next = nextNumber;
    }

    /** Everything before this number has been received. */
    public long nextNumber() {
        return next;
    }

    @Override
    long position() {
        return next;
    }

    @Override
    FixWriter addToLogon(FixWriter logon) {
        return logon.text(Tag.TARGET_SUB_ID, Fix.LIFELONG).integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, next);
    }

    /** The answer takes its number from the stream, so it comes behind every report that was sequenced before the question. */
    @Override
    protected void sendClock(long millis) {
        if (testsUnanswered < MOST_TESTS_UNANSWERED) {
            testsUnanswered++;
            send(begin(String.valueOf(Fix.TEST_REQUEST)).text(Tag.TEST_REQ_ID, Fix.AS_OF + millis));
        }
    }

    private void onHeartbeat(FixMessage heartbeat) {
        Matcher answer = ANSWER.matcher(heartbeat.has(Tag.TEST_REQ_ID) ? heartbeat.text(Tag.TEST_REQ_ID) : "");
        if (answer.matches()) {
            testsUnanswered--;
            onUpToDateAsOf(Long.parseLong(answer.group(1)));
        }
    }

    private void onLogon() {
        testsUnanswered = 0;
        onLoggedIn();
        onUpToDateAsOf(0);
    }

    /** Nothing beyond a gap is kept: the resend that follows the Logon brings it again. */
    @Override
    void onMessage(FixMessage message) {
        long number = message.integer(Tag.MSG_SEQ_NUM);
        DirectBuffer report = reports.read(message);
        if (report != null) {
            onReport(number, message.flag(Tag.POSS_DUP_FLAG), report);
            return;
        }
        switch (message.type()) {
            case Fix.LOGON -> onLogon();
            case Fix.HEARTBEAT -> onHeartbeat(message);
            case Fix.LOGOUT, Fix.REJECT -> onSentAway(message);
            default -> {}
        }
        if (number == next) {
            withoutNext.clear();
            next = message.type() == Fix.SEQUENCE_RESET ? message.integer(Tag.NEW_SEQ_NO) : number + 1;
        }
    }

    private void onReport(long number, boolean possibleDuplicate, DirectBuffer report) {
        listener.onReceived(replica(), number, possibleDuplicate, report, 0, report.capacity());
        if (number == next && hasLink()) {
            if (Envelope.templateId(report, 0) == ClearingFillDecoder.TEMPLATE_ID) {
                listener.onFill(number, report, 0, report.capacity());
            } else {
                listener.onBalanceChanged(number, report, 0, report.capacity());
            }
            withoutNext.clear();
            next++;
        }
    }

    private void onSentAway(FixMessage message) {
        String reason = reasonOf(message);
        if (reason.endsWith(Fix.NOT_RETAINED)) {
            withoutNext.add(replica());
        }
        leaveAfter(message);
        if (withoutNext.containsAll(replicas) || reason.startsWith(Fix.CANNOT_RESUME)) {
            giveUp(reason);
        }
    }
}
