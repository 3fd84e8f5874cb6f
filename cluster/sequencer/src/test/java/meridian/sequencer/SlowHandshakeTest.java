package meridian.sequencer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.function.LongConsumer;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.Link;
import meridian.platform.net.Network;
import meridian.platform.node.LiveNode;
import meridian.protocol.links.Feed;
import meridian.sequencer.peer.Peers;
import meridian.stream.ingress.SequencerClient;
import meridian.stream.net.Source;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each of those who dial a sequencer, in stepped time, over links that never open. */
class SlowHandshakeTest {
    private final Link link = stub(Link.class, (proxy, method, arguments) -> switch (method.getName()) {
        case "isHandshaking" -> this.handshaking;
        case "isOpen" -> false;
        case "close" -> ++this.hangUps;
        default -> InvocationHandler.invokeDefault(proxy, method, arguments);
    });
    private final Network network =
            stub(Network.class, (proxy, method, arguments) -> method.getName().equals("connect") ? link : null);

    private LiveNode node;
    private boolean handshaking;
    private int hangUps;
    private long nowNanos;

    @BeforeEach
    void start(@TempDir Path directory) {
        node = LiveNode.embedded(
                new ClusterLayout(directory).nodes(NodeRole.SEQUENCER, 3).build(), "sequencer-1");
    }

    @AfterEach
    void stop() {
        node.close();
    }

    @Test
    void anotherSequencer() {
        assertWaitsLongerOnlyForAHandshake(new Peers(node, network)::maintain);
    }

    @Test
    void aSubmitter() {
        assertWaitsLongerOnlyForAHandshake(new SequencerClient(node, network)::poll);
    }

    @Test
    void aRelay() {
        Source source = new Source(node.clock(), network, node.config().peerAddress());
        assertWaitsLongerOnlyForAHandshake(nanos -> source.follow(Feed.STATUS, 1, nanos));
    }

    private void assertWaitsLongerOnlyForAHandshake(LongConsumer dialler) {
        nowNanos = node.clock().nanoTime();
        handshaking = true;
        assertThat(millisUntilItHangsUp(dialler)).as("a handshake").isBetween(4_000L, 4_200L);
        handshaking = false;
        assertThat(millisUntilItHangsUp(dialler)).as("no answer from TCP").isBetween(1_000L, 1_200L);
    }

    private long millisUntilItHangsUp(LongConsumer dialler) {
        long millis = 0;
        for (hangUps = 0; hangUps == 0 && millis < 10_000; millis++) {
            nowNanos += MILLISECONDS.toNanos(1);
            dialler.accept(nowNanos);
        }
        return millis;
    }

    private static <T> T stub(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
