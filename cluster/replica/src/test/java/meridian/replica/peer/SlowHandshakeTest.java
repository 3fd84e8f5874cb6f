package meridian.replica.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import meridian.platform.Clock;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.net.Link;
import meridian.platform.net.Network;
import org.junit.jupiter.api.Test;

class SlowHandshakeTest {
    private boolean handshaking = true;
    private Object attachment;
    private long nowNanos;

    @Test
    void aPeersTimeToAnswerBeginsWhenTheHandshakeEnds() {
        Link link = stub(Link.class, (proxy, method, arguments) -> switch (method.getName()) {
            case "isOverdue" -> InvocationHandler.invokeDefault(proxy, method, arguments);
            case "isHandshaking" -> handshaking;
            case "attach" -> attachment = arguments[0];
            case "attachment" -> attachment;
            default -> null;
        });
        PeerClient client = new PeerClient(
                stub(Network.class, (proxy, method, arguments) -> link),
                stub(Clock.class, (proxy, method, arguments) -> nowNanos));
        CompletableFuture<long[]> answer = client.snapshots(
                new NodeConfig(1, "peer", NodeRole.SNAPSHOTTER, "127.0.0.1", 1_000, Path.of("unused")));

        client.expire(nowNanos += MILLISECONDS.toNanos(2_000));
        handshaking = false;
        client.onOpen(link);
        client.expire(nowNanos += MILLISECONDS.toNanos(600));
        assertThat(answer).isNotDone();

        client.expire(nowNanos += MILLISECONDS.toNanos(200));
        assertThat(answer).isCompletedExceptionally();
    }

    private static <T> T stub(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
