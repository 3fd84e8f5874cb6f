package meridian.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.protocol.sbe.TimelineCause;
import meridian.sequencer.apply.CheckpointFile;
import meridian.sequencer.numbering.TimelineStart;
import meridian.sequencer.peer.Peers;
import meridian.sequencer.raft.Committed;
import meridian.sequencer.rejoin.Membership;
import meridian.sequencer.rejoin.Position;
import meridian.simulator.Scheduler;
import meridian.simulator.SimulatedNode;
import meridian.simulator.Trace;

/**
 * Raft as its users may assume it to be, and no better. A committed entry is never lost. But a leader goes on taking
 * entries after it has lost its majority, its successor keeps any number of them, and members learn of commits late.
 */
public final class SimulatedLog {
    private static final long HEARTBEAT_NANOS = MILLISECONDS.toNanos(40);
    private static final int MISSED_HEARTBEATS = 6;
    private static final int USUAL_ENTRIES_IN_FLIGHT = 4;

    private final long seed;
    private final Scheduler scheduler;
    private final Trace trace;
    private final Membership membership;
    private final Consumer<Committed> onCommit;
    private final List<Committed> entries = new ArrayList<>();
    private final Map<Integer, Seat> seats = new TreeMap<>();

    private long committedIndex = -1;
    private long term;
    private Seat leader;
    private int missedHeartbeats;

    SimulatedLog(long seed, Scheduler scheduler, Trace trace, List<NodeConfig> members, Consumer<Committed> onCommit) {
        this.seed = seed;
        this.scheduler = scheduler;
        this.trace = trace;
        this.onCommit = onCommit;
        membership = Membership.of(members.stream().map(NodeConfig::id).toList());
        missedHeartbeats = MISSED_HEARTBEATS;
        heartbeat();
    }

    /** For a sequencer that is starting. It finds the entries that its last life had, unless they were wiped. */
    public Seat seat(SimulatedNode node, Peers peers, CheckpointFile checkpoints, Runnable wakeUp) {
        Seat seat = new Seat(this, node, peers, checkpoints, wakeUp);
        Seat earlier = seats.put(node.config().id(), seat);
        if (earlier != null) {
            seat.inherit(earlier);
        }
        return seat;
    }

    /** 0 if nobody leads. */
    int leaderId() {
        return leader == null ? 0 : leader.id();
    }

    /** As in a handover, or an election that a slow heartbeat brings on. */
    void depose() {
        leader = null;
        missedHeartbeats = MISSED_HEARTBEATS;
    }

    Membership membership() {
        return membership;
    }

    Committed entry(long index) {
        Committed entry = entries.get((int) index);
        return new Committed(
                entry.position(), entry.input() == null ? null : entry.input().duplicate(), entry.membership());
    }

    /** Only a leader whose disk hiccups adds to entries that it is still writing, or to more than a few. */
    void noteAppend(long entriesInFlight, boolean writing) {
        if (entriesInFlight > 0 && writing) {
            trace.saw(entriesInFlight < USUAL_ENTRIES_IN_FLIGHT ? "hiccup" : "long_hiccup");
        }
    }

    /** A deposed leader's entry goes nowhere. */
    void append(Seat from, long index, byte[] input) {
        if (from == leader && from.leadingTerm() == term) {
            entries.add(new Committed(new Position(term, index), ByteBuffer.wrap(input), null));
            long appendedTerm = term;
            scheduler.after(scheduler.nanosBetweenMicros(200, 20_000), () -> commit(appendedTerm, index));
        }
    }

    private void commit(long appendedTerm, long index) {
        if (appendedTerm != term || index <= committedIndex || leader == null || !hasMajority(leader)) {
            return;
        }
        while (committedIndex < index) {
            onCommit.accept(entry(++committedIndex));
        }
        // Those that made the majority hold the entries, whether or not they live to hear of the commit.
        leader.followers(seats.values()).forEach(follower -> follower.hold(committedIndex));
        seats.values().forEach(seat -> scheduler.after(scheduler.nanosBetweenMicros(20, 5_000), () -> inform(seat)));
    }

    private void inform(Seat seat) {
        if (leader != null && leader.talksWith(seat)) {
            seat.hearFrom(leader, term, committedIndex);
        }
    }

    private void heartbeat() {
        if (leader != null && leader.leads() && hasVotes(leader)) {
            missedHeartbeats = 0;
            commit(term, entries.size() - 1);
            seats.values().forEach(this::inform);
        } else if (++missedHeartbeats >= MISSED_HEARTBEATS) {
            elect();
        }
        for (Seat seat : seats.values()) {
            if (seat != leader && seat.isRunning() && scheduler.oneIn(MISSED_HEARTBEATS)) {
                seat.stepDown();
            }
        }
        scheduler.after(HEARTBEAT_NANOS, this::heartbeat);
    }

    private boolean hasMajority(Seat seat) {
        return membership.isMajority(
                seat.followers(seats.values()).map(Seat::id).toList());
    }

    private void elect() {
        List<Seat> candidates = seats.values().stream()
                .filter(seat -> seat.holds(committedIndex) && hasVotes(seat))
                .toList();
        leader = candidates.isEmpty() ? null : scheduler.oneOf(candidates);
        if (leader == null) {
            return;
        }
        int lost = scheduler.between(0, entries.size() - 1 - (int) committedIndex);
        entries.subList(entries.size() - lost, entries.size()).clear();
        entries.add(new Committed(new Position(++term, entries.size()), null, membership));
        missedHeartbeats = 0;
        leader.lead(term, entries.size() - 1, timelineGoesOn() ? null : newTimeline());
        trace.note(leader.name(), lost == 0 ? "election" : "election_losing_entries", "term " + term);
        commit(term, entries.size() - 1);
    }

    private boolean timelineGoesOn() {
        return membership.meetsEveryMajority(seats.values().stream()
                .filter(seat -> leader.talksWith(seat) && seat.isInTimeline())
                .map(Seat::id)
                .toList());
    }

    /** Two runs of one seed share an ID only if they begin the timeline at the same instant. */
    private TimelineStart newTimeline() {
        trace.note(leader.name(), "timeline", "begun in term " + term);
        return new TimelineStart(
                new SplittableRandom(seed << Integer.SIZE ^ scheduler.nanoTime()).nextLong(1, Long.MAX_VALUE),
                ClusterConfig.NOT_FOUNDED,
                TimelineCause.ColdStart);
    }

    private boolean hasVotes(Seat candidate) {
        return membership.isMajority(seats.values().stream()
                .filter(candidate::talksWith)
                .map(Seat::id)
                .toList());
    }

    /** While every member is down. Returns what takes all their logs back to this moment, whatever has been committed since. */
    Runnable backUp() {
        List<Committed> savedEntries = List.copyOf(entries);
        long savedIndex = committedIndex;
        List<Seat> savedSeats = seats.values().stream().map(Seat::copy).toList();
        return () -> {
            entries.clear();
            entries.addAll(savedEntries);
            committedIndex = savedIndex;
            savedSeats.forEach(seat -> seats.put(seat.id(), seat.copy()));
            depose();
        };
    }

    long committedIndex() {
        return committedIndex;
    }

    /** The member's next life starts without entries. */
    void wipe(int nodeId) {
        seats.get(nodeId).wipe();
    }
}
