package meridian.platform.net;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.zip.CRC32C;
import meridian.platform.config.FreePorts;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** Where the test plays one end, it writes and reads the bytes as docs/protocol.md has them. */
@Timeout(60)
@ParameterizedClass
@MethodSource("meridian.platform.net.NettyNetworkTest#transports")
class PacketSumsTest {
    private static final String ANNOUNCEMENT = summed("");
    private static final String TWO_SPANS =
            ANNOUNCEMENT + summed(packet("700") + packet("800")) + summed(packet("900"));

    @Parameter
    Transport transport;

    private final InetSocketAddress address = new InetSocketAddress("127.0.0.1", FreePorts.next());
    private final Recorder server = new Recorder();
    private NettyNetwork network;

    @BeforeEach
    void listen() {
        network = new NettyNetwork(transport, Tls.NONE, () -> false, same -> same, any -> false);
        network.listen(address, Wire.SOUP, server);
    }

    @AfterEach
    void close() {
        network.close();
    }

    @Test
    void noBitThatFlipsOnTheWayReachesTheLibrary() throws IOException {
        try (ServerSocket port = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
            assertThat(heardByAClient(port, TWO_SPANS.getBytes(ISO_8859_1)))
                    .containsExactly("open", "700", "800", "900", "close");
            for (int bit = 0; bit < TWO_SPANS.length() * Byte.SIZE; bit++) {
                assertOnlySoundSpans(heardByAClient(port, flipped(bit)));
            }
        }
    }

    @Test
    void norTheFrontEnd() throws IOException {
        assertThat(heardByTheServer(TWO_SPANS.getBytes(ISO_8859_1)))
                .containsExactly("open", "700", "800", "900", "close");
        for (int bit = 0; bit < TWO_SPANS.length() * Byte.SIZE; bit++) {
            assertOnlySoundSpans(heardByTheServer(flipped(bit)));
        }
    }

    @Test
    void onlyAPeerWhoseEveryByteWasDeliveredHasHungUp() throws IOException {
        heardByTheServer(TWO_SPANS.getBytes(ISO_8859_1));
        assertThat(server.endReason).isEqualTo(LinkHandler.HUNG_UP);

        heardByTheServer(flipped(TWO_SPANS.indexOf("900") * Byte.SIZE));
        assertThat(server.endReason).isNotEqualTo(LinkHandler.HUNG_UP);

        heardByTheServer((TWO_SPANS + packet("unvouched")).getBytes(ISO_8859_1));
        assertThat(server.endReason).isNotEqualTo(LinkHandler.HUNG_UP);
    }

    @Test
    void theSideThatDialsBegins() {
        InetSocketAddress farEnd = new InetSocketAddress("127.0.0.1", FreePorts.next());
        Recorder wire = new Recorder();
        Recorder client = new Recorder();
        network.listen(farEnd, Wire.RAW, wire);
        network.connect(farEnd, Wire.SOUP, client);
        pollUntil(() -> client.link != null);

        client.say("700");
        client.link.close();

        pollUntil(() -> wire.heard.contains("close"));
        assertThat(String.join("", wire.heard)).isEqualTo("open" + ANNOUNCEMENT + summed(packet("700")) + "close");
    }

    @Test
    void andTheOtherFollows() {
        Recorder wire = new Recorder();
        network.connect(address, Wire.RAW, wire);
        pollUntil(() -> wire.link != null);
        wire.say(ANNOUNCEMENT + summed(packet("login")));
        pollUntil(() -> server.heard.contains("login"));

        server.say("700");
        server.link.close();

        pollUntil(() -> wire.heard.contains("close"));
        assertThat(String.join("", wire.heard)).isEqualTo("open" + ANNOUNCEMENT + summed(packet("700")) + "close");
    }

