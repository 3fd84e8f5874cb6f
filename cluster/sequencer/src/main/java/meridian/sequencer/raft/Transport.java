package meridian.sequencer.raft;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import meridian.platform.Node;
import meridian.sequencer.peer.Peers;
import meridian.sequencer.rejoin.RejoinGuard;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;

/**
 * What Ratis sends, carried over the platform's links, so that Raft shares their TLS and their faults. {@link Inbox}
 * is the other direction.
 */
final class Transport implements ServerFactory, RaftServerRpc {
    private final Node node;
    private final Peers peers;
    private final RejoinGuard guard;
    private final DiskWatch disk;
    private final Replication replication;
    private volatile Canvass canvass;

    Transport(Node node, Peers peers, RejoinGuard guard, DiskWatch disk, Replication replication) {
        this.node = node;
        this.peers = peers;
        this.guard = guard;
        this.disk = disk;
        this.replication = replication;
    }

    @Override
    public LogAppender newLogAppender(RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
        Replicator replicator = new Replicator(division, leader, follower, replication, peers, node);
        replication.add(replicator);
        return replicator;
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
        canvass = new Canvass(server, peers, guard);
        return this;
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        if (disk.isStuck()) {
            throw new IOException("this member's log is stuck, so it could not lead");
        }
        return canvass.requestVote(request);
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request) {
        throw new UnsupportedOperationException("a RaftMember hands over by itself");
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) {
        throw new UnsupportedOperationException("a Replicator sends its own appends");
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) {
        throw new UnsupportedOperationException("a follower fetches checkpoints by itself");
    }

    @Override
    public RpcType getRpcType() {
        return new RatisPlugin();
    }

    /** Ratis only describes the member with it, and would ask the name server for the name of a real one. */
    @Override
    public InetSocketAddress getInetSocketAddress() {
        return InetSocketAddress.createUnresolved(node.config().name(), 0);
    }

    // The links belong to Peers, which finds addresses in the cluster file and outlives any one Ratis server.

    @Override
    public void start() {}

    @Override
    public void addRaftPeers(Collection<RaftPeer> added) {}

    @Override
    public void handleException(RaftPeerId peer, Exception failure, boolean reconnect) {}

    @Override
    public void close() {}
}
