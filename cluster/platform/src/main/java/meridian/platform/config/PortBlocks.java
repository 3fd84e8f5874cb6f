package meridian.platform.config;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntPredicate;
import meridian.platform.NodeConfig;

/**
 * The blocks of ports that one process has claimed, which it hands out in groups of {@link NodeConfig#MAX_PORTS}. Once
 * it has its share, or the machine has no block left, it hands out its groups again, the oldest first. It takes more
 * than its share only if all of its groups are in use.
 */
final class PortBlocks {
    static final int BLOCK_PORTS = 128;
    static final int SHARE_BLOCKS = 8;

    private final int firstPort;
    private final int blockCount;
    private final IntPredicate claim;
    private final IntPredicate isFree;
    private final Deque<Integer> fresh = new ArrayDeque<>();
    private final Deque<Integer> used = new ArrayDeque<>();
    private final Set<Integer> held = new HashSet<>();
    private int claimedBlocks;

    /**
     * @param claim takes the block with this first port for good, unless a process has it already
     * @param isFree whether nothing listens in the group with this first port
     */
    PortBlocks(int firstPort, int endPort, IntPredicate claim, IntPredicate isFree) {
        this.firstPort = firstPort;
        this.blockCount = (endPort - firstPort) / BLOCK_PORTS;
        this.claim = claim;
        this.isFree = isFree;
    }

    int next() {
        int untried = used.size();
        while (true) {
            if (fresh.isEmpty() && (claimedBlocks < SHARE_BLOCKS || untried == 0)) {
                claimBlock();
            }
            if (fresh.isEmpty() && untried-- == 0) {
                throw new IllegalStateException(
                        "no free ports between " + firstPort + " and " + (firstPort + blockCount * BLOCK_PORTS));
            }
            int port = (fresh.isEmpty() ? used : fresh).remove();
            used.add(port);
            if (!held.contains(port) && isFree.test(port)) {
                return port;
            }
        }
    }

    void hold(int port) {
        held.add(port);
    }

    void release(int port) {
        held.remove(port);
    }

    /** Starts at random, because the nodes of a process that has ended may still live in the blocks that it had. */
    private void claimBlock() {
        int start = ThreadLocalRandom.current().nextInt(blockCount);
        for (int i = 0; i < blockCount; i++) {
            int block = firstPort + (start + i) % blockCount * BLOCK_PORTS;
            if (claim.test(block)) {
                claimedBlocks++;
                for (int port = block + NodeConfig.MAX_PORTS;
                        port < block + BLOCK_PORTS;
                        port += NodeConfig.MAX_PORTS) {
                    fresh.add(port);
                }
                return;
            }
        }
    }
}
