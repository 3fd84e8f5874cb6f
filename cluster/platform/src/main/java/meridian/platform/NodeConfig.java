package meridian.platform;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * One process of the cluster. It uses four ports, starting at {@code port}.
 *
 * @param id 1 to 1023; how the sequence names the node
 * @param host where other nodes reach it; nodes with the same host share a machine, and its replicas read its relays' directories
 * @param adminHost the address of its admin port
 * @param clientHost the address of its port for clients, if its role has clients
 */
public record NodeConfig(
        int id,
        String name,
        NodeRole role,
        String host,
        String adminHost,
        String clientHost,
        int port,
        Path directory) {
    public static final int PORTS = 4;

    /** With all its ports on one address. */
    public NodeConfig(int id, String name, NodeRole role, String host, int port, Path directory) {
        this(id, name, role, host, host, host, port, directory);
    }

    /** Those of its four ports, in order. */
    public List<InetSocketAddress> addresses() {
        return List.of(adminAddress(), peerAddress(), serviceAddress(), extraAddress());
    }

    /** Its different hosts, all of which its certificate must name. */
    public List<String> hosts() {
        return Stream.of(host, adminHost, clientHost).distinct().toList();
    }

    public InetSocketAddress adminAddress() {
        return new InetSocketAddress(adminHost, port);
    }

    /** Where other nodes fetch from it: the stream from a sequencer or relay, hashes and snapshots from a replica. */
    public InetSocketAddress peerAddress() {
        return new InetSocketAddress(host, port + 1);
    }

    /** Where its clients connect. A sequencer's clients are the nodes that submit input. */
    public InetSocketAddress serviceAddress() {
        return new InetSocketAddress(clientHost, port + 2);
    }

    /** Raft on a sequencer; the output archive on a snapshotter. */
    public InetSocketAddress extraAddress() {
        return new InetSocketAddress(host, port + 3);
    }
}
