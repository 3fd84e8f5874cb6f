package meridian.sequencer.raft;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import meridian.platform.Daemons;
import meridian.sequencer.rejoin.Membership;
import meridian.sequencer.rejoin.Position;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.RaftServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What this member does once Ratis has made it a candidate. It raises its term and takes the lead only under the division's lock,
 * under which votes and appends are handled too. Ratis's own election does not, so it is switched off: see {@code journal/217}.
 *
 * <p>A member that is not among the voters stays a candidate and asks nobody, until it is admitted or hears a leader.
 */
final class Election implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Election.class);
    /** Ratis tells nobody when its timer has run out. That is the slow way to an election in any case. */
    private static final long LOOK_MILLIS = 50;

    /** A link that stays silent for this many timeouts has been given up anyway. */
    private static final int MOST_PATIENCE = 8;

    private final RaftServer.Division division;
    private final Supplier<Position> last;
    private final Supplier<Membership> membership;
    private final int self;
    private final ExecutorService threads = Executors.newCachedThreadPool(new Daemons("election"));
    private final Semaphore urged = new Semaphore(0);

    /** One that skips the pre-vote, and waits for the thread. Guarded by the division. */
    private Ballot urgedBallot;

    /** How many timeouts a round lasts. It doubles with each that runs out, or slow members would never finish one. */
    private int patience = 1;

    /** @param binding false for a pre-vote, which changes nobody's term */
    private record Round(boolean binding, long term, Position last, Membership members) {}

    /** A round whose questions are on their way. */
    private record Ballot(Round round, CompletionService<Vote> votes, List<Future<Vote>> requests) {
        void abandon() {
            requests.forEach(request -> request.cancel(true));
        }
    }

    private record Vote(int voter, RequestVoteReplyProto reply) {}

    private enum Outcome {
        WON,
        LOST,
        UNDECIDED
    }

    /** To be made before the server starts. */
    Election(RaftServer.Division division, Supplier<Position> last, Supplier<Membership> membership) {
        this.division = division;
        this.last = last;
        this.membership = membership;
        self = Protos.nodeId(division.getId());
        RatisInternals.switchOffElections(division);
    }

    void start() {
        threads.execute(this::run);
    }

    /** The caller holds the division's lock, and has just made it a candidate. Its term rises before the old leader can undo that. */
    void standAtOnce() {
        urgedBallot = begin(true);
        urged.release();
    }

    private void run() {
        while (division.getInfo().isAlive() && !threads.isShutdown()) {
            try {
                Ballot ballot = nextBallot();
                if (ballot == null) {
                    patience = 1;
                    urged.tryAcquire(LOOK_MILLIS, TimeUnit.MILLISECONDS);
                }
                while (ballot != null) {
                    ballot = conclude(ballot.round(), await(ballot));
                }
            } catch (InterruptedException closed) {
                return;
            } catch (RuntimeException e) {
                onFailure(e);
            }
        }
    }

    private Ballot nextBallot() {
        if (!division.getInfo().isCandidate()) {
            return null;
        }
        synchronized (division) {
            Ballot waiting = urgedBallot;
            urgedBallot = null;
            return waiting != null && isOpen(waiting.round()) ? waiting : begin(false);
        }
    }

    /**
     * Under the lock. Null if this member is not to stand. The voters save their votes while it saves its own: until that is done and
     * the lock is free, it counts no vote and answers nobody.
     */
    private Ballot begin(boolean binding) {
        Membership members = membership.get();
        if (!isCandidate() || !members.voters().contains(self) || threads.isShutdown()) {
            return null;
        }
        // Others are stopped when they ask for a vote, which a lone voter never does.
        if (members.everybody().size() == 1 && !((Hooks) division.getStateMachine()).mayStand()) {
            return null;
        }
        RatisInternals.beginRound(division, binding);
        Ballot ballot = canvass(new Round(binding, division.getInfo().getCurrentTerm(), last.get(), members));
        try {
            if (binding) {
                RatisInternals.saveVote(division);
            }
            return ballot;
        } catch (RuntimeException e) {
            ballot.abandon();
            throw e;
        }
    }

    /** Returns the ballot that follows at once, or null. */
    private Ballot conclude(Round round, Outcome outcome) {
        if (outcome == Outcome.UNDECIDED) {
            patience = Math.min(2 * patience, MOST_PATIENCE);
        }
        if (round.binding() && round.members().everybody().size() > 1) { // A Rehearsal is no news.
            LOG.info("sequencer {} stood in term {}: {}", self, round.term(), outcome);
        }
        synchronized (division) {
            if (!isOpen(round) || outcome == Outcome.UNDECIDED) {
                return null;
            } else if (outcome == Outcome.LOST) {
                RatisInternals.follow(division, round.term(), "not elected");
            } else if (round.binding()) {
                RatisInternals.lead(division);
            } else {
                return begin(true);
            }
            return null;
        }
    }

    private Ballot canvass(Round round) {
        CompletionService<Vote> votes = new ExecutorCompletionService<>(threads);
        List<Future<Vote>> requests = round.members().everybody().stream()
                .filter(voter -> voter != self)
                .map(voter -> votes.submit(() -> ask(voter, round)))
                .toList();
        return new Ballot(round, votes, requests);
    }

    private Outcome await(Ballot ballot) throws InterruptedException {
        try {
            return count(ballot.round(), ballot.votes(), ballot.requests().size());
        } finally {
            ballot.abandon();
        }
    }

    private Outcome count(Round round, CompletionService<Vote> votes, int asked) throws InterruptedException {
        long timeoutMillis = ThreadLocalRandom.current()
                .nextLong(
                        division.properties().minRpcTimeoutMs(),
                        division.properties().maxRpcTimeoutMs() + 1L);
        long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(patience * timeoutMillis);
        List<Integer> granted = new ArrayList<>(List.of(self));
        List<Integer> possible = new ArrayList<>(round.members().everybody());
        for (int left = asked; !round.members().isMajority(granted); left--) {
            if (left == 0 || !round.members().isMajority(possible)) {
                return Outcome.LOST;
            }
            Future<Vote> next = votes.poll(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
            if (next == null) {
                return Outcome.UNDECIDED;
            }
            try {
                Vote vote = next.get();
                if (vote.reply().getTerm() > round.term()) {
                    follow(round, vote.reply().getTerm());
                    return Outcome.LOST;
                } else if (counts(vote.reply())) {
                    granted.add(vote.voter());
                } else {
                    possible.remove(Integer.valueOf(vote.voter()));
                }
            } catch (ExecutionException e) {
                LOG.debug("sequencer {} got no answer in term {}", self, round.term(), e);
            }
        }
        return Outcome.WON;
    }

    private Vote ask(int voter, Round round) throws IOException {
        RequestVoteRequestProto.Builder request = RequestVoteRequestProto.newBuilder()
                .setServerRequest(Protos.envelope(division.getMemberId(), Protos.peerId(voter)))
                .setPreVote(!round.binding())
                .setCandidateTerm(round.term());
        if (!round.last().equals(Position.NONE)) {
            request.setCandidateLastEntry(Protos.termIndex(round.last()).toProto());
        }
        return new Vote(voter, division.getRaftServer().getServerRpc().requestVote(request.build()));
    }

    /** As in Ratis, a voter whose log is empty is taken to have lost it if anything is known to be committed. */
    private boolean counts(RequestVoteReplyProto reply) {
        boolean emptyLog = reply.getLastEntry().getIndex() < 0;
        return reply.getServerReply().getSuccess()
                && (!emptyLog || division.getRaftLog().getLastCommittedIndex() < 0);
    }

    private void follow(Round round, long laterTerm) {
        synchronized (division) {
            if (isOpen(round)) {
                RatisInternals.follow(division, laterTerm, "a voter is in a later term");
            }
        }
    }

    /** A follower has a timer, and so tries again. */
    private void onFailure(RuntimeException failure) {
        synchronized (division) {
            if (division.getInfo().isAlive()) {
                LOG.error("sequencer {} failed in an election", self, failure);
            }
            if (isCandidate()) {
                RatisInternals.follow(division, division.getInfo().getCurrentTerm(), "the election failed");
            }
        }
    }

    private boolean isOpen(Round round) {
        return isCandidate() && division.getInfo().getCurrentTerm() == round.term();
    }

    private boolean isCandidate() {
        return division.getInfo().isCandidate() && division.getInfo().isAlive();
    }

    /** The threads notice by themselves that the server has closed. An interrupt could break off the saving of a vote. */
    @Override
    public void close() {
        threads.shutdown();
    }
}
