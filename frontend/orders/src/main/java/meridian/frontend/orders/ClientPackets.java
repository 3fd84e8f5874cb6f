package meridian.frontend.orders;

import java.util.regex.Pattern;
import meridian.delivery.orders.Waste;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.protocol.Envelope;
import meridian.protocol.soup.LoginRequest;
import meridian.protocol.soup.MalformedPacketException;
import meridian.protocol.soup.Notice;
import meridian.protocol.soup.Notice.Code;
import meridian.protocol.soup.Soup;
import org.agrona.DirectBuffer;

/** Where clients' bytes arrive. Any that make no sense close their own connection, and nothing else. */
final class ClientPackets implements LinkHandler {
    private static final Pattern SESSION_ID = Pattern.compile("[0-9]{1,6}");

    private static final int LONGEST_QUESTION = 64;

    private final Connections connections;
    private final Sessions sessions;

    private boolean listening = true;

    ClientPackets(Connections connections, Sessions sessions) {
        this.connections = connections;
        this.sessions = sessions;
    }

    /** A link that was accepted before its listener closed may still be reported afterwards. */
    void refuseNewLinks() {
        listening = false;
    }

    @Override
    public void onOpen(Link link) {
        SharedConnection shared = SharedConnection.of(link);
        if (shared == null ? listening : shared.takesChannels()) {
            link.attach(connections.add(link));
            if (shared != null) {
                shared.onChannelOpened();
            }
        } else {
            link.close();
        }
    }

    @Override
    public void onFrame(Link link, DirectBuffer packet, int offset, int length) {
        if (!(link.attachment() instanceof Connection connection)) {
            ((SharedConnection) link.attachment()).onFrame(packet, offset, length);
            return;
        }
        connection.onHeard();
        try {
            switch (length == 0 ? 0 : packet.getByte(offset)) {
                case Soup.UNSEQUENCED_DATA -> onRequest(connection, packet, offset + 1, length - 1);
                case Soup.CLIENT_HEARTBEAT -> onChatter(connection, length);
                case Soup.DEBUG -> onDebug(connection, packet, offset, length);
                case Soup.LOGIN_REQUEST -> onLogin(connection, LoginRequest.decode(packet, offset, length));
                case Soup.LOGOUT_REQUEST -> connection.onClosedByClient();
                default -> throw new MalformedPacketException("a client's packet has type L, U, R, O or +");
            }
        } catch (MalformedPacketException e) {
            connection.close(Code.PROTOCOL_ERROR, 0, e.getMessage());
        }
    }

    private void onRequest(Connection connection, DirectBuffer request, int offset, int length)
            throws MalformedPacketException {
        if (!connection.accepted()) {
            throw new MalformedPacketException("requests must wait for Login Accepted");
        }
        if (connection.session() == null) {
            throw new MalformedPacketException("a connection that follows an account sends no requests");
        }
        if (length < Envelope.MIN_REQUEST_BYTES || length > Envelope.MAX_REQUEST_BYTES) {
            throw new MalformedPacketException("a request has " + Envelope.MIN_REQUEST_BYTES + " to "
                    + Envelope.MAX_REQUEST_BYTES + " bytes, not " + length);
        }
        connection.session().onRequest(request, offset, length);
    }

    private void onDebug(Connection connection, DirectBuffer packet, int offset, int length)
            throws MalformedPacketException {
        if (connection.isUntouched() && !connection.isShared() && asksToShare(packet, offset, length)) {
            share(connection);
            return;
        }
        onChatter(connection, length);
        if (length > LONGEST_QUESTION || !connection.loginRequested()) {
            return;
        }
        Notice notice = Notice.decode(packet, offset, length);
        if (notice.code() == Code.HEARTBEAT) {
            connection.spaceHeartbeats(notice.number());
        } else if (notice.code() == Code.PATIENCE) {
            connection.limitSilence(notice.number());
        } else if (notice.code() == Code.MAY_MOVE && connection.accepted() && connection.session() != null) {
            connection.session().onAskedWhetherItMayMove();
        }
    }

    private static boolean asksToShare(DirectBuffer packet, int offset, int length) {
        return length <= LONGEST_QUESTION
                && Notice.decode(packet, offset, length).code() == Code.SHARE;
    }

    /** After a stall, what follows the question may be logins that have been given up. */
    private void share(Connection connection) {
        if (listening && !connections.areCatchingUp()) {
            connection.giveUpLink();
            connections.shared().begin(connection.link(), this);
        } else {
            connection.close(Code.TRY_AGAIN, 0, "this front end takes nobody just now");
        }
    }

    private void onChatter(Connection connection, int length) throws MalformedPacketException {
        int units = Waste.units(length);
        if (connection.accepted() && connection.session() != null) {
            connection.session().flow().countWaste(units);
        } else if (!connection.toleratesChatter(units)) {
            throw new MalformedPacketException("too much came before Login Accepted");
        } else if (!connection.loginRequested()) {
            connection.onScoutAsks();
        }
    }

    private void onLogin(Connection connection, LoginRequest request) throws MalformedPacketException {
        if (connection.loginRequested()) {
            throw new MalformedPacketException("a connection logs in once");
        }
        connection.onLoginRequested(request.session());
        if (connections.areCatchingUp()) {
            connection.close(Code.TRY_AGAIN, 0, "this front end was held up");
        } else {
            // A username that is no number names session 0, which never exists.
            int sessionId = SESSION_ID.matcher(request.username()).matches() ? Integer.parseInt(request.username()) : 0;
            sessions.logins()
                    .begin(new LoginAttempt(
                            connection,
                            sessionId,
                            request.password(),
                            request.session(),
                            request.nextNumber(),
                            connections.nowNanos()));
        }
    }

    @Override
    public boolean knows(Object source) {
        return connections.knows(source);
    }

    @Override
    public int freePlaces() {
        return connections.freePlaces();
    }

    @Override
    public void onClose(Link link, String reason) {
        if (link.attachment() instanceof Connection connection) {
            if (HUNG_UP.equals(reason)) {
                connection.onClosedByClient();
            } else {
                connection.close();
            }
        } else if (link.attachment() instanceof SharedConnection shared) {
            shared.onClose(reason);
        }
    }
}
