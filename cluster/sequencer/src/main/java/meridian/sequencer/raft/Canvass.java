package meridian.sequencer.raft;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import meridian.platform.net.Link;
import meridian.protocol.links.RaftVoteWantedEncoder;
import meridian.sequencer.peer.Lives;
import meridian.sequencer.peer.Peer;
import meridian.sequencer.peer.Peers;
import meridian.sequencer.rejoin.RejoinGuard;
import meridian.sequencer.rejoin.Report;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;

/** A candidate's requests for votes. {@link Election} makes each on a thread of its own, which may block. */
final class Canvass {
    private static final long CHECK_MILLIS = 2;

    private final RaftServer server;
    private final Peers peers;
    private final RejoinGuard guard;

    // Guarded by this.
    private final Map<Integer, Link> voters = new HashMap<>();
    private long votersTerm;

    Canvass(RaftServer server, Peers peers, RejoinGuard guard) {
        this.server = server;
        this.peers = peers;
        this.guard = guard;
    }

    RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        boolean binding = !request.getPreVote();
        if (!guard.isTrusted() || (binding && request.getCandidateTerm() <= guard.floorTerm())) {
            throw new IOException("this member may not stand yet");
        }
        guard.memory().onTerm(binding ? request.getCandidateTerm() : 0);
        int voter = Protos.addressee(request.getServerRequest());
        Peer.Answer answer = await(peers.call(voter, Protos.frame(new RaftVoteWantedEncoder(), request)));
        RequestVoteReplyProto reply = Protos.parse(RequestVoteReplyProto.parser(), answer.frame());
        if (binding && reply.getServerReply().getSuccess()) {
            confirmEarlierVotes(request.getCandidateTerm(), voter, answer.link());
        }
        return reply;
    }

    /**
     * Among five, a voter could vote, lose its disk and finish its survey before the next voter has heard of the term.
     * So a vote counts only if all the earlier voters are still in the same life after it was given.
     */
    private synchronized void confirmEarlierVotes(long term, int voter, Link link) throws IOException {
        if (term < votersTerm) {
            throw new IOException("the election of term " + term + " is over");
        }
        if (term > votersTerm) {
            votersTerm = term;
            voters.clear();
        }
        if (!voters.isEmpty()) {
            learnLivesFrom(voter, link);
        }
        for (Map.Entry<Integer, Link> earlier : voters.entrySet()) {
            if (survey(earlier.getKey()).link() != earlier.getValue()) {
                throw new IOException("sequencer " + earlier.getKey() + " may have forgotten its vote");
            }
        }
        voters.put(voter, link);
    }

    /** An earlier voter may still answer although it has been replaced, and only this one may know. */
    private void learnLivesFrom(int voter, Link link) throws IOException {
        Peer.Answer answer = survey(voter);
        Optional<Report> report = Report.decode(answer.frame());
        if (answer.link() != link || report.isEmpty()) {
            throw new IOException("sequencer " + voter + " may have forgotten its vote");
        }
        Lives heard = report.get().lives();
        peers.post(() -> peers.roll().learn(heard));
    }

    private Peer.Answer survey(int voter) throws IOException {
        return await(peers.call(voter, Report.question(-1)));
    }

    /** Gives up as soon as the candidacy ends, so that the next need not wait for its timeout. */
    private Peer.Answer await(CompletableFuture<Peer.Answer> answer) throws IOException {
        DivisionInfo info =
                server.getDivision(server.getGroupIds().iterator().next()).getInfo();
        while (info.isCandidate() && info.isAlive()) {
            try {
                return answer.get(CHECK_MILLIS, TimeUnit.MILLISECONDS);
            } catch (TimeoutException notYet) {
                continue;
            } catch (ExecutionException e) {
                throw new IOException(e.getCause());
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("the election is over");
            }
        }
        throw new IOException("no longer a candidate");
    }
}
