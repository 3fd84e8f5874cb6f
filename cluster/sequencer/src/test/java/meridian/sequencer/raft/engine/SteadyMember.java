package meridian.sequencer.raft.engine;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import meridian.sequencer.rejoin.Membership;
import meridian.sequencer.rejoin.Position;

/** A member here is a store and an outbox that allocate nothing themselves. */
final class SteadyMember implements LogStore, Entries, Outbox {
    private static final int VOTERS = 7;
    private static final Membership MEMBERS =
            Membership.of(IntStream.rangeClosed(1, VOTERS).boxed().toList());
    private static final SteadyMember[] GROUP = new SteadyMember[VOTERS + 1];
    private static final ByteBuffer INPUT = ByteBuffer.allocate(0);

    private final int id;
    private final Raft raft;
    private final Appended answer = new Appended();
    private boolean answered;
    private long lastIndex;
    private int readCount;
    private long call;

    private SteadyMember(int id) {
        this.id = id;
        raft = new Raft(id, Scene.TIMEOUT_NANOS, this, this, Scene.among(VOTERS), new SplittableRandom(id), 0);
    }

    /** Returns the bytes that a leader and six followers allocate for that many entries, after as many others. */
    static long allocatedFor(int entries) {
        IntStream.rangeClosed(1, VOTERS).forEach(id -> GROUP[id] = new SteadyMember(id));
        SteadyMember leader = GROUP[1];
        leader.raft.stand(1);
        leader.raft.onVoteSaved(2, 1);
        IntStream.rangeClosed(2, 4)
                .forEach(id -> leader.raft.onVote(id, new Vote(leader.call, true, 2, new Position(1, 0))));
        IntStream.of(2, 3, 4, 2, 3, 4).forEach(id -> leader.raft.onReport(id, leader.call));
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        cycle(0, entries);
        long committed = GROUP[VOTERS].raft.committedIndex();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        cycle(entries, 2L * entries);
        long bytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
        Scene.require(GROUP[VOTERS].raft.committedIndex() - committed == entries, "not every entry was committed");
        return bytes;
    }

    private static void cycle(long from, long to) {
        Raft leader = GROUP[1].raft;
        for (long cycle = from; cycle < to; cycle++) {
            leader.propose(2, INPUT);
            for (int id = 1; id <= VOTERS; id++) {
                SteadyMember member = GROUP[id];
                member.raft.doWork(cycle * 100_000);
                member.raft.onVoteSaved(2, Raft.NOBODY);
                member.raft.onSynced(0, member.lastIndex);
                member.raft.idleNanos();
                if (member.answered) {
                    member.answered = false;
                    leader.onAppended(id, member.answer);
                }
            }
        }
    }

    @Override
    public void append(int follower, Append append) {
        GROUP[follower].raft.onAppend(id, id, append);
    }

    @Override
    public void appended(long link, Appended appended) {
        Messages.copy(appended, answer);
        answered = true;
    }

    @Override
    public void oneShort(int follower, long term, long index) {
        GROUP[follower].raft.onOneShort(term, index);
    }

    @Override
    public void voteWanted(int voter, VoteWanted request) {
        call = request.call();
    }

    @Override
    public void reportWanted(int voter, long reportCall) {
        call = reportCall;
    }

    @Override
    public void vote(long link, Vote vote) {
        throw new AssertionError("a vote");
    }

    @Override
    public void takeOver(int successor, Position leaderLast) {
        throw new AssertionError("a handover");
    }

    @Override
    public void behind(int follower, long neededIndex) {
        throw new AssertionError("a follower is behind");
    }

    @Override
    public SavedVote savedVote() {
        return new SavedVote(1, Raft.NOBODY);
    }

    @Override
    public void saveVote(long term, int candidate) {}

    @Override
    public long checkpointIndex() {
        return 0;
    }

    @Override
    public long firstIndex() {
        return 1;
    }

    @Override
    public long lastIndex() {
        return lastIndex;
    }

    @Override
    public long termAt(long index) {
        return index > lastIndex ? NO_TERM : Math.min(index + 1, 2);
    }

    @Override
    public Membership members() {
        return MEMBERS;
    }

    @Override
    public long membersIndex() {
        return 0;
    }

    @Override
    public long stampUpTo(long index) {
        return NO_STAMP;
    }

    @Override
    public Entries read(long fromIndex, long endIndex, int enoughBytes) {
        readCount = (int) (endIndex - fromIndex);
        return this;
    }

    @Override
    public void appendInput(long term, ByteBuffer input) {
        lastIndex++;
    }

    @Override
    public void appendMembers(long term, Membership members) {
        lastIndex++;
    }

    @Override
    public void append(Entries entries, int offset) {
        lastIndex++;
    }

    @Override
    public void cutFrom(long index, long cut) {
        throw new AssertionError("a cut");
    }

    @Override
    public int count() {
        return readCount;
    }

    @Override
    public long term(int offset) {
        return 2;
    }

    @Override
    public int bytes() {
        return readCount << 12;
    }
}
