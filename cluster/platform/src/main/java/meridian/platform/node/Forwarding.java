package meridian.platform.node;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.net.HostNames;

/**
 * From the address that a node had when this process started to the one it has now. Components keep the addresses that they
 * were first given, and every new connection is looked up here.
 */
final class Forwarding implements UnaryOperator<InetSocketAddress> {
    private final ClusterConfig original;
    private volatile Map<InetSocketAddress, InetSocketAddress> current = Map.of();
    private volatile Set<InetAddress> machines;

    Forwarding(ClusterConfig original) {
        this.original = original;
        // So that no duty is the first to ask about a name.
        hostsOf(original).forEach(host -> HostNames.OF_THIS_PROCESS.address(host, 0));
        machines = machinesOf(original);
    }

    /** Whether a connection from this address may be another node's. It proves nothing, and only decides where it waits. */
    boolean isInCluster(InetAddress address) {
        return machines.contains(address);
    }

    private static Stream<String> hostsOf(ClusterConfig cluster) {
        return cluster.nodes().stream().flatMap(node -> node.hosts().stream()).distinct();
    }

    private static Set<InetAddress> machinesOf(ClusterConfig cluster) {
        return cluster.nodes().stream()
                .flatMap(node -> Stream.of(node.host(), node.adminHost()))
                .distinct()
                .map(host -> HostNames.OF_THIS_PROCESS.address(host, 0).getAddress())
                .filter(Objects::nonNull)
                .collect(Collectors.toSet());
    }

    /** Host names are looked up again, so this may block. Nothing changes unless all of it can. */
    void follow(ClusterConfig newer) {
        List<String> unknown = hostsOf(newer)
                .filter(host -> !HostNames.OF_THIS_PROCESS.lookUp(host))
                .toList();
        Map<InetSocketAddress, InetSocketAddress> addresses = new HashMap<>();
        for (NodeConfig was : original.nodes()) {
            NodeConfig now = newer.node(was.id()).orElse(was);
            if (!now.name().equals(was.name()) || !now.roles().equals(was.roles())) {
                throw new IllegalArgumentException(
                        "node " + was.id() + " was " + was.name() + "; its 'name' and 'roles' cannot change");
            }
            if (unknown.contains(now.host())) {
                throw new IllegalArgumentException("the 'host' of " + now.name() + " does not resolve");
            }
            List<InetSocketAddress> before = was.addresses();
            List<InetSocketAddress> after = now.addresses();
            for (int offset = 0; offset < before.size(); offset++) {
                addresses.put(asWritten(before.get(offset)), after.get(offset));
            }
        }
        current = addresses;
        machines = machinesOf(newer);
    }

    @Override
    public InetSocketAddress apply(InetSocketAddress address) {
        return current.getOrDefault(asWritten(address), address);
    }

    private static InetSocketAddress asWritten(InetSocketAddress address) {
        return InetSocketAddress.createUnresolved(address.getHostString(), address.getPort());
    }
}
