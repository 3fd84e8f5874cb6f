package meridian.sequencer.simulation;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.LinkMessages;
import meridian.sequencer.raft.GroupId;
import meridian.sequencer.raft.wire.MessageReader;
import meridian.sequencer.rejoin.Membership;
import meridian.simulator.Fabric;
import meridian.simulator.Scheduler;
import meridian.simulator.Trace;

/** The sequencers of one run: three with two spares, five with one, or seven at three places. The seed also draws their speeds. */
final class Group {
    /** When a fault does most harm. */
    enum Moment {
        STANDS,
        VOTES,
        ELECTED,
        LOGS_A_CHANGE,
        SURVEYED
    }

    final Scheduler chance;
    final Fabric fabric;
    final Trace trace;
    final ClusterConfig cluster;
    final Safety safety = new Safety(this);
    final List<Machine> machines = new ArrayList<>();
    final int founders;
    final LinkMessages messages = new LinkMessages();
    final MessageReader reader;
    final long longestSyncMicros;

    final boolean compacts;

    /** Of 100 messages of the engine's. TCP loses only what ends a link, but the engine claims to need no such help. */
    int lossPercent;

    private final long longestHopMicros;
    private final long betweenPlacesNanos;
    private final Map<Moment, List<Consumer<Machine>>> ambushes = new EnumMap<>(Moment.class);
    private ClusterConfig clusterFile;
    private long lastStamp;

    Group(long seed) {
        chance = new Scheduler(seed);
        trace = new Trace(chance);
        fabric = new Fabric(chance);
        fabric.setSocketBytes(1 << 20);
        founders = chance.oneOf(List.of(3, 3, 3, 5, 5, 5, 7));
        ClusterLayout layout = new ClusterLayout(Path.of("/simulated")).basePort(10_000);
        cluster = (founders == 7
                        ? layout.nodes(NodeRole.SEQUENCER, 3)
                                .nodes(NodeRole.MATCHING, 1)
                                .atTwoSites()
                        : layout.nodes(NodeRole.SEQUENCER, founders == 3 ? 5 : 6))
                .build();
        longestSyncMicros = chance.oneOf(List.of(500L, 3_000L, 20_000L));
        longestHopMicros = chance.oneOf(List.of(200L, 1_000L, 5_000L));
        betweenPlacesNanos = chance.nanosBetweenMicros(500, 15_000);
        reader = new MessageReader(GroupId.of(cluster));
        compacts = chance.oneIn(2);
        cluster.nodes(NodeRole.SEQUENCER).forEach(config -> machines.add(new Machine(this, config)));
        machines.forEach(this::connect);
    }

    void connect(Machine machine) {
        machine.host.setLatency(() -> 20_000 + chance.upTo(longestHopMicros * 1_000));
        for (Machine other : machines) {
            delay(machine, other, 0);
            delay(other, machine, 0);
        }
    }

    /** On top of the distance between their places. */
    void delay(Machine from, Machine to, long nanos) {
        to.host.delayArrivals(from.host, nanos + (from.config.sharesASiteWith(to.config) ? 0 : betweenPlacesNanos));
    }

    void found() {
        List<Machine> first = machines.subList(0, founders);
        List<Integer> spares = ids(machines.subList(founders, machines.size()));
        clusterFile = cluster.withNodes(cluster.nodes().stream()
                .filter(node -> !spares.contains(node.id()))
                .toList());
        first.forEach(machine -> machine.start(machine.id == 1));
    }

    /** An empty disk takes the sequencers of the cluster file for the voters, so the spares are put there after the founding, and all start again. */
    void addSpares() {
        clusterFile = cluster;
        machines.forEach(Machine::kill);
        machines.forEach(Machine::start);
    }

    ClusterConfig clusterFile() {
        return clusterFile;
    }

    int fewestVoters() {
        return founders == 7 ? 6 : 3;
    }

    boolean isArbiter(Machine machine) {
        return cluster.isArbiter(machine.config);
    }

    Machine machine(int id) {
        return machines.stream().filter(machine -> machine.id == id).findAny().orElseThrow();
    }

    Stream<Member> members() {
        return machines.stream().map(machine -> machine.member).filter(Objects::nonNull);
    }

    /** The one of the latest term. */
    Optional<Member> leader() {
        return members().filter(Member::leads).max((a, b) -> Long.compare(a.term(), b.term()));
    }

    List<Machine> voters() {
        return safety.committedMembers().voters().stream().map(this::machine).toList();
    }

    /** The members as last committed, and all that may yet be. */
    List<Membership> membersInPlay() {
        List<Membership> sets = new ArrayList<>(List.of(safety.committedMembers()));
        sets.addAll(safety.uncommittedMembers());
        return sets;
    }

    boolean isMajorityWhoeverVotes(Predicate<Machine> counts) {
        List<Integer> ids = ids(machines.stream().filter(counts).toList());
        return membersInPlay().stream().allMatch(members -> members.isMajority(ids));
    }

    static List<Integer> ids(Collection<Machine> machines) {
        return machines.stream().map(machine -> machine.id).toList();
    }

    /** Stamps are even, so that another venue can have odd ones. */
    long nextStamp() {
        lastStamp = Math.max(lastStamp + 2, chance.epochNanos() & ~1L);
        return lastStamp;
    }

    /** The action is taken once, just after the step in which a member next comes to that moment. */
    void at(Moment moment, Consumer<Machine> action) {
        ambushes.computeIfAbsent(moment, none -> new ArrayList<>()).add(action);
    }

    void announce(Moment moment, Machine machine) {
        List<Consumer<Machine>> actions = ambushes.remove(moment);
        if (actions != null) {
            actions.forEach(action -> chance.after(0, () -> action.accept(machine)));
        }
    }

    void note(int id, String kind, String detail) {
        trace.note("sequencer " + id, kind, detail);
    }
}
