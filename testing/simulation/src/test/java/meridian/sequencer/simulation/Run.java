package meridian.sequencer.simulation;

import static meridian.sequencer.simulation.Faults.MILLISECOND;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import meridian.simulator.Scheduler;

/**
 * One seed: a group is founded and takes input throughout, while it goes through a few episodes of faults. It must be whole again after
 * each. {@link Safety} watches every step, and this class watches how long input waits.
 */
final class Run {
    static final long PROMISED_NANOS = 2_000 * MILLISECOND;

    private static final int EPISODES = 4;
    private static final long LOOK_NANOS = 2 * MILLISECOND;

    private static final long STEP_NANOS = 15_000;

    /** For the last voter to catch up, and for a change of members to end. */
    private static final long MENDING_NANOS = 5_000 * MILLISECOND;

    final Group group;
    final Operator operator;
    final Faults faults;
    final Scheduler chance;

    /** The longest time without an answer, by the kind of episode. */
    final Map<String, Long> longestWaitNanos = new TreeMap<>();

    private String episode = "founding";
    private long owedSinceNanos;
    private long allowedNanos = Long.MAX_VALUE;

    Run(long seed) {
        group = new Group(seed);
        chance = group.chance;
        operator = new Operator(group);
        faults = new Faults(group, operator);
    }

    /** Throws an {@link AssertionError} if a check fails. */
    void perform() {
        group.found();
        proposeEvery(chance.oneOf(List.of(10, 40, 40)) * MILLISECOND);
        if (group.founders > 3 && chance.oneIn(8)) {
            Plots.firstEntryIsReplaced(this);
        }
        oweAnswers(PROMISED_NANOS);
        awaitAnswer();
        group.addSpares();
        backUpAndCompact();
        mend();
        for (int i = 0; i < EPISODES; i++) {
            switch (chance.between(1, 10)) {
                case 1, 2, 3 -> new LoneFaults(this).playOne();
                case 4, 5 -> new Plots(this).playOne();
                default -> storm();
            }
            mend();
        }
    }

    void begin(String name) {
        episode = name;
        group.trace.note("episode", name, "");
    }

    private void proposeEvery(long longestGapNanos) {
        group.members().forEach(member -> member.offer(1));
        chance.after(chance.upTo(longestGapNanos), () -> proposeEvery(longestGapNanos));
    }

    private void backUpAndCompact() {
        Machine machine = chance.oneOf(group.machines);
        if (chance.oneIn(2)) {
            faults.backUp(machine);
        } else if (machine.member != null && group.compacts) {
            machine.member.compact(chance.oneOf(List.of(0, 5, 100)));
        }
        chance.after(chance.upTo(400 * MILLISECOND), this::backUpAndCompact);
    }

    private void storm() {
        begin("storm");
        excuseAnswers();
        Storm storm = new Storm(group, faults, operator);
        storm.begin();
        runFor(300 * MILLISECOND + chance.upTo(2_500 * MILLISECOND));
        storm.end();
        faults.endAll();
        runFor(LOOK_NANOS);
        goOnWithoutAMinority();
    }

    /** Those that are down stay so, and perhaps the leader dies too, if a majority is left that the guard trusts. */
    private void goOnWithoutAMinority() {
        Machine victim = group.leader()
                .filter(leader -> chance.oneIn(2))
                .map(leader -> leader.machine)
                .orElse(null);
        if (group.isMajorityWhoeverVotes(
                        machine -> machine != victim && machine.member != null && machine.member.hasCaughtUp())
                && (operator.isDone() || (victim == null && group.members().count() == group.machines.size()))) {
            begin("a minority stays away");
            if (victim != null) {
                faults.cutPower(victim);
            }
            oweAnswers(PROMISED_NANOS);
            awaitAnswer();
        }
        begin("everybody returns");
    }

    private void mend() {
        faults.endAll();
        group.machines.forEach(Machine::start);
        oweAnswers(Math.max(PROMISED_NANOS, allowedNanos == Long.MAX_VALUE ? 0 : allowedNanos));
        awaitAnswer();
        awaitWhole();
        oweAnswers(PROMISED_NANOS);
    }

    /** From now on, no more than this time may pass without an answer. */
    void oweAnswers(long nanos) {
        owedSinceNanos = chance.nanoTime();
        allowedNanos = nanos;
    }

    void excuseAnswers() {
        allowedNanos = Long.MAX_VALUE;
    }

    /** Until input that is proposed from now on has been committed. */
    void awaitAnswer() {
        long sinceNanos = chance.nanoTime();
        while (group.safety.newestAnsweredNanos() <= sinceNanos) {
            runFor(LOOK_NANOS);
        }
    }

    void awaitWhole() {
        long index = group.safety.committedIndex();
        require(runUntil(MENDING_NANOS, () -> isWhole(index)), "the group does not become whole");
    }

    private boolean isWhole(long index) {
        Member leader = group.leader().orElse(null);
        return leader != null
                && leader.takesInput()
                && operator.isDone()
                && group.members()
                        .allMatch(member -> member.isLinkedToAll()
                                && member.raft.settledLives().equals(leader.lives()))
                && leader.raft.server().membersAreSettled()
                && group.voters().stream()
                        .map(machine -> machine.member)
                        .allMatch(voter -> voter.hasCaughtUp()
                                && !voter.machine.hasForgotten
                                && voter.raft.leaderId() == leader.id
                                && voter.term() == leader.term()
                                && voter.appliedIndex >= Math.max(index, group.safety.membersIndex()));
    }

    /** Returns whether the condition came to hold. */
    boolean runUntil(long mostNanos, BooleanSupplier condition) {
        long endNanos = chance.nanoTime() + mostNanos;
        while (!condition.getAsBoolean()) {
            if (chance.nanoTime() >= endNanos) {
                return false;
            }
            runFor(LOOK_NANOS);
        }
        return true;
    }

    /** The same in steps that are shorter than any message takes, for as long as is promised. */
    boolean stepUntil(BooleanSupplier condition) {
        long endNanos = chance.nanoTime() + PROMISED_NANOS;
        while (!condition.getAsBoolean() && chance.nanoTime() < endNanos) {
            runFor(STEP_NANOS);
        }
        return condition.getAsBoolean();
    }

    void runFor(long nanos) {
        for (long leftNanos = nanos; leftNanos > 0; leftNanos -= LOOK_NANOS) {
            chance.runFor(Math.min(leftNanos, LOOK_NANOS));
            if (allowedNanos != Long.MAX_VALUE) {
                long waitNanos = chance.nanoTime() - Math.max(owedSinceNanos, group.safety.newestAnsweredNanos());
                longestWaitNanos.merge(episode, waitNanos, Math::max);
                if (waitNanos > allowedNanos) {
                    require(false, "input waits too long: " + episode);
                }
            }
            group.safety.throwAnyFailure();
        }
    }

    void require(boolean holds, String otherwise) {
        group.safety.require(holds, otherwise);
        group.safety.throwAnyFailure();
    }

    /** Every fault and election, and how each member stands now. */
    String story() {
        return group.founders + " founders, fsyncs of up to " + group.longestSyncMicros + " us\n"
                + String.join("\n", group.trace.story()) + "\n"
                + String.join(
                        "\n", group.machines.stream().map(Machine::toString).toList());
    }
}
