package meridian.client.dropcopy;

import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import meridian.client.connection.ReplicaConnection;
import meridian.platform.Clock;
import meridian.platform.net.ClientNetwork;
import meridian.platform.net.Wire;
import meridian.protocol.fix.ExecutionReport;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.FixFormatException;
import meridian.protocol.fix.FixMessage;
import meridian.protocol.fix.FixReader;
import meridian.protocol.fix.FixWriter;
import meridian.protocol.fix.Tag;
import meridian.protocol.sbe.ClearingFillEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A small FIX initiator for firms without an engine of their own. It moves between replicas and asks for what it missed.
 * It has no thread: poll its network and call {@link #doWork} in turn.
 */
public final class DropCopyClient extends ReplicaConnection {
    private static final int HEARTBEAT_SECONDS = 1;

    private final int sessionId;
    private final String password;
    private final DropCopyListener listener;
    private final FixWriter writer;
    private final UnsafeBuffer fillBytes =
            new UnsafeBuffer(new byte[MessageHeaderEncoder.ENCODED_LENGTH + ClearingFillEncoder.BLOCK_LENGTH]);
    private final ClearingFillEncoder fill =
            new ClearingFillEncoder().wrapAndApplyHeader(fillBytes, 0, new MessageHeaderEncoder());
    private final Set<InetSocketAddress> replicas;
    /** Those that have said that they no longer have the next message. */
    private final Set<InetSocketAddress> withoutNext = new HashSet<>();

    private FixReader reader;
    private long lastSent;
    private long next;

    /**
     * For a program without a name. The venue cannot know that it is the only reader, and so takes each start for another. After a restart
     * it therefore keeps the session's reports for a day, which a program spares it by giving a name.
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
                "%d-%016x".formatted(clearingSessionId, 31 * clock.epochNanos() + clock.nanoTime()),
                password,
                nextNumber,
                listener);
    }

    /**
     * @param senderCompId this program's own, and the same at each start, so that the venue keeps what it lacks though the others have it
     */
    public DropCopyClient(
            ClientNetwork network,
            Clock clock,
            List<InetSocketAddress> replicas,
            int clearingSessionId,
            String senderCompId,
            String password,
            long nextNumber,
            DropCopyListener listener) {
        super(network, clock, Wire.RAW, replicas, clearingSessionId, listener);
        this.replicas = Set.copyOf(replicas);
        this.sessionId = clearingSessionId;
        this.password = password;
        this.listener = listener;
        this.writer = new FixWriter(senderCompId, Fix.VENUE);
        this.next = nextNumber;
    }

    /** Everything before this number has been received. */
    public long nextNumber() {
        return next;
    }

    @Override
    protected void sendLogin() {
        reader = new FixReader(this::onMessage);
        send(begin(Fix.LOGON)
                .text(Tag.TARGET_SUB_ID, Fix.LIFELONG)
                .integer(Tag.ENCRYPT_METHOD, 0)
                .integer(Tag.HEART_BT_INT, HEARTBEAT_SECONDS)
                .integer(Tag.USERNAME, sessionId)
                .text(Tag.PASSWORD, password));
    }

    @Override
    protected void sendHeartbeat() {
        send(begin(Fix.HEARTBEAT));
    }

    @Override
    protected void onFrame(DirectBuffer bytes, int offset, int length) {
        try {
            reader.read(bytes, offset, length);
        } catch (FixFormatException e) {
            moveOn(e.getMessage());
        }
    }

    /** Nothing beyond a gap is kept: a ResendRequest without an end brings it again. */
    private void onMessage(FixMessage message) {
        if (!hasLink()) {
            return;
        }
        long number = message.integer(Tag.MSG_SEQ_NUM);
        boolean expected = number == next;
        switch (message.type()) {
            case Fix.EXECUTION_REPORT -> onReport(message, number);
            case Fix.LOGON -> onLogon(number);
            case Fix.TEST_REQUEST -> send(begin(Fix.HEARTBEAT).text(Tag.TEST_REQ_ID, message.text(Tag.TEST_REQ_ID)));
            case Fix.LOGOUT, Fix.REJECT -> onSentAway(message);
            default -> {}
        }
        if (expected && message.type() != Fix.EXECUTION_REPORT) {
            withoutNext.clear();
            next = message.type() == Fix.SEQUENCE_RESET ? message.integer(Tag.NEW_SEQ_NO) : number + 1;
        }
    }

    private void onReport(FixMessage report, long number) {
        ExecutionReport.read(report, fill);
        listener.onReceived(replica(), number, report.flag(Tag.POSS_DUP_FLAG), fillBytes, 0, fillBytes.capacity());
        if (number == next && hasLink()) {
            listener.onFill(number, fillBytes, 0, fillBytes.capacity());
            withoutNext.clear();
            next++;
        }
    }

    private void onSentAway(FixMessage message) {
        String reason = message.has(Tag.TEXT) ? message.text(Tag.TEXT) : "logged out";
        if (message.has(Tag.REF_TAG_ID) && message.integer(Tag.REF_TAG_ID) == Tag.PASSWORD) {
            onNotAuthorized(reason);
            return;
        }
        if (reason.endsWith(Fix.NOT_RETAINED)) {
            withoutNext.add(replica());
        }
        moveOn(reason);
        if (withoutNext.containsAll(replicas)) {
            giveUp(reason);
        }
    }

    private void onLogon(long number) {
        if (number < next) {
            // A Logon's number is new, at any front end. Each further attempt would use up one more, until none was too
            // low.
            giveUp("the session has reached only number " + number + ", not " + next);
            return;
        }
        if (number > next) {
            send(begin(Fix.RESEND_REQUEST).integer(Tag.BEGIN_SEQ_NO, next).integer(Tag.END_SEQ_NO, 0));
        }
        onLoggedIn();
    }

    private FixWriter begin(char type) {
        return writer.begin(type, ++lastSent, clock.epochNanos());
    }

    private void send(FixWriter message) {
        sendFrame(message.finish(), message.offset(), message.length());
    }
}
