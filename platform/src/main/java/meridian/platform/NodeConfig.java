package meridian.platform;

import java.net.InetSocketAddress;
import java.nio.file.Path;

/**
 * One process of the cluster. It uses four ports, starting at {@code port}.
 *
 * @param id 1 to 1023; how the sequence names the node
 * @param host nodes with the same host share a machine, and its replicas read its relays' directories
 */
public record NodeConfig(int id, String name, NodeRole role, String host, int port, Path directory) {
    public static final int PORTS = 4;

    public InetSocketAddress adminAddress() {
        return new InetSocketAddress(host, port);
    }

    /** Where other nodes fetch from it: the stream from a sequencer or relay, hashes and snapshots from a replica. */
    public InetSocketAddress peerAddress() {
        return new InetSocketAddress(host, port + 1);
    }

    /** Where its clients connect. A sequencer's clients are the nodes that submit input. */
    public InetSocketAddress serviceAddress() {
        return new InetSocketAddress(host, port + 2);
    }

    /** Raft on a sequencer; the output archive on a snapshotter. */
    public InetSocketAddress extraAddress() {
        return new InetSocketAddress(host, port + 3);
    }
}
