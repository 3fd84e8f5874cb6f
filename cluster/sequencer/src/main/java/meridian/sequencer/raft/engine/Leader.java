package meridian.sequencer.raft.engine;

/** One term in the lead. */
final class Leader {
    final Replication replication;
    final MemberChange members;
    final Handover handover;
    private final RaftState state;

    Leader(RaftState state) {
        this.state = state;
        replication = new Replication(state);
        members = new MemberChange(state, replication);
        handover = new Handover(state);
        state.becomeLeader();
        members.beginTerm();
    }

    boolean takesInput() {
        return state.hasCommittedInTerm() && !handover.isUnderWay();
    }

    int doWork() {
        if (replication.isCutOff()) {
            state.follow(state.term(), Raft.NOBODY);
            return 1;
        }
        members.review();
        int work = replication.send();
        handover.review();
        return work;
    }

    void onAppended(int follower, Appended answer) {
        Replicator replicator = replication.find(follower);
        if (replicator == null || answer.callId != state.term()) {
            return;
        }
        if (answer.term > state.term()) {
            state.follow(answer.term, Raft.NOBODY);
        } else {
            replicator.onAppended(answer);
            replication.commit();
        }
    }

    void onLinkOpened(int follower) {
        Replicator replicator = replication.find(follower);
        if (replicator != null) {
            replicator.probeAfresh();
        }
    }

    boolean handOver(int successor) {
        boolean begun = handover.begin(successor);
        if (begun) {
            members.abandon();
        }
        return begun;
    }

    long dueNanos() {
        return Math.min(replication.dueNanos(), handover.dueNanos());
    }
}
