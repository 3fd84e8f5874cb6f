package meridian.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.config.ClusterLayout;
import meridian.platform.config.FreePorts;
import meridian.platform.net.Network;
import meridian.platform.node.LiveNode;
import meridian.protocol.RecordKind;
import meridian.protocol.links.Feed;
import meridian.sequencer.rejoin.BootMemory;
import meridian.stream.log.SegmentReader;
import meridian.stream.log.StreamLog;
import meridian.stream.net.Source;
import meridian.stream.relay.Relay;
import org.apache.ratis.util.FileUtils;

/** Real sequencers with real sockets and disks in this JVM, and two traders. Segments are small, so logs compact. */
final class Cluster implements AutoCloseable {
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(60);

    private final Map<String, LiveNode> running = new ConcurrentSkipListMap<>();
    private final LiveNode gateway;
    private final List<Trader> traders;
    private final List<Integer> heldPorts;
    private final UnusedRelay unusedRelay;
    private ClusterConfig config;

    /** Without it, every start is like one after a reboot. */
    private Path memory;

    static Cluster of(Path directory, int sequencers) throws IOException {
        return new Cluster(directory, sequencers, sequencers);
    }

    /** For a scene that names the leader, and never silences it. A pause of the machine then does not move the lead. */
    static Cluster withSteadyLeader(Path directory, int sequencers) throws IOException {
        return new Cluster(directory, sequencers, sequencers, Map.of(Setting.ELECTION_TIMEOUT_MS, 10_000L));
    }

    /** The caller starts them. */
    static Cluster withTwoRelays(Path directory) throws IOException {
        return new Cluster(directory, 3, 3, 2, Map.of());
    }

    /** The founders start with a cluster file that lists only them. The traders' lists everybody. */
    Cluster(Path directory, int founders, int sequencers) throws IOException {
        this(directory, founders, sequencers, Map.of());
    }

    Cluster(Path directory, int founders, int sequencers, Map<Setting, Long> settings) throws IOException {
        this(directory, founders, sequencers, 1, settings);
    }

    private Cluster(Path directory, int founders, int sequencers, int relays, Map<Setting, Long> settings)
            throws IOException {
        ClusterLayout layout = new ClusterLayout(directory)
                .nodes(NodeRole.SEQUENCER, sequencers)
                .nodes(NodeRole.RELAY, relays)
                .nodes(NodeRole.GATEWAY, 2)
                .nodes(NodeRole.ORDERS, 2)
                .set(Setting.SEGMENT_MB, 1);
        settings.forEach(layout::set);

        ClusterConfig full = layout.build();
        heldPorts = full.nodes().stream().map(NodeConfig::port).toList();
        heldPorts.forEach(FreePorts::hold);
        List<NodeConfig> first = full.nodes(NodeRole.SEQUENCER).subList(0, founders);
        String name = directory.toString(); // Ratis registers its groups by name, for the whole JVM.
        unusedRelay = new UnusedRelay(full, name, running.values());
        config = new ClusterConfig(name, "", first, full.settings());
        for (NodeConfig founder : first) {
            start(founder.name(), true);
        }
        config = new ClusterConfig(name, "", full.nodes(), full.settings());
        gateway = LiveNode.embedded(full, "gateway-1");
        traders = List.of(new Trader(gateway, 1), new Trader(gateway, 2));
        awaitAllReady();
    }

    void start(String name) throws IOException {
        start(name, false);
    }

    void start(String name, boolean newCluster) throws IOException {
        LiveNode node = LiveNode.embedded(config, name);
        running.put(name, node);
        Sequencer.start(node, newCluster, memory == null ? BootMemory.none() : BootMemory.in(memory, node));
    }

    /** With its reports on its disk. */
    void startAsProcess(String name) throws IOException {
        LiveNode node = LiveNode.embedded(config, name);
        running.put(name, node);
        Sequencer.startAsProcess(node, false);
    }

    /** The caller closes it. */
    LiveNode startRelay(String name) {
        unusedRelay.close();
        LiveNode relay = LiveNode.embedded(config, name);
        Relay.start(relay);
        return relay;
    }

    void startAll(List<String> members) throws IOException {
        for (String member : members) {
            start(member);
        }
    }

    /** Until it has all that the leader has now. */
    void awaitRelay(LiveNode relay) {
        // A request is acknowledged when it is committed, and numbered later by another thread.
        String leader = leader();
        long committed = gauge(leader, "raft_committed");
        await("the leader to number it all", () -> gauge(leader, "raft_applied") >= committed);
        long sequence = gauge(leader, "sequence");
        await("the relay", () -> relay.admin().sequence() >= sequence);
    }

