package meridian.sequencer.raft.engine;

import static meridian.sequencer.raft.engine.LogStore.NO_INDEX;
import static meridian.sequencer.raft.engine.LogStore.NO_STAMP;
import static meridian.sequencer.raft.engine.LogStore.NO_TERM;
import static meridian.sequencer.raft.engine.LogStore.STAMP_BEING_READ;

import meridian.platform.Miniature;
import meridian.sequencer.raft.engine.Appended.Result;

/**
 * Feeds one follower for one term. It first probes for the point where the two logs agree, and then sends ahead without waiting.
 *
 * <p>What the follower has yet to fsync is bounded by a window, in bytes and in entries, which opens only once its disk has all that
 * earlier links and leaders sent. A request's call number is the count of bytes sent so far, so an answer says how many are free
 * again. See {@code journal/135}.
 */
final class Replicator {
    /** Small entries cost far more memory than their bytes. Above 4 KiB each, as at peak, the bytes run out first. */
    static final int WINDOW_ENTRIES = Miniature.size(1024, 128);

    private static final long WINDOW_BYTES = Miniature.size(4 << 20, 16 << 10);
    private static final int REQUEST_ENTRIES = WINDOW_ENTRIES / 4;
    private static final int REQUEST_BYTES = Miniature.size(512 << 10, 4 << 10);

    final int follower;
    private final RaftState state;
    private final LogStore log;
    private final Append append = new Append();

    private boolean probing;
    private boolean readingStamp;
    private long nextIndex;
    private long matchedIndex = NO_INDEX;

    /** How far the follower's log goes, and once probing is over, how far it is on disk. */
    private long reachedIndex = Long.MAX_VALUE;

    private long toldOneShort;
    private long calls;
    private long answeredCall;
    private long staleUpToCall;
    private long heartbeatDueNanos;
    private long heardNanos;

    /** @param usedCalls no lower than any call that this follower has been sent in this term */
    Replicator(RaftState state, int follower, long usedCalls) {
        this.state = state;
        this.follower = follower;
        log = state.log;
        calls = usedCalls;
        heardNanos = state.nowNanos();
        probeAfresh();
    }

    void probeAfresh() {
        probeFrom(log.lastIndex() + 1, state.nowNanos());
    }

    private void probeFrom(long index, long whenNanos) {
        probing = true;
        readingStamp = false;
        nextIndex = index;
        toldOneShort = NO_INDEX;
        staleUpToCall = calls;
        heartbeatDueNanos = whenNanos;
    }

    /** Returns how many appends it has sent. */
    int send(long oneShortIndex, long lastToSend) {
        if (nextIndex < log.firstIndex() || (nextIndex > 0 && log.termAt(nextIndex - 1) == NO_TERM)) {
            sayBehind(Math.min(log.firstIndex(), log.checkpointIndex()));
            return 0;
        }
        long damagedIndex = log.damagedIndex();
        if (damagedIndex != NO_INDEX && nextIndex - 1 <= damagedIndex) {
            if (damagedIndex >= state.committedIndex()) {
                throw new IllegalStateException(
                        "entry " + damagedIndex + " of the Raft log cannot be read, and no checkpoint can pass it");
            }
            sayBehind(damagedIndex + 1);
            return 0;
        }
        int sent = sendHeartbeat();
        if (!probing) {
            sent += sendEntries(lastToSend);
            sendOneShort(Math.min(oneShortIndex, nextIndex - 1));
        }
        return sent;
    }

    /** Names the oldest checkpoint from which this log can carry on. The follower fetches one, which a peer makes if it must. */
    private void sayBehind(long checkpointIndex) {
        state.outbox.behind(follower, checkpointIndex);
        probeFrom(log.lastIndex() + 1, state.nowNanos() + state.timing.heartbeatNanos());
    }

