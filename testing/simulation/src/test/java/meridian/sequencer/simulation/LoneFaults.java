package meridian.sequencer.simulation;

import static meridian.sequencer.simulation.Faults.MILLISECOND;
import static meridian.sequencer.simulation.Run.PROMISED_NANOS;
import static meridian.sequencer.simulation.SimulatedStorage.SEGMENT_ENTRIES;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
        if (followers.size() == 6 && chance.oneIn(4)) {
            placeIsLost();
            return;
        }
        chance.<Runnable>oneOf(List.of(
                        this::leaderFails,
                        this::leaderFails,
                        this::leaderHearsNobody,
                        this::leaderDiesInAChange,
                        this::leaderDiesInAChange,
                        this::followerFails,
                        this::handOver,
                        this::anotherVenuesDisk,
                        this::slowHosts))
                .run();
    }

    /** Promise 171. One of the three places loses its power or its links, or the link between two of them is cut. */
    private void placeIsLost() {
        run.begin("a place is lost");
        run.oweAnswers(60_000 * MILLISECOND);
        List<Machine> place = placeOf(chance.oneOf(group.machines));
        List<Machine> beyond =
                new ArrayList<>(chance.oneIn(3) ? placeOf(chance.oneOf(group.machines)) : group.machines);
        beyond.removeAll(place);
        boolean losesPower = chance.oneIn(3);
        place.forEach(losesPower ? faults::cutPower : machine -> faults.cut(machine, beyond));
        run.runFor(chance.upTo(3_000 * MILLISECOND));
        run.awaitAnswer();
    }

    private List<Machine> placeOf(Machine one) {
        return group.machines.stream()
                .filter(machine -> machine.config.sharesASiteWith(one.config))
                .toList();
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

    /** Its followers still hear it, so it is for the leader to notice, after two and a half timeouts. */
    private void leaderHearsNobody() {
        run.begin("the leader hears nobody");
        followers.forEach(follower -> faults.cutWay(follower, leader.machine));
        run.require(run.runUntil(600 * MILLISECOND, () -> !leader.leads()), "a leader that hears nobody stays");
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
        if (chance.oneIn(2)) {
            changeOneMember(); // Among an even number, the one that comes or goes is needed for a majority.
            run.awaitWhole();
        }
        Machine changed = changeOneMember();
        long spanNanos = chance.nanosBetweenMicros(1_000, 100_000);
        for (int entries = chance.oneIn(4) ? 2 : 1; entries > 0; entries--) {
            int before = group.safety.membersLogged();
            run.require(
                    run.stepUntil(() -> group.safety.membersLogged() > before), "a change of members does not go on");
        }
        boolean othersGetNothing = chance.oneIn(3);
        for (Machine other : group.machines) {
            boolean getsNothing = othersGetNothing || chance.oneIn(2);
            if (other != changed || chance.oneIn(4)) {
                chance.after(getsNothing ? 0 : chance.upTo(spanNanos), () -> faults.cutWay(leader.machine, other));
            }
        }
        for (int entries = 0; entries < 4; entries++) {
            leader.offer(1);
            run.runFor(spanNanos / 4);
        }
        faults.cutPower(leader.machine);
        run.awaitAnswer();
    }

    /** Returns the one that is to come or go. A newcomer may have started only just now. */
    private Machine changeOneMember() {
        List<Machine> target = new ArrayList<>(group.voters());
        List<Machine> spares = group.machines.stream()
                .filter(machine -> !target.contains(machine))
                .toList();
        Machine changed;
        if (spares.isEmpty() || (target.size() > group.fewestVoters() && !chance.oneIn(4))) {
            changed = chance.oneOf(target.stream()
                    .filter(voter -> voter != leader.machine && !group.isArbiter(voter))
                    .toList());
            target.remove(changed);
        } else {
            changed = chance.oneOf(spares);
            target.add(changed);
            if (chance.oneIn(2)) {
                changed.kill();
                faults.forget(changed);
                changed.start();
            }
        }
        run.operator.changeMembersTo(Group.ids(target));
        return changed;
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
                .filter(follower -> !group.isArbiter(follower))
                .toList());
        long term = leader.term();
        faults.burst(leader);
        run.runFor(chance.upTo(2 * MILLISECOND));
        group.note(leader.id, "hands over", "to " + successor.id);
        CompletableFuture<Void> handover = leader.raft.server().handOver(successor.id);
        long index = 0;
        while (!handover.isDone()) {
            index = leader.leads() ? leader.raft.last().index() : index;
            leader.offer(1);
            run.runFor(50_000);
        }
        run.require(!handover.isCompletedExceptionally() && successor.member.term() == term + 1, "a handover fails");
        run.awaitAnswer();

        run.require(
                index <= group.safety.committedIndex()
                        && group.safety.committed(index).term() == term,
                "a handover loses input");
    }

    /** Promise 18. The disk has the venue's terms and indices, with other input. */
    private void anotherVenuesDisk() {
        run.begin("another venue's disk");
        Machine machine = chance.oneOf(followers);
        machine.kill();
        faults.cutPower(machine);
        Disk foreign = machine.disk.ofAnotherVenue();
        long endOfASegment =
                Math.min(foreign.entries.size(), leader.appliedIndex) / SEGMENT_ENTRIES * SEGMENT_ENTRIES - 1;
        if (chance.oneIn(3)
                && endOfASegment
                        > Math.max(
                                group.safety.membersIndex(),
                                Math.max(foreign.checkpointIndex, leader.disk.checkpointIndex))) {
            // The leader no longer holds the last entry that the two seem to share.
            foreign.cutFrom(endOfASegment + 1);
            leader.compact(endOfASegment, 0);
        }
        if (!machine.disk.entries.containsAll(foreign.entries)) {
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
