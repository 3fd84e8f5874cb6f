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
import meridian.protocol.OutputHandler;
import meridian.replica.archive.ArchiveClient;
import meridian.replica.archive.ArchiveWriter;
import meridian.replica.archive.OutputArchive;
import meridian.replica.output.OutputRing;
import meridian.replica.output.RecentOutput;
import meridian.replica.snapshot.SavedState;
import org.agrona.DirectBuffer;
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
        while (applyABatch(gateway)) {
            applyABatch(witness);
            int[] released = {0};
            recent.release(
                    witness.applied(), RECORDS, (channel, key, number, message, offset, length) -> released[0]++);
            assertThat(witness.applied()).isEqualTo(gateway.applied());
            assertThat(released[0]).isLessThanOrEqualTo(RING_BYTES / 8 / LEAST_RESPONSE_BYTES + 1);
            responses += released[0];
        }

        Core atOnce = new Core(OutputHandler.NOBODY);
        new Orders(RECORDS).poll(atOnce, RECORDS);
        assertThat(gateway.core().chain()).isEqualTo(atOnce.chain());
        assertThat(responses).isEqualTo(RECORDS - 1);
    }

    /** Chunks end at the markers, and in the small archive also by size, while the core is as far ahead as it can be. */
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
            CoreOutput output = new CoreOutput(64 << 20, true);
            Follower follower = new Follower(
                    SavedState.empty(output), 1, new Orders(records, records / markers), output, proposer -> false);
            OutputArchive archive = OutputArchive.start(snapshotter, () -> true);
            ArchiveWriter writer = archive.writerAfter(0, follower.publishing());
            ArchiveClient client = new ArchiveClient(gateway, network);
            output.connect(List.of(), writer);
            long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
            while (archive.resumeAfter() != records) {
                assertThat(System.nanoTime() - deadlineNanos).isNegative();
                while (follower.decide(System.nanoTime())) {
                    Thread.onSpinWait();
                }
                follower.publishing().publish();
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
        CoreOutput output = new CoreOutput(RING_BYTES, false);
        output.connect(rings, null);
        return new Follower(SavedState.empty(output), 1, new Orders(RECORDS), output, proposer -> false);
    }

    private static boolean applyABatch(Follower follower) {
        boolean decided = follower.decide(0);
        follower.publishing().publish();
        return decided;
    }
}
