package meridian.simulation;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import meridian.core.UnknownRulesException;
import meridian.delivery.DeliveryStatus;
import meridian.dropcopy.DropCopy;
import meridian.frontend.clearing.Clearing;
import meridian.frontend.feeds.Feeds;
import meridian.frontend.orders.OrderFrontEnd;
import meridian.frontend.queries.QueryFrontEnd;
import meridian.gateway.Gateway;
import meridian.marketdata.MarketData;
import meridian.platform.ClusterConfig;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.protocol.RecordHandler;
import meridian.replica.Replica;
import meridian.replica.RoleFactory;
import meridian.risk.Risk;
import meridian.sequencer.consensus.SimulatedConsensus;
import meridian.simulator.Host;
import meridian.simulator.SimulatedAdmin;
import meridian.simulator.SimulatedNode;
import meridian.simulator.SimulatedProcess;
import meridian.stream.StreamTail;
import meridian.stream.ingress.DiskReporter;
import meridian.stream.relay.Relay;

/** One node of the cluster through all its lives, with its disk and its place on the network. */
final class Machine implements AutoCloseable {
    private static final int TWIN_PORT_OFFSET = 1_000;

    private final Venue venue;
    private final NodeConfig config;
    private final Host host;
    private final List<SimulatedNode> lives = new ArrayList<>();
    private UnaryOperator<StreamTail> pace = UnaryOperator.identity();
    private boolean corrupted;
    private boolean reportsItsDisk;
    private long stoppedByRecord = Long.MAX_VALUE;

    Machine(Venue venue, NodeConfig config) {
        this.venue = venue;
        this.config = config;
        host = venue.newHost(config.id());
    }

    /** Another machine, with its own disk and ports, for the same node. */
    Machine newTwin() {
        Path directory = config.directory().resolveSibling(config.name() + "-twin");
        int port = config.port() + TWIN_PORT_OFFSET;
        return new Machine(
                venue, new NodeConfig(config.id(), config.name(), config.roles(), config.host(), port, directory));
    }

    NodeConfig config() {
        return config;
    }

    Host host() {
        return host;
    }

    SimulatedProcess process() {
        return node().process();
    }

    SimulatedAdmin admin() {
        return node().admin();
    }

    boolean is(NodeRole role) {
        return config.has(role);
    }

    boolean wasCorrupted() {
        return corrupted;
    }

    void corrupt(String fault, Map<String, String> parameters) {
        corrupted = true;
        admin().begin(fault, parameters);
    }

    /** From its next start. */
    void limitReplay(int recordsPerSecond) {
        pace = tail -> new PacedTail(venue.scheduler, recordsPerSecond, tail);
    }

    /** From its next start it cannot apply this record, as an older binary cannot apply a switch. */
    void lackRulesAt(long record) {
        pace = tail -> new ForwardingTail(tail) {
            @Override
            public int poll(RecordHandler handler, int limit) {
                return super.poll(
                        (sequence, timeNanos, kind, writerId, payload, offset, length) -> {
                            if (sequence == record) {
                                throw new UnknownRulesException(3, 2);
                            }
                            handler.onRecord(sequence, timeNanos, kind, writerId, payload, offset, length);
                        },
                        limit);
            }
        };
    }

    /** From its next start, as a real sequencer or relay always does. */
    void reportItsDisk() {
        reportsItsDisk = true;
    }

    void wipe() {
        Disks.wipe(config.directory());
        if (is(NodeRole.SEQUENCER)) {
            venue.log.wipe(config.id());
        }
    }

    void start() {
        start(venue.cluster);
    }

    /** With settings of its own. */
    void start(ClusterConfig cluster) {
        int incarnation = venue.scheduler.between(1, Integer.MAX_VALUE - 1);
        SimulatedNode node =
                new SimulatedNode(cluster, config, venue.newProcess(config.name(), host), venue.trace, incarnation);
        node.setFinalVersion(venue.finalVersion);
        lives.add(node);
        stoppedByRecord = Long.MAX_VALUE;
        try {
            Files.createDirectories(config.directory());
            if (reportsItsDisk) {
                DiskReporter.start(node);
            }
            switch (config.role()) {
                case SEQUENCER -> SimulatedConsensus.start(node, venue.log);
                case RELAY -> Relay.start(node);
                case ORDERS, FEEDS, QUERIES, CLEARING -> startFrontEnd(node);
                default -> startReplica(node);
            }
        } catch (IOException | RuntimeException e) {
            throw new Violation(config.name() + " cannot start: " + e, e);
        }
    }

