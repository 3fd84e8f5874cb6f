package meridian.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import meridian.core.Core;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.Network;
import meridian.platform.node.LiveNode;
import meridian.protocol.Channel;
import meridian.protocol.Envelope;
import meridian.protocol.OutputHandler;
import meridian.protocol.RecordHandler;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.GenesisEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.NewOrderEncoder;
import meridian.protocol.sbe.SnapshotMarkerEncoder;
import meridian.replica.archive.ArchiveClient;
import meridian.replica.archive.ArchiveWriter;
import meridian.replica.archive.OutputArchive;
import meridian.replica.output.OutputRing;
import meridian.replica.output.RecentOutput;
import meridian.replica.snapshot.SavedState;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FollowerTest {
    private static final int RECORDS = 1_000;
    private static final int RING_BYTES = 64 << 10;
    private static final int LEAST_RESPONSE_BYTES = 64;

    @Test
    void aGatewayAndAWitnessBothEndACycleAtAnEighthOfTheRingAndSkipNothing() {
        OutputRing ring = new OutputRing(Set.of(Channel.RESPONSE), RING_BYTES, 0);
        RecentOutput recent = new RecentOutput(ring);
        Follower gateway = follower(List.of(ring));
        Follower witness = follower(List.of());

        int responses = 0;
        while (gateway.apply(() -> false) > 0) {
            witness.apply(() -> false);
            int[] released = {0};
            recent.release(
                    witness.applied(), RECORDS, (channel, key, number, message, offset, length) -> released[0]++);
            assertThat(witness.applied()).isEqualTo(gateway.applied());
            assertThat(released[0]).isLessThanOrEqualTo(RING_BYTES / 8 / LEAST_RESPONSE_BYTES + 1);
            responses += released[0];
        }

        Core atOnce = new Core(OutputHandler.NOBODY);
        new Orders().poll(atOnce, RECORDS);
        assertThat(gateway.core().chain()).isEqualTo(atOnce.chain());
        assertThat(responses).isEqualTo(RECORDS - 1);
    }

    /** Chunks end at the markers, and in the small archive also by size, while the second thread is at work. */
    @ParameterizedTest
    @ValueSource(ints = {2, 1_024})
    void theArchiveGetsEveryResponseOfTheCyclesInWhichItsChunksEnd(int megabytes, @TempDir Path directory) {
        ClusterConfig cluster = new ClusterLayout(directory)
                .nodes(NodeRole.SNAPSHOTTER, 1)
                .nodes(NodeRole.GATEWAY, 1)
                .set(Setting.OUTPUT_ARCHIVE_MB, megabytes)
                .build();
        int records = 60_000;
        int markers = 6;
        long responses = records - markers - 1;
        try (LiveNode snapshotter = LiveNode.embedded(cluster, "snapshotter-1");
                LiveNode gateway = LiveNode.embedded(cluster, "gateway-1");
                Network network = gateway.newNetwork()) {
            CoreOutput output = new CoreOutput(64 << 20, snapshotter.background());
            Follower follower = new Follower(
                    SavedState.empty(output), 1, new Orders(records, records / markers), output, proposer -> false);
            OutputArchive archive = OutputArchive.start(snapshotter, () -> true);
            ArchiveWriter writer = archive.writerAfter(0, follower);
            ArchiveClient client = new ArchiveClient(gateway, network);
            output.connect(List.of(), writer);
            long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
            while (archive.resumeAfter() != records) {
                assertThat(System.nanoTime() - deadlineNanos).isNegative();
                follower.apply(() -> false);
                output.advanceArchive(follower.applied(), follower.applied());
                network.poll(1_000_000);
            }

            Reading reading = new Reading();
            while (reading.next <= responses && reading.faults.isEmpty()) {
                assertThat(System.nanoTime() - deadlineNanos)
                        .as("at response %d", reading.next)
                        .isNegative();
                if (reading.ended) {
                    reading.ended = false;
                    client.read(Channel.RESPONSE, 1, reading.next, 1_000, records, responses + 1, reading);
                }
                client.poll(System.nanoTime());
                network.poll(1_000_000);
            }
            client.close();
            writer.close();

            assertThat(reading.faults).isEmpty();
        }
    }

    private static final class Reading implements History.Reader {
        final List<String> faults = new ArrayList<>();
        long next = 1;
        boolean ended = true;

        @Override
        public void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
            if (number != next) {
                faults.add(number + " came in place of " + next);
            }
            next = number + 1;
        }

        @Override
        public boolean isWanted() {
            return true;
        }

        @Override
        public void onEnd() {
            ended = true;
        }

        @Override
        public void onGone(long oldestRetained) {
            faults.add(next + " is gone");
        }
    }

    private static Follower follower(List<OutputRing> rings) {
        CoreOutput output = new CoreOutput(RING_BYTES, Runnable::run);
        output.connect(rings, null);
        return new Follower(SavedState.empty(output), 1, new Orders(), output, proposer -> false);
    }

    /** The genesis, and then orders that are each rejected. */
    private static final class Orders extends SilentTail {
        private final UnsafeBuffer payload = new UnsafeBuffer(new byte[128]);
        private final int records;
        private final int markerInterval;
        private long next = 1;

        Orders() {
            this(RECORDS, Integer.MAX_VALUE);
        }

        Orders(int records, int markerInterval) {
            this.records = records;
            this.markerInterval = markerInterval;
        }

        @Override
        public void seek(long sequence) {
            next = sequence;
        }

        @Override
        public int poll(RecordHandler handler, int limit) {
            int count = 0;
            for (; count < limit && next <= records; count++, next++) {
                MessageHeaderEncoder header = new MessageHeaderEncoder();
                boolean marker = next % markerInterval == 0;
                if (marker) {
                    Envelope.begin(new SnapshotMarkerEncoder(), header, payload, 0)
                            .previousMarker(next - markerInterval);
                } else if (next == 1) {
                    Envelope.begin(new GenesisEncoder(), header, payload, 0)
                            .rules((short) 1)
                            .witnesses(0, (short) 1);
                } else {
                    Envelope.begin(new NewOrderEncoder(), header, payload, 0).clientOrderId(next - 1);
                }
                int length = Envelope.HEADER_BYTES + payload.getShort(0);
                handler.onRecord(
                        next, 0, next == 1 || marker ? RecordKind.SERVICE : RecordKind.REQUEST, 1, payload, 0, length);
            }
            return count;
        }
    }
}
