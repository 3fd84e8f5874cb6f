package meridian.stream.ingress;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import meridian.platform.Clock;
import meridian.platform.ClusterConfig;
import meridian.platform.Node;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.LinkMessages;
import meridian.platform.net.Network;
import meridian.protocol.links.IntakeStatusEncoder;
import meridian.protocol.links.StrandedDecoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** In stepped time, a submitter hears a follower, and its link to the other sequencer never opens (journal/bugs/S44). */
class StrandedTest {
    @TempDir
    Path directory;

    private long nowNanos;
    private boolean complained;

    @Test
    void oneThatCannotConnectComplainsAtOnce() {
        assertThat(millisUntilItComplains(false)).isLessThan(100);
    }

    @Test
    void oneThatIsInAHandshakeWaitsForThatButNotForEver() {
        assertThat(millisUntilItComplains(true)).isBetween(3_900L, 4_100L);
    }

    private long millisUntilItComplains(boolean handshaking) {
        ClusterConfig cluster = new ClusterLayout(directory)
                .nodes(NodeRole.SEQUENCER, 2)
                .nodes(NodeRole.RELAY, 1)
                .build();
        Link toFollower = link(false);
        Link toLeader = link(handshaking);
        AtomicReference<LinkHandler> fromFollower = new AtomicReference<>();
        Network network = stub(Network.class, (proxy, method, arguments) -> {
            if (!arguments[0].equals(cluster.node("sequencer-1").orElseThrow().serviceAddress())) {
                return toLeader;
            }
            fromFollower.set((LinkHandler) arguments[2]);
            return toFollower;
        });
        Clock clock = stub(Clock.class, (proxy, method, arguments) -> nowNanos);
        SequencerClient client = new SequencerClient(relayOf(cluster, clock), network);
        UnsafeBuffer status = new UnsafeBuffer(new byte[64]);
        int length = new LinkMessages()
                .begin(new IntakeStatusEncoder(), status, 0)
                .reign(IngressFrames.NO_REIGN)
                .limit();
        for (; !complained && nowNanos < MILLISECONDS.toNanos(10_000); nowNanos += MILLISECONDS.toNanos(1)) {
            client.poll(nowNanos);
            fromFollower.get().onFrame(toFollower, status, 0, length);
        }
        return NANOSECONDS.toMillis(nowNanos);
    }

    static Node relayOf(ClusterConfig cluster, Clock clock) {
        return stub(Node.class, (proxy, method, arguments) -> switch (method.getName()) {
            case "cluster" -> cluster;
            case "config" -> cluster.node("relay-1").orElseThrow();
            case "clock" -> clock;
            default -> 1;
        });
    }

    private Link link(boolean handshaking) {
        return stub(Link.class, (proxy, method, arguments) -> switch (method.getName()) {
            case "isHandshaking" -> handshaking;
            case "send" -> {
                int template =
                        new LinkMessages().read((DirectBuffer) arguments[0], (int) arguments[1], (int) arguments[2]);
                complained |= template == StrandedDecoder.TEMPLATE_ID;
                yield true;
            }
            default -> method.isDefault() ? InvocationHandler.invokeDefault(proxy, method, arguments) : null;
        });
    }

    static <T> T stub(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