    /** Overrides each member that says these words, once, until one leads. */
    void overrideThoseThatSay(String words, String lostRelays) {
        Set<String> overridden = new HashSet<>();
        await("a leader", () -> {
            for (String member : names()) {
                if (whyNotReady(member).contains(words) && overridden.add(member)) {
                    try {
                        post(member, "/admin/override", Map.of("reason", "disks lost", "lost", lostRelays));
                    } catch (Exception refused) {
                        assertThat(refused).hasMessageContaining("not waiting");
                    }
                }
            }
            return !leaders().isEmpty();
        });
    }

    /** From now on a restart is of the process alone. Restarts every member, so that each has something to remember. */
    void stayOnOneBoot(Path memoryDirectory) throws IOException {
        memory = Files.createDirectories(memoryDirectory);
        List<String> members = names();
        members.forEach(this::crash);
        for (String member : members) {
            start(member);
        }
        awaitAllReady();
        awaitAllSealed();
    }

    void awaitAllSealed() {
        await("all to be sealed", () -> names().stream().allMatch(name -> gauge(name, "sealed") == 1));
    }

    void finalise(int version) {
        running.values().forEach(member -> member.onVersionFinal(version));
    }

    /** What members are started with. */
    ClusterConfig file() {
        return config;
    }

    void useFile(ClusterConfig file) {
        config = file;
    }

    void readdress(String name, ClusterConfig file) {
        running.get(name).readdress(file);
    }

    /** Leaves the member running, but no longer counts it as one of the cluster. The caller closes it. */
    LiveNode disown(String name) {
        return running.remove(name);
    }

    /** Without a handover or a last word. */
    void crash(String name) {
        running.get(name).isolate(true);
        stop(name);
    }

    void stop(String name) {
        LiveNode node = running.remove(name);
        assertThat(node.haltReason()).isNotDone();
        node.close();
    }

    void isolate(String name, boolean cutOff) {
        running.get(name).isolate(cutOff);
    }

    /** A gateway that reaches every sequencer but one. The caller closes it. */
    LiveNode gatewayCutOffFrom(String name) {
        return cutOff("gateway-2", List.of(name));
    }

    /** The caller closes it. */
    LiveNode cutOff(String name, List<String> unreachable) {
        return LiveNode.embedded(fileWithout(unreachable), name);
    }

    ClusterConfig fileWithout(List<String> unreachable) {
        List<NodeConfig> others = config.nodes().stream()
                .filter(node -> !unreachable.contains(node.name()))
                .toList();
        return new ClusterConfig(config.name(), "", others, config.settings());
    }

    /** How many sequencers vote, by what this one tells relays; 0 if it claims no vote. */
    int votersClaimedBy(String name) {
        try (Network network = gateway.newNetwork();
                Source source = new Source(
                        gateway.clock(),
                        network,
                        config.node(name).orElseThrow().peerAddress())) {
            await("its status", () -> {
                source.follow(Feed.STATUS, 1, gateway.clock().nanoTime());
                network.poll(0);
                return source.isAlive(gateway.clock().nanoTime());
            });
            int id = config.node(name).orElseThrow().id();
            return Arrays.binarySearch(source.voters(), id) >= 0 ? source.voters().length : 0;
        }
    }

    Path directory(String name) {
        return config.node(name).orElseThrow().directory();
    }

    InetSocketAddress raftAddress(String name) {
        return config.node(name).orElseThrow().extraAddress();
    }

    void wipe(String name) throws IOException {
        FileUtils.deleteFully(directory(name));
    }

    /** Stops the member for the copy and starts it again. */
    Path copyDisk(String name) throws IOException {
        stop(name);
        Path copy = directory(name).resolveSibling(name + "-copy");
        try (Stream<Path> paths = Files.walk(directory(name))) {
            for (Path path : paths.toList()) {
                Files.copy(path, copy.resolve(directory(name).relativize(path).toString()));
            }
        }
        start(name);
        awaitAllReady();
        return copy;
    }

    void restoreDisk(String name, Path copy) throws IOException {
        wipe(name);
        Files.move(copy, directory(name));
    }

    Object post(String name, String path, Map<String, String> parameters) throws Exception {
        LiveNode member = running.get(name);
        return member.admin().actionAt(path).perform(unusedRelay.namedAsLostAt(member, path, parameters));
    }

    /** No fsync of its log ends within that time. 0 ends an earlier stall. */
    void stall(String name, long millis) {
        try {
            post(name, "/fault/stall", Map.of("ms", Long.toString(millis)));
        } catch (Exception e) {
            throw new AssertionError(e);
        }
    }

    /** One request, on a thread of its own. */
    Future<Map<?, ?>> askForMembers(String leader, List<String> members) {
        return ask(leader, "/admin/members", Map.of("set", String.join(",", members)));
    }