    private void startFrontEnd(Node node) {
        DeliveryStatus delivery = new DeliveryStatus(node.admin());
        if (is(NodeRole.ORDERS)) {
            OrderFrontEnd.start(node, delivery);
        }
        if (is(NodeRole.FEEDS)) {
            Feeds.start(node, delivery);
        }
        if (is(NodeRole.QUERIES)) {
            QueryFrontEnd.start(node, delivery);
        }
        if (is(NodeRole.CLEARING)) {
            Clearing.start(node, delivery);
        }
    }

    private void startReplica(Node node) {
        Map<NodeRole, RoleFactory> roles = new EnumMap<>(Map.of(
                NodeRole.GATEWAY,
                new Gateway(),
                NodeRole.RISK,
                new Risk(),
                NodeRole.MARKETDATA,
                new MarketData(),
                NodeRole.DROPCOPY,
                new DropCopy()));
        roles.keySet().retainAll(config.roles());
        Replica.start(
                node, roles, CompletableFuture.completedFuture(null), tail -> new MisreadTail(node, pace.apply(tail)));
    }

    /** Rare paths that announce themselves with no event, so that the test can tell that its seeds reach them. */
    void noteCoverage() {
        if ((is(NodeRole.SEQUENCER) || is(NodeRole.RELAY)) && admin().number("stream_oldest") > 1) {
            venue.trace.saw("history_expired");
        } else if (is(NodeRole.SNAPSHOTTER) && admin().number("archive_reads") > 0) {
            venue.trace.saw("archive_read");
        }
    }

    /** No life of it has seen a later record. */
    long reachedAtMost() {
        if (!process().isAlive()) {
            stoppedByRecord = Math.min(stoppedByRecord, venue.oracle.sequence());
        }
        return stoppedByRecord;
    }

    /** Holds at every moment. */
    void checkSafety() {
        if (config.isFrontEnd()) {
            Violation.unless(
                    admin().number("copies_differed") == 0, () -> config.name() + " had two copies that differed");
        }
        if (!config.isReplica()) {
            return;
        }
        Violation.unless(
                corrupted || admin().number("times_fenced") == 0, () -> config.name() + " was sound, and is fenced");
        long certified = admin().number("certified");
        if (certified > 0) {
            venue.oracle.checkChain(config.name(), certified, (String) admin().value("chain"));
        }
    }

    Optional<String> whyNotAt(long sequence) {
        if (config.isFrontEnd()) {
            return admin().whyNotReady()
                    .or(() ->
                            Optional.of("lacks a second replica").filter(why -> admin().number("replicas_serving") < 2))
                    .map(reason -> config.name() + ": " + reason);
        }
        long reached = admin().number(config.isReplica() ? "certified" : "sequence");
        Optional<String> why = admin().whyNotReady();
        if (reached < sequence) {
            why = Optional.of(
                    "at " + reached + " of " + sequence + why.map(", "::concat).orElse(""));
        } else if (is(NodeRole.SEQUENCER) && !venue.oracle.isDigestAt(reached, admin().value("digest"))) {
            why = Optional.of("has a wrong stream at " + reached);
        }
        return why.map(reason -> config.name() + ": " + reason);
    }

    /** For when no client awaits anything. What is still counted then has leaked. */
    Optional<String> whyNotIdle() {
        return Stream.of("requests_in_flight", "sessions_held")
                .filter(gauge -> is(NodeRole.ORDERS) && admin().number(gauge) != 0)
                .map(gauge -> config.name() + " still has " + admin().number(gauge) + " " + gauge)
                .findFirst();
    }

    /** How often this life has given up on its replicas, or on clients for want of them. */
    long interruptions() {
        return (config.isFrontEnd() ? admin().number("output_gaps") : 0)
                + (is(NodeRole.ORDERS) ? admin().number("closed_cut_off") : 0);
    }

    private SimulatedNode node() {
        return lives.get(lives.size() - 1);
    }

    @Override
    public void close() {
        lives.forEach(SimulatedNode::close);
    }
}
