package meridian.sequencer.simulation;

import static meridian.sequencer.simulation.Faults.MILLISECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import meridian.sequencer.raft.engine.LogStore.SavedVote;
import meridian.sequencer.raft.engine.Raft;
import meridian.sequencer.simulation.Group.Moment;
import meridian.simulator.Scheduler;

/**
 * Schedules of five faults or more, which chance would seldom draw. Each sets up a danger that the proofs have to rule out. The seed picks
 * the cast and the times, and a plot goes on if a step has not come off.
 */
final class Plots {
    private static final long STEP_NANOS = 1_500 * MILLISECOND;

    private final Run run;
    private final Group group;
    private final Faults faults;
    private final Scheduler chance;
    private final Member leader;

    /** Those that have no part yet. */
    private final List<Machine> followers;

    Plots(Run run) {
        this.run = run;
        group = run.group;
        faults = run.faults;
        chance = run.chance;
        leader = group.leader().orElseThrow();
        followers = new ArrayList<>(group.voters());
        followers.remove(leader.machine);
    }

    /** A follower is still writing the first leader's first entry when the next leader has it replaced. */
    static void firstEntryIsReplaced(Run run) {
        Group group = run.group;
        group.at(Moment.ELECTED, first -> {
            List<Machine> others = new ArrayList<>(group.machines.subList(0, group.founders));
            others.remove(first);
            Machine slow = others.remove(run.chance.between(0, others.size() - 1));
            run.faults.cut(first, others);
            run.faults.slowDisk(slow, run.chance.upTo(900 * MILLISECOND));
        });
        run.runUntil(2 * STEP_NANOS, () -> group.safety.committedIndex() >= 0);
        run.runFor(600 * MILLISECOND);
        run.faults.endAll();
    }

    void playOne() {
        run.excuseAnswers();
        List<Runnable> plots = new ArrayList<>(List.of(
                this::deposedLeaderWakes,
                this::onlyHolderForgets,
                this::voteGoesBack,
                this::appendsComeTwice,
                this::longTailIsReplaced));
        if (followers.size() >= 4) {
            plots.addAll(List.of(this::voterForgets, this::voterForgets, this::leadComesBack, this::oneShortOfNothing));
        }
        chance.oneOf(plots).run();
        run.runFor(chance.upTo(300 * MILLISECOND));
    }

    private Machine cast() {
        return followers.remove(chance.between(0, followers.size() - 1));
    }

    /** With the leader and one more, they would be a majority. */
    private List<Machine> castTwoShort() {
        List<Machine> some = new ArrayList<>();
        while (some.size() < group.voters().size() / 2 - 1) {
            some.add(cast());
        }
        return some;
    }

    private void await(BooleanSupplier condition) {
        run.runUntil(STEP_NANOS, condition);
    }

    private boolean hasAnotherLeader() {
        return group.leader()
                .filter(other -> other.term() > leader.term() && other.takesInput())
                .isPresent();
    }

    private void restartForgetful(Machine machine) {
        machine.kill();
        if (faults.mayForget(machine)) {
            faults.forget(machine);
        }
        machine.start();
    }

    /** A member helps to depose a leader and forgets it. The first leader to reach it afterwards is the deposed one. */
    private void deposedLeaderWakes() {
        run.begin("a deposed leader wakes");
        Runnable wake = faults.pause(leader.machine);
        await(this::hasAnotherLeader);
        followers.removeIf(follower -> follower.member.leads());
        Machine forgetful = cast();
        faults.cut(
                leader.machine,
                group.machines.stream().filter(other -> other != forgetful).toList());
        restartForgetful(forgetful);
        group.at(
                Moment.SURVEYED,
                surveyed -> faults.cut(
                        forgetful,
                        group.machines.stream()
                                .filter(other -> other != leader.machine)
                                .toList()));
        wake.run();
        run.runFor(400 * MILLISECOND);
    }

    /** A voter's process ends, and its disk goes back to the moment before the vote. The log is as it was, and so is the seal. */
    private void voteGoesBack() {
        run.begin("a vote goes back");
        faults.pause(leader.machine);
        group.at(Moment.VOTES, voter -> {
            voter.kill();
            Disk old = voter.disk.copy();
            old.vote = new SavedVote(leader.term(), Raft.NOBODY);
            if (faults.mayForget(voter)) {
                voter.swapDisk(old);
            }
        });
        await(this::hasAnotherLeader);
    }

    /** The scene of D25. Appends on a link that the leader has given up arrive after those on its next, and before they are committed. */
    private void appendsComeTwice() {
        run.begin("appends come twice");
        Machine follower = cast();
        faults.stallDisk(leader.machine);
        followers.forEach(faults::stallDisk);
        Runnable speedsUp = faults.delay(leader.machine, follower, 100 * MILLISECOND + chance.upTo(100 * MILLISECOND));
        run.runFor(50 * MILLISECOND);
        speedsUp.run();
        leader.hangUpOn(follower.id);
        run.runFor(200 * MILLISECOND);
    }

