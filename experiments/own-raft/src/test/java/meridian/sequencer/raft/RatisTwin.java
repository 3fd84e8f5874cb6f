package meridian.sequencer.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.Network;
import meridian.platform.node.LiveNode;
import meridian.sequencer.peer.Peers;
import meridian.sequencer.raft.engine.Append;
import meridian.sequencer.raft.engine.Appended;
import meridian.sequencer.raft.engine.Vote;
import meridian.sequencer.raft.engine.VoteWanted;
import meridian.sequencer.rejoin.Position;
import meridian.sequencer.rejoin.RejoinGuard;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;

/** Today's member 1 of three, on a real disk and with no links, which is spoken to in the engine's messages. Its timer never runs out. */
public final class RatisTwin implements AutoCloseable {
    private final RaftGroupId group = RaftGroupId.randomId();
    private final LiveNode node;
    private final Network network;
    private final RatisServer server;

    public RatisTwin(Path directory) throws IOException {
        ClusterConfig cluster = new ClusterLayout(directory)
                .nodes(NodeRole.SEQUENCER, 1)
                .set(Setting.ELECTION_TIMEOUT_MS, 60_000)
                .build();
        node = LiveNode.embedded(cluster, "sequencer-1");
        network = node.newNetwork();
        server = RatisServer.start(
                1,
                RaftGroup.valueOf(group, Protos.peers(List.of(1, 2, 3))),
                RatisSettings.of(node, node.config().directory().resolve("raft")),
                new Transport(
                        node, new Peers(node, network), new RejoinGuard(false), new DiskWatch(), new Replication()),
                new Hooks(Position.NONE, () -> {}, () -> {}, failure -> {}));
    }

    public Appended append(int leader, Append append) {
        AppendEntriesRequestProto.Builder request = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(envelope(leader).toBuilder().setCallId(append.callId))
                .setLeaderTerm(append.term)
                .setLeaderCommit(append.committedIndex);
        if (append.previousIndex >= 0) {
            request.setPreviousLog(
                    Protos.termIndex(append.previousTerm, append.previousIndex).toProto());
        }
        for (int offset = 0; offset < append.entries.count(); offset++) {
            request.addEntries(LogEntryProto.newBuilder()
                    .setTerm(append.entries.term(offset))
                    .setIndex(append.previousIndex + 1 + offset)
                    .setStateMachineLogEntry(StateMachineLogEntryProto.getDefaultInstance()));
        }
        AppendEntriesReplyProto reply = server.append(request.build()).join();
        Appended answer = new Appended();
        answer.callId = reply.getServerReply().getCallId();
        // Ratis names the term that it had before the append. Either leader asks only whether that is later than its
        // own.
        answer.term = Math.max(reply.getTerm(), append.term);
        answer.result = Appended.Result.valueOf(reply.getResult().name());
        answer.heartbeat = reply.getIsHearbeat();
        answer.matchedIndex = reply.getMatchIndex();
        answer.nextIndex = reply.getNextIndex();
        return answer;
    }

    public Vote vote(int candidate, VoteWanted wanted, boolean hearsALeader) throws IOException {
        RequestVoteRequestProto.Builder request = RequestVoteRequestProto.newBuilder()
                .setServerRequest(envelope(candidate))
                .setPreVote(!wanted.binding())
                .setCandidateTerm(wanted.term());
        if (!wanted.last().equals(Position.NONE)) {
            request.setCandidateLastEntry(Protos.termIndex(wanted.last()).toProto());
        }
        RequestVoteReplyProto reply = server.vote(request.build(), hearsALeader);
        return new Vote(
                wanted.call(),
                reply.getServerReply().getSuccess(),
                reply.getTerm(),
                Protos.position(reply.getLastEntry()));
    }

    /** Its term, its leader, the end of its log and its commit. */
    public List<Object> standing() {
        return List.of(server.term(), server.leaderId(), server.last(), server.committedIndex());
    }

    private RaftRpcRequestProto envelope(int from) {
        return Protos.envelope(RaftGroupMemberId.valueOf(Protos.peerId(from), group), Protos.peerId(1));
    }

    @Override
    public void close() throws IOException {
        try (node;
                network) {
            server.close();
        }
    }
}
