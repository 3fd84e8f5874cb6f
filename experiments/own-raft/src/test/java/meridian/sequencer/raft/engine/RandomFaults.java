package meridian.sequencer.raft.engine;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** One seed: a cluster is founded, suffers faults, and must then commit again at every voter. */
final class RandomFaults {
    private static final int[] SIZES = {3, 3, 5, 7};
    private static final long FAULTS_MILLIS = 30_000;
    private static final long RECOVERY_MILLIS = 10_000;

    /** @param recoveryMillis from the end of the faults to the commit of a new entry */
    record Outcome(long recoveryMillis, long commits, long terms, long changes, long checkpoints, long lostDisks) {}

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final int voters;
    private final Map<SimulatedNode, SimulatedDisk> oldCopies = new HashMap<>();
    private final List<Runnable> faults;

    /** The one node whose disk has forgotten, until it has caught up. */
    private SimulatedNode forgetful;

    private int lostDisks;

    RandomFaults(long seed) {
        voters = SIZES[(int) (seed % SIZES.length)];
        cluster = new SimulatedCluster(seed, voters);
        random = cluster.random;
        faults = List.of(
                () -> victim().crash(random.nextInt(3) == 0),
                this::cutPower,
                this::startAll,
                this::startAll,
                this::startAll,
                this::loseDisk,
                this::copyDisk,
                this::isolate,
                this::split,
                () -> cluster.network.cut(any().id, any().id),
                cluster.network::heal,
                cluster.network::heal,
                cluster.network::heal,
                () -> cluster.network.setBadness(random.nextBoolean() ? 0 : random.nextDouble(0.2)),
                () -> ifUp(victim(), node -> node.links.hangUp(any().id)),
                () -> victim().diskStalledUntilMillis = soon(),
                () -> any().diskStalledUntilMillis = soon(),
                () -> victim().pausedUntilMillis = soon(),
                () -> ifUp(victim(), node -> node.compact(random.nextInt(40))),
                () -> ifUp(any(), node -> node.step(raft -> raft.stand(raft.term()))),
                () -> cluster.leader().ifPresent(leader -> leader.step(raft -> raft.handOver(any().id))),
                this::changeMembers,
                this::changeMembers);
    }

    Outcome run() {
        requireWithin(RECOVERY_MILLIS, 0, "the founders");
        while (cluster.network.nowMillis() < FAULTS_MILLIS) {
            faults.get(random.nextInt(faults.size())).run();
            // A fault often comes just after an election or a commit, where it does most harm.
            int terms = cluster.checks.terms();
            boolean waitsForElection = random.nextBoolean();
            cluster.runUntil(
                    () -> waitsForElection && cluster.checks.terms() > terms,
                    random.nextLong(1L << random.nextInt(2, 11)));
        }
        endFaults();
        long endedMillis = cluster.network.nowMillis();
        long known = cluster.checks.committedIndex();
        cluster.runUntil(() -> cluster.checks.committedIndex() > known, RECOVERY_MILLIS);
        long recoveryMillis = cluster.network.nowMillis() - endedMillis;
        requireWithin(RECOVERY_MILLIS - recoveryMillis, known + 100, "after the faults, the voters");
        Checks checks = cluster.checks;
        return new Outcome(
                recoveryMillis,
                checks.committedIndex(),
                checks.terms(),
                checks.jointEntries(),
                cluster.checkpointsFetched(),
                lostDisks);
    }

    private void requireWithin(long millis, long index, String who) {
        if (!cluster.runUntil(() -> everyVoterHasCommitted(index), millis)) {
            StringBuilder standing = new StringBuilder(who + " make no progress");
            cluster.nodes.forEach(node -> standing.append("\n  ").append(node));
            throw new AssertionError(standing);
        }
    }

