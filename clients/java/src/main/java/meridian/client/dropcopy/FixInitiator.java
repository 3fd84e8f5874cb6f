package meridian.client.dropcopy;

import java.net.InetSocketAddress;
import java.util.List;
import meridian.client.connection.ConnectionListener;
import meridian.client.connection.ReplicaConnection;
import meridian.platform.Clock;
import meridian.platform.net.ClientNetwork;
import meridian.platform.net.Wire;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.FixFormatException;
import meridian.protocol.fix.FixMessage;
import meridian.protocol.fix.FixReader;
import meridian.protocol.fix.FixWriter;
import meridian.protocol.fix.Tag;
import org.agrona.DirectBuffer;

/** The part of FIX that both clients of the clearing port need. */
abstract class FixInitiator extends ReplicaConnection {
    private static final int HEARTBEAT_SECONDS = 1;

    /** Damage passes a CheckSum once in 256 times. A message that is unreadable this often was sent so, and always will be. */
    private static final int MOST_UNREADABLE = 5;

    private final int sessionId;
    private final String password;
    private final FixWriter writer;
    private FixReader reader;
    private long lastSent;
    private long unreadableAt;
    private int unreadable;

    FixInitiator(
            ClientNetwork network,
            Clock clock,
            List<InetSocketAddress> frontEnds,
            int sessionId,
            String password,
            FixWriter writer,
            ConnectionListener listener) {
        super(network, clock, Wire.RAW, frontEnds, sessionId, listener);
        this.sessionId = sessionId;
        this.password = password;
        this.writer = writer;
    }

    /** Adds its own fields to a Logon that has only the standard header so far. */
    abstract FixWriter addToLogon(FixWriter logon);

    abstract void onMessage(FixMessage message);

    /** It changes whenever the client has got further. */
    abstract long position();

    /** It keeps nothing to resend, so its own numbers start again with each Logon. */
    @Override
    protected final void sendLogin() {
        reader = new FixReader(this::receive);
        lastSent = 0;
        send(addToLogon(begin(Fix.LOGON))
                .integer(Tag.ENCRYPT_METHOD, 0)
                .integer(Tag.HEART_BT_INT, HEARTBEAT_SECONDS)
                .integer(Tag.USERNAME, sessionId)
                .text(Tag.PASSWORD, password));
    }

    @Override
    protected final void sendHeartbeat() {
        send(begin(Fix.HEARTBEAT));
    }

    @Override
    protected final void onFrame(DirectBuffer bytes, int offset, int length) {
        try {
            reader.read(bytes, offset, length);
        } catch (FixFormatException e) {
            moveOn(e.getMessage());
        }
    }

    static String reasonOf(FixMessage logoutOrRefusal) {
        return logoutOrRefusal.has(Tag.TEXT) ? logoutOrRefusal.text(Tag.TEXT) : "logged out";
    }

    final void leaveAfter(FixMessage logoutOrRefusal) {
        if (logoutOrRefusal.has(Tag.REF_TAG_ID)) { // It names Password or SenderCompID.
            onNotAuthorized(reasonOf(logoutOrRefusal));
        } else {
            moveOn(reasonOf(logoutOrRefusal));
        }
    }

    final FixWriter begin(String type) {
        return writer.begin(type, ++lastSent, clock.epochNanos());
    }

    final void send(FixWriter message) {
        sendFrame(message.finish(), message.offset(), message.length());
    }

    private FixWriter begin(char type) {
        return writer.begin(type, ++lastSent, clock.epochNanos());
    }

    private void receive(FixMessage message) {
        if (!hasLink()) {
            return;
        }
        if (message.type() == Fix.TEST_REQUEST) {
            send(begin(Fix.HEARTBEAT).text(Tag.TEST_REQ_ID, message.text(Tag.TEST_REQ_ID)));
        }
        try {
            onMessage(message);
        } catch (FixFormatException e) {
            onUnreadable(e);
        }
    }

    private void onUnreadable(FixFormatException cause) {
        unreadable = position() == unreadableAt ? unreadable + 1 : 1;
        unreadableAt = position();
        if (unreadable < MOST_UNREADABLE) {
            moveOn(cause.getMessage());
        } else {
            giveUp("this library cannot read the venue's next message, and may need an upgrade: " + cause.getMessage());
        }
    }
}
