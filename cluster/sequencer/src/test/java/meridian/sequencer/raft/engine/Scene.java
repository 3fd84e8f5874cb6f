package meridian.sequencer.raft.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import meridian.sequencer.raft.engine.SimulatedDisk.Entry;
import meridian.sequencer.rejoin.Membership;
import meridian.sequencer.rejoin.Position;

/** Member 1 alone, with the test as its peers, its guard and its disk. Its log begins with an entry of term 1 that names the members. */
final class Scene implements Outbox, Guard {
    static final long TIMEOUT_NANOS = 200_000_000;

    final SimulatedStore store;
    final Raft raft;

    // The last message of each kind, by addressee where there is one.
    final Map<Integer, Append> appends = new HashMap<>();
    final Map<Integer, VoteWanted> votesWanted = new HashMap<>();
    final Map<Integer, Long> reportsWanted = new HashMap<>();
    final Map<Integer, Long> oneShorts = new HashMap<>();
    final List<Position> takeOvers = new ArrayList<>();
    Appended appended;
    Vote vote;

    long floorTerm;
    Position floor = Position.NONE;
    boolean foreign;
    private long nowNanos;

    Scene(SimulatedDisk disk, Membership firstMembers) {
        store = new SimulatedStore(disk, firstMembers);
        raft = new Raft(1, TIMEOUT_NANOS, store, this, this, new SplittableRandom(1), 0);
    }

    Scene(Membership members, long checkpointIndex, Entry... more) {
        this(disk(members, checkpointIndex, more), members);
    }

    private static SimulatedDisk disk(Membership members, long checkpointIndex, Entry... more) {
        SimulatedDisk disk = new SimulatedDisk();
        disk.entries.add(new Entry(1, LogStore.NO_STAMP, members));
        disk.entries.addAll(List.of(more));
        disk.vote = new LogStore.SavedVote(disk.entries.get(more.length).term(), Raft.NOBODY);
        disk.checkpointIndex = checkpointIndex;
        return disk;
    }

    static Scene among(int voters, Entry... more) {
        return new Scene(Membership.of(IntStream.rangeClosed(1, voters).boxed().toList()), 0, more);
    }

    static void require(boolean condition, String otherwise) {
        assertThat(condition).withFailMessage(otherwise).isTrue();
    }

    static Entry input(long term, long stamp) {
        return new Entry(term, stamp, null);
    }

    void pass(long millis) {
        for (long left = millis; left > 0; left--) {
            nowNanos += 1_000_000;
            raft.doWork(nowNanos);
        }
    }

    void pause(long millis) {
        nowNanos += millis * 1_000_000;
        raft.doWork(nowNanos);
    }

    void sync() {
        while (store.unsyncedWrites() > 0) {
            store.completeOne().accept(raft);
        }
    }

    void stand() {
        require(raft.stand(raft.term()), "it does not stand");
        sync();
    }

    void grant(int voter, Position voterLast) {
        raft.onVote(voter, new Vote(votesWanted.get(voter).call(), true, raft.term(), voterLast));
    }

    void report(int... voters) {
        for (int voter : voters) {
            if (reportsWanted.containsKey(voter)) {
                raft.onReport(voter, reportsWanted.remove(voter));
            }
        }
    }

    /** Afterwards the first probes have been sent. */
    void elect(int... voters) {
        stand();
        for (int voter : voters) {
            grant(voter, store.last());
        }
        report(voters);
        report(voters);
        require(raft.leads(), "it is not elected");
        sync();
        pass(1);
    }

    /** Each has on its disk all that it has been sent. */
    void acknowledge(int... followers) {
        for (int follower : followers) {
            Append append = appends.get(follower);
            Appended answer = new Appended();
            answer.call = append.call;
            answer.callId = append.callId;
            answer.term = append.term;
            answer.result = Appended.Result.SUCCESS;
            answer.heartbeat = append.entries.count() == 0;
            answer.matchedIndex = sentUpTo(follower);
            raft.onAppended(follower, answer);
        }
        pass(1);
    }

    long sentUpTo(int follower) {
        return appends.get(follower).previousIndex
                + appends.get(follower).entries.count();
    }

    long propose() {
        return raft.propose(raft.term(), ByteBuffer.allocate(Long.BYTES).putLong(0, nowNanos + 1));
    }

    /** From member 2. */
    void hear(long term, Position previous, long previousStamp, Entry... entries) {
        Append append = new Append();
        append.call = 7;
        append.callId = term;
        append.term = term;
        append.previousTerm = previous.term();
        append.previousIndex = previous.index();
        append.previousStamp = previousStamp;
        append.committedIndex = LogStore.NO_INDEX;
        append.entries = new SimulatedStore.Batch(List.of(entries));
        appended = null;
        raft.onAppend(2, 2, append);
    }

    boolean isGranted(int candidate, boolean binding, long term, Position last) {
        vote = null;
        raft.onVoteWanted(candidate, candidate, new VoteWanted(1, binding, term, last));
        sync();
        return vote.granted();
    }

    @Override
    public void append(int follower, Append append) {
        appends.put(follower, Messages.copy(append));
    }

    @Override
    public void appended(long link, Appended answer) {
        appended = Messages.copy(answer);
    }

    @Override
    public void voteWanted(int voter, VoteWanted request) {
        votesWanted.put(voter, request);
    }

    @Override
    public void vote(long link, Vote given) {
        vote = given;
    }

    @Override
    public void takeOver(int successor, Position leaderLast) {
        takeOvers.add(leaderLast);
    }

    @Override
    public void oneShort(int follower, long term, long index) {
        oneShorts.put(follower, index);
    }

    @Override
    public void behind(int follower, long neededIndex) {
        throw new AssertionError("nothing has been compacted");
    }

    @Override
    public void reportWanted(int voter, long call) {
        reportsWanted.put(voter, call);
    }

    @Override
    public boolean isSurveyed() {
        return true;
    }

    @Override
    public boolean mayStand() {
        return !store.last().isBefore(floor);
    }

    @Override
    public long floorTerm() {
        return floorTerm;
    }

    @Override
    public boolean mayVote(long term, Position candidateLast) {
        return term > floorTerm && !candidateLast.isBefore(floor);
    }

    @Override
    public Position declaredEnd(Position last) {
        return last;
    }

    @Override
    public void onTerm(long term) {}

    @Override
    public void onForeignLog() {
        foreign = true;
    }
}
