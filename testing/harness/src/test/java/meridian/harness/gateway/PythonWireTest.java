package meridian.harness.gateway;

import static meridian.harness.gateway.PythonScoutTest.listen;
import static meridian.harness.gateway.PythonScoutTest.send;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.LoggedInEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.OrderFilledEncoder;
import meridian.protocol.soup.LoginAccepted;
import meridian.protocol.soup.Notice;
import meridian.protocol.soup.Soup;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The test plays a front end for trade.py, which can be made to believe that it is on another machine. */
@Tag("slow")
class PythonWireTest {
    private static final String TIMELINE = "00000abcde";
    private static final String HERE = "";
    private static final String ELSEWHERE = "socket.socket.getpeername = lambda self: ('192.0.2.1', 1)\n";
    private static final String NEVER_IMPATIENT = "socket.socket.settimeout = lambda self, seconds: None\n";

    @TempDir
    Path directory;

    private ServerSocket port;
    private Process client;

    @BeforeEach
    void openThePort() throws IOException {
        port = listen();
    }

    @AfterEach
    void endBoth() throws IOException {
        client.destroyForcibly();
        port.close();
    }

    @Test
    void itSendsNothingToAnotherMachineWithoutTls() throws Exception {
        start(ELSEWHERE, Map.of());
        try (Socket connection = port.accept()) {
            assertThat(connection.getInputStream().read()).isEqualTo(-1);
        }

        assertThat(client.waitFor()).isEqualTo(1);
        assertThat(client.errorReader().readLine()).contains("MERIDIAN_TRUST", "MERIDIAN_INSECURE");
    }

    @Test
    void aFillThatIsDamagedOnTheWayIsAskedForAgain() throws Exception {
        start(ELSEWHERE, Map.of("MERIDIAN_INSECURE", "1"));
        try (Socket connection = port.accept()) {
            assertThat(read(connection)).isEqualTo("+sum=00000000");
            DirectBuffer login = ascii(read(connection));
            assertThat(read(connection)).isEqualTo(sumOf(login));
            send(connection, ascii("+sum=00000000"));
            for (DirectBuffer packet : welcome()) {
                send(connection, packet);
                send(connection, ascii(sumOf(packet)));
            }
            send(connection, fill(704));
            send(connection, ascii(sumOf(fill(700))));

            try (Socket next = port.accept()) {
                assertThat(read(next) + read(next)).endsWith(" 2");
            }
        }
        client.getOutputStream().close();
        assertThat(client.inputReader().lines()).singleElement().asString().startsWith("LoggedIn");
    }

    @Test
    void aFillIsShownWithoutAFurtherRequestAndTheNextRunResumesAfterIt() throws Exception {
        start(HERE, Map.of());
        try (Socket connection = port.accept()) {
            for (DirectBuffer packet : welcome()) {
                send(connection, packet);
            }
            assertThat(client.inputReader().readLine()).startsWith("LoggedIn");
            send(connection, fill(700));
            client.getOutputStream().close();

            assertThat(client.inputReader().readLine())
                    .startsWith("OrderFilled")
                    .contains(" quantity=700 ");
            assertThat(client.waitFor()).isZero();
        }

        start(HERE, Map.of());
        try (Socket connection = port.accept()) {
            assertThat(read(connection)).contains(TIMELINE).endsWith(" 3");
        }
    }

    @Test
    void whileItIsIdleItLeavesAFrontEndThatHasFallenSilent() throws Exception {
        start(HERE, Map.of());
        try (Socket connection = port.accept()) {
            for (DirectBuffer packet : welcome()) {
                send(connection, packet);
            }

            try (Socket next = port.accept()) {
                assertThat(read(next)).contains(TIMELINE).endsWith(" 2");
            }
        }
    }

    @Test
    void whileItWaitsForAnOutcomeItSendsHeartbeats() throws Exception {
        start(NEVER_IMPATIENT, Map.of());
        try (Socket connection = port.accept()) {
            for (DirectBuffer packet : welcome()) {
                send(connection, packet);
            }
            client.outputWriter().append("cancel-all 1\n").flush();
            while (!read(connection).startsWith("U")) {
                send(connection, ascii("H"));
            }

            for (int beats = 0; beats < 300 && connection.getInputStream().available() == 0; beats++) {
                send(connection, ascii("H"));
                Thread.sleep(100);
            }

            assertThat(connection.getInputStream().available()).isPositive();
            assertThat(read(connection)).isEqualTo("R");
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "Buy 1 50000.00 0.01|50000.00 is not a whole number",
                "sell 1 5|write buy",
                "cancel-all 70000|below 32768"
            })
    void aMistypedLineIsNamedWithItsCause(String line, String cause) throws Exception {
        start(HERE, Map.of());
        try (Socket connection = port.accept()) {
            for (DirectBuffer packet : welcome()) {
                send(connection, packet);
            }
            client.outputWriter().append("# a note\n" + line + "\n").close();

            assertThat(client.errorReader().readLine())
                    .startsWith("'" + line + "' was not sent")
                    .contains(cause);
            assertThat(client.waitFor()).isEqualTo(1);
        }
    }

    private void start(String where, Map<String, String> environment) throws IOException {
        String script = "import runpy, socket\n" + where
                + "runpy.run_path('../../clients/python/trade.py', run_name='__main__')";
        var program = new ProcessBuilder("python3", "-c", script, "7", "127.0.0.1:" + port.getLocalPort());
        program.environment().putAll(environment);
        program.environment().put("MERIDIAN_PASSWORD", "password");
        program.environment()
                .put("MERIDIAN_POSITION", directory.resolve("position").toString());
        client = program.start();
    }

    private static List<DirectBuffer> welcome() {
        UnsafeBuffer loggedIn = response(LoggedInEncoder.BLOCK_LENGTH);
        new LoggedInEncoder()
                .wrapAndApplyHeader(loggedIn, 1, new MessageHeaderEncoder())
                .epoch(1)
                .nextClientOrderId(1);
        return List.of(
                new LoginAccepted(TIMELINE, 1).encode(),
                new Notice(Notice.Code.LOGGED_IN, 1, "epoch").encode(),
                loggedIn);
    }

    private static DirectBuffer fill(long quantity) {
        UnsafeBuffer fill = response(OrderFilledEncoder.BLOCK_LENGTH);
        new OrderFilledEncoder()
                .wrapAndApplyHeader(fill, 1, new MessageHeaderEncoder())
                .quantity(quantity);
        return fill;
    }

    private static UnsafeBuffer response(int blockLength) {
        UnsafeBuffer packet = new UnsafeBuffer(new byte[1 + Envelope.HEADER_BYTES + blockLength]);
        packet.putByte(0, Soup.SEQUENCED_DATA);
        return packet;
    }

    private static String sumOf(DirectBuffer packet) {
        ByteBuffer framed = ByteBuffer.allocate(Short.BYTES + packet.capacity()).putShort((short) packet.capacity());
        packet.getBytes(0, framed.array(), Short.BYTES, packet.capacity());
        CRC32C sum = new CRC32C();
        sum.update(framed.array());
        return "+sum=%08x".formatted(sum.getValue());
    }

    private static DirectBuffer ascii(String packet) {
        return new UnsafeBuffer(packet.getBytes(StandardCharsets.US_ASCII));
    }

    private static String read(Socket connection) throws IOException {
        DataInputStream in = new DataInputStream(connection.getInputStream());
        return new String(in.readNBytes(in.readUnsignedShort()), StandardCharsets.US_ASCII);
    }
}