    Future<Map<?, ?>> ask(String name, String path, Map<String, String> parameters) {
        LiveNode member = running.get(name);
        var action = member.admin().actionAt(path);
        var answer = new FutureTask<Map<?, ?>>(
                () -> (Map<?, ?>) action.perform(unusedRelay.namedAsLostAt(member, path, parameters)));
        Thread asker = new Thread(answer);
        asker.setDaemon(true);
        asker.start();
        return answer;
    }

    /** Asks whoever leads until it is done, as the operator's command does. */
    void changeMembers(List<String> members) throws Exception {
        while (Boolean.FALSE.equals(askForMembers(leader(), members).get().get("done"))) {
            pause(20);
        }
    }

    Map<String, Object> status(String name) {
        return running.get(name).admin().status();
    }

    long gauge(String name, String gauge) {
        return (Long) status(name).get(gauge);
    }

    String whyNotReady(String name) {
        return String.join("; ", running.get(name).admin().reasonsNotReady());
    }

    List<String> names() {
        return List.copyOf(running.keySet());
    }

    List<String> leaders() {
        return names().stream()
                .filter(name -> !running.get(name).isolated() && gauge(name, "leader") == 1)
                .toList();
    }

    String leader() {
        List<String> found = new ArrayList<>();
        await("one leader", () -> {
            found.clear();
            found.addAll(leaders());
            return found.size() == 1;
        });
        return found.get(0);
    }

    List<String> followers() {
        String leader = leader();
        return names().stream().filter(name -> !name.equals(leader)).toList();
    }

    List<Trader> traders() {
        return traders;
    }

    /** Each trader sends this many more, and has them all acknowledged. */
    void trade(long requests) {
        traders.forEach(trader -> trader.send(requests));
        awaitAcknowledged();
    }

    void awaitAcknowledged() {
        await("every request to be acknowledged", () -> traders.stream().allMatch(Trader::isAcknowledged));
    }

    void awaitProgress() {
        String leader = leader();
        long sequence = gauge(leader, "sequence");
        await("more trading", () -> gauge(leader, "sequence") > sequence + 2_000);
    }

    void awaitAllReady() {
        await(
                "all to be ready",
                () -> names().stream().allMatch(name -> whyNotReady(name).isEmpty()));
    }

    void awaitAllApplied() {
        long committed = gauge(leader(), "raft_committed");
        await("all to apply it", () -> names().stream().allMatch(name -> gauge(name, "raft_applied") >= committed));
    }

    void await(String what, BooleanSupplier condition) {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - startNanos > PATIENCE_NANOS) {
                throw new AssertionError("waited in vain for " + what + ": "
                        + names().stream()
                                .map(name -> name + " " + whyNotReady(name))
                                .toList());
            }
            pause(5);
        }
    }

    static void pause(long millis) {
        try {
            Thread.sleep(millis);
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    /**
     * Stops everything, and checks on every member's disk that each acknowledged request is there exactly once and in
     * order, under the same number and time everywhere. Returns the times.
     */
    List<Long> stopAndCheckStreams() {
        traders.forEach(Trader::stopSending);
        awaitAcknowledged();
        awaitAllReady();
        awaitAllApplied();
        List<String> members = names();
        long last = members.stream()
                .mapToLong(name -> gauge(name, "sequence"))
                .min()
                .orElseThrow();
        members.forEach(this::crash);
        List<History> histories =
                members.stream().map(name -> checkStream(name, last)).toList();
        assertThat(histories.stream().distinct().count())
                .as("different histories")
                .isOne();
        return histories.get(0).times();
    }

    private record History(List<Long> times, List<Integer> writers) {}

    private History checkStream(String name, long last) {
        List<Integer> writers = new ArrayList<>();
        Map<Integer, Long> newest = new HashMap<>();
        List<Long> times = new ArrayList<>();
        SegmentReader.replay(
                StreamLog.directoryIn(directory(name)),
                1,
                last,
                (sequence, timeNanos, kind, writerId, payload, offset, length) -> {
                    times.add(timeNanos);
                    writers.add(writerId);
                    boolean inOrder = kind != RecordKind.REQUEST
                            || payload.getLong(offset) == newest.merge(writerId, 1L, Long::sum);
                    if (sequence != times.size() || !inOrder) {
                        throw new AssertionError(name + " has a gap or a duplicate at " + sequence);
                    }
                });
        assertThat(times).hasSize((int) last).isSorted();
        for (Trader trader : traders) {
            assertThat(newest.getOrDefault(trader.sessionId(), 0L)).as(name).isEqualTo(trader.acknowledged());
        }
        return new History(times, writers);
    }

    @Override
    public void close() {
        unusedRelay.close();
        gateway.close();
        running.values().forEach(node -> node.isolate(true));
        running.values().forEach(LiveNode::close);
        heldPorts.forEach(FreePorts::release);
    }
}