    /** A deposed leader returns with many entries that nobody else has, and is needed for a majority at once. */
    private void longTailIsReplaced() {
        run.begin("a long tail is replaced");
        Runnable returns = faults.cut(leader.machine, group.machines);
        leader.offer(chance.between(100, 500));
        await(this::hasAnotherLeader);
        Member successor = group.leader().orElse(leader);
        successor.offer(500);
        run.runFor(50 * MILLISECOND);
        followers.remove(successor.machine);
        for (int left = (group.voters().size() - 1) / 2; left > 0; left--) {
            cast().kill();
        }
        successor.hangUpOn(leader.id); // On a new link, it probes from the end of its log.
        returns.run();
        run.oweAnswers(Run.PROMISED_NANOS);
        run.awaitAnswer();
    }

    /** Entries are on a bare majority. One of that forgets them, the rest of it falls silent, and those who lagged want its vote. */
    private void onlyHolderForgets() {
        run.begin("a holder forgets");
        Machine forgetful = cast();
        List<Machine> holders = castTwoShort();
        holders.add(leader.machine);
        followers.forEach(laggard -> faults.cutWay(leader.machine, laggard));
        run.runFor(chance.upTo(150 * MILLISECOND));
        restartForgetful(forgetful);
        group.at(Moment.SURVEYED, surveyed -> holders.forEach(holder -> faults.cut(holder, group.machines)));
        run.runFor(1_000 * MILLISECOND);
    }

    /**
     * Among five or more, a voter forgets its vote, or is replaced, and finishes its survey before the last voter has heard of the term.
     * The candidate sleeps meanwhile.
     */
    private void voterForgets() {
        run.begin("a voter forgets");
        Machine candidate = cast();
        List<Machine> early = castTwoShort();
        Machine last = cast();
        Runnable lastIsHeard = faults.cutWay(last, candidate);
        run.runFor(chance.upTo(60 * MILLISECOND));
        Runnable lastHears = faults.cutWay(candidate, last);
        followers.forEach(other -> faults.cut(candidate, other));
        faults.cutWay(candidate, leader.machine);
        early.forEach(voter -> faults.cutWay(voter, leader.machine));
        List<Machine> forgetful = new ArrayList<>(early);
        faults.handOver(leader, candidate);
        long term = leader.term() + 1;
        await(() -> early.stream().allMatch(voter -> voter.disk.vote.term() == term));
        run.runFor(chance.upTo(30 * MILLISECOND));
        Runnable wake = faults.pause(candidate);
        forgetful.forEach(voter -> forgetUnnoticedBy(candidate, voter));
        await(() -> forgetful.stream().allMatch(voter -> voter.member.guard.isSurveyed()));
        wake.run();
        chance.after(chance.upTo(5 * MILLISECOND), lastHears);
        chance.after(chance.upTo(5 * MILLISECOND), lastIsHeard);
    }

    /** The old process keeps its link to the candidate and to nobody else. It answers there if it is still alive. */
    private void forgetUnnoticedBy(Machine candidate, Machine voter) {
        if (faults.mayForget(voter)) {
            List<Machine> others = group.machines.stream()
                    .filter(other -> other != candidate && other != voter)
                    .toList();
            faults.cut(voter, others);
            others.forEach(other -> other.member.hangUpOn(voter.id));
            Member old = faults.replace(voter);
            switch (chance.between(1, 4)) {
                case 1 -> old.process.kill(); // The candidate dials the new one.
                case 2 -> {
                    old.process.pause();
                    faults.cut(voter, candidate);
                }
                default -> faults.cut(voter, candidate);
            }
        }
    }

    /** A leader's entries are replaced and it leads again, and only then does it get a follower's answers to them. */
    private void leadComesBack() {
        run.begin("the lead comes back");
        Machine late = cast();
        Runnable isHeard = faults.cutWay(late, leader.machine);
        faults.cut(late, followers);
        Runnable rejoins = faults.cut(leader.machine, followers);
        faults.burst(leader);
        await(this::hasAnotherLeader);
        faults.cutWay(leader.machine, late);
        rejoins.run();
        group.leader().ifPresent(other -> faults.handOver(other, leader.machine));
        group.at(Moment.ELECTED, elected -> isHeard.run());
        run.runFor(200 * MILLISECOND);
    }

    /** A follower hears that entries are one short of a majority, but never gets them. The next leader has others in their place. */
    private void oneShortOfNothing() {
        run.begin("one short of nothing");
        cast();
        List<Machine> holders = castTwoShort();
        followers.forEach(other -> faults.cutWay(leader.machine, other));
        Runnable lossEnds = faults.loseMessages(30);
        run.runFor(chance.upTo(100 * MILLISECOND));
        lossEnds.run();
        holders.forEach(Machine::kill);
        leader.machine.kill();
        followers.forEach(other -> faults.slowDisk(other, 30 * MILLISECOND));

        await(this::hasAnotherLeader);
    }
}