    private boolean everyVoterHasCommitted(long index) {
        return cluster.leader()
                .filter(leader -> leader.raft.takesInput())
                .filter(leader -> leader.store.members().voters().stream()
                        .map(id -> cluster.nodes.get(id - 1))
                        .allMatch(node -> node.isSealed() && node.raft.committedIndex() >= index))
                .isPresent();
    }

    private void endFaults() {
        startAll();
        cluster.network.heal();
        cluster.network.setBadness(0);
        for (SimulatedNode node : cluster.nodes) {
            node.diskStalledUntilMillis = 0;
            node.pausedUntilMillis = 0;
        }
    }

    private void startAll() {
        cluster.nodes.stream().filter(node -> !node.isUp()).forEach(node -> node.start(false));
    }

    private void cutPower() {
        if (random.nextInt(3) == 0) {
            boolean reboots = random.nextBoolean();
            cluster.nodes.forEach(node -> node.crash(reboots));
            startAll();
        }
    }

    private void copyDisk() {
        SimulatedNode node = any();
        oldCopies.put(node, node.disk.copy());
    }

    /** Only a minority may lose data at once, so it is one at a time, and not beside a member that has yet to catch up. */
    private void loseDisk() {
        boolean allSealed = cluster.leader()
                .filter(leader -> leader.raft.membersAreSettled())
                .filter(leader -> leader.store.members().voters().stream()
                        .allMatch(id -> cluster.nodes.get(id - 1).isSealed()))
                .isPresent();
        if (allSealed && nobodyIsForgetful()) {
            forgetful = victim();
            forgetful.replaceDisk(
                    random.nextBoolean() && oldCopies.containsKey(forgetful)
                            ? oldCopies.remove(forgetful)
                            : new SimulatedDisk());
            forgetful.start(false);
            lostDisks++;
        }
    }

    private boolean nobodyIsForgetful() {
        if (forgetful != null && forgetful.isSealed()) {
            forgetful = null;
        }
        return forgetful == null;
    }

    private void isolate() {
        SimulatedNode victim = victim();
        for (SimulatedNode other : cluster.nodes) {
            cluster.network.cut(victim.id, other.id);
            cluster.network.cut(other.id, victim.id);
        }
    }

    /** With seven voters, one of three places is cut off. Otherwise the two sides are random. */
    private void split() {
        cluster.network.heal();
        int side = voters == 7 ? List.of(0b1110, 0b1110000, 0b10000000).get(random.nextInt(3)) : random.nextInt();
        for (SimulatedNode one : cluster.nodes) {
            for (SimulatedNode other : cluster.nodes) {
                if ((side >> one.id & 1) != (side >> other.id & 1)) {
                    cluster.network.cut(one.id, other.id);
                }
            }
        }
    }

    /** As an operator's command does, it keeps three voters or more, and waits for a lost disk to be made good. */
    private void changeMembers() {
        cluster.leader().ifPresent(leader -> {
            List<Integer> present = leader.store.members().voters();
            List<SimulatedNode> absent = cluster.nodes.stream()
                    .filter(node -> !present.contains(node.id))
                    .toList();
            if (!nobodyIsForgetful() && present.contains(forgetful.id)) {
                return;
            }
            if (present.size() > 3 && (absent.isEmpty() || random.nextBoolean())) {
                leader.step(raft -> raft.removeMember(present.get(random.nextInt(present.size()))));
            } else {
                leader.step(raft -> raft.addMember(absent.get(random.nextInt(absent.size())).id));
            }
        });
    }

    private static void ifUp(SimulatedNode node, Consumer<SimulatedNode> action) {
        if (node.isUp()) {
            action.accept(node);
        }
    }

    private long soon() {
        return cluster.network.nowMillis() + random.nextLong(1L << random.nextInt(4, 12));
    }

    private SimulatedNode any() {
        return cluster.nodes.get(random.nextInt(cluster.nodes.size()));
    }

    private SimulatedNode victim() {
        return random.nextBoolean() ? cluster.leader().orElseGet(this::any) : any();
    }
}
