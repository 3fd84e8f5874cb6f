package meridian.sequencer.raft.engine;

/** Urges a successor to stand, until it has or the time is up. Meanwhile the leader takes no input, so that the successor can catch up. */
final class Handover {
    private final RaftState state;
    private int successor = Raft.NOBODY;
    private long urgeDueNanos;
    private long deadlineNanos;

    Handover(RaftState state) {
        this.state = state;
    }

    boolean begin(int member) {
        if (isUnderWay() || member == state.self || !state.quorum().isVoter(member)) {
            return false;
        }
        successor = member;
        urgeDueNanos = state.nowNanos();
        deadlineNanos = state.nowNanos() + state.timing.handoverNanos();
        return true;
    }

    boolean isUnderWay() {
        return successor != Raft.NOBODY;
    }

    boolean isAwaited() {
        return isUnderWay() && (state.leads() || (state.leaderId() == Raft.NOBODY && state.nowNanos() < deadlineNanos));
    }

    void review() {
        if (state.nowNanos() >= deadlineNanos) {
            successor = Raft.NOBODY;
        } else if (state.nowNanos() >= urgeDueNanos) {
            urgeDueNanos = state.nowNanos() + Timing.URGE_AGAIN_NANOS;
            state.outbox.takeOver(successor, state.log.last());
        }
    }

    long dueNanos() {
        return isUnderWay() ? urgeDueNanos : Long.MAX_VALUE;
    }
}