    private int sendHeartbeat() {
        long nowNanos = state.nowNanos();
        if (nowNanos < heartbeatDueNanos) {
            return 0;
        }
        long stamp = probing ? log.stampUpTo(nextIndex - 1) : NO_STAMP;
        readingStamp = stamp == STAMP_BEING_READ;
        if (readingStamp) {
            return 0;
        }
        long intervalNanos = state.timing.heartbeatNanos();
        heartbeatDueNanos = nowNanos - nowNanos % intervalNanos + intervalNanos; // All in one cycle.
        calls++;
        sendAppend(Entries.NONE, stamp);
        return 1;
    }

    private int sendEntries(long lastToSend) {
        long endIndex = Math.min(lastToSend, reachedIndex + WINDOW_ENTRIES) + 1;
        if (nextIndex >= endIndex || calls - answeredCall > WINDOW_BYTES) {
            return 0;
        }
        Entries entries = log.read(nextIndex, Math.min(endIndex, nextIndex + REQUEST_ENTRIES), REQUEST_BYTES);
        if (entries.count() == 0) {
            return 0;
        }
        calls += entries.bytes();
        sendAppend(entries, NO_STAMP);
        nextIndex += entries.count();
        return 1;
    }

    private void sendAppend(Entries entries, long previousStamp) {
        append.call = calls;
        append.callId = state.term();
        append.term = state.term();
        append.previousIndex = nextIndex - 1;
        append.previousTerm = log.termAt(nextIndex - 1);
        append.previousStamp = previousStamp;
        // Release 0.5.0 commits whatever it is told, so it must hear of nothing beyond this request.
        append.committedIndex = Math.min(state.committedIndex(), nextIndex - 1 + entries.count());
        append.entries = entries;
        state.outbox.append(follower, append);
    }

    private void sendOneShort(long index) {
        if (index > toldOneShort) {
            toldOneShort = index;
            state.outbox.oneShort(follower, state.term(), index);
        }
    }

    /** For an answer to this term's request, from a follower in no later term. */
    void onAppended(Appended answer) {
        heardNanos = state.nowNanos();
        if (answer.call <= staleUpToCall || answer.result == Result.NOT_LEADER) {
            return;
        }
        if (answer.result == Result.INCONSISTENCY) {
            reachedIndex = answer.nextIndex - 1;
            matchedIndex = Math.min(matchedIndex, reachedIndex);
            probeFrom(afterLastThatMayMatch(answer), state.nowNanos());
            return;
        }
        matchedIndex = Math.max(matchedIndex, answer.matchedIndex);
        if (probing) {
            onProbeMatched(answer.matchedIndex);
            return;
        }
        reachedIndex = Math.max(reachedIndex, answer.matchedIndex);
        if (!answer.heartbeat || answer.matchedIndex != NO_INDEX) {
            answeredCall = Math.max(answeredCall, answer.call);
        }
    }

    /** The follower has no entry of a later term before there. */
    private long afterLastThatMayMatch(Appended answer) {
        long index = Math.min(answer.nextIndex, log.lastIndex() + 1);
        while (answer.termBeforeNext != NO_TERM && log.termAt(index - 1) > answer.termBeforeNext) {
            index--;
        }
        return index;
    }

    private void onProbeMatched(long syncedIndex) {
        reachedIndex = nextIndex - 1;
        if (syncedIndex < reachedIndex) {
            heartbeatDueNanos = state.nowNanos() + Timing.PROBE_AGAIN_NANOS;
        } else {
            probing = false;
            answeredCall = calls;
        }
    }

    long matchedIndex() {
        return matchedIndex;
    }

    long calls() {
        return calls;
    }

    long heardNanos() {
        return heardNanos;
    }

    /** The store wakes the engine's thread when it has read a stamp. */
    long dueNanos() {
        return readingStamp ? Long.MAX_VALUE : heartbeatDueNanos;
    }

    /** The log from here on is of use to the follower, as long as it answers. */
    long oldestWantedIndex() {
        return state.nowNanos() - heardNanos >= Timing.AWAY_NANOS ? Long.MAX_VALUE : reachedIndex;
    }
}
