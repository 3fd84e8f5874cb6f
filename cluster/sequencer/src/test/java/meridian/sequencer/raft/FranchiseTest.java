package meridian.sequencer.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.Network;
import meridian.platform.node.LiveNode;
import meridian.sequencer.peer.Peers;
import meridian.sequencer.rejoin.Membership;
import meridian.sequencer.rejoin.Position;
import meridian.sequencer.rejoin.RejoinGuard;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FranchiseTest {
    private static final int SELF = 1;
    private static final int LEADER = 2;

    /** It is admitted as the only voter, so that to stand is to lead. */
    @Test
    void aNewcomerIsNotShutDownByItsTimerAndStandsOnceItIsAdmitted(@TempDir Path directory) throws Exception {
        ClusterConfig cluster =
                new ClusterLayout(directory).nodes(NodeRole.SEQUENCER, 1).build();
        RaftGroupId group = RaftGroupId.randomId();
        try (LiveNode node = LiveNode.embedded(cluster, "sequencer-1");
                Network network = node.newNetwork();
                RatisServer server = newcomer(node, network, group)) {
            Thread.sleep(4 * cluster.get(Setting.ELECTION_TIMEOUT_MS));
            assertThat(server.followsIn(0)).as("its timer has run out").isFalse();
            assertThat(server.isAlive()).isTrue();

            server.append(admission(group, List.of(SELF))).join();

            await("it leads", server::leads);
        }
    }

    @Test
    void aNewcomerWhoseTimerRanOutJustAsItWasAdmittedStillStands(@TempDir Path directory) throws Exception {
        ClusterConfig cluster =
                new ClusterLayout(directory).nodes(NodeRole.SEQUENCER, 1).build();
        RaftGroupId group = RaftGroupId.randomId();
        AtomicReference<Membership> noticed = new AtomicReference<>(Membership.UNKNOWN);
        try (LiveNode node = LiveNode.embedded(cluster, "sequencer-1");
                Network network = node.newNetwork();
                RaftServer server = outsider(node, network, group);
                Election election = new Election(server.getDivision(group), () -> new Position(1, 0), noticed::get)) {
            server.start();
            RaftServer.Division division = server.getDivision(group);
            new Franchise(server, division).onOpened();
            election.start();
            server.appendEntries(admission(group, List.of(SELF)));
            await("its timer runs out", () -> division.getInfo().isCandidate());

            noticed.set(Membership.of(List.of(SELF)));

            await("it leads", () -> division.getInfo().isLeader());
        }
    }

    /** The leader falls silent. Ratis's lock keeps this member's own timer from running out, as each yes used to. */
    @Test
    void aYesToOneThatCannotWinIsNotTakenForASignOfTheLeader(@TempDir Path directory) throws Exception {
        ClusterConfig cluster =
                new ClusterLayout(directory).nodes(NodeRole.SEQUENCER, 1).build();
        RaftGroupId group = RaftGroupId.randomId();
        try (LiveNode node = LiveNode.embedded(cluster, "sequencer-1");
                Network network = node.newNetwork();
                RaftServer server = outsider(node, network, group)) {
            server.start();
            RaftServer.Division division = server.getDivision(group);
            Franchise franchise = new Franchise(server, division);
            franchise.onOpened();
            server.appendEntries(admission(group, List.of(SELF, LEADER, 3, 4, 5)));
            Position last = new Position(1, 0);

            synchronized (division) {
                Thread.sleep(2 * RatisSettings.shortestTimerMillis(node));
                assertThat(isWilling(franchise.preVote(preVote(group, 3, last), last, false)))
                        .as("the first to ask")
                        .isTrue();
                assertThat(isWilling(franchise.preVote(preVote(group, 4, last), last, false)))
                        .as("the next")
                        .isTrue();
            }

            assertThat(isWilling(franchise.preVote(preVote(group, 3, last), last, true)))
                    .as("beside a leader")
                    .isFalse();
            assertThat(isWilling(franchise.preVote(preVote(group, 3, last), new Position(1, 1), false)))
                    .as("a shorter log")
                    .isFalse();
            assertThat(isWilling(franchise.preVote(preVote(group, 6, last), last, false)))
                    .as("no member")
                    .isFalse();
        }
    }

    /** With so long a timeout Ratis still believes in its leader, and would refuse. */
    @Test
    void theServerLeavesNoPreVoteToRatis(@TempDir Path directory) throws Exception {
        ClusterConfig cluster = new ClusterLayout(directory)
                .nodes(NodeRole.SEQUENCER, 1)
                .set(Setting.ELECTION_TIMEOUT_MS, 60_000)
                .build();
        RaftGroupId group = RaftGroupId.randomId();
        try (LiveNode node = LiveNode.embedded(cluster, "sequencer-1");
                Network network = node.newNetwork();
                RatisServer server = RatisServer.start(
                        SELF,
                        RaftGroup.valueOf(group),
                        RatisSettings.of(node, node.config().directory().resolve("raft")),
                        transport(node, network),
                        new Hooks(Position.NONE, () -> {}, () -> {}, failure -> {}))) {
            server.append(admission(group, List.of(SELF, LEADER, 3, 4, 5))).join();
            Position last = new Position(1, 0);

            assertThat(isWilling(server.vote(preVote(group, 3, last), false))).isTrue();
            assertThat(isWilling(server.vote(preVote(group, 3, last), true))).isFalse();
            assertThat(server.term()).isEqualTo(1);
            assertThat(server.leaderId()).isEqualTo(LEADER);
        }
    }

    /** It has the longest log, so that nobody else could be elected with its vote. */
    @Test
    void aLateCopyOfAnAppendDoesNotUndoANewcomersAdmission(@TempDir Path directory) throws Exception {
        ClusterConfig cluster =
                new ClusterLayout(directory).nodes(NodeRole.SEQUENCER, 1).build();
        RaftGroupId group = RaftGroupId.randomId();
        try (LiveNode node = LiveNode.embedded(cluster, "sequencer-1");
                Network network = node.newNetwork();
                RatisServer server = RatisServer.start(
                        SELF,
                        RaftGroup.valueOf(group),
                        RatisSettings.of(node, node.config().directory().resolve("raft")),
                        transport(node, network),
                        new Hooks(Position.NONE, () -> {}, () -> {}, failure -> {}))) {
            AppendEntriesRequestProto before = admission(group, List.of(LEADER, 3, 4));
            server.append(before).join();
            server.append(after(before, admission(group, List.of(SELF, LEADER, 3, 4))))
                    .join();

            server.append(before).exceptionally(refused -> null).join();

            assertThat(server.last()).isEqualTo(new Position(1, 1));
            assertThat(server.membership().voters()).containsExactly(SELF, LEADER, 3, 4);
        }
    }

    private static AppendEntriesRequestProto after(AppendEntriesRequestProto earlier, AppendEntriesRequestProto next) {
        LogEntryProto previous = earlier.getEntries(0);
        return next.toBuilder()
                .setPreviousLog(Protos.termIndex(new Position(previous.getTerm(), previous.getIndex()))
                        .toProto())
                .setEntries(0, next.getEntries(0).toBuilder().setIndex(previous.getIndex() + 1))
                .build();
    }

    private static boolean isWilling(RequestVoteReplyProto reply) {
        return reply.getServerReply().getSuccess();
    }

    private static RequestVoteRequestProto preVote(RaftGroupId group, int candidate, Position last) {
        return RequestVoteRequestProto.newBuilder()
                .setServerRequest(Protos.envelope(
                        RaftGroupMemberId.valueOf(Protos.peerId(candidate), group), Protos.peerId(SELF)))
                .setPreVote(true)
                .setCandidateTerm(last.term())
                .setCandidateLastEntry(Protos.termIndex(last).toProto())
                .build();
    }

    private static RatisServer newcomer(LiveNode node, Network network, RaftGroupId group) throws Exception {
        return RatisServer.start(
                SELF,
                RaftGroup.valueOf(group),
                RatisSettings.of(node, node.config().directory().resolve("raft")),
                transport(node, network),
                new Hooks(Position.NONE, () -> {}, () -> {}, failure -> {}));
    }

    private static Transport transport(LiveNode node, Network network) {
        return new Transport(
                node, new Peers(node, network), new RejoinGuard(false), new DiskWatch(), new Replication());
    }

    private static RaftServer outsider(LiveNode node, Network network, RaftGroupId group) throws Exception {
        return RaftServer.newBuilder()
                .setServerId(Protos.peerId(SELF))
                .setGroup(RaftGroup.valueOf(group))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setProperties(RatisSettings.of(node, node.config().directory().resolve("raft")))
                .setParameters(RatisPlugin.parametersFor(transport(node, network)))
                .setStateMachine(new Hooks(Position.NONE, () -> {}, () -> {}, failure -> {}))
                .build();
    }

    private static AppendEntriesRequestProto admission(RaftGroupId group, List<Integer> voters) {
        return AppendEntriesRequestProto.newBuilder()
                .setServerRequest(
                        Protos.envelope(RaftGroupMemberId.valueOf(Protos.peerId(LEADER), group), Protos.peerId(SELF)))
                .setLeaderTerm(1)
                .setLeaderCommit(-1)
                .addEntries(LogEntryProto.newBuilder()
                        .setTerm(1)
                        .setIndex(0)
                        .setConfigurationEntry(RaftConfigurationProto.newBuilder()
                                .addAllPeers(Protos.peers(voters).stream()
                                        .map(RaftPeer::getRaftPeerProto)
                                        .toList())))
                .build();
    }

    private static void await(String what, BooleanSupplier condition) {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            assertThat(System.nanoTime() - startNanos).as(what).isLessThan(TimeUnit.SECONDS.toNanos(60));
            LockSupport.parkNanos(1_000_000);
        }
    }
}
