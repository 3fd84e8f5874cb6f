import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import meridian.delivery.DeliveryStatus;
import meridian.delivery.Outlets;
import meridian.delivery.ReplicaPair;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.Network;
import meridian.platform.node.LiveNode;
import meridian.protocol.Envelope;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Prints what a feed message costs the role's thread, with so many links, at 700,000 messages a second in cycles of 2 ms. */
public final class FanOut implements ReplicaPair.Listener {
    private static final int PER_CYCLE = 1_400;
    private static final int CYCLES = 2_000;
    private static final AtomicLong started = new AtomicLong();
    private static long released;

    public static void main(String[] arguments) throws Exception {
        int links = Integer.parseInt(arguments[0]);
        ClusterConfig cluster = new ClusterLayout(Files.createTempDirectory("fan-out")).nodes(NodeRole.MARKETDATA, 1).nodes(NodeRole.FEEDS, 1).build();
        LiveNode replica = LiveNode.embedded(cluster, "marketdata-1");
        LiveNode frontEnd = LiveNode.embedded(cluster, "feeds-1");
        Network network = replica.newNetwork();
        Outlets outlets = new Outlets(network, replica.config().serviceAddress(NodeRole.MARKETDATA), () -> released, () -> 1, question -> {});
        DeliveryStatus status = new DeliveryStatus(frontEnd.admin());
        for (int link = 0; link < links; link++) {
            new Thread(() -> {
                Network own = frontEnd.newNetwork();
                new ReplicaPair(frontEnd, own, NodeRole.MARKETDATA, 0, status, new FanOut());
                while (true) {
                    own.poll(10_000_000);
                }
            }).start();
        }
        while (started.get() < links) {
            network.poll(1_000_000);
            outlets.poll(System.nanoTime());
        }
        UnsafeBuffer message = new UnsafeBuffer(new byte[80]);
        long nanos = 0;
        for (int round = 0; round < 2; round++) {
            nanos = -ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            for (long cycle = 0, due = System.nanoTime(); cycle < CYCLES; cycle++) {
                for (int count = 0; count < PER_CYCLE; count++) {
                    message.putLong(Envelope.HEADER_BYTES, ++released);
                    outlets.sendToAll(1, released, message, 0, 64 + count % 3 * 8);
                }
                outlets.poll(System.nanoTime());
                network.poll(0);
                LockSupport.parkNanos((due += 2_000_000) - System.nanoTime());
            }
            nanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        }
        System.out.printf("%d links of %d: %d ns a message%n", outlets.size(), links, nanos / CYCLES / PER_CYCLE);
        System.exit(0);
    }

    @Override
    public void onStart(long sequence) {
        started.incrementAndGet();
    }

    @Override
    public void onMessage(int key, long number, DirectBuffer message, int offset, int length) {}
}
