package meridian.sequencer.raft.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import meridian.sequencer.peer.Lives;
import meridian.sequencer.raft.engine.SimulatedDisk.Entry;
import meridian.sequencer.rejoin.Membership;
import meridian.sequencer.rejoin.Position;
import meridian.sequencer.rejoin.Report;

/** One machine: its disk, and the process that drives an engine on it. */
final class SimulatedNode {
    private static final long TIMEOUT_NANOS = 200_000_000;
    private static final long SURVEY_MILLIS = 50;

    final int id;
    private final SimulatedCluster cluster;
    private final Membership firstMembers;
    private final List<SimulatedDisk> lostDisks = new ArrayList<>();

    SimulatedDisk disk = new SimulatedDisk();
    SimulatedStore store;
    SimulatedGuard guard;
    SimulatedLinks links;

    /** Null while the process is down. */
    Raft raft;

    long diskStalledUntilMillis;
    long pausedUntilMillis;

    private long life;
    private boolean markedLost;
    private boolean sealed;
    private long caughtUpIndex;
    private long checkedIndex;
    private long surveyDueMillis;

    SimulatedNode(SimulatedCluster cluster, int id, Membership firstVoters) {
        this.cluster = cluster;
        this.id = id;
        firstMembers = firstVoters.contains(id) ? firstVoters : Membership.UNKNOWN;
    }

    boolean isUp() {
        return raft != null;
    }

    /** Whether it is trusted, and its disk has caught up too. */
    boolean isSealed() {
        return sealed;
    }

    void start(boolean founding) {
        if (sealed) {
            guard.resume();
        } else {
            life++;
            guard = new SimulatedGuard(founding);
            guard.rejoin.distrust(markedLost || disk.entries.isEmpty());
        }
        open();
    }

    private void open() {
        store = new SimulatedStore(disk, firstMembers, () -> cluster.random.nextInt(10) == 0);
        guard.rejoin.onLogSeen(store.last());
        links = new SimulatedLinks(
                cluster, this, life, links == null || life > links.lives.of(id) ? Lives.UNKNOWN : links.lives);
        raft = new Raft(id, TIMEOUT_NANOS, store, links, guard, cluster.random, nowNanos());
        checkedIndex = LogStore.NO_INDEX;
        caughtUpIndex = Long.MAX_VALUE;
    }

    /** Of the unsynced writes, some of the oldest reach the disk. After a reboot the member has to survey its peers. */
    void crash(boolean reboots) {
        if (isUp()) {
            for (int kept = cluster.random.nextBoolean() ? 0 : cluster.random.nextInt(store.unsyncedWrites() + 1);
                    kept > 0;
                    kept--) {
                store.completeOne();
            }
        }
        raft = null;
        sealed &= !reboots;
    }

    /** The member is not told that the disk is an old one. */
    void replaceDisk(SimulatedDisk other) {
        crash(true);
        lostDisks.add(disk);
        disk = other;
        markedLost |= other.entries.isEmpty();
    }

    void compact(long spareEntries) {
        disk.checkpointIndex = raft.committedIndex();
        disk.firstIndex = Math.max(disk.firstIndex, disk.checkpointIndex + 1 - spareEntries);
    }

    /** The log is closed, and opened again on a peer's checkpoint. */
    void fetchCheckpoint(SimulatedDisk peer, long neededIndex) {
        if (peer.checkpointIndex < neededIndex || neededIndex <= raft.committedIndex()) {
            return;
        }
        Position last = store.last();
        boolean continues = peer.entries.get((int) peer.checkpointIndex).equals(store.entry(peer.checkpointIndex));
        while (store.unsyncedWrites() > 0) {
            store.completeOne();
        }
        guard.rejoin.remember(last);
        sealed = false;
        if (continues) {
            disk.checkpointIndex = peer.checkpointIndex;
        } else {
            disk.install(peer);
        }
        cluster.onCheckpointFetched();
        open();
    }

    void step(Consumer<Raft> call) {
        call.accept(raft);
        if (raft.leads() && raft.committedIndex() > Math.max(checkedIndex, disk.checkpointIndex)) {
            Checks.requireOnAMajority(raft.committedIndex(), store, cluster.nodes);
        }
        checkedIndex = cluster.checks.after(id, raft, store, checkedIndex);
    }

    boolean hasWritten(long index, Entry entry) {
        return disk.holds(index, entry) || lostDisks.stream().anyMatch(lost -> lost.holds(index, entry));
    }

    void doWork() {
        long nowMillis = cluster.network.nowMillis();
        if (!isUp() || nowMillis < pausedUntilMillis) {
            return;
        }
        if (nowMillis >= diskStalledUntilMillis && cluster.random.nextInt(3) == 0) {
            for (int writes = cluster.random.nextInt(store.unsyncedWrites() + 1); writes > 0; writes--) {
                step(store.completeOne());
            }
        }
        if (nowMillis >= surveyDueMillis) {
            surveyDueMillis = nowMillis + SURVEY_MILLIS;
            survey();
        }
        if (!sealed && guard.rejoin.isTrusted()) {
            caughtUpIndex = Math.min(caughtUpIndex, store.lastIndex());
            sealed = raft.syncedIndex() >= caughtUpIndex;
            markedLost &= !sealed;
        }
        step(engine -> engine.doWork(nowNanos()));
    }

    private void survey() {
        guard.consider(report(), links.reports.values());
        for (SimulatedNode peer : cluster.nodes) {
            if (peer != this) {
                links.review(peer);
                links.survey(peer.id, () -> {});
            }
        }
    }

    Report report() {
        return guard.report(id, raft, store, links.lives);
    }

    private long nowNanos() {
        return cluster.network.nowMillis() * 1_000_000;
    }

    @Override
    public String toString() {
        return isUp()
                ? report().standing() + ", committed " + raft.committedIndex() + ", "
                        + guard.rejoin.whyNotTrusted().orElse("trusted")
                : "sequencer " + id + " is down";
    }
}
