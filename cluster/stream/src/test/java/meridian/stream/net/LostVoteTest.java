package meridian.stream.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.Network;
import meridian.platform.node.LiveNode;
import meridian.protocol.RecordKind;
import meridian.protocol.links.Feed;
import meridian.stream.block.Block;
import meridian.stream.block.BlockBuilder;
import meridian.stream.block.Timelines;
import meridian.stream.log.StreamLog;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The test plays a sequencer that gives up its vote, and a relay that listens to it. */
@Timeout(60)
class LostVoteTest implements Standing {
    private boolean fetching;

    @Test
    void aRelayHearsOfItBeforeAnyLaterBlock(@TempDir Path directory) throws IOException {
        ClusterLayout layout =
                new ClusterLayout(directory).nodes(NodeRole.SEQUENCER, 3).set(Setting.SEGMENT_MB, 1);
        try (LiveNode node = LiveNode.embedded(layout.build(), "sequencer-1");
                Network network = node.newNetwork();
                StreamLog log = StreamLog.open(node);
                StreamServer server = new StreamServer(node, network, log, this)) {
            Source source = new Source(node.clock(), network, node.config().peerAddress());
            // The server's time stands still, so no status falls due by itself.
            long startNanos = node.clock().nanoTime();
            Runnable cycle = () -> {
                source.follow(Feed.BLOCKS, log.lastSequence(), node.clock().nanoTime());
                server.doWork(startNanos);
                network.poll(TimeUnit.MILLISECONDS.toNanos(1));
            };
            log.append(blockAfter(log));
            repeat(cycle, () -> source.advanceTo(1) != null);
            assertThat(source.voters()).containsExactly(1, 2, 3);

            fetching = true;
            log.appendUnproven(blockAfter(log));
            repeat(cycle, () -> source.advanceTo(2) != null);

            assertThat(source.voters()).isEmpty();
            source.close();
        }
    }

    private static void repeat(Runnable cycle, BooleanSupplier done) {
        while (!done.getAsBoolean()) {
            assertThat(Thread.currentThread().isInterrupted()).isFalse();
            cycle.run();
        }
    }

    private static Block blockAfter(StreamLog log) {
        BlockBuilder block = new BlockBuilder().begin(log.lastSequence() + 1, log.lastDigest());
        block.add(RecordKind.SERVICE, 1, new UnsafeBuffer(new byte[8]), 0, 8);
        return block.finish(1, 0);
    }

    @Override
    public List<Integer> voters() {
        return fetching ? List.of() : List.of(1, 2, 3);
    }

    @Override
    public Timelines timelines() {
        return Timelines.NONE;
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
