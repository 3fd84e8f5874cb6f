package meridian.simulation;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.stream.Stream;
import meridian.protocol.links.BehindEncoder;
import meridian.sequencer.apply.CheckpointFile;
import meridian.sequencer.intake.ReplicatedLog;
import meridian.sequencer.numbering.TimelineStart;
import meridian.sequencer.peer.PeerFrame;
import meridian.sequencer.peer.Peers;
import meridian.sequencer.raft.Committed;
import meridian.sequencer.raft.CommittedLog;
import meridian.sequencer.rejoin.Membership;
import meridian.sequencer.rejoin.Position;
import meridian.simulator.SimulatedNode;

/** What one life of one sequencer knows of the {@link SimulatedLog}. */
public final class Seat implements ReplicatedLog, CommittedLog {
    private final SimulatedLog log;
    private final SimulatedNode node;
    private final Peers peers;
    private final CheckpointFile checkpoints;
    private final Runnable wakeUp;

    private long firstIndex;
    private long lastIndex;
    private long committedIndex = -1;
    private long leadingTerm = NOT_LEADING;
    private long electedIndex;
    private long appendedIndex;
    private long writtenIndex;
    private int leaderId;
    private long heardTerm;
    private boolean wiped;
    private boolean inTimeline;
    private TimelineStart timelineToBegin;

    Seat(SimulatedLog log, SimulatedNode node, Peers peers, CheckpointFile checkpoints, Runnable wakeUp) {
        this.log = log;
        this.node = node;
        this.peers = peers;
        this.checkpoints = checkpoints;
        this.wakeUp = wakeUp;
        startAtCheckpoint();
    }

    /** Entries that do not join on to the checkpoint are of no use. */
    void inherit(Seat earlier) {
        if (!earlier.wiped && earlier.firstIndex <= firstIndex && earlier.lastIndex >= lastIndex) {
            firstIndex = earlier.firstIndex;
            lastIndex = earlier.lastIndex;
        }
    }

    /** Of what a later life can inherit. */
    Seat copy() {
        Seat copy = new Seat(log, node, peers, checkpoints, wakeUp);
        copy.firstIndex = firstIndex;
        copy.lastIndex = lastIndex;
        copy.wiped = wiped;
        return copy;
    }

    void wipe() {
        wiped = true;
    }

    int id() {
        return node.config().id();
    }

    String name() {
        return node.config().name();
    }

    boolean isRunning() {
        return node.process().isRunning();
    }

    boolean talksWith(Seat other) {
        return isRunning()
                && other.isRunning()
                && node.process().host().talksWith(other.node.process().host());
    }

    /** Those that it could give its next entry, itself included. */
    Stream<Seat> followers(Collection<Seat> all) {
        return all.stream().filter(other -> talksWith(other) && other.holds(firstIndex - 1));
    }

    boolean holds(long index) {
        return lastIndex >= index;
    }

    void hold(long index) {
        lastIndex = Math.max(lastIndex, index);
    }

    /** Whether this life has seen a live leader's input committed. */
    boolean isInTimeline() {
        return inTimeline;
    }

    void lead(long term, long newestIndex, TimelineStart start) {
        timelineToBegin = start;
        leadingTerm = term;
        electedIndex = appendedIndex = writtenIndex = newestIndex;
    }

    void stepDown() {
        leadingTerm = NOT_LEADING;
    }

    void hearFrom(Seat leader, long term, long leadersCommittedIndex) {
        leaderId = leader.id();
        heardTerm = term;
        if (leadingTerm != term) {
            stepDown();
        }
        if (!holds(leader.firstIndex - 1)) {
            leader.peers
                    .find(id())
                    .orElseThrow()
                    .tell(PeerFrame.of(new BehindEncoder(), behind -> behind.neededIndex(leader.firstIndex - 1)));
        } else if (leadersCommittedIndex > committedIndex) {
            hold(leadersCommittedIndex);
            committedIndex = leadersCommittedIndex;
            Committed newest = log.entry(committedIndex);
            inTimeline |= newest.input() != null && newest.position().term() == term;
            wakeUp.run();
        }
    }

    public Membership membership() {
        return log.membership();
    }

    @Override
    public long leadingTerm() {
        return leadingTerm;
    }

    @Override
    public TimelineStart timelineToBegin() {
        return timelineToBegin;
    }

    @Override
    public long append(long term, ByteBuffer entry) {
        if (term != leadingTerm) {
            return REFUSED;
        }
        log.noteAppend(appendedIndex - Math.max(electedIndex, committedIndex), isWriting());
        long index = ++appendedIndex;
        log.append(this, index, Arrays.copyOf(entry.array(), entry.limit()));
        node.process().inBackground(() -> onWritten(term, index));
        return index;
    }

    /** Its own disk may be slow, which does not keep the followers from committing. */
    private void onWritten(long term, long index) {
        if (term == leadingTerm) {
            writtenIndex = Math.max(writtenIndex, index);
            wakeUp.run();
        }
    }

    @Override
    public boolean isWriting() {
        return writtenIndex < appendedIndex;
    }

    @Override
    public long committedIndex() {
        return committedIndex;
    }

    @Override
    public Committed committed(long index) {
        return index < firstIndex || index > committedIndex ? null : log.entry(index);
    }

    @Override
    public Position last() {
        return lastIndex < 0 ? Position.NONE : log.entry(lastIndex).position();
    }

    @Override
    public int leaderId() {
        return leaderId;
    }

    @Override
    public void reopenSoon() {
        stepDown();
        if (!holds(checkpoints.newest().position().index())) {
            startAtCheckpoint();
        }
    }

    private void startAtCheckpoint() {
        lastIndex = checkpoints.newest().position().index();
        firstIndex = lastIndex + 1;
    }

    @Override
    public void compact(Position checkpoint, long spareIndex, long overdueIndex) {
        firstIndex = Math.max(firstIndex, spareIndex + 1);
    }

    @Override
    public boolean isTrusted() {
        return true;
    }

    @Override
    public long term() {
        return heardTerm;
    }

    @Override
    public boolean leads() {
        return leadingTerm != NOT_LEADING;
    }
}
