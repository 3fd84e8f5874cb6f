package meridian.sequencer.raft.engine;

import java.util.ArrayList;
import java.util.List;
import meridian.sequencer.rejoin.Membership;

/**
 * A leader's changes of members. A newcomer first catches up. Then an entry names both sets, and once that is committed, another
 * names only the new one.
 *
 * <p>A leader that is elected in the middle goes straight to the new set, as release 0.5.0 does. That is safe only if any two majorities
 * overlap, so a change adds or removes one member.
 */
final class MemberChange {
    /** A newcomer may be needed for a majority from its admission on. */
    private static final long CAUGHT_UP_ENTRIES = 16;

    private final RaftState state;
    private final Replication replication;
    private int newcomer = Raft.NOBODY;

    MemberChange(RaftState state, Replication replication) {
        this.state = state;
        this.replication = replication;
    }

    /** The first entry of every term names the voters. */
    void beginTerm() {
        Membership voters = Membership.of(state.log.members().voters());
        replication.feedMembersAnd(
                Raft.NOBODY); // So that the probes name the entry before it, which followers may have.
        log(voters);
    }

    boolean isSettled() {
        return newcomer == Raft.NOBODY
                && !state.quorum().isChanging()
                && state.log.membersIndex() <= state.committedIndex();
    }

    boolean add(int member) {
        if (!isSettled() || state.quorum().isMember(member)) {
            return false;
        }
        newcomer = member;
        replication.feedMembersAnd(newcomer);
        return true;
    }

    /** A leader that is to go hands over first. */
    boolean remove(int member) {
        if (!isSettled() || !state.quorum().isMember(member) || member == state.self) {
            return false;
        }
        List<Integer> voters = state.log.members().voters();
        log(new Membership(voters.stream().filter(id -> id != member).toList(), voters));
        return true;
    }

    /** Gives up what is not yet in the log. */
    void abandon() {
        newcomer = Raft.NOBODY;
        replication.feedMembersAnd(Raft.NOBODY);
    }

    void review() {
        if (newcomer != Raft.NOBODY) {
            reviewNewcomer(replication.find(newcomer));
        } else if (state.quorum().isChanging() && state.log.membersIndex() <= state.committedIndex()) {
            log(Membership.of(state.log.members().voters()));
        }
    }

    private void reviewNewcomer(Replicator replicator) {
        if (replicator.matchedIndex() >= Math.max(0, state.committedIndex() - CAUGHT_UP_ENTRIES)) {
            List<Integer> voters = state.log.members().voters();
            List<Integer> more = new ArrayList<>(voters);
            more.add(newcomer);
            newcomer = Raft.NOBODY;
            log(new Membership(more, voters));
        } else if (state.nowNanos() - replicator.heardNanos() >= Timing.NEWCOMER_NANOS) {
            abandon();
        }
    }

    private void log(Membership members) {
        state.log.appendMembers(state.term(), members);
        replication.feedMembersAnd(Raft.NOBODY);
    }
}
