package meridian.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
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
import org.junit.jupiter.params.provider.ValueSource;

/** On real sockets. A front end drops whatever comes of a record after the batch that ended with it, so a split record would show. */
class BroadcastTest {
    private static final int MESSAGES_PER_CYCLE = 12_000;

    private final UnsafeBuffer message = new UnsafeBuffer(new byte[240]);
    private final Random random = new Random(1);
    private final List<Reader> readers = new ArrayList<>();
    private long released;
    private long number;

    @ParameterizedTest
    @ValueSource(ints = {1, 50, 99, 100})
    void messagesForAllKeepTheirPlacesAmongEachLinksOwn(int percentForAll, @TempDir Path directory) {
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
                        () -> released,
                        () -> 1,
                        question -> {})) {
            DeliveryStatus status = new DeliveryStatus(frontEnd.admin());
            Runnable both = () -> {
                outlets.poll(System.nanoTime());
                roleThread.poll(0);
                frontEndThread.poll(100_000);
            };
            for (int audience = 0; audience < 3; audience++) {
                Reader joining = new Reader();
                readers.add(joining);
                runUntil(
                        new ReplicaPair(frontEnd, frontEndThread, NodeRole.MARKETDATA, audience, status, joining)
                                ::hasStarted,
                        both);

                sendOneCycle(outlets, percentForAll);

                runUntil(() -> readers.stream().allMatch(reader -> reader.newest == number), both);
                assertThat(readers).allSatisfy(reader -> assertThat(reader.got).isEqualTo(reader.owed));
            }
        }
    }

    /** It fills several batches, and its last message is for all. */
    private void sendOneCycle(Outlets outlets, int percentForAll) {
        long sequence = released + 1;
        for (int left = MESSAGES_PER_CYCLE; left > 0; left--) {
            sequence += random.nextInt(8) == 0 ? 1 : 0;
            message.putLong(Envelope.HEADER_BYTES, sequence);
            number++;
            if (left == 1 || random.nextInt(100) < percentForAll) {
                outlets.sendToAll(1, number, message, 0, message.capacity());
                readers.forEach(reader -> reader.owed.add(number));
            } else {
                int audience = random.nextInt(readers.size());
                outlets.sendTo(audience, 0, 1, number, message, 0, message.capacity());
                readers.get(audience).owed.add(number);
            }
        }
        released = sequence;
    }

    private static void runUntil(BooleanSupplier condition, Runnable cycle) {
        long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(2);
        while (!condition.getAsBoolean()) {
            assertThat(System.nanoTime() - deadlineNanos).isNegative();
            cycle.run();
        }
    }

    private static final class Reader implements ReplicaPair.Listener {
        final List<Long> owed = new ArrayList<>();
        final List<Long> got = new ArrayList<>();
        long newest;

        @Override
        public void onStart(long sequence) {}

        @Override
        public void onMessage(int key, long number, DirectBuffer bytes, int offset, int length) {
            got.add(number);
            newest = number;
        }
    }
}
