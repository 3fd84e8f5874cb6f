package meridian.simulation;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.config.ClusterLayout;
import meridian.protocol.version.ClusterVersions;
import meridian.simulator.Fabric;
import meridian.simulator.Host;
import meridian.simulator.Scheduler;
import meridian.simulator.SimulatedProcess;
import meridian.simulator.Trace;

/** A cluster of the real classes, whose size, settings and speed follow from a seed, and its clients. */
final class Venue implements AutoCloseable {
    final Scheduler scheduler;
    final Trace trace;
    final Oracle oracle;
    final ClusterConfig cluster;
    final SimulatedLog log;
    final List<Machine> machines;
    final Clients clients;

    /** What a node takes to be final when it starts. */
    int finalVersion = ClusterVersions.FIRST;

    private final Path directory = Disks.newDirectory();
    private final List<InetSocketAddress> garbled = new ArrayList<>();
    private final List<Machine> twins = new ArrayList<>();
    private final Fabric fabric;
    private final long oversleepNanos;
    private final long latencyNanos;

    Venue(long seed, Fabric.Tap tap) {
        this(seed, Layout.of(seed), tap, UnaryOperator.identity());
    }

    /** @param change is made to the cluster file that the seed has drawn */
    Venue(long seed, Layout layout, Fabric.Tap tap, UnaryOperator<ClusterConfig> change) {
        scheduler = new Scheduler(Math.abs(seed));
        trace = new Trace(scheduler);
        oracle = new Oracle(trace);
        fabric = new Fabric(scheduler, (wire, server, fromServer, frame) -> {
            trace.mix((long) server.getPort() << Integer.SIZE | frame.length);
            if (garbled.contains(server) && scheduler.oneIn(10)) {
                frame[scheduler.between(0, frame.length - 1)] ^= (byte) (1 << scheduler.between(0, 7));
            }
            return tap.onFrame(wire, server, fromServer, frame);
        });
        oversleepNanos = scheduler.nanosBetweenMicros(15_000, 60_000);
        latencyNanos = scheduler.nanosBetweenMicros(100, 5_000);
        cluster = change.apply(drawCluster(seed, layout));
        log = new SimulatedLog(seed, scheduler, trace, cluster.nodes(NodeRole.SEQUENCER), oracle::onCommit);
        machines = cluster.nodes().stream().map(node -> new Machine(this, node)).toList();
        RequestReads reads = new RequestReads(scheduler, cluster.serviceAddresses(NodeRole.ORDERS));
        fabric.setReadWatcher(reads);
        clients = new Clients(scheduler, oracle, trace, newProcess("the clients", newHost(0)), cluster, reads);
    }

    /** A megabyte is a kilobyte here. */
    private ClusterConfig drawCluster(long seed, Layout layout) {
        // Not drawn, because one more draw would change the run of every seed, including those that once found a bug.
        int desks = seed < 0 ? 2 : 1;
        return layout.drawNodes(new ClusterLayout(directory), scheduler)
                .basePort(1_000)
                .operatorCredential(Messages.CREDENTIAL)
                .nodes(NodeRole.SEQUENCER, scheduler.oneIn(8) ? 5 : 3)
                .nodes(NodeRole.RELAY, scheduler.oneIn(20) ? 5 : 2)
                .set(Setting.INITIAL_RULES, scheduler.between(1, 2))
                .set(Setting.SEGMENT_MB, scheduler.between(2, 16))
                .set(Setting.RECENT_OUTPUT_MB, 8 << scheduler.between(0, 3))
                .set(Setting.OUTPUT_ARCHIVE_MB, 512)
                .set(Setting.SNAPSHOT_EVERY_MESSAGES, scheduler.between(50, 300))
                .set(Setting.INITIAL_RETENTION_S, 1)
                .set(Setting.RETAIN_MESSAGES, scheduler.oneIn(4) ? Long.MAX_VALUE : scheduler.between(0, 200))
                .set(Setting.GATEWAY_TIMEOUT_MS, 2_000)
                .set(Setting.GATEWAY_DESKS, desks)
                .set(Setting.FEEDS_THREADS, desks)
                .build();
    }

    Host newHost(int number) {
        Host host = new Host("10.0.0." + number);
        delay(host, 0);
        return host;
    }

    void delay(Host host, long extraNanos) {
        host.setLatency(() -> scheduler.upTo(latencyNanos + extraNanos));
    }

    /** Flips bits on the way to and from this port. Returns what undoes it. */
    Runnable garble(InetSocketAddress server) {
        garbled.add(server);
        return () -> garbled.remove(server);
    }

    Machine startTwinOf(Machine original) {
        Machine twin = original.newTwin();
        twins.add(twin);
        twin.start();
        return twin;
    }

    void checkSafety() {
        machines.forEach(Machine::checkSafety);
        twins.forEach(Machine::checkSafety);
        long[] reached = Stream.concat(machines.stream(), twins.stream())
                .filter(machine -> machine.is(NodeRole.MATCHING))
                .mapToLong(Machine::reachedAtMost)
                .sorted()
                .toArray();
        oracle.checkNothingWasHeardAfter(reached[reached.length - 2]);
    }

    SimulatedProcess newProcess(String name, Host host) {
        return new SimulatedProcess(scheduler, fabric, host, oversleepNanos, failure -> {
            throw new Violation(name + " stopped: " + failure, failure);
        });
    }

    List<Machine> machines(Predicate<Machine> wanted) {
        return machines.stream().filter(wanted).toList();
    }

    @Override
    public void close() {
        machines.forEach(Machine::close);
        twins.forEach(Machine::close);
        Disks.wipe(directory);
    }
}
