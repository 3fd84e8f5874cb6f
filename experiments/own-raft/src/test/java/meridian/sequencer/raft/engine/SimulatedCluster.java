package meridian.sequencer.raft.engine;

import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import meridian.sequencer.rejoin.Membership;

/** Voters and one spare node, on one thread and one seed. Whoever takes input is given some. */
final class SimulatedCluster {
    private static final long STEP_MILLIS = 2;

    final RandomGenerator random;
    final SimulatedNetwork network;
    final List<SimulatedNode> nodes;
    final Checks checks = new Checks();
    private long numbers;
    private int checkpointsFetched;

    SimulatedCluster(long seed, int voters) {
        random = new SplittableRandom(seed);
        network = new SimulatedNetwork(random, voters + 1);
        Membership first =
                Membership.of(IntStream.rangeClosed(1, voters).boxed().toList());
        nodes = IntStream.rangeClosed(1, voters + 1)
                .mapToObj(id -> new SimulatedNode(this, id, first))
                .toList();
        nodes.forEach(node -> node.start(node.id == 1));
    }

    long nextNumber() {
        return ++numbers;
    }

    void onCheckpointFetched() {
        checkpointsFetched++;
    }

    int checkpointsFetched() {
        return checkpointsFetched;
    }

    /** That of the latest term. */
    Optional<SimulatedNode> leader() {
        return nodes.stream()
                .filter(node -> node.isUp() && node.raft.leads())
                .max(Comparator.comparingLong(node -> node.raft.term()));
    }

    /** Returns whether the condition came about in that time. */
    boolean runUntil(BooleanSupplier condition, long millis) {
        long endMillis = network.nowMillis() + millis;
        while (!condition.getAsBoolean()) {
            if (network.nowMillis() >= endMillis) {
                return false;
            }
            step();
        }
        return true;
    }

    private void step() {
        network.pass(STEP_MILLIS);
        for (SimulatedNode node : nodes) {
            if (node.isUp() && node.raft.takesInput() && random.nextInt(8) == 0) {
                node.step(raft -> raft.propose(
                        raft.term(), ByteBuffer.allocate(Long.BYTES).putLong(0, nextNumber())));
            }
            node.doWork();
        }
    }
}
