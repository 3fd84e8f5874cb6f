package meridian.sequencer.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.Network;
import meridian.platform.node.LiveNode;
import meridian.sequencer.peer.Lives;
import meridian.sequencer.peer.Peers;
import meridian.sequencer.rejoin.BootMemory;
import meridian.sequencer.rejoin.Membership;
import meridian.sequencer.rejoin.Position;
import meridian.sequencer.rejoin.RejoinGuard;
import meridian.sequencer.rejoin.Report;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A backup of a running member copies its files at different moments, here the seal last, and is restored on the same boot. The
 * test's thread stands in for the consensus thread, and for the leaders.
 */
@Timeout(120)
class HotBackupTest {
    private static final int SELF = 1;
    private static final int LEADER = 2;

    private record Base(Position position, Membership membership) implements RaftMember.Base {}

    @TempDir
    Path directory;

    private ClusterConfig cluster;
    private LiveNode node;
    private Network network;
    private Peers peers;
    private RejoinGuard guard;
    private RaftMember member;

    @BeforeEach
    void followALeaderThatCommitsNothing() throws IOException {
        ClusterConfig layout =
                new ClusterLayout(directory).nodes(NodeRole.SEQUENCER, 3).build();
        cluster = new ClusterConfig(directory.toString(), "", layout.nodes(), layout.settings());
        start();
        Lives lives = peers.roll().lives();
        Report own = new Report(SELF, 0, Position.NONE, member.membership(), Set.of(), 0, 0, 0, 0, lives);
        List<Report> others = Stream.of(1, 2, 3)
                .filter(id -> id != SELF)
                .map(id -> new Report(id, 0, Position.NONE, member.membership(), Set.of(), 0, 0, 0, 0, lives))
                .toList();
        guard.override(own, others);
        guard.consider(own, List.of());
        acknowledge(Position.NONE, new Position(1, 9));
    }

    @AfterEach
    void stop() {
        node.close();
        network.close();
    }

    @Test
    void aDiskThatWasLeftAloneIsBelievedAlsoAfterItsLogWasCutBack() throws IOException {
        acknowledge(new Position(1, 4), new Position(2, 6));

        stop();
        start();

        assertThat(guard.isTrusted()).isTrue();
    }

    @Test
    void aLogThatIsLongerButLacksWhatWasAcknowledgedIsNotBelieved() throws IOException {
        backUp("raft");
        acknowledge(new Position(1, 4), new Position(2, 6));

        restoreAndStart("raft");

        assertThat(member.last()).isEqualTo(new Position(1, 9));
        assertThat(guard.isTrusted()).isFalse();
    }

    /** It would take the word of a machine that it had promised to shut out. */
    @Test
    void aDiskThatHasForgottenAReplacedPeerIsNotBelieved() throws IOException {
        backUp("lives");
        peers.roll().learn(Lives.UNKNOWN.with(LEADER, 17));
        runUntil(() -> member.settledLives().of(LEADER) == 17 && member.isSealed());

        restoreAndStart("lives");

        assertThat(guard.isTrusted()).isFalse();
    }

    private void start() throws IOException {
        node = LiveNode.embedded(cluster, "sequencer-1");
        network = node.newNetwork();
        BootMemory memory = BootMemory.in(Files.createDirectories(directory.resolve("memory")), node);
        guard = new RejoinGuard(false, memory);
        peers = new Peers(
                node, network, memory.recalled().map(BootMemory.Promises::life).orElse(Lives.NO_LIFE));
        Base nothing = new Base(Position.NONE, Membership.UNKNOWN);
        member = new RaftMember(node, peers, guard, () -> nothing, Optional.empty(), () -> {});
        node.onStop(member);
        member.reopenSoon();
        runUntil(() -> member.server() != null);
    }

    private void acknowledge(Position previous, Position last) throws IOException {
        RaftGroupMemberId leader = RaftGroupMemberId.valueOf(Protos.peerId(LEADER), new RaftFiles(node).groupId());
        AppendEntriesRequestProto.Builder request = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(Protos.envelope(leader, Protos.peerId(SELF)))
                .setLeaderTerm(last.term())
                .setLeaderCommit(-1);
        if (!previous.equals(Position.NONE)) {
            request.setPreviousLog(Protos.termIndex(previous).toProto());
        }
        for (long index = previous.index() + 1; index <= last.index(); index++) {
            request.addEntries(LogEntryProto.newBuilder()
                    .setTerm(last.term())
                    .setIndex(index)
                    .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder()
                            .setClientId(ClientId.randomId().toByteString())));
        }
        assertThat(member.server().append(request.build()).join().getMatchIndex())
                .isEqualTo(last.index());
        runUntil(member::isSealed);
    }

    private void backUp(String name) throws IOException {
        Path original = node.config().directory().resolve(name);
        try (Stream<Path> paths = Files.walk(original)) {
            for (Path path : paths.toList()) {
                Files.copy(path, directory.resolve("backup").resolve(original.relativize(path)));
            }
        }
    }

    private void restoreAndStart(String name) throws IOException {
        stop();
        Path original = node.config().directory().resolve(name);
        FileUtils.deleteFully(original);
        Files.move(directory.resolve("backup"), original);
        start();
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
