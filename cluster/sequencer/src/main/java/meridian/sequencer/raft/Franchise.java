package meridian.sequencer.raft;

import java.io.IOException;
import java.util.function.Supplier;
import meridian.sequencer.rejoin.Position;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.LifeCycle;

/**
 * Who votes while the members change. In Raft a member votes whatever its own log says of the members, because that log may
 * be behind. Ratis is stricter in two ways, each of which can leave a living majority without a leader: it refuses all votes after
 * opening the log of a member that is not among the new voters, and it refuses a candidate whose admission it has not heard of.
 */
final class Franchise {
    private final RaftServer server;
    private final RaftServer.Division division;

    Franchise(RaftServer server, RaftServer.Division division) {
        this.server = server;
        this.division = division;
    }

    void onOpened() {
        synchronized (division) {
            if (division.getInfo().getLifeCycleState() == LifeCycle.State.STARTING) {
                RatisInternals.startAsFollower(division);
            }
        }
    }

    /**
     * Whether this member would vote for the candidate, which changes nothing here. Ratis would take its own yes for a sign of a
     * leader, so one that keeps asking and cannot win would stop this member from standing, and from saying yes to anybody else.
     */
    RequestVoteReplyProto preVote(RequestVoteRequestProto request, Position ownLast, boolean hearsALeader) {
        RaftPeerId candidate = RaftPeerId.valueOf(request.getServerRequest().getRequestorId());
        int comparison = Protos.position(request.getCandidateLastEntry()).compareTo(ownLast);
        boolean willing = !hearsALeader
                && !division.getInfo().isLeader()
                && (comparison > 0 || (comparison == 0 && isVoter(candidate)));
        return RequestVoteReplyProto.newBuilder()
                .setServerReply(RaftRpcReplyProto.newBuilder()
                        .setRequestorId(candidate.toByteString())
                        .setReplyId(server.getId().toByteString())
                        .setSuccess(willing))
                .setTerm(division.getInfo().getCurrentTerm())
                .setLastEntry(Protos.termIndex(ownLast).toProto())
                .build();
    }

    /**
     * A candidate that this member does not know as a voter gets its vote if its log is the longer, and so may hold the
     * entry that admits it. One that was removed has the shorter log, and disturbs nobody.
     */
    RequestVoteReplyProto vote(RequestVoteRequestProto request, Supplier<Position> ownLast) throws IOException {
        RequestVoteReplyProto reply = server.requestVote(request);
        RaftPeerId candidate = RaftPeerId.valueOf(request.getServerRequest().getRequestorId());
        synchronized (division) {
            if (isVoter(candidate)
                    || division.getInfo().isLeader()
                    || !ownLast.get().isBefore(Protos.position(request.getCandidateLastEntry()))
                    || request.getCandidateTerm() <= division.getInfo().getCurrentTerm()) {
                return reply;
            }
            RatisInternals.grantVote(division, candidate, request.getCandidateTerm());
            return reply.toBuilder()
                    .setServerReply(reply.getServerReply().toBuilder().setSuccess(true))
                    .setTerm(division.getInfo().getCurrentTerm())
                    .build();
        }
    }

    private boolean isVoter(RaftPeerId id) {
        return division.getRaftConf().getCurrentPeers().stream()
                .anyMatch(peer -> peer.getId().equals(id));
    }
}
