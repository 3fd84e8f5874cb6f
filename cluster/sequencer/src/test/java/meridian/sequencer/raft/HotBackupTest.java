package meridian.sequencer.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.node.LiveNode;
import meridian.sequencer.peer.Lives;
import meridian.sequencer.peer.Peers;
import meridian.sequencer.raft.engine.Append;
import meridian.sequencer.rejoin.BootMemory;
import meridian.sequencer.rejoin.Position;
import meridian.sequencer.rejoin.RejoinGuard;
import meridian.sequencer.rejoin.Report;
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

    @TempDir
    Path directory;

    private ClusterConfig cluster;
    private LiveNode node;
    private OneMember one;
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
        one.network().close();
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
        one.runUntil(() -> member.settledLives().of(LEADER) == 17 && member.isSealed());

        restoreAndStart("lives");

        assertThat(guard.isTrusted()).isFalse();
    }

    private void start() throws IOException {
        node = LiveNode.embedded(cluster, "sequencer-1");
        BootMemory memory = BootMemory.in(Files.createDirectories(directory.resolve("memory")), node);
        guard = new RejoinGuard(false, memory);
        one = OneMember.on(node, guard, OneMember.NOTHING);
        peers = one.peers();
        member = one.member();
        one.open();
    }

    private void acknowledge(Position previous, Position last) throws IOException {
        Append append = new Append();
        append.term = last.term();
        append.previousTerm = previous.term();
        append.previousIndex = previous.index();
        append.committedIndex = -1;
        append.entries = RatisEntries.encode(LongStream.rangeClosed(previous.index() + 1, last.index())
                .mapToObj(index -> RatisEntries.input(last.term(), index, new byte[0]))
                .toList());
        member.server().step(raft -> raft.onAppend(LEADER, 1, append));
        assertThat(member.last()).isEqualTo(last);
        one.runUntil(() -> member.unsyncedEntries() == 0);
        one.runUntil(member::isSealed);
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
}
