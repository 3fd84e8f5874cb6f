package meridian.platform;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.platform.net.HostNames;

/**
 * One process of the cluster. It uses four ports, starting at {@code port}, and one more for each served role after
 * its first.
 *
 * @param id 1 to 1023; how the sequence names the node
 * @param roles a sequencer's, a relay's, any of a replica's or any of a front end's; kept in the order of {@link NodeRole}
 * @param host where other nodes reach it; nodes with the same host share a machine, and its replicas read its relays' directories
 * @param adminHost the address of its admin port
 * @param clientHost the address of its ports for clients, if it has clients
 * @param zone what may be lost together with it, such as a data centre; empty if the cluster file names none
 * @param site the set of nodes with which it can run the whole venue; empty if the cluster has only one
 */
public record NodeConfig(
        int id,
        String name,
        Set<NodeRole> roles,
        String host,
        String adminHost,
        String clientHost,
        int port,
        Path directory,
        String zone,
        String site) {
    /** How many ports a node with one role uses. */
    public static final int PORTS = 4;

    /** How far {@link #peerAddress}, {@link #serviceAddress()} and {@link #extraAddress} are from the first port. */
    public static final int PEER_PORT = 1;

    public static final int SERVICE_PORT = 2;
    public static final int EXTRA_PORT = 3;

    /** Enough for a node with any roles. */
    public static final int MAX_PORTS = 8;

    public NodeConfig {
        roles = Collections.unmodifiableSet(EnumSet.copyOf(roles));
        NodeRole first = roles.iterator().next();
        for (NodeRole role : roles) {
            if (!role.canShareANodeWith(first)) {
                throw new IllegalArgumentException(first.label() + " and " + role.label() + " cannot share a node");
            }
        }
    }

    /** In no named zone. */
    public NodeConfig(
            int id,
            String name,
            Set<NodeRole> roles,
            String host,
            String adminHost,
            String clientHost,
            int port,
            Path directory) {
        this(id, name, roles, host, adminHost, clientHost, port, directory, "");
    }

    /** In a cluster with one site. */
    public NodeConfig(
            int id,
            String name,
            Set<NodeRole> roles,
            String host,
            String adminHost,
            String clientHost,
            int port,
            Path directory,
            String zone) {
        this(id, name, roles, host, adminHost, clientHost, port, directory, zone, "");
    }

    /** With all its ports on one address. */
    public NodeConfig(int id, String name, Set<NodeRole> roles, String host, int port, Path directory) {
        this(id, name, roles, host, host, host, port, directory);
    }

    public NodeConfig(int id, String name, NodeRole role, String host, int port, Path directory) {
        this(id, name, Set.of(role), host, port, directory);
    }

    public boolean has(NodeRole role) {
        return roles.contains(role);
    }

    public boolean sharesASiteWith(NodeConfig other) {
        return site.equals(other.site);
    }

    /** The first of its roles, under which reports list it. To find out what a node does, use {@link #has}. */
    public NodeRole role() {
        return roles.iterator().next();
    }

    /** All its roles in one word, such as {@code risk+snapshotter}. */
    public String rolesLabel() {
        return roles.stream().map(NodeRole::label).collect(Collectors.joining("+"));
    }

    /** Whether it is a replica that orders wait for. */
    public boolean executesOrders() {
        return has(NodeRole.MATCHING) || has(NodeRole.GATEWAY);
    }

    public boolean isReplica() {
        return role().isReplica();
    }

    public boolean isFrontEnd() {
        return role().isFrontEnd();
    }

    public boolean carriesOrders() {
        return roles.stream().anyMatch(NodeRole::carriesOrders);
    }

    /** Those of its roles that have a port of their own, in the order of those ports. */
    public List<NodeRole> servedRoles() {
        return roles.stream().filter(NodeRole::isServed).toList();
    }

    public int portCount() {
        return PORTS + Math.max(0, servedRoles().size() - 1);
    }

    /** Those of all its ports, in order. */
    public List<InetSocketAddress> addresses() {
        List<InetSocketAddress> addresses =
                new ArrayList<>(List.of(adminAddress(), peerAddress(), serviceAddress(), extraAddress()));
        servedRoles().stream().skip(1).map(this::serviceAddress).forEach(addresses::add);
        return List.copyOf(addresses);
    }

    /** Its different hosts, all of which its certificate must name. */
    public List<String> hosts() {
        return Stream.of(host, adminHost, clientHost).distinct().toList();
    }

    public InetSocketAddress adminAddress() {
        return address(adminHost, port);
    }

    /** Where other nodes fetch from it: the stream from a sequencer or relay, hashes and snapshots from a replica. */
    public InetSocketAddress peerAddress() {
        return address(host, port + PEER_PORT);
    }

    /** Where a sequencer takes input. On another node it is the port of the first served role. */
    public InetSocketAddress serviceAddress() {
        return address(clientHost, port + SERVICE_PORT);
    }

    /** Where one of its roles is served: to clients by a front end, and to front ends by a replica. */
    public InetSocketAddress serviceAddress(NodeRole role) {
        int index = servedRoles().indexOf(role);
        if (index < 0) {
            throw new IllegalArgumentException(name + " does not serve " + role.label());
        }
        return index == 0 ? serviceAddress() : address(clientHost, port + PORTS + index - 1);
    }

    /** Raft on a sequencer; the output archive on a snapshotter. */
    public InetSocketAddress extraAddress() {
        return address(host, port + EXTRA_PORT);
    }

    /** Duties ask for addresses, so it must not wait for a name server. */
    private static InetSocketAddress address(String host, int port) {
        return HostNames.OF_THIS_PROCESS.address(host, port);
    }
}
