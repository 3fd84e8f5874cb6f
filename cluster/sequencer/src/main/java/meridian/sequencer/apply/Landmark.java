package meridian.sequencer.apply;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.net.Network;
import meridian.stream.block.Block;
import meridian.stream.net.Feed;
import meridian.stream.net.Source;

/** A block that somebody holds as committed, and that a history must therefore have too if it is to be put back. */
record Landmark(String holder, long firstSequence, long digest) {
    /** For a relay that neither answers nor refuses the connection. */
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final long POLL_NANOS = 1_000_000;

    static Landmark of(String holder, Block block) {
        return new Landmark(holder, block.firstSequence(), block.digest());
    }

    /** Of each other relay that answers, the block that holds the number, or else its last. Blocks. */
    static List<Landmark> ofRelaysBeside(NodeConfig chosen, long sequence, Node node) {
        List<Landmark> found = new ArrayList<>();
        try (Network network = node.newNetwork()) {
            List<Asked> awaited = new ArrayList<>();
            for (NodeConfig relay : node.cluster().nodes(NodeRole.RELAY)) {
                if (relay.id() != chosen.id()) {
                    awaited.add(new Asked(relay.name(), new Source(node.clock(), network, relay.peerAddress())));
                }
            }
            long endNanos = node.clock().nanoTime() + PATIENCE_NANOS;
            while (!awaited.isEmpty() && node.clock().nanoTime() - endNanos < 0) {
                network.poll(POLL_NANOS);
                awaited.removeIf(relay -> relay.isDone(sequence, node.clock().nanoTime(), found));
            }
        }
        return found;
    }

    boolean contradicts(Block block) {
        return block.contains(firstSequence) && block.digest() != digest;
    }

    private record Asked(String name, Source source) {
        boolean isDone(long sequence, long nowNanos, List<Landmark> found) {
            long wanted = Math.max(1, Math.min(sequence, source.lastSequence()));
            source.follow(source.has(wanted) ? Feed.HEADERS : Feed.STATUS, wanted, nowNanos);
            Block block = source.advanceTo(wanted);
            if (block != null) {
                found.add(of(name, block));
            }
            return block != null || source.wasTurnedAway() || (source.isAlive(nowNanos) && !source.has(wanted));
        }
    }
}
