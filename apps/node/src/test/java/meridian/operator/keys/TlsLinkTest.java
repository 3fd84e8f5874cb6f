package meridian.operator.keys;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import java.lang.reflect.Field;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.ClusterTls;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.NettyNetwork;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A client's link under TLS, with both ends on the test's thread. */
@Timeout(60)
class TlsLinkTest {
    private final End venue = new End();
    private final End firm = new End();
    private Network venuesNetwork;
    private Network firmsNetwork;

    @BeforeEach
    @Timeout(60)
    void connect(@TempDir Path directory) {
        ClusterConfig cluster =
                new ClusterLayout(directory).nodes(NodeRole.RELAY, 1).withKeys().build();
        KeyMaker.makeMissing(cluster, List.of());
        InetSocketAddress port = cluster.node("relay-1").orElseThrow().serviceAddress();
        venuesNetwork = new NettyNetwork(ClusterTls.forNode(cluster, "relay-1"));
        firmsNetwork = new NettyNetwork(ClusterTls.forClient(cluster));
        venuesNetwork.listen(port, Wire.RAW, venue);
        firmsNetwork.connect(port, Wire.RAW, firm);
        pollUntil(() -> venue.link != null && firm.link != null);
    }

    @AfterEach
    void close() {
        venuesNetwork.close();
        firmsNetwork.close();
    }

    @Test
    void whatIsDamagedBeforeItIsEncryptedIsNotPassedOnNorAnythingAfterIt() throws ReflectiveOperationException {
        venue.queue("700");
        Field batch = venue.link.getClass().getSuperclass().getSuperclass().getDeclaredField("batch");
        batch.setAccessible(true);
        ((ByteBuf) batch.get(venue.link)).setByte(2, '4');
        venue.link.flush();
        venue.queue("after");
        venue.link.flush();

        pollUntil(() -> !firm.heard.isEmpty());
        assertThat(firm.heard).containsExactly("close");
    }

    @Test
    void aFirmsLastWordsAreHeardThoughAWriteToItFailsFirst() {
        firm.queue("rejected");
        firm.link.flush();
        firmsNetwork.close();
        for (int count = 0; count < 100; count++) {
            venue.queue("a report");
            venue.link.flush();
        }

        pollUntil(() -> venue.heard.contains("close"));
        assertThat(venue.heard).containsExactly("rejected", "close");
    }

    @Test
    void everyHandshakeOfACrowdEnds() {
        List<End> crowd = Stream.generate(End::new).limit(500).toList();
        for (End caller : crowd) {
            venue.link = null;
            firmsNetwork.connect(firm.link.remoteAddress(), Wire.RAW, caller);
            pollUntil(() -> (caller.link != null && venue.link != null) || !caller.heard.isEmpty());
        }

        assertThat(crowd).allMatch(caller -> caller.heard.isEmpty());
    }

    private void pollUntil(BooleanSupplier done) {
        while (!done.getAsBoolean()) {
            assertThat(Thread.interrupted()).as("timed out").isFalse();
            venuesNetwork.poll(100_000);
            firmsNetwork.poll(100_000);
        }
    }

    private static final class End implements LinkHandler {
        final List<String> heard = new ArrayList<>();
        Link link;

        void queue(String text) {
            link.send(new UnsafeBuffer(text.getBytes(StandardCharsets.US_ASCII)), 0, text.length());
        }

        @Override
        public void onOpen(Link opened) {
            link = opened;
        }

        @Override
        public void onFrame(Link from, DirectBuffer bytes, int offset, int length) {
            heard.add(bytes.getStringWithoutLengthAscii(offset, length));
        }

        @Override
        public void onClose(Link closed, String reason) {
            heard.add("close");
        }
    }
}
