package meridian.platform.net;

import java.net.InetSocketAddress;
import java.util.List;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;

/** Which nodes may call at which of another node's ports. Front ends face strangers, so any of them may be a stranger's. */
final class PortRights {
    private PortRights() {}

    /** It goes by port numbers, because making an address may wait for a name server. */
    static boolean mayCall(NodeConfig caller, NodeConfig server, InetSocketAddress port) {
        int offset = port.getPort() - server.port();
        if (offset == NodeConfig.PEER_PORT) {
            // Snapshots from a replica, and the stream from a sequencer or relay.
            return server.isReplica() ? caller.isReplica() || caller.has(NodeRole.HISTORY) : !caller.isFrontEnd();
        }
        if (offset == NodeConfig.EXTRA_PORT) {
            // Raft, or archived output.
            return server.isReplica() ? caller.isReplica() : caller.has(NodeRole.SEQUENCER);
        }
        if (server.has(NodeRole.SEQUENCER)) {
            return true; // Every node has some input, if only a note of an operator's action.
        }
        List<NodeRole> served = server.servedRoles();
        int index = offset == NodeConfig.SERVICE_PORT ? 0 : offset - NodeConfig.PORTS + 1;
        return index >= 0
                && index < served.size()
                && served.get(index).inFront().filter(caller::has).isPresent();
    }

    /** Nodes that share a machine share its name, so only the port tells which of them should answer. */
    static boolean mayAnswer(NodeConfig server, InetSocketAddress port) {
        int offset = port.getPort() - server.port();
        return !server.isFrontEnd() && offset > 0 && offset < server.portCount();
    }
}
