package meridian.client.dropcopy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.util.List;
import meridian.platform.Clock;
import meridian.platform.net.ClientNetwork;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.Wire;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.FixWriter;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The test is the client's clock, its network and its replicas. */
class DropCopyClientTest implements Clock, ClientNetwork {
    private static final InetSocketAddress ONE = InetSocketAddress.createUnresolved("dropcopy-1", 1);
    private static final InetSocketAddress OTHER = InetSocketAddress.createUnresolved("dropcopy-2", 1);

    private final DropCopyClient client =
            new DropCopyClient(this, this, List.of(ONE, OTHER), 7, "password", 1, (number, fill, offset, length) -> {});
    private final FixWriter writer = new FixWriter(Fix.VENUE, "7");
    private final Link link = (Link) Proxy.newProxyInstance(
            Link.class.getClassLoader(), new Class<?>[] {Link.class}, (proxy, method, arguments) -> null);
    private LinkHandler handler;
    private long nowNanos;

    @BeforeEach
    void logOn() {
        run(1);
        handler.onOpen(link);
        receive(Fix.LOGON);
        assertThat(client.connected()).isTrue();
    }

    @Test
    void leavesASilentReplicaInTimeToBeLessThanTwoSecondsBehind() {
        InetSocketAddress silent = client.replica();

        // The next replica needs the rest, to have a Logon numbered and to send what was missed.
        run(1_300);

        assertThat(client.replica()).isNotEqualTo(silent);
    }

    @Test
    void staysWithAnIdleReplicaWhoseHeartbeatsWaitForTheirNumbers() {
        for (int heartbeats = 0; heartbeats < 5; heartbeats++) {
            run(1_200);
            receive(Fix.HEARTBEAT);
        }

        assertThat(client.connected()).isTrue();
    }

    private void run(int millis) {
        for (int past = 0; past < millis; past++) {
            nowNanos += MILLISECONDS.toNanos(1);
            client.doWork(nowNanos);
        }
    }

    private void receive(char type) {
        writer.begin(type, client.nextNumber(), nowNanos);
        handler.onFrame(link, writer.finish(), writer.offset(), writer.length());
    }

    @Override
    public long nanoTime() {
        return nowNanos;
    }

    @Override
    public long epochNanos() {
        return nowNanos;
    }

    @Override
    public Link connect(InetSocketAddress address, Wire wire, LinkHandler linkHandler) {
        handler = linkHandler;
        return link;
    }

    @Override
    public int poll(long maxWaitNanos) {
        return 0;
    }

    @Override
    public void wakeUp() {}

    @Override
    public void close() {}
}
