package meridian.frontend.clearing;

import java.util.concurrent.TimeUnit;
import meridian.delivery.LoginVerdict;
import meridian.frontend.common.ClientConnection;
import meridian.platform.net.Link;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.FixFormatException;
import meridian.protocol.fix.FixMessage;
import meridian.protocol.fix.FixReader;
import meridian.protocol.fix.FixWriter;
import meridian.protocol.fix.Tag;
import meridian.protocol.sbe.SessionKind;
import org.agrona.DirectBuffer;

/**
 * The FIX session layer of one connection. A client sends nothing that could be lost to any harm, so its own numbering
 * may start anywhere and need only rise.
 */
final class FixSession extends ClientConnection {
    private static final int MAX_HEARTBEAT_SECONDS = 3600;
    private static final int MAX_IDENTIFIER_LENGTH = 64;
    private static final int MAX_WAITING_MESSAGES = 16;
    private static final long LOGOUT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Clearing clearing;
    private final FixReader reader = new FixReader(this::onMessage);
    private String clientCompId;
    private long heartbeatSeconds;
    private boolean resetRequested;
    private long lastReceived;
    private boolean tested;
    private ReportStream reports;
    private boolean loggingOut;
    private long logoutAtNanos;

    FixSession(Clearing clearing, Link link) {
        super(clearing, link);
        this.clearing = clearing;
    }

    @Override
    protected void onFrame(DirectBuffer frame, int offset, int length) {
        try {
            if (!loggingOut) {
                reader.read(frame, offset, length);
            }
        } catch (FixFormatException e) {
            logOut(e.getMessage());
        }
    }

    @Override
    protected int serve(long nowNanos) {
        if (loggingOut && nowNanos - logoutAtNanos > LOGOUT_TIMEOUT_NANOS) {
            close();
        } else if (!loggingOut && loggedIn()) {
            keepAlive(nowNanos);
        }
        return reports.poll(nowNanos);
    }

    @Override
    protected boolean loggedIn() {
        return reports != null && reports.started();
    }

    @Override
    protected void onClosed() {
        if (reports != null) {
            reports.close();
        }
    }

    void send(FixWriter message) {
        sendFrame(message.finish(), message.offset(), message.length());
    }

    /** Every message needs a number, and a stranger gets none: before a good Logon the connection just closes. */
    void logOut(String reason) {
        if (reports == null) {
            close();
        } else if (!loggingOut) {
            reports.enqueue(SessionMessage.logout(reason));
            logoutAtNanos = clearing.clock().nanoTime();
        }
        loggingOut = true;
    }

    private void onMessage(FixMessage message) {
        if (loggingOut) {
            return;
        }
        tested = false;
        long number = message.integer(Tag.MSG_SEQ_NUM);
        if (claim() == null) {
            onLogon(message);
        } else if (!loggedIn()) {
            logOut("wait for the Logon to be answered");
        } else if (number > lastReceived) {
            onSessionMessage(message);
        } else if (!message.flag(Tag.POSS_DUP_FLAG)) {
            logOut("MsgSeqNum too low, expecting " + (lastReceived + 1) + " but received " + number);
        }
        lastReceived = Math.max(lastReceived, number);
    }

    private void onLogon(FixMessage logon) {
        if (logon.type() != Fix.LOGON || !Fix.VENUE.equals(logon.text(Tag.TARGET_COMP_ID))) {
            throw new FixFormatException("the first message must be a Logon to " + Fix.VENUE);
        }
        clientCompId = identifier(logon, Tag.SENDER_COMP_ID);
        heartbeatSeconds = logon.integer(Tag.HEART_BT_INT);
        resetRequested = logon.flag(Tag.RESET_SEQ_NUM_FLAG);
        logIn(logon.text(Tag.USERNAME), logon.text(Tag.PASSWORD));
    }

    @Override
    protected void onVerdict(LoginVerdict verdict) {
        if (!verdict.admits() || verdict.kind() != SessionKind.Clearing) {
            send(new FixWriter(Fix.VENUE, clientCompId)
                    .begin(Fix.LOGOUT, Fix.NO_NUMBER, clearing.clock().epochNanos())
                    .text(Tag.TEXT, refusal(verdict)));
            close();
            return;
        }
        reports = new ReportStream(this, clearing, claim().sessionId(), clientCompId);
        String whyNoPlace = takePlace();
        if (whyNoPlace != null) {
            logOut(whyNoPlace);
        } else if (resetRequested) {
            logOut("message numbers are for life: log on without ResetSeqNumFlag");
        } else if (heartbeatSeconds < 1 || heartbeatSeconds > MAX_HEARTBEAT_SECONDS) {
            logOut("HeartBtInt must be from 1 to " + MAX_HEARTBEAT_SECONDS);
        } else {
            reports.enqueue(SessionMessage.logon(heartbeatSeconds));
        }
    }

    private void onSessionMessage(FixMessage message) {
        switch (message.type()) {
            case Fix.HEARTBEAT, Fix.REJECT, Fix.SEQUENCE_RESET -> {}
            case Fix.TEST_REQUEST -> onTestRequest(identifier(message, Tag.TEST_REQ_ID));
            case Fix.RESEND_REQUEST ->
                onResendRequest(message.integer(Tag.BEGIN_SEQ_NO), message.integer(Tag.END_SEQ_NO));
            case Fix.LOGOUT -> logOut("as requested");
            default -> logOut("drop copy takes only session messages, and one Logon");
        }
    }

    private void onTestRequest(String id) {
        if (reports.waitingMessages() < MAX_WAITING_MESSAGES) {
            reports.enqueue(SessionMessage.heartbeat(id));
        } else {
            logOut("too many TestRequests");
        }
    }

    private void onResendRequest(long from, long through) {
        if (from == 0 || (through != 0 && through < from)) {
            logOut("BeginSeqNo must be from 1 to EndSeqNo");
        } else {
            reports.resend(from, through);
        }
    }

    private void keepAlive(long nowNanos) {
        long intervalNanos = TimeUnit.SECONDS.toNanos(heartbeatSeconds);
        long silentNanos = nanosSinceHeard(nowNanos);
        if (silentNanos > 3 * intervalNanos) {
            logOut("no heartbeat");
        } else if (silentNanos > intervalNanos * 3 / 2 && !tested && reports.waitingMessages() == 0) {
            tested = true;
            reports.enqueue(SessionMessage.testRequest());
        } else if (nanosSinceSent(nowNanos) >= intervalNanos && reports.waitingMessages() == 0) {
            reports.enqueue(SessionMessage.heartbeat());
        }
    }

    private static String identifier(FixMessage message, int tag) {
        String text = message.text(tag);
        if (text.length() > MAX_IDENTIFIER_LENGTH) {
            throw new FixFormatException("tag " + tag + " is longer than " + MAX_IDENTIFIER_LENGTH);
        }
        return text;
    }
}
