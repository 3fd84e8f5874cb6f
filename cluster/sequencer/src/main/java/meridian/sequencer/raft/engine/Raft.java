package meridian.sequencer.raft.engine;

import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;
import meridian.sequencer.rejoin.Position;

/**
 * One member's part in Raft, for one opening of its log. One thread drives it: in each cycle it passes on what has arrived and what has
 * been written, proposes input, calls {@link #doWork}, and flushes the links. The same calls in the same order give the same results.
 *
 * <p>The driver passes on an answer only while the link that carried its request is open, and no request from a life that has been
 * replaced. Apart from that, messages may be lost, late, repeated or out of order.
 */
public final class Raft {
    /** No node has this ID. */
    public static final int NOBODY = 0;

    public static final long REFUSED = -1;

    private final RaftState state;
    private final LeaderContact contact;
    private final Follower follower;
    private final Voter voter;
    private final Election election;

    /** Of use only while the member leads. */
    private Leader leader;

    private long clockNanos;
    private long urgedInTerm = -1;

    /** @param random spreads the members' timers */
    public Raft(
            int self,
            long electionTimeoutNanos,
            LogStore log,
            Outbox outbox,
            Guard guard,
            RandomGenerator random,
            long nowNanos) {
        state = new RaftState(self, log, outbox, guard, new Timing(electionTimeoutNanos), random);
        contact = new LeaderContact(state);
        follower = new Follower(state, contact);
        election = new Election(state, () -> leader = new Leader(state));
        voter = new Voter(state, contact, election);
        clockNanos = nowNanos;
    }

    /** Sends what is due. It is to be called again at once if it returns more than 0, and otherwise within {@link #idleNanos}. */
    public int doWork(long nowNanos) {
        state.pass(nowNanos - clockNanos);
        clockNanos = nowNanos;
        if (state.term() < state.guard.floorTerm() && (leads() || state.guard.mayStand())) {
            // It may be alone in knowing that term, and then no refusal would bring it there.
            state.follow(state.guard.floorTerm(), NOBODY);
        }
        if (leads()) {
            return leader.doWork();
        }
        if (state.nowNanos() >= state.timerDueNanos()) {
            election.onTimer();
            return 1;
        }
        election.remindVoters();
        return 0;
    }

    public long idleNanos() {
        long dueNanos = leads() ? leader.dueNanos() : state.timerDueNanos();
        return Math.min(Math.max(0, dueNanos - state.nowNanos()), state.timing.heartbeatNanos());
    }

    // Requests, each on a link that its sender dialled.

    public void onAppend(int from, long link, Append append) {
        follower.onAppend(from, link, append);
    }

    public void onOneShort(long term, long index) {
        follower.onOneShort(term, index);
    }

    public void onVoteWanted(int from, long link, VoteWanted request) {
        voter.onVoteWanted(from, link, request);
    }

    public void onTakeOver(Position leaderLast) {
        if (state.guard.mayStand() && election.succeed(leaderLast)) {
            urgedInTerm = leaderLast.term();
        }
    }

    public void onHungUp(long link) {
        contact.onHungUp(link);
    }

    // Answers, each on a link that this member dialled.

    public void onAppended(int from, Appended answer) {
        if (leads()) {
            leader.onAppended(from, answer);
        }
    }

    public void onVote(int from, Vote vote) {
        election.onVote(from, vote);
    }

    public void onReport(int from, long call) {
        election.onReport(from, call);
    }

    public void onLinkOpened(int peer) {
        if (leads()) {
            leader.onLinkOpened(peer);
        } else {
            election.onLinkOpened(peer);
        }
    }

    public void onLinkClosed(int peer) {
        election.onLinkClosed(peer);
    }

    // Completed writes.

    /** @param cut the number of the last {@linkplain LogStore#cutFrom cut} before that entry was appended */
    public void onSynced(long cut, long index) {
        state.onSynced(cut, index);
        if (leads()) {
            leader.replication.commit();
        } else {
            follower.review();
        }
    }

    public void onVoteSaved(long term, int candidate) {
        state.onVoteSaved(term, candidate);
        voter.review();
        follower.review();
        election.review();
    }

    // Commands.

    /** Returns the entry's index, or {@link #REFUSED} unless this member {@linkplain #takesInput takes input} in that term. */
    public long propose(long term, ByteBuffer input) {
        if (term != state.term() || !takesInput()) {
            return REFUSED;
        }
        state.log.appendInput(term, input);
        return state.log.lastIndex();
    }

    /**
     * Stands without waiting for the timer: as if the leader of that term had asked, or with a pre-vote if its election has come to
     * nothing. Returns false if a later term has begun, that election may yet end well, or the member may not stand.
     */
    public boolean stand(long afterTerm) {
        Position last = state.log.last();
        if (afterTerm != state.term() || leads()) {
            return false;
        } else if (afterTerm > 0 && last.term() == afterTerm) {
            return election.succeed(last);
        }
        boolean awaitsAnother = (state.hasVotedForAnother() || leaderId() != NOBODY) && !contact.hasHungUp();
        return !awaitsAnother && election.beginEarly();
    }

    /** For a later term that a member has reported, although it answers no append. Any leader of an earlier one steps down. */
    public void onLaterTerm(long term) {
        if (term > state.term()) {
            state.follow(term, NOBODY);
        }
    }

    /** Returns whether a handover has begun. It abandons a change of members that is not yet in the log. */
    public boolean handOver(int successor) {
        return leads() && leader.handOver(successor);
    }

    /** Returns whether the change has begun. It has ended, one way or the other, when the {@linkplain #membersAreSettled members are settled}. */
    public boolean addMember(int id) {
        return takesInput() && leader.members.add(id);
    }

    /** As {@link #addMember}. A leader cannot remove itself. */
    public boolean removeMember(int id) {
        return takesInput() && leader.members.remove(id);
    }

    // Questions.

    public long term() {
        return state.term();
    }

    /** {@link #NOBODY} if none is known. */
    public int leaderId() {
        return state.leaderId();
    }

    public boolean leads() {
        return state.leads();
    }

    /** Whether it leads, has committed an entry of its term, and is not handing over. */
    public boolean takesInput() {
        return leads() && leader.takesInput();
    }

    /** It lasts beyond this member's lead, until another leader is known or the time is up. */
    public boolean isHandingOver() {
        return leader != null && leader.handover.isAwaited();
    }

    public boolean wasHandedTheLeadOf(long term) {
        return urgedInTerm == term - 1;
    }

    public boolean membersAreSettled() {
        return leads() && leader.members.isSettled();
    }

    /** It is never beyond {@link #syncedIndex}. */
    public long committedIndex() {
        return state.committedIndex();
    }

    public long syncedIndex() {
        return state.syncedIndex();
    }

    /** Grows with each sign of a leader, or of an election that is about to make one. */
    public long leaderMessages() {
        return contact.signs();
    }

    public boolean leaderHungUp() {
        return contact.hasHungUp();
    }

    /** How many followers have on disk what this leader has not. */
    public int followersAheadOfDisk() {
        return leads() ? leader.replication.followersAheadOfDisk() : 0;
    }

    /** The log from here on is of use to a follower. */
    public long oldestWantedIndex() {
        return leads() ? leader.replication.oldestWantedIndex() : Long.MAX_VALUE;
    }
}
