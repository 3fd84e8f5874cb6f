package meridian.stream.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.Network;
import meridian.platform.node.LiveNode;
import meridian.protocol.links.Feed;
import meridian.stream.History;
import meridian.stream.PromotionFence;
import meridian.stream.block.Timelines;
import meridian.stream.log.StreamLog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The test plays a relay at another place, and a leader that asks how much of the stream a promotion would find there. */
@Timeout(60)
class ForcedEndTest implements Standing {
    @TempDir
    private Path directory;

    private PromotionFence fence;

    @Test
    void onlyWhatIsFsyncedCountsAndNothingBehindAFence() throws Exception {
        try (LiveNode node = relay();
                Network network = node.newNetwork();
                StreamLog log = StreamLog.open(node);
                StreamServer server = new StreamServer(node, network, log, this);
                Source source = new Source(node.clock(), network, node.config().peerAddress())) {
            fence = new PromotionFence(node);
            fence.offer(anySite -> {});
            Runnable cycle = () -> {
                source.follow(Feed.STATUS, 1, node.clock().nanoTime());
                server.doWork(node.clock().nanoTime());
                network.poll(TimeUnit.MILLISECONDS.toNanos(1));
            };
            long last = History.BLOCK_RECORDS;
            History.extend(log, last, 0, History.TIMELINES);
            repeat(cycle, () -> source.lastSequence() == last);
            assertThat(source.forcedSequence()).isZero();

            log.keepForced();
            repeat(cycle, () -> source.forcedSequence() == last);

            ask(node, "raise-fence", "first");
            repeat(cycle, () -> source.forcedSequence() == 0);
        }
    }

    @Test
    void aFenceStandsThroughARestartAndUntilEveryCommandHasLoweredIt() throws Exception {
        try (LiveNode node = relay()) {
            fence = new PromotionFence(node);
            fence.offer(anySite -> {});
            ask(node, "raise-fence", "first");
            ask(node, "raise-fence", "second");
            ask(node, "lower-fence", "second");

            assertThat(fence.shutsOut(0)).isTrue();
            assertThat(fence.shutsOut(1)).as("the promoted history").isFalse();
            assertThat(afterARestart(node).shutsOut(0)).isTrue();

            ask(node, "lower-fence", "first");
            assertThat(fence.shutsOut(0)).isFalse();
            assertThat(afterARestart(node).shutsOut(0)).isFalse();
        }
    }

    private static PromotionFence afterARestart(LiveNode node) throws IOException {
        return new PromotionFence(node);
    }

    private LiveNode relay() {
        return LiveNode.embedded(
                new ClusterLayout(directory)
                        .nodes(NodeRole.RELAY, 1)
                        .set(Setting.SEGMENT_MB, 1)
                        .build(),
                "relay-1");
    }

    private static void ask(LiveNode node, String action, String holder) throws Exception {
        node.admin().actionAt("/admin/" + action).perform(Map.of("site", "west", "promotions", "1", "holder", holder));
    }

    private static void repeat(Runnable cycle, BooleanSupplier done) {
        while (!done.getAsBoolean()) {
            assertThat(Thread.currentThread().isInterrupted()).isFalse();
            cycle.run();
        }
    }

    @Override
    public boolean isFenced() {
        return fence.shutsOut(0);
    }

    @Override
    public List<Integer> voters() {
        return List.of();
    }

    @Override
    public Timelines timelines() {
        return History.TIMELINES;
    }

    @Override
    public long appliedIndex() {
        return 0;
    }

    @Override
    public boolean leads() {
        return false;
    }
}