    /** Otherwise a narrow link would seem silent for as long as a snapshot takes. */
    @Test
    void packetsThatAreSentTogetherStillHaveASumForEachKilobyte() {
        Recorder wire = new Recorder();
        network.connect(address, Wire.RAW, wire);
        pollUntil(() -> wire.link != null);
        wire.say(ANNOUNCEMENT + summed(packet("login")));
        pollUntil(() -> server.heard.contains("login"));
        String kilobyte = packet("x".repeat(62)).repeat(16);

        byte[] packets = ("skipped" + kilobyte.repeat(3) + packet("last")).getBytes(ISO_8859_1);
        server.link.sendPackets(new UnsafeBuffer(packets), 7, packets.length - 7);
        server.link.close();

        pollUntil(() -> wire.heard.contains("close"));
        assertThat(String.join("", wire.heard))
                .isEqualTo("open" + ANNOUNCEMENT + summed(kilobyte).repeat(3) + summed(packet("last")) + "close");
    }

    @Test
    void packetsOfEverySizeStillArriveWholeAndInOrder() {
        Recorder client = new Recorder();
        network.connect(address, Wire.SOUP, client);
        pollUntil(() -> client.link != null);
        List<String> requests = packetsOfUpTo(2_048);
        List<String> responses = packetsOfUpTo(0xFFFF);

        client.say(requests.toArray(String[]::new));
        pollUntil(() -> server.heard.size() > requests.size());
        server.say(responses.toArray(String[]::new));
        pollUntil(() -> client.heard.size() > responses.size());

        assertThat(server.heard.subList(1, server.heard.size()).equals(requests))
                .isTrue();
        assertThat(client.heard.subList(1, client.heard.size()).equals(responses))
                .isTrue();
    }

    @Test
    void aStrangerCanNeitherMakeAPortKeepMuchNorSendSumsAlone() {
        for (String nuisance : List.of(packet("x".repeat(1_000)).repeat(5), ANNOUNCEMENT)) {
            Recorder stranger = new Recorder();
            network.connect(address, Wire.RAW, stranger);
            pollUntil(() -> stranger.link != null);
            stranger.say(ANNOUNCEMENT + nuisance);
            pollUntil(() -> stranger.heard.contains("close"));
        }
        assertThat(server.heard).containsOnly("open", "close");
    }

    private static void assertOnlySoundSpans(List<String> heard) {
        assertThat(heard).isIn(List.of("open", "close"), List.of("open", "700", "800", "close"));
    }

    private List<String> heardByAClient(ServerSocket port, byte[] bytes) throws IOException {
        Recorder client = new Recorder();
        network.connect((InetSocketAddress) port.getLocalSocketAddress(), Wire.SOUP, client);
        pollUntil(() -> client.link != null);
        try (Socket frontEnd = port.accept()) {
            frontEnd.getOutputStream().write(bytes);
        }
        pollUntil(() -> client.heard.contains("close"));
        return client.heard;
    }

    private List<String> heardByTheServer(byte[] bytes) throws IOException {
        server.heard.clear();
        try (Socket client = new Socket(address.getAddress(), address.getPort())) {
            client.getOutputStream().write(bytes);
        }
        pollUntil(() -> server.heard.contains("close"));
        return server.heard;
    }

    private static List<String> packetsOfUpTo(int mostBytes) {
        Random random = new Random(1);
        List<String> packets = new ArrayList<>(List.of("", "x".repeat(1_000), "x".repeat(mostBytes)));
        for (int count = 0; count < 2_000; count++) {
            packets.add("y".repeat(random.nextInt(1 + (mostBytes >> random.nextInt(12)))));
        }
        return packets;
    }

    private static byte[] flipped(int bit) {
        byte[] bytes = TWO_SPANS.getBytes(ISO_8859_1);
        bytes[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
        return bytes;
    }

    private static String packet(String text) {
        return "" + (char) (text.length() >> Byte.SIZE) + (char) (text.length() & 0xFF) + text;
    }

    private static String summed(String packets) {
        CRC32C sum = new CRC32C();
        sum.update(packets.getBytes(ISO_8859_1));
        return packets + packet("+sum=%08x".formatted(sum.getValue()));
    }

    private void pollUntil(BooleanSupplier done) {
        while (!done.getAsBoolean()) {
            assertThat(Thread.interrupted()).as("timed out").isFalse();
            network.poll(100_000);
        }
    }
}
