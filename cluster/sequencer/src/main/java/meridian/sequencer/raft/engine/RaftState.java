package meridian.sequencer.raft.engine;

import java.util.random.RandomGenerator;

/** What every role shares: the term and the vote, how far the log is durable and committed, and the time. */
final class RaftState {
    private enum Role {
        FOLLOWER,
        CANDIDATE,
        LEADER
    }

    final int self;
    final LogStore log;
    final Outbox outbox;
    final Guard guard;
    final Timing timing;
    private final RandomGenerator random;

    private Role role = Role.FOLLOWER;
    private long term;
    private int votedFor;
    private boolean voteSaved = true;
    private int leaderId = Raft.NOBODY;
    private long cuts;
    private long syncedIndex;
    private long committedIndex;
    private Quorum quorum;
    private long nowNanos;
    private long timerDueNanos;
    private long savingSinceNanos;

    RaftState(int self, LogStore log, Outbox outbox, Guard guard, Timing timing, RandomGenerator random) {
        this.self = self;
        this.log = log;
        this.outbox = outbox;
        this.guard = guard;
        this.timing = timing;
        this.random = random;
        term = log.savedVote().term();
        votedFor = log.savedVote().candidate();
        syncedIndex = log.lastIndex();
        committedIndex = log.checkpointIndex();
        quorum = new Quorum(log.members());
        restartTimer(1);
    }

    long term() {
        return term;
    }

    int leaderId() {
        return leaderId;
    }

    boolean leads() {
        return role == Role.LEADER;
    }

    boolean isCandidate() {
        return role == Role.CANDIDATE;
    }

    /** Becomes a follower in this term or a later one. */
    void follow(long inTerm, int leader) {
        if (inTerm > term) {
            save(inTerm, Raft.NOBODY);
        }
        if (role != Role.FOLLOWER) {
            role = Role.FOLLOWER;
            restartTimer(1);
        }
        leaderId = leader;
    }

    void becomeCandidate() {
        role = Role.CANDIDATE;
        leaderId = Raft.NOBODY;
    }

    void becomeLeader() {
        role = Role.LEADER;
        leaderId = self;
    }

    boolean isFreeToVote(long inTerm, int candidate) {
        boolean hasNoOtherLeader = leaderId == Raft.NOBODY || leaderId == candidate;
        return inTerm > term
                || (inTerm == term && hasNoOtherLeader && (votedFor == Raft.NOBODY || votedFor == candidate));
    }

    /** The term and the vote take one write. */
    void save(long inTerm, int candidate) {
        if (inTerm != term || candidate != votedFor) {
            guard.onTerm(inTerm);
            term = inTerm;
            votedFor = candidate;
            savingSinceNanos = nowNanos;
            voteSaved = false;
            log.saveVote(term, votedFor);
        }
    }

    void onVoteSaved(long inTerm, int candidate) {
        if (!voteSaved && inTerm == term && candidate == votedFor) {
            voteSaved = true;
            // The others may well take as long again, and to stand against them would start everybody's writing afresh.
            timerDueNanos += 2 * (nowNanos - savingSinceNanos);
        }
    }

    boolean hasVotedForAnother() {
        return votedFor != Raft.NOBODY && votedFor != self;
    }

    boolean isVoteSaved() {
        return voteSaved;
    }

    long syncedIndex() {
        return syncedIndex;
    }

    /** A write from before the last cut proves nothing, even if the same entry has been appended again. */
    void onSynced(long cut, long index) {
        if (cut == cuts) {
            syncedIndex = Math.max(syncedIndex, index);
        }
    }

    void cutFrom(long index) {
        if (index <= committedIndex) {
            throw new IllegalStateException("entry " + index + " is committed, and cannot be taken back");
        }
        syncedIndex = Math.min(syncedIndex, index - 1);
        log.cutFrom(index, ++cuts);
    }

    long committedIndex() {
        return committedIndex;
    }

    /** The caller has seen that the entry is on this member's own disk too. */
    void commit(long index) {
        committedIndex = Math.max(committedIndex, index);
    }

    boolean hasCommittedInTerm() {
        return log.termAt(committedIndex) == term;
    }

    /** It follows from the log alone, so no late or repeated message can set it back. */
    @SuppressWarnings("ReferenceEquality") // The store keeps one object, and comparing lists would allocate.
    Quorum quorum() {
        if (quorum.members() != log.members()) {
            quorum = new Quorum(log.members());
        }
        return quorum;
    }

    /** Time since the engine was made, without this member's own pauses. */
    long nowNanos() {
        return nowNanos;
    }

    void pass(long nanos) {
        nowNanos += Math.min(Math.max(0, nanos), timing.longestStepNanos());
    }

    void restartTimer(int timeouts) {
        long nanos = timeouts * random.nextLong(timing.shortestTimerNanos(), timing.longestTimerNanos());
        timerDueNanos = nowNanos + nanos;
    }

    /** The timer stands still while this member's own vote is being saved. */
    long timerDueNanos() {
        return voteSaved ? timerDueNanos : Long.MAX_VALUE;
    }
}
