package meridian.sequencer.raft.engine;

import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** A leader's {@link Replicator}s, and what follows from all of them together. */
final class Replication {
    private final RaftState state;
    private final IntToLongFunction onDisk = this::onDisk;
    private final IntToLongFunction onDiskOrAssumed = this::onDiskOrAssumed;
    private final IntToLongFunction heardNanos = this::heardNanos;

    private Replicator[] replicators = {};

    /** The follower that is taken to have everything. */
    private int assumed;

    private long usedCalls;

    Replication(RaftState state) {
        this.state = state;
    }

    /** Feeds the members, the newcomer if there is one, and nobody else. */
    void feedMembersAnd(int newcomer) {
        for (Replicator replicator : replicators) {
            usedCalls = Math.max(usedCalls, replicator.calls());
        }
        IntStream members = state.log.members().everybody().stream().mapToInt(Integer::intValue);
        replicators = IntStream.concat(members, IntStream.of(newcomer))
                .filter(id -> id != state.self && id != Raft.NOBODY)
                .mapToObj(id -> find(id) != null ? find(id) : new Replicator(state, id, usedCalls))
                .toArray(Replicator[]::new);
    }

    /** Null for a node that is not fed. */
    Replicator find(int follower) {
        for (Replicator replicator : replicators) {
            if (replicator.follower == follower) {
                return replicator;
            }
        }
        return null;
    }

    /** Older entries are not safe by their number of copies, so they are committed only with one of this term. */
    void commit() {
        long index = Math.min(state.quorum().reached(onDisk), state.syncedIndex());
        if (index > state.committedIndex() && state.log.termAt(index) == state.term()) {
            state.commit(index);
        }
    }

    int send() {
        int sent = 0;
        for (Replicator replicator : replicators) {
            sent += replicator.send(oneShortIndex(replicator.follower), lastToSend(replicator.follower));
        }
        return sent;
    }

    /** How far the log would be on a majority of disks if it were on this follower's. Copies count only after the term's first commit. */
    private long oneShortIndex(int follower) {
        Quorum quorum = state.quorum();
        if (!state.hasCommittedInTerm() || quorum.isChanging() || !quorum.isVoter(follower)) {
            return state.committedIndex();
        }
        assumed = follower;
        return Math.max(state.committedIndex(), quorum.reached(onDiskOrAssumed));
    }

    /** One that is leaving cannot stand, yet its vote may be needed. So it gets its removal only when a majority of those who stay have it. */
    private long lastToSend(int follower) {
        Quorum quorum = state.quorum();
        if (!quorum.isChanging() || quorum.isVoter(follower)) {
            return state.log.lastIndex();
        }
        return Math.max(state.log.membersIndex() - 1, quorum.reachedByVoters(onDisk));
    }

    boolean isCutOff() {
        return state.nowNanos() - state.quorum().reached(heardNanos) >= state.timing.longestTimerNanos();
    }

    int followersAheadOfDisk() {
        int ahead = 0;
        for (Replicator replicator : replicators) {
            ahead += replicator.matchedIndex() > state.syncedIndex() ? 1 : 0;
        }
        return ahead;
    }

    long oldestWantedIndex() {
        return Arrays.stream(replicators)
                .mapToLong(Replicator::oldestWantedIndex)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    long dueNanos() {
        long nanos = Long.MAX_VALUE;
        for (Replicator replicator : replicators) {
            nanos = Math.min(nanos, replicator.dueNanos());
        }
        return nanos;
    }

    private long onDisk(int member) {
        return member == state.self ? state.syncedIndex() : find(member).matchedIndex();
    }

    private long onDiskOrAssumed(int member) {
        return member == assumed ? Long.MAX_VALUE : onDisk(member);
    }

    private long heardNanos(int member) {
        return member == state.self ? state.nowNanos() : find(member).heardNanos();
    }
}
