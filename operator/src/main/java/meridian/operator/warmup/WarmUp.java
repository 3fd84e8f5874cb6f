package meridian.operator.warmup;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import meridian.operator.cluster.Await;
import meridian.operator.local.Directories;
import meridian.platform.ClusterConfig;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.net.Network;
import meridian.platform.node.LiveNode;
import meridian.replica.Replica;
import meridian.replica.RoleFactory;
import meridian.stream.relay.ScratchRelay;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a starting replica's code compiled before any client depends on it, by running a second replica of the same role
 * against a {@link ScratchVenue}. That replica is a node of its own, with its own directory, metrics and loopback
 * address, so the two share nothing but their classes.
 */
public final class WarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

    /** With fewer, the real replica would lose more to the rehearsal than it could gain. */
    private static final int FEWEST_CORES = 4;

    /** A node that is short of processor time goes on until it has applied this many, or has run several times over. */
    private static final long ENOUGH_REQUESTS = 200_000;

    private static final int LONGEST_OVERRUN = 3;
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(20);
    private static final int OTHER_REPLICA_ID = 4;
    private static final int VENUE_ID = 5;

    /** @param received what the role's clients got */
    record Result(long requests, long received) {}

    private WarmUp() {}

    /** Returns at once. The result never fails: a node that could not warm up is slow at first, but right. */
    public static CompletableFuture<?> start(Node node, RoleFactory roles) {
        Duration duration = Duration.ofMillis(node.cluster().get(Setting.WARM_UP_MS));
        if (duration.isZero() || Runtime.getRuntime().availableProcessors() < FEWEST_CORES) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<?> over = new CompletableFuture<>();
        node.admin().readiness("warm_up", () -> over.isDone() ? Optional.empty() : Optional.of("warming up"));
        node.onStop(() -> over.complete(null));
        node.background().execute(() -> {
            try {
                LOG.info("warmed up: {}", run(node.config().role(), roles, duration, over::isDone));
            } catch (IOException | RuntimeException e) {
                LOG.warn("could not warm up", e);
            } finally {
                over.complete(null);
            }
        });
        return over;
    }

    static Result run(NodeRole role, RoleFactory roles, Duration duration, BooleanSupplier stopping)
            throws IOException {
        long startNanos = System.nanoTime();
        Path directory = Files.createTempDirectory("meridian-warm-up");
        ClusterConfig cluster = scratchCluster(role, directory);
        try (var relay = new ScratchRelay(cluster.nodes(NodeRole.RELAY).get(0).directory());
                var upstream = LiveNode.embedded(cluster, "scratch-venue");
                var replica = LiveNode.embedded(cluster, "scratch-replica")) {
            Replica.start(replica, roles);
            ScratchMarket market = new ScratchMarket();
            Network venueNetwork = upstream.newNetwork();
            ScratchVenue venue = new ScratchVenue(upstream, venueNetwork, market, relay);
            upstream.run("venue", venueNetwork, venue);
            Network clientNetwork = upstream.newNetwork();
            var clients = new ScratchClients(replica.config(), clientNetwork, upstream.clock(), market.password());
            upstream.run("clients", clientNetwork, clients);

            long requests = 0;
            for (long spent = 0;
                    spent < (requests < ENOUGH_REQUESTS ? LONGEST_OVERRUN : 1) && !stopping.getAsBoolean(); ) {
                Await.pause(CHECK_INTERVAL);
                requireRunning(upstream);
                requireRunning(replica);
                if (replica.admin().reasonsNotReady().isEmpty()) {
                    venue.startTrading();
                }
                requests = (Long) replica.admin().status().get("requests_applied");
                spent = (System.nanoTime() - startNanos) / duration.toNanos();
            }
            return new Result(requests, clients.received());
        } finally {
            Directories.delete(directory);
        }
    }

    private static void requireRunning(LiveNode node) {
        if (node.haltReason().isDone()) {
            throw new IllegalStateException(node.haltReason().join());
        }
    }

    /** A snapshotter rehearses as a matching replica, since its own part is writing to the disk. */
    private static ClusterConfig scratchCluster(NodeRole role, Path directory) throws IOException {
        String host = spareLoopbackAddress();
        int port;
        try (ServerSocket probe = new ServerSocket(0, 1, InetAddress.getByName(host))) {
            port = probe.getLocalPort();
        }
        NodeRole rehearsed = role == NodeRole.SNAPSHOTTER ? NodeRole.MATCHING : role;
        int id = role == NodeRole.MATCHING ? ScratchMarket.WITNESSES[0] : OTHER_REPLICA_ID;
        int venuePort = port - NodeConfig.PORTS;
        List<NodeConfig> nodes = List.of(
                new NodeConfig(id, "scratch-replica", rehearsed, host, port, directory.resolve("replica")),
                new NodeConfig(VENUE_ID, "scratch-venue", NodeRole.SEQUENCER, host, venuePort, directory),
                new NodeConfig(VENUE_ID + 1, "scratch-relay", NodeRole.RELAY, host, venuePort, directory));
        return new ClusterConfig(
                "scratch", "", nodes, Map.of(Setting.RECENT_OUTPUT_MB, Setting.RECENT_OUTPUT_MB.min()));
    }

    /** On Linux all of 127/8 is loopback, so the ports of a random address are nobody else's. */
    private static String spareLoopbackAddress() {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        return "127." + random.nextInt(128, 255) + "." + random.nextInt(256) + "." + random.nextInt(1, 255);
    }
}
