package meridian.sequencer.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.node.LiveNode;
import meridian.sequencer.intake.ReplicatedLog;
import meridian.sequencer.rejoin.RejoinGuard;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
@Tag("slow")
class ReopeningTest {
    private static final long AMPLE_NANOS = TimeUnit.SECONDS.toNanos(6);

    @Test
    void theLogIsLeftAloneUntilTheOldServerHasStoppedWritingIt(@TempDir Path directory) throws Exception {
        ClusterConfig cluster =
                new ClusterLayout(directory).nodes(NodeRole.SEQUENCER, 1).build();
        OneMember one = null;
        try (LiveNode node = LiveNode.embedded(cluster, "sequencer-1")) {
            one = OneMember.on(node, new RejoinGuard(true), OneMember.NOTHING);
            RaftMember member = one.member();
            one.open();
            RaftServer old = member.server();
            one.runUntil(() -> old.readyLeaderTerm() != ReplicatedLog.NOT_LEADING);
            member.stallDisk(TimeUnit.MINUTES.toNanos(2));
            long index = old.propose(old.term(), ByteBuffer.wrap(new byte[] {42}));

            member.reopenSoon();
            one.runUntil(() -> member.server() != old);
            long closingNanos = System.nanoTime();
            one.runUntil(() -> member.server() != null || System.nanoTime() - closingNanos > AMPLE_NANOS);
            assertThat(node.admin().status().get("events").toString()).doesNotContain("damage");
            assertThat(member.server()).isNull();

            member.stallDisk(0);
            one.runUntil(() -> member.committed(index) != null);
            assertThat(member.committed(index).input().get()).isEqualTo((byte) 42);
            assertThat(node.admin().status().get("events").toString()).doesNotContain("damage");
        } finally {
            CloseHelper.close(one == null ? null : one.network());
        }
    }
}
