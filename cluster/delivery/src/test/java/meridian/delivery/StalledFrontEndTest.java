package meridian.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.Network;
import meridian.platform.node.LiveNode;
import meridian.protocol.Envelope;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** On real sockets. A front end that stalls does so on both of its links, so losing them would cost it all its clients. */
class StalledFrontEndTest implements ReplicaPair.Listener {
    private static final int MESSAGES_PER_MEGABYTE = 4_096;

    private final UnsafeBuffer message = new UnsafeBuffer(new byte[256 - Messages.HEADER_BYTES]);
    private long certified;
    private long received;

    /** A crash at 600,000 requests a second makes 120 MB of reports in a second. */
    @ParameterizedTest
    @CsvSource({"120, true", "160, false"})
    void itKeepsItsLinkThroughASecondOfACrashAndNoLonger(int megabytes, boolean kept, @TempDir Path directory) {
        ClusterConfig cluster = new ClusterLayout(directory)
                .nodes(NodeRole.MARKETDATA, 1)
                .nodes(NodeRole.FEEDS, 1)
                .build();
        try (LiveNode replica = LiveNode.embedded(cluster, "marketdata-1");
                LiveNode frontEnd = LiveNode.embedded(cluster, "feeds-1");
                Network roleThread = replica.newNetwork();
                Network frontEndThread = frontEnd.newNetwork();
                Outlets outlets = new Outlets(
                        roleThread,
                        replica.config().serviceAddress(NodeRole.MARKETDATA),
                        () -> certified,
                        () -> 1,
                        question -> {})) {
            ReplicaPair pair = new ReplicaPair(
                    frontEnd, frontEndThread, NodeRole.MARKETDATA, 0, new DeliveryStatus(frontEnd.admin()), this);
            Runnable both = () -> {
                outlets.poll(System.nanoTime());
                roleThread.poll(0);
                frontEndThread.poll(100_000);
            };
            runUntil(pair::hasStarted, both);

            for (int megabyte = 0; megabyte < megabytes; megabyte++) {
                sendAMegabyte(outlets);
                roleThread.poll(0);
            }

            assertThat(outlets.size()).isEqualTo(kept ? 1 : 0);
            runUntil(() -> !kept || received == certified, both);
        }
    }

    private void sendAMegabyte(Outlets outlets) {
        for (int count = 0; count < MESSAGES_PER_MEGABYTE; count++) {
            message.putLong(Envelope.HEADER_BYTES, ++certified);
            outlets.sendToAll(1, certified, message, 0, message.capacity());
        }
        outlets.poll(System.nanoTime());
    }

    private static void runUntil(BooleanSupplier condition, Runnable cycle) {
        long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
        while (!condition.getAsBoolean()) {
            assertThat(System.nanoTime() - deadlineNanos).isNegative();
            cycle.run();
        }
    }

    @Override
    public void onStart(long sequence) {}

    @Override
    public void onMessage(int key, long number, DirectBuffer bytes, int offset, int length) {
        assertThat(number).isEqualTo(++received);
    }
}
