package meridian.client.connection;

import java.net.InetSocketAddress;
import java.util.List;
import meridian.platform.Clock;
import meridian.platform.net.ClientNetwork;
import meridian.platform.net.Wire;
import meridian.protocol.Envelope;
import meridian.protocol.TimelineName;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.soup.LoginAccepted;
import meridian.protocol.soup.LoginRequest;
import meridian.protocol.soup.MalformedPacketException;
import meridian.protocol.soup.Notice;
import meridian.protocol.soup.Soup;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** SBE messages over SoupBinTCP, as market data and risk replicas speak them. */
public abstract class SoupReplicaConnection extends ReplicaConnection {
    private static final DirectBuffer HEARTBEAT = Soup.packet(Soup.CLIENT_HEARTBEAT);

    private final String username;
    private final String password;
    private final UnsafeBuffer request = new UnsafeBuffer(new byte[256]);
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private long timeline;

    protected SoupReplicaConnection(
            ClientNetwork network,
            Clock clock,
            List<InetSocketAddress> replicas,
            int sessionId,
            String password,
            ConnectionListener listener) {
        super(network, clock, Wire.SOUP, replicas, sessionId, listener);
        username = Integer.toString(sessionId);
        this.password = password;
        scouting(username, password).encode(); // What no login can carry is refused at once.
        request.putByte(0, Soup.UNSEQUENCED_DATA);
    }

    private static LoginRequest scouting(String username, String password) {
        return new LoginRequest(username, password, LoginRequest.SCOUTING, 0);
    }

    protected LoginRequest loginRequest(String name, String secret) {
        return scouting(name, secret);
    }

    /** The front end is about to close the connection. */
    protected void onClosing(Notice notice) {
        moveOn(notice.text());
    }

    /** {@link #upToDateAsOfNanos} may have moved on. */
    protected void onProof() {}

    /** See {@link Notice.Code#WHOLE}. */
    protected void onWhole() {}

    /** The time to send whatever the last replica had not finished with. */
    protected abstract void resume();

    protected abstract void onMessage(int templateId, DirectBuffer message, int offset, int length);

    /** Points the encoder at an empty request, to be filled in and given to {@link #send}. */
    protected final <E extends MessageEncoderFlyweight> E request(E encoder) {
        request.setMemory(1, request.capacity() - 1, (byte) 0);
        return Envelope.begin(encoder, header, request, 1);
    }

    protected final void send(MessageEncoderFlyweight filled) {
        sendFrame(request, 0, 1 + Envelope.HEADER_BYTES + filled.encodedLength());
    }

    @Override
    protected final void sendLogin() {
        DirectBuffer login = loginRequest(username, password).encode();
        sendFrame(login, 0, login.capacity());
    }

    @Override
    protected final void sendHeartbeat() {
        sendFrame(HEARTBEAT, 0, HEARTBEAT.capacity());
    }

    @Override
    protected final void onFrame(DirectBuffer packet, int offset, int length) {
        byte type = length == 0 ? 0 : packet.getByte(offset);
        if (type == Soup.SEQUENCED_DATA && length > Envelope.HEADER_BYTES) {
            onMessage(Envelope.templateId(packet, offset + 1), packet, offset + 1, length - 1);
        } else if (type == Soup.LOGIN_ACCEPTED) {
            onAccepted(packet, offset, length);
        } else if (type == Soup.DEBUG) {
            onNotice(Notice.decode(packet, offset, length));
        } else if (type != Soup.SERVER_HEARTBEAT) {
            moveOn("a packet has an unexpected type");
        }
    }

    private void onAccepted(DirectBuffer packet, int offset, int length) {
        try {
            timeline = TimelineName.parse(
                    LoginAccepted.decode(packet, offset, length).session());
        } catch (MalformedPacketException e) {
            moveOn(e.getMessage());
            return;
        }
        resume();
        if (hasLink()) {
            onLoggedIn();
        }
    }

    /** The {@link TimelineName} of the newest connection. */
    public final long connectedTimeline() {
        return timeline;
    }

    private void onNotice(Notice notice) {
        if (notice.code() == Notice.Code.NOT_AUTHORIZED) {
            onNotAuthorized(notice.text());
        } else if (notice.code() == Notice.Code.AVAILABLE || notice.code() == Notice.Code.UNAVAILABLE) {
            onSupply(notice);
        } else if (notice.code() == Notice.Code.AS_OF) {
            onUpToDateAsOf(notice.number());
            onProof();
        } else if (notice.code() == Notice.Code.WHOLE) {
            onWhole();
        } else if (notice.code().closes()) {
            onClosing(notice);
        }
    }
}
