package meridian.sequencer.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.Network;
import meridian.platform.node.LiveNode;
import meridian.sequencer.intake.ReplicatedLog;
import meridian.sequencer.peer.Peers;
import meridian.sequencer.rejoin.Membership;
import meridian.sequencer.rejoin.Position;
import meridian.sequencer.rejoin.RejoinGuard;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Ratis can shut itself down on a thread of its own. The test's thread stands in for the consensus thread. */
@Timeout(120)
class ReopeningTest {
    /**
     * Ratis waits 3 s for its log's thread, and then lets go of the directory whether or not that has ended. A new server
     * tries to take it once a second.
     */
    private static final long PAST_RATIS_PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(6);

    private Network network;
    private Peers peers;
    private RaftMember member;

    private record Base(Position position, Membership membership) implements RaftMember.Base {}

    @Test
    void theLogIsLeftAloneUntilTheOldServerHasStoppedWritingIt(@TempDir Path directory) throws Exception {
        ClusterConfig layout =
                new ClusterLayout(directory).nodes(NodeRole.SEQUENCER, 1).build();
        ClusterConfig cluster = new ClusterConfig(directory.toString(), "", layout.nodes(), layout.settings());
        try (LiveNode node = LiveNode.embedded(cluster, "sequencer-1")) {
            start(node);
            runUntil(() -> member.server() != null && member.server().readyLeaderTerm() != ReplicatedLog.NOT_LEADING);
            RatisServer old = member.server();
            member.stallDisk(TimeUnit.MINUTES.toNanos(2));
            long index = old.propose(old.term(), new byte[] {42}, new AtomicBoolean());

            new Thread(() -> CloseHelper.quietClose(old)).start();
            runUntil(() -> member.server() != old);
            long closingNanos = System.nanoTime();
            runUntil(() -> member.server() != null || System.nanoTime() - closingNanos > PAST_RATIS_PATIENCE_NANOS);
            assertThat(node.admin().status().get("events").toString()).doesNotContain("damage");
            assertThat(member.server()).isNull();

            member.stallDisk(0);
            runUntil(() -> member.committed(index) != null);
            assertThat(member.committed(index).input().get()).isEqualTo((byte) 42);
            assertThat(node.admin().status().get("events").toString()).doesNotContain("damage");
        } finally {
            CloseHelper.close(network);
        }
    }

    private void start(LiveNode node) throws Exception {
        network = node.newNetwork();
        peers = new Peers(node, network);
        Base nothing = new Base(Position.NONE, Membership.UNKNOWN);
        member = new RaftMember(node, peers, new RejoinGuard(true), () -> nothing, Optional.empty(), () -> {});
        node.onStop(member);
        member.reopenSoon();
    }

    private void runUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            assertThat(Thread.interrupted()).as("timed out").isFalse();
            network.poll(1_000_000);
            peers.runTasks();
            member.replicate(System.nanoTime());
        }
    }
}
