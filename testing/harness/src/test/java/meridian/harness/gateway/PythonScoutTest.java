package meridian.harness.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import meridian.client.SessionConfig;
import meridian.platform.Daemons;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.LoggedInEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.soup.LoginAccepted;
import meridian.protocol.soup.Notice;
import meridian.protocol.soup.Notice.Code;
import meridian.protocol.soup.OrderEntry;
import meridian.protocol.soup.Soup;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The test plays two front ends. The first is cut off, and goes on sending heartbeats. */
@Tag("slow")
class PythonScoutTest {
    /** On a busy machine it may give some up before the test has answered. */
    private static final int MOST_SCOUTS = 200;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itAsksTheOthersWhenItIsToldToAndMovesToOneThatGivesOutcomes(boolean inZones) throws IOException {
        Notice available = new Notice(Code.AVAILABLE, 1, "prompt");
        List<Notice> notices = inZones ? List.of(new Notice(Code.ZONE, 5, "b"), available) : List.of(available);
        try (ServerSocket cutOff = listen();
                ServerSocket other = listen()) {
            new Daemons("cut-off").newThread(() -> keepWaiting(cutOff)).start();
            var config = new SessionConfig(List.of(address(cutOff), address(other)), 7, "password");
            try (ClientUnderTest client = new ClientUnderTest.Python(config)) {
                client.buy(1, 100, 1);

                byte type;
                int scouts = 0;
                do {
                    type = answer(other, notices);
                } while (type == Soup.CLIENT_HEARTBEAT && ++scouts < MOST_SCOUTS);
                assertThat(type).isEqualTo(Soup.LOGIN_REQUEST);
            }
        }
    }

    private static void keepWaiting(ServerSocket port) {
        UnsafeBuffer loggedIn = new UnsafeBuffer(new byte[1 + Envelope.HEADER_BYTES + LoggedInEncoder.BLOCK_LENGTH]);
        loggedIn.putByte(0, Soup.SEQUENCED_DATA);
        new LoggedInEncoder()
                .wrapAndApplyHeader(loggedIn, 1, new MessageHeaderEncoder())
                .epoch(1)
                .nextClientOrderId(1);
        try (Socket client = port.accept()) {
            send(client, new LoginAccepted(OrderEntry.SESSION_NAME, 1).encode());
            send(client, new Notice(Code.LOGGED_IN, 1, "epoch").encode());
            send(client, loggedIn);
            send(client, new Notice(Code.ASK_OTHERS, 0, "cut off").encode());
            while (true) {
                send(client, Soup.packet(Soup.SERVER_HEARTBEAT));
                Thread.sleep(50);
            }
        } catch (IOException | InterruptedException clientHasLeft) {
            return;
        }
    }

    /** Returns the type of the next connection's first packet. */
    private static byte answer(ServerSocket port, List<Notice> notices) throws IOException {
        try (Socket client = port.accept()) {
            DataInputStream in = new DataInputStream(client.getInputStream());
            byte type = in.readNBytes(in.readUnsignedShort())[0];
            for (Notice notice : notices) {
                send(client, notice.encode());
            }
            return type;
        }
    }

    static void send(Socket client, DirectBuffer packet) throws IOException {
        ByteBuffer framed = ByteBuffer.allocate(Short.BYTES + packet.capacity()).putShort((short) packet.capacity());
        packet.getBytes(0, framed.array(), Short.BYTES, packet.capacity());
        client.getOutputStream().write(framed.array());
    }

    static ServerSocket listen() throws IOException {
        ServerSocket port = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
        port.setSoTimeout(60_000);
        return port;
    }

    static InetSocketAddress address(ServerSocket port) {
        return new InetSocketAddress("127.0.0.1", port.getLocalPort());
    }
}
