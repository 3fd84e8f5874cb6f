package meridian.sequencer.simulation;

import static meridian.sequencer.simulation.Faults.MILLISECOND;
import static meridian.sequencer.simulation.Run.PROMISED_NANOS;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import meridian.sequencer.simulation.Group.Moment;
import meridian.simulator.Scheduler;

/** One thing happens to a group that is whole, and lasts. Input must not wait for over two seconds, and some things must cost nothing. */
final class LoneFaults {
    private final Run run;
    private final Group group;
    private final Faults faults;
    private final Scheduler chance;
    private final Member leader;
    private final List<Machine> followers;

    LoneFaults(Run run) {
        this.run = run;
        group = run.group;
        faults = run.faults;
        chance = run.chance;
        leader = group.leader().orElseThrow();
        followers =
                group.voters().stream().filter(voter -> voter != leader.machine).toList();
    }

    void playOne() {
        chance.<Runnable>oneOf(List.of(
                        this::leaderFails,
                        this::leaderFails,
                        this::leaderDiesInAChange,
                        this::leaderDiesInAChange,
                        this::followerFails,
                        this::handOver,
                        this::anotherVenuesDisk,
                        this::slowHosts))
                .run();
    }

    /** Promises 31 and 32. */
    private void leaderFails() {
        run.begin("the leader fails");
        if (chance.oneIn(6)) {
            faults.stallDisk(leader.machine);
        } else if (chance.oneIn(6)) {
            long nanos = chance.upTo(900 * MILLISECOND);
            followers.forEach(follower -> faults.delay(leader.machine, follower, nanos));
        } else {
            fail(leader.machine);
        }
        run.runFor(chance.upTo(1_500 * MILLISECOND));
        run.awaitAnswer();
    }

    private void fail(Machine machine) {
        List<Machine> others = new ArrayList<>(group.machines);
        others.remove(machine);
        if (chance.oneIn(2)) {
            others.removeIf(other -> chance.oneIn(2));
        }
        switch (chance.between(1, 7)) {
            case 1 -> machine.kill();
            case 2 -> faults.cutPower(machine);
            case 3 -> faults.pause(machine);
            case 4 -> faults.cut(machine, others);
            case 5 -> others.forEach(other -> faults.cutWay(machine, other));
            case 6 -> others.forEach(other -> faults.cutWay(other, machine));
            default -> {
                machine.kill();
                faults.forget(machine);
                chance.after(chance.upTo(300 * MILLISECOND), machine::start);
            }
        }
    }

    /** The scene of P11. The leader's last entries reach only some, and it does not come back. */
    private void leaderDiesInAChange() {
        run.begin("the leader dies in a change of members");
        List<Integer> target = new ArrayList<>(Group.ids(group.voters()));
        List<Machine> spares = group.machines.stream()
                .filter(machine -> !target.contains(machine.id))
                .toList();
        if (spares.isEmpty() || (group.founders < 7 && target.size() > 3 && chance.oneIn(2))) {
            target.remove((Integer) chance.oneOf(followers.subList(0, Math.min(5, followers.size()))).id);
        } else {
            Machine newcomer = chance.oneOf(spares);
            target.add(newcomer.id);
            if (chance.oneIn(2)) {
                newcomer.kill();
                faults.forget(newcomer);
                newcomer.start();
            }
        }
        long spanNanos = chance.nanosBetweenMicros(1_000, 100_000);
        boolean[] logged = {false};
        Runnable die = () -> {
            for (Machine other : group.machines) {
                chance.after(chance.oneIn(3) ? 0 : chance.upTo(spanNanos), () -> faults.cutWay(leader.machine, other));
            }
            logged[0] = true;
        };
        boolean atTheSecondEntry = chance.oneIn(4);
        group.at(Moment.LOGS_A_CHANGE, joint -> {
            if (atTheSecondEntry) {
                group.at(Moment.LOGS_A_CHANGE, last -> die.run());
            } else {
                die.run();
            }
        });
        run.operator.changeMembersTo(target);
        run.require(run.runUntil(PROMISED_NANOS, () -> logged[0]), "a change of members does not begin");
        run.runFor(spanNanos);
        faults.cutPower(leader.machine);
        run.awaitAnswer();
    }

    private void followerFails() {
        run.begin("a follower fails");
        long term = leader.term();
        fail(chance.oneOf(followers));
        run.runFor(chance.upTo(1_500 * MILLISECOND));
        faults.endAll();
        run.runFor(100 * MILLISECOND);
        // A leader that has lost a voter may hand over to a member that reaches it.
        boolean handedOver = group.members()
                .anyMatch(member ->
                        member.raft.server() != null && member.raft.server().wasHandedTheLeadOf(term + 1));
        run.require(handedOver || (leader.leads() && leader.term() == term), "a follower's fault costs an election");
    }

    /** Promises 50 and 141. A busy leader hands over with one election, and all that it had taken is committed. */
    private void handOver() {
        run.begin("a handover");
        Machine successor = chance.oneOf(followers.stream()
                .filter(follower -> !group.cluster.isArbiter(follower.config))
                .toList());
        long term = leader.term();
        faults.burst(leader);
        run.runFor(chance.upTo(2 * MILLISECOND));
        CompletableFuture<Void> handover = faults.handOver(leader, successor);
        long index = 0;
        while (!handover.isDone()) {
            index = leader.leads() ? leader.raft.last().index() : index;
            leader.offer(1);
            run.runFor(50_000);
        }
        run.require(!handover.isCompletedExceptionally() && successor.member.term() == term + 1, "a handover fails");
        run.awaitAnswer();

        run.require(group.safety.committed(index).term() == term, "a handover loses input");
    }

    /** Promise 18. The disk has the venue's terms and indices, with other input. */
    private void anotherVenuesDisk() {
        run.begin("another venue's disk");
        Machine machine = chance.oneOf(followers);
        machine.kill();
        faults.cutPower(machine);
        Disk foreign = machine.disk.ofAnotherVenue();
        if (!foreign.entries.equals(machine.disk.entries)) {
            machine.swapDisk(foreign);
            machine.start();
            run.runFor(400 * MILLISECOND);
            machine.kill();
            machine.swapDisk(new Disk());
        }
    }

    /**
     * The scene of X21. Every host withholds two thirds of the processor time, so every wait may be three times as long. Every fsync may be
     * slow too, and an election with a first answer needs no more than eight in a row.
     */
    private void slowHosts() {
        run.begin("slow hosts");
        long syncNanos = chance.oneOf(List.of(0, 0, 100, 700)) * MILLISECOND;
        long withheldNanos = chance.oneOf(List.of(20, 100, 250)) * MILLISECOND;
        run.oweAnswers(3 * PROMISED_NANOS + 8 * syncNanos);
        for (Machine machine : group.machines) {
            faults.starve(machine, withheldNanos);
            faults.slowDisk(machine, syncNanos);
        }
        run.runFor(chance.upTo(1_000 * MILLISECOND));
        if (chance.oneIn(2)) {
            leader.machine.kill();
        }
        run.awaitAnswer();
    }
}
