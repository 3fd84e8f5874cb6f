package meridian.sequencer.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.Network;
import meridian.platform.node.LiveNode;
import meridian.sequencer.peer.Peers;
import meridian.sequencer.rejoin.Position;
import meridian.sequencer.rejoin.RejoinGuard;
import org.agrona.CloseHelper;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One real member, whose two peers vote as a test says. Holding its lock stands for a vote or an append that is being handled (T4, T5). */
class ElectionTest {
    private static final long AMPLE_MILLIS = 100;

    @TempDir
    private Path directory;

    private final CountDownLatch asked = new CountDownLatch(1);
    private final CountDownLatch mayAnswer = new CountDownLatch(1);
    private LiveNode node;
    private Network network;
    private RatisServer server;
    private RaftServer raftServer;
    private RaftServer.Division division;

    private interface Voters {
        boolean grant(RequestVoteRequestProto request) throws Exception;
    }

    @AfterEach
    void close() {
        CloseHelper.closeAll(server, network, node);
    }

    @Test
    void theTermAndTheVoteChangeOnlyUnderTheServersLock() throws Exception {
        start(request -> request.getPreVote() && whenAllowed());
        asked.await();

        Object lock = division;
        synchronized (lock) {
            mayAnswer.countDown();
            Thread.sleep(AMPLE_MILLIS);
            assertThat(server.term()).isZero();
        }
        await("it stands", () -> server.term() > 0);
    }

    @Test
    void votesForOneTermDoNotMakeItTheLeaderOfALaterOne() throws Exception {
        start(request -> request.getPreVote() || (request.getCandidateTerm() == 1 && whenAllowed()));
        asked.await();

        Object lock = division;
        synchronized (lock) {
            mayAnswer.countDown();
            Thread.sleep(AMPLE_MILLIS);
            RatisInternals.follow(division, 2, "another has won");
            var runOut = division.getClass().getDeclaredMethod("changeToCandidate", boolean.class);
            runOut.setAccessible(true);
            runOut.invoke(division, false);
        }

        await("it leads or stands again", () -> server.leads() || server.term() > 2);
        assertThat(server.last()).isEqualTo(Position.NONE);
        assertThat(server.leads()).isFalse();
    }

    @Test
    void aCandidateThatCouldNotSaveItsVoteTriesAgain() throws Exception {
        start(request -> whenAllowed());
        asked.await();
        Path obstacle = division.getRaftStorage()
                .getStorageDir()
                .getCurrentDir()
                .toPath()
                .resolve("raft-meta.tmp");
        Files.createDirectory(obstacle);

        mayAnswer.countDown();
        await("it stands", () -> server.term() > 0);
        Thread.sleep(AMPLE_MILLIS);
        assertThat(server.last()).isEqualTo(Position.NONE);
        Files.delete(obstacle);

        await("it has led", () -> !server.last().equals(Position.NONE));
    }

    /** Each answer takes longer than the longest timeout, as it does on a machine that is far overloaded. */
    @Test
    void slowVotersStillElectIt() throws Exception {
        start(request -> {
            Thread.sleep(700);
            return true;
        });

        await("it has led", () -> !server.last().equals(Position.NONE));
    }

    private boolean whenAllowed() throws InterruptedException {
        asked.countDown();
        mayAnswer.await();
        return true;
    }

    private void start(Voters voters) throws IOException {
        node = LiveNode.embedded(
                new ClusterLayout(directory).nodes(NodeRole.SEQUENCER, 3).build(), "sequencer-1");
        network = node.newNetwork();
        Transport transport = new Transport(
                node, new Peers(node, network), new RejoinGuard(false), new DiskWatch(), new Replication());
        InvocationHandler scripted = (proxy, method, arguments) -> switch (method.getName()) {
            case "newRaftServerRpc" -> {
                raftServer = (RaftServer) arguments[0];
                yield proxy;
            }
            case "requestVote" -> reply((RequestVoteRequestProto) arguments[0], voters);
            default -> method.invoke(transport, arguments);
        };
        RaftGroupId group = RaftGroupId.randomId();
        server = RatisServer.start(
                1,
                RaftGroup.valueOf(group, Protos.peers(List.of(1, 2, 3))),
                RatisSettings.of(node, node.config().directory().resolve("raft")),
                (ServerFactory) Proxy.newProxyInstance(
                        getClass().getClassLoader(),
                        new Class<?>[] {ServerFactory.class, RaftServerRpc.class},
                        scripted),
                new Hooks(Position.NONE, () -> {}, () -> {}, failure -> {}));
        division = raftServer.getDivision(group);
    }

    private static RequestVoteReplyProto reply(RequestVoteRequestProto request, Voters voters) throws Exception {
        return RequestVoteReplyProto.newBuilder()
                .setServerReply(RaftRpcReplyProto.newBuilder()
                        .setReplyId(request.getServerRequest().getReplyId())
                        .setSuccess(voters.grant(request)))
                .setTerm(request.getCandidateTerm())
                .build();
    }

    private static void await(String what, BooleanSupplier condition) {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            assertThat(System.nanoTime() - startNanos).as(what).isLessThan(TimeUnit.SECONDS.toNanos(30));
            LockSupport.parkNanos(1_000_000);
        }
    }
}
