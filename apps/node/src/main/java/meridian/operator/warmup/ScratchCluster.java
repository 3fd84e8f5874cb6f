package meridian.operator.warmup;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import meridian.operator.Roles;
import meridian.operator.local.Directories;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.net.Network;
import meridian.platform.node.LiveNode;
import meridian.protocol.Credential;
import meridian.replica.Replica;
import meridian.replica.RoleFactory;

/**
 * One real replica and a {@link ScratchVenue}, inside this process. They are nodes of their own, with their own directory,
 * metrics and loopback address, so they share nothing with the rest of it but their classes.
 */
public final class ScratchCluster implements AutoCloseable {
    private static final int OTHER_REPLICA_ID = 4;
    private static final int VENUE_ID = 5;

    private final Path directory = Files.createTempDirectory("meridian-warm-up");
    private final ScratchMarket market = new ScratchMarket();
    private final List<LiveNode> nodes = new ArrayList<>();
    private final LiveNode upstream;
    private final LiveNode replica;
    private final LiveNode facingClients;
    private final ScratchVenue venue;

    /** The venue has nothing but its first operator. */
    public ScratchCluster(Set<NodeRole> roles, Map<NodeRole, RoleFactory> factories) throws IOException {
        this(roles, factories, false);
    }

    public ScratchCluster(Set<NodeRole> roles, Map<NodeRole, RoleFactory> factories, boolean withKeys)
            throws IOException {
        try {
            ClusterConfig plain = layOut(roles, directory, Credential.of(market.password()));
            ClusterConfig cluster = withKeys ? ScratchKeys.addTo(plain, directory) : plain;
            upstream = embed(cluster, "scratch-venue");
            replica = embed(cluster, "scratch-replica");
            Replica.start(replica, factories);
            facingClients = cluster.frontEnds().isEmpty() ? replica : embed(cluster, "scratch-front-end");
            if (facingClients != replica) {
                Roles.startFrontEnd(facingClients);
            }
            Network network = upstream.newNetwork();
            venue = new ScratchVenue(upstream, network, market);
            upstream.run("venue", network, venue);
        } catch (IOException | RuntimeException e) {
            close();
            throw e;
        }
    }

    private LiveNode embed(ClusterConfig cluster, String name) {
        LiveNode node = LiveNode.scratch(cluster, name);
        nodes.add(0, node);
        return node;
    }

    public InetSocketAddress serviceAddress() {
        return facingClients.config().serviceAddress();
    }

    public String operatorPassword() {
        return market.password();
    }

    public ClusterConfig config() {
        return replica.cluster();
    }

    boolean isReady() {
        for (LiveNode node : nodes) {
            if (node.haltReason().isDone()) {
                throw new IllegalStateException(node.haltReason().join());
            }
        }
        return replica.admin().reasonsNotReady().isEmpty()
                && facingClients.admin().reasonsNotReady().isEmpty();
    }

    /** Opens the {@link ScratchMarket}, and sets its traders going. */
    void startTrading() {
        venue.startTrading();
    }

    ScratchClients startClients() {
        Network network = upstream.newNetwork();
        ScratchClients clients =
                new ScratchClients(facingClients.config(), network, upstream.clock(), market.password());
        upstream.run("clients", network, clients);
        return clients;
    }

    long requestsApplied() {
        return (Long) replica.admin().status().get("requests_applied");
    }

    @Override
    public void close() {
        nodes.forEach(LiveNode::close);
        Directories.delete(directory);
    }

    /** The snapshotter's part is writing to the disk, and is not rehearsed. */
    private static ClusterConfig layOut(Set<NodeRole> roles, Path directory, byte[] credential) throws IOException {
        SpareAddress spare = SpareAddress.find();
        String host = spare.host();
        int port = spare.port();
        Set<NodeRole> rehearsed = EnumSet.copyOf(roles);
        if (rehearsed.remove(NodeRole.SNAPSHOTTER) && rehearsed.isEmpty()) {
            rehearsed.add(NodeRole.MATCHING);
        }
        int id = roles.contains(NodeRole.MATCHING) ? ScratchMarket.WITNESSES[0] : OTHER_REPLICA_ID;
        int venuePort = port - NodeConfig.PORTS;
        List<NodeConfig> nodes = new ArrayList<>(List.of(
                new NodeConfig(id, "scratch-replica", rehearsed, host, port, directory.resolve("replica")),
                new NodeConfig(VENUE_ID, "scratch-venue", NodeRole.SEQUENCER, host, venuePort, directory),
                new NodeConfig(VENUE_ID + 1, "scratch-relay", NodeRole.RELAY, host, venuePort, directory)));
        Set<NodeRole> inFront =
                roles.stream().flatMap(role -> role.inFront().stream()).collect(Collectors.toSet());
        if (!inFront.isEmpty()) {
            int frontPort = venuePort - NodeConfig.PORTS - inFront.size();
            nodes.add(new NodeConfig(VENUE_ID + 2, "scratch-front-end", inFront, host, frontPort, directory));
        }
        return new ClusterConfig(
                "scratch",
                HexFormat.of().formatHex(credential),
                nodes,
                Map.of(
                        Setting.RECENT_OUTPUT_MB,
                        Setting.RECENT_OUTPUT_MB.min(),
                        Setting.GATEWAY_DESKS,
                        1L,
                        Setting.FIX_THREADS,
                        1L,
                        Setting.FEEDS_THREADS,
                        1L));
    }
}
