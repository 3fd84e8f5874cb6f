package meridian.sequencer.raft.engine;

import static meridian.sequencer.raft.engine.LogStore.NO_INDEX;
import static meridian.sequencer.raft.engine.LogStore.NO_STAMP;
import static meridian.sequencer.raft.engine.LogStore.NO_TERM;
import static meridian.sequencer.raft.engine.LogStore.STAMP_BEING_READ;

import meridian.sequencer.raft.engine.Appended.Result;

/**
 * Takes a leader's entries, and acknowledges them once they are durable.
 *
 * <p>It commits without a second round trip. The leader says how far its log is <em>one short</em> of a majority of disks, not counting
 * this one. Whatever of that is on this disk too is on a majority, in the leader's own term. See {@code journal/012}.
 */
final class Follower {
    private final RaftState state;
    private final LogStore log;
    private final LeaderContact contact;
    private final OwedAnswers owed = new OwedAnswers();
    private final Appended answer = new Appended();

    /** The term whose leader the two indices and the owed answers are about. */
    private long term = NO_TERM;

    private long matchedIndex = NO_INDEX;
    private long oneShortIndex = NO_INDEX;

    Follower(RaftState state, LeaderContact contact) {
        this.state = state;
        this.contact = contact;
        log = state.log;
    }

    void onAppend(int leader, long link, Append append) {
        if (!state.guard.isSurveyed()) {
            return;
        }
        long lowestTerm = Math.max(state.term(), state.guard.floorTerm());
        if (append.term < lowestTerm) {
            answerAtOnce(link, append, Result.NOT_LEADER, lowestTerm, NO_INDEX, 0);
            return;
        }
        state.follow(append.term, leader);
        contact.onSign(link);
        forgetEarlierLeader();
        if (reachesTooFarBack(append)) {
            answerAtOnce(link, append, Result.INCONSISTENCY, term, NO_INDEX, state.committedIndex() + 1);
        } else if (log.termAt(append.previousIndex) != append.previousTerm) {
            answerAtOnce(link, append, Result.INCONSISTENCY, term, NO_INDEX, afterLastThatMayMatch(append));
        } else if (needsAStamp(append) && log.stampUpTo(append.previousIndex) != NO_STAMP) {
            refuseUnproved(link, append);
        } else if (isOfThisHistory(append)) {
            accept(link, append);
        }
    }

    /** Whether it brings entries that are committed here, or follows one that has been compacted away. */
    private boolean reachesTooFarBack(Append append) {
        return append.previousIndex < state.committedIndex()
                && (append.entries.count() > 0 || log.termAt(append.previousIndex) != append.previousTerm);
    }

    /** It passes over no entry that the logs seem to share, since their stamps are to be compared at the last such. */
    private long afterLastThatMayMatch(Append append) {
        long nextIndex = Math.min(append.previousIndex, log.lastIndex() + 1);
        while (nextIndex > state.committedIndex() + 1 && log.termAt(nextIndex - 1) > append.previousTerm) {
            nextIndex--;
        }
        return nextIndex;
    }

    /**
     * Whether a leader's first word has no stamp, as when its log begins at a checkpoint, and yet would vouch for entries that are not
     * committed here. If this log has any input up to there, the member does without those entries, and takes that checkpoint.
     */
    private boolean needsAStamp(Append append) {
        return matchedIndex == NO_INDEX
                && append.previousStamp == NO_STAMP
                && append.previousIndex > state.committedIndex();
    }

    private void refuseUnproved(long link, Append append) {
        if (log.stampUpTo(append.previousIndex) != STAMP_BEING_READ) {
            answerAtOnce(link, append, Result.INCONSISTENCY, term, NO_INDEX, state.committedIndex() + 1);
        }
    }

    /**
     * Raft takes two logs for the same if they have a term and an index in common, as those of two copies of a venue can. A probe
     * that comes while the stamp is being read is not answered, and the leader repeats it.
     */
    private boolean isOfThisHistory(Append append) {
        long own = append.previousStamp == NO_STAMP ? NO_STAMP : log.stampUpTo(append.previousIndex);
        if (own == NO_STAMP || own == append.previousStamp) {
            return true;
        }
        if (own != STAMP_BEING_READ) {
            state.guard.onForeignLog();
        }
        return false;
    }

    private void accept(long link, Append append) {
        long index = append.previousIndex;
        for (int offset = 0; offset < append.entries.count(); offset++) {
            take(++index, append.entries, offset);
        }
        matchedIndex = Math.max(matchedIndex, index);
        oneShortIndex = Math.max(oneShortIndex, append.committedIndex);
        if (append.entries.count() > 0) {
            owed.add(link, append, index);
        } else {
            // If the real acknowledgement was lost with its link, the leader may have no room to send another entry.
            boolean idle = state.isVoteSaved() && state.syncedIndex() == log.lastIndex();
            answerAtOnce(link, append, Result.SUCCESS, term, idle ? index : NO_INDEX, log.lastIndex() + 1);
        }
        review();
    }

    private void take(long index, Entries entries, int offset) {
        if (index <= log.lastIndex()) {
            if (log.termAt(index) == entries.term(offset)) {
                return;
            }
            state.cutFrom(index);
        }
        log.append(entries, offset);
    }

    void onOneShort(long leaderTerm, long index) {
        forgetEarlierLeader();
        if (leaderTerm == term) {
            oneShortIndex = Math.max(oneShortIndex, index);
            review();
        }
    }

    /** Acknowledges and commits what the disk now allows. */
    void review() {
        forgetEarlierLeader();
        while (state.isVoteSaved() && owed.hasOneUpTo(state.syncedIndex())) {
            long link = owed.takeInto(answer);
            send(link, Result.SUCCESS, term, false);
        }
        state.commit(Math.min(oneShortIndex, Math.min(matchedIndex, state.syncedIndex())));
    }

    private void forgetEarlierLeader() {
        if (term != state.term()) {
            term = state.term();
            matchedIndex = NO_INDEX;
            oneShortIndex = NO_INDEX;
            owed.clear();
        }
    }

    private void answerAtOnce(long link, Append append, Result result, long inTerm, long matched, long nextIndex) {
        answer.call = append.call;
        answer.callId = append.callId;
        answer.matchedIndex = matched;
        answer.nextIndex = nextIndex;
        send(link, result, inTerm, append.entries.count() == 0);
    }

    private void send(long link, Result result, long inTerm, boolean heartbeat) {
        answer.result = result;
        answer.term = inTerm;
        answer.heartbeat = heartbeat;
        answer.termBeforeNext = result == Result.INCONSISTENCY ? log.termAt(answer.nextIndex - 1) : NO_TERM;
        state.outbox.appended(link, answer);
    }
}
