package meridian.platform.node;

import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.function.UnaryOperator;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;

/**
 * From the address that a node had when this process started to the one it has now. Components keep the addresses that they
 * were first given, and every new connection is looked up here.
 */
final class Forwarding implements UnaryOperator<InetSocketAddress> {
    private final ClusterConfig original;
    private volatile Map<InetSocketAddress, InetSocketAddress> current = Map.of();

    Forwarding(ClusterConfig original) {
        this.original = original;
    }

    /** Host names are looked up again, so this may block. Nothing changes unless all of it can. */
    void follow(ClusterConfig newer) {
        Map<InetSocketAddress, InetSocketAddress> addresses = new HashMap<>();
        for (NodeConfig was : original.nodes()) {
            NodeConfig now = newer.node(was.id()).orElse(was);
            if (!now.name().equals(was.name()) || now.role() != was.role()) {
                throw new IllegalArgumentException(
                        "node " + was.id() + " was " + was.name() + "; its 'name' and 'role' cannot change");
            }
            if (now.adminAddress().isUnresolved()) {
                throw new IllegalArgumentException("the 'host' of " + now.name() + " does not resolve");
            }
            for (int offset = 0; offset < NodeConfig.PORTS; offset++) {
                addresses.put(
                        InetSocketAddress.createUnresolved(was.host(), was.port() + offset),
                        new InetSocketAddress(now.host(), now.port() + offset));
            }
        }
        current = addresses;
    }

    @Override
    public InetSocketAddress apply(InetSocketAddress address) {
        return current.getOrDefault(
                InetSocketAddress.createUnresolved(address.getHostString(), address.getPort()), address);
    }
}
