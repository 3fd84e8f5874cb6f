package meridian.harness.gateway;

import com.paritytrading.nassau.soupbintcp.SoupBinTCP;
import com.paritytrading.nassau.soupbintcp.SoupBinTCPClient;
import com.paritytrading.nassau.soupbintcp.SoupBinTCPClientStatusListener;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import meridian.client.Response;
import meridian.client.Responses;
import org.agrona.concurrent.UnsafeBuffer;

/** Somebody else's SoupBinTCP client, sending orders that are laid out by hand in version 1 of the schema. */
final class NassauClient implements SoupBinTCPClientStatusListener, AutoCloseable {
    final List<Response> responses = new ArrayList<>();
    byte rejection;

    private final SoupBinTCPClient soup;
    private long nextNumber;

    NassauClient(InetSocketAddress gateway, int sessionId, String password, long firstResponse) throws IOException {
        soup = new SoupBinTCPClient(SocketChannel.open(gateway), this::onMessage, this);
        SoupBinTCP.LoginRequest login = new SoupBinTCP.LoginRequest();
        login.setUsername(Integer.toString(sessionId));
        login.setPassword(password);
        login.setRequestedSession("");
        login.setRequestedSequenceNumber(firstResponse);
        soup.login(login);
        readUntil(() -> nextNumber > 0 || rejection != 0);
    }

    /** For a client that asked for no earlier responses. */
    Response.LoggedIn ownLogin() throws IOException {
        readUntil(() -> !responses.isEmpty());
        return (Response.LoggedIn) responses.get(0);
    }

    void buy(long clientOrderId, int instrumentId, long price, long quantity) throws IOException {
        ByteBuffer order = ByteBuffer.allocate(47).order(ByteOrder.LITTLE_ENDIAN);
        order.putShort((short) 39).putShort((short) 1).putShort((short) 7).putShort((short) 1);
        order.putLong(clientOrderId).putLong(0).putShort((short) instrumentId);
        order.put(new byte[] {1, 1, 1, 0, 0}).putLong(price).putLong(quantity);
        soup.send(order.flip());
    }

    void readUntil(BooleanSupplier satisfied) throws IOException {
        while (!satisfied.getAsBoolean()) {
            if (soup.receive() < 0) {
                throw new EOFException("the gateway closed after " + responses);
            }
        }
    }

    private void onMessage(ByteBuffer message) {
        responses.add(Responses.decode(nextNumber++, new UnsafeBuffer(message), message.position()));
    }

    @Override
    public void loginAccepted(SoupBinTCPClient session, SoupBinTCP.LoginAccepted accepted) {
        nextNumber = accepted.getSequenceNumber();
    }

    @Override
    public void loginRejected(SoupBinTCPClient session, SoupBinTCP.LoginRejected rejected) {
        rejection = rejected.getRejectReasonCode();
    }

    @Override
    public void heartbeatTimeout(SoupBinTCPClient session) {
        throw new AssertionError("the gateway sent no heartbeat");
    }

    @Override
    public void endOfSession(SoupBinTCPClient session) {
        throw new AssertionError("a session never ends");
    }

    @Override
    public void close() throws IOException {
        soup.close();
    }
}
