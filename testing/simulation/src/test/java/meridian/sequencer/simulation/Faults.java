package meridian.sequencer.simulation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import meridian.simulator.Scheduler;

/** What can be done to machines and links. Each fault lasts until what it returns is run, or until {@link #endAll}. */
final class Faults {
    static final long MILLISECOND = 1_000_000;

    private final Group group;
    private final Operator operator;
    private final Scheduler chance;
    private final List<Ending> endings = new ArrayList<>();
    private final Map<Integer, List<Disk>> backups = new HashMap<>();

    /** Runs at most once. */
    private static final class Ending implements Runnable {
        private Runnable undo;

        Ending(Runnable undo) {
            this.undo = undo;
        }

        @Override
        public void run() {
            Runnable once = undo;
            undo = () -> {};
            once.run();
        }
    }

    Faults(Group group, Operator operator) {
        this.group = group;
        this.operator = operator;
        chance = group.chance;
    }

    private Runnable until(Runnable undo) {
        Ending ending = new Ending(undo);
        endings.add(ending);
        return ending;
    }

    /** Machines that are down stay down. */
    void endAll() {
        group.trace.note("faults", "end", "");
        endings.forEach(Ending::run);
        endings.clear();
    }

    /** Its peers find out only later that its sockets are gone. */
    Runnable cutPower(Machine machine) {
        return until(machine.cutPower());
    }

    Runnable pause(Machine machine) {
        group.note(machine.id, "paused", "");
        return until(machine.member == null ? () -> {} : machine.member.process.pause());
    }

    /** The host withholds two thirds of the processor time, up to that much at once. */
    Runnable starve(Machine machine, long longestNanos) {
        group.note(machine.id, "starved", "for up to " + longestNanos / MILLISECOND + " ms at a time");
        boolean[] lasts = {true};
        withhold(machine, longestNanos, lasts);
        return until(() -> lasts[0] = false);
    }

    private void withhold(Machine machine, long longestNanos, boolean[] lasts) {
        long nanos = MILLISECOND + chance.upTo(longestNanos);
        if (lasts[0]) {
            chance.after(nanos, machine.member == null ? () -> {} : machine.member.process.pause());
            chance.after(nanos * 3 / 2, () -> withhold(machine, longestNanos, lasts));
        }
    }

    Runnable cutWay(Machine from, Machine to) {
        group.note(from.id, "cut", "on its way to " + to.id);
        Runnable undo = from.host.cutWayTo(to.host);
        return until(() -> {
            group.note(from.id, "reaches", to.id + " again");
            undo.run();
            wakeAll();
        });
    }

    Runnable cut(Machine one, Machine other) {
        return both(cutWay(one, other), cutWay(other, one));
    }

    Runnable cut(Machine one, List<Machine> others) {
        return others.stream()
                .filter(other -> other != one)
                .map(other -> cut(one, other))
                .reduce(() -> {}, Faults::both);
    }

    static Runnable both(Runnable first, Runnable second) {
        return () -> {
            first.run();
            second.run();
        };
    }

    private void wakeAll() {
        group.members().forEach(member -> member.network.wakeUp());
    }

    Runnable delay(Machine from, Machine to, long nanos) {
        group.note(from.id, "delayed", "by " + nanos / MILLISECOND + " ms on its way to " + to.id);
        group.delay(from, to, nanos);
        return until(() -> group.delay(from, to, 0));
    }

    void resetLinks(Machine machine) {
        if (machine.member != null) {
            group.note(machine.id, "loses links", "");
            machine.member.process.resetLinks(() -> chance.oneIn(2));
        }
    }

    Runnable loseMessages(int percent) {
        group.trace.note("faults", "lossy", percent + "%");
        group.lossPercent = percent;
        return until(() -> group.lossPercent = 0);
    }

    Runnable stallDisk(Machine machine) {
        group.note(machine.id, "disk stalls", "");
        machine.isDiskStalled = true;
        return until(() -> machine.isDiskStalled = false);
    }

    Runnable slowDisk(Machine machine, long syncNanos) {
        group.note(machine.id, "disk slows", "by " + syncNanos / MILLISECOND + " ms");
        machine.slowDisk(syncNanos);
        return until(() -> machine.slowDisk(0));
    }

    void backUp(Machine machine) {
        if (!machine.disk.isOfAnotherVenue) {
            backups.computeIfAbsent(machine.id, none -> new ArrayList<>()).add(machine.disk.copy());
        }
    }

    boolean mayForget(Machine machine) {
        return operator.isMostlyIntact(machine);
    }

    /** For a machine that is down. The member knows of an empty or a damaged disk, but is not told of an old one. */
    void forget(Machine machine) {
        List<Disk> copies = backups.getOrDefault(machine.id, List.of());
        if (!copies.isEmpty() && chance.oneIn(2)) {
            group.note(machine.id, "disk goes back", "");
            Disk old = chance.oneOf(copies);
            Disk restored =
                    (chance.oneIn(4) ? machine.disk : old).copy(); // A backup may take each file from another moment.
            restored.vote = old.vote;
            machine.swapDisk(restored);
        } else if (chance.oneIn(3)) {
            group.note(machine.id, "disk damaged", "");
            Disk damaged = machine.disk.copy();
            damaged.cutFrom(damaged.firstIndex + chance.upTo(damaged.entries.size() - damaged.firstIndex));
            damaged.markedLost = true;
            machine.swapDisk(damaged);
        } else {
            group.note(machine.id, "disk wiped", "");
            machine.swapDisk(new Disk());
        }
    }

    /** The old machine runs on beside its replacement until the fault ends. Returns its process. */
    Member replace(Machine machine) {
        Member old = machine.replace();
        machine.start();
        until(old.process::kill);
        return old;
    }

    void handOver(Member leader, Machine successor) {
        group.note(leader.id, "hands over", "to " + successor.id);
        if (leader.leads()) {
            var unused = leader.raft.server().handOver(successor.id);
        }
    }

    /** More entries than a follower may have unanswered. */
    void burst(Member leader) {
        group.note(leader.id, "burst", "");
        leader.offer(chance.between(20, 150));
    }
}
