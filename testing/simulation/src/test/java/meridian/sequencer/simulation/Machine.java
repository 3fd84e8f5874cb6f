package meridian.sequencer.simulation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import meridian.platform.NodeConfig;
import meridian.sequencer.rejoin.SimulatedBootPage;
import meridian.simulator.Host;
import meridian.simulator.Scheduler;
import meridian.simulator.SimulatedNode;
import meridian.simulator.SimulatedProcess;

/** Whatever stands at one sequencer's address: a host, its disk, and perhaps a process. */
final class Machine {
    private static final long OVERSLEEP_NANOS = 200_000;

    final Group group;
    final int id;
    final NodeConfig config;
    Host host;
    Disk disk = new Disk();

    /** Null while no process runs. */
    Member member;

    /** From the loss of a disk until the member has caught up. Only a minority may be in that state. */
    boolean hasForgotten = true;

    boolean isDiskStalled;

    private final Scheduler chance;
    private final List<Disk> lostDisks = new ArrayList<>();
    private SimulatedBootPage page = new SimulatedBootPage();
    private long slowSyncNanos;

    Machine(Group group, NodeConfig config) {
        this.group = group;
        this.config = config;
        id = config.id();
        chance = group.chance;
        host = new Host(config.host());
    }

    void start() {
        start(false);
    }

    void start(boolean founds) {
        if (member == null) {
            group.note(id, "starts", "");
            SimulatedProcess process = new SimulatedProcess(chance, group.fabric, host, OVERSLEEP_NANOS, this::onHalt);
            process.slowDisk(slowSyncNanos, slowSyncNanos);
            SimulatedNode node =
                    new SimulatedNode(group.clusterFile(), config, process, group.trace, chance.between(1, 1000));
            try {
                member = new Member(this, node, page, founds);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** A write that is torn fails, which is no fault of the member's. */
    private void onHalt(Throwable cause) {
        if (!cause.toString().contains(SimulatedStorage.TORN)) {
            group.safety.fail(cause);
        }
    }

    /** The kernel closes its sockets, and keeps its page of shared memory. */
    void kill() {
        if (member != null) {
            group.note(id, "killed", "");
            end().kill();
        }
    }

    /** Its peers hear nothing until the result is run, as when the rebooted kernel answers one of their packets. */
    Runnable cutPower() {
        page = new SimulatedBootPage();
        if (member == null) {
            return () -> {};
        }
        group.note(id, "loses power", "");
        SimulatedProcess process = end();
        process.pause();
        return process::kill;
    }

    /** A machine with an empty disk takes over the address, while the old one runs on with the links that it has. Returns its process. */
    Member replace() {
        group.note(id, "replaced", "");
        Member old = member;
        old.network.giveUpAddress();
        member = null;
        host = new Host(config.host());
        page = new SimulatedBootPage();
        group.connect(this);
        swapDisk(new Disk());
        return old;
    }

    private SimulatedProcess end() {
        Member ended = member;
        member = null;
        ended.storage.tear();
        ended.network.giveUpAddress();
        return ended.process;
    }

    /** While no process runs. */
    void swapDisk(Disk other) {
        lostDisks.add(disk);
        disk = other;
        disk.markedLost |= other.entries.isEmpty();
        hasForgotten = true;
    }

    /** An acknowledgement outlives the disk that gave it. */
    boolean hasWritten(long index, Logged entry) {
        return disk.holds(index, entry) || lostDisks.stream().anyMatch(lost -> lost.holds(index, entry));
    }

    /** Every write and every read takes that much longer. */
    void slowDisk(long nanos) {
        slowSyncNanos = nanos;
        if (member != null) {
            member.process.slowDisk(nanos, nanos);
        }
    }

    long syncNanos() {
        return slowSyncNanos + chance.nanosBetweenMicros(100, group.longestSyncMicros);
    }

    @Override
    public String toString() {
        return member == null ? "sequencer " + id + " is down" : member.toString();
    }
}
