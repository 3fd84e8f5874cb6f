package meridian.stream;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongSupplier;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.net.Network;
import meridian.stream.block.Block;
import meridian.stream.net.Feeder;

/**
 * A replica's way to the stream while its own machine's relays are still fetching history that it does not need: over
 * the network, from the relays of other machines. See {@code journal/019}.
 */
final class Detour implements AutoCloseable {
    private final Node node;
    private final Network network;
    private final LongSupplier timelineId;
    private final List<InetSocketAddress> relays;

    /** Null unless the detour is in use. */
    private Feeder feeder;

    /** @param timelineId the newest that this machine knows. A relay in any other is not read */
    Detour(Node node, Network network, LongSupplier timelineId) {
        this.timelineId = timelineId;
        this.node = node;
        this.network = network;
        relays = new ArrayList<>(node.site().nodes(NodeRole.RELAY).stream()
                .filter(relay -> !relay.host().equals(node.config().host()))
                .map(NodeConfig::peerAddress)
                .toList());
        Collections.rotate(relays, node.config().id()); // So that a machine's replicas do not all ask the same one.
    }

    /** Does nothing if no other machine has a relay. */
    void open(long sequence) {
        if (feeder == null && !relays.isEmpty()) {
            feeder = new Feeder(
                    node.clock(),
                    network,
                    relays,
                    relay -> relay.isConfirmed() && relay.timelines().currentId() == timelineId.getAsLong());
            node.admin().event("stream_detour", sequence, "this machine's relays are far behind; reading another's");
        }
    }

    boolean isOpen() {
        return feeder != null;
    }

    /** Copies the block, because the network moves its own copy while the replica is part of the way through. */
    boolean read(long sequence, Block into) {
        if (feeder == null) {
            return false;
        }
        long nowNanos = node.clock().nanoTime();
        feeder.follow(sequence, true, nowNanos);
        Block block = feeder.blockAt(sequence, nowNanos);
        if (block != null) {
            block.buffer().getBytes(block.offset(), into.reserve(block.length()), 0, block.length());
        }
        return block != null;
    }

    /** The block just read was of another history. */
    void distrust() {
        feeder.distrust(node.clock().nanoTime());
    }

    /** The newest number that the other machines' confirmed relays are known to have, or 0. */
    long head() {
        return feeder == null ? 0 : feeder.head(node.clock().nanoTime());
    }

    /** Until it is opened again. */
    @Override
    public void close() {
        if (feeder != null) {
            feeder.close();
            feeder = null;
        }
    }
}
