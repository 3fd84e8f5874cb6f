package meridian.sequencer.simulation;

import static meridian.sequencer.simulation.Faults.MILLISECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import meridian.sequencer.simulation.Group.Moment;
import meridian.simulator.Scheduler;

/** Overlapping faults of a few kinds. Half wait for a moment of an election or of a change of members, and strike whoever comes to it. */
final class Storm {
    private final Group group;
    private final Faults faults;
    private final Scheduler chance;
    private final List<Consumer<Machine>> kinds = new ArrayList<>();
    private boolean over;

    Storm(Group group, Faults faults, Operator operator) {
        this.group = group;
        this.faults = faults;
        chance = group.chance;
        List<Consumer<Machine>> all = List.of(
                machine -> restart(machine, false),
                machine -> restart(machine, true),
                machine -> group.machines.forEach(each -> restart(each, each == machine)),
                this::replace,
                machine -> briefly(faults.pause(machine)),
                machine -> briefly(faults.starve(machine, chance.nanosBetweenMicros(5_000, 300_000))),
                machine -> briefly(faults.cut(machine, group.machines)),
                machine -> toSome(machine, other -> briefly(faults.cut(machine, other))),
                machine -> toSome(machine, other -> briefly(faults.cutWay(machine, other))),
                machine -> toSome(machine, other -> briefly(faults.cutWay(other, machine))),
                machine ->
                        toSome(machine, other -> briefly(faults.delay(other, machine, chance.upTo(600 * MILLISECOND)))),
                machine -> partition(),
                faults::resetLinks,
                machine -> briefly(faults.loseMessages(chance.between(2, 40))),
                machine -> briefly(faults.stallDisk(machine)),
                machine -> briefly(faults.slowDisk(machine, chance.nanosBetweenMicros(5_000, 300_000))),
                machine -> group.leader().ifPresent(leader -> faults.handOver(leader, chance.oneOf(group.machines))),
                machine -> operator.changeMembers(),
                machine -> group.leader().ifPresent(faults::burst));
        for (int count = chance.between(3, 8); count > 0; count--) {
            kinds.add(chance.oneOf(all));
        }
    }

    void begin() {
        strikeEvery(chance.oneOf(List.of(60, 200, 400)) * MILLISECOND);
    }

    void end() {
        over = true;
    }

    private void strikeEvery(long longestGapNanos) {
        if (over) {
            return;
        } else if (chance.oneIn(2)) {
            long delayNanos = chance.oneIn(2) ? 0 : chance.nanosBetweenMicros(100, 20_000);
            group.at(
                    chance.oneOf(List.of(Moment.values())), machine -> chance.after(delayNanos, () -> strike(machine)));
        } else {
            strike(group.leader()
                    .filter(leader -> chance.oneIn(2))
                    .map(leader -> leader.machine)
                    .orElse(chance.oneOf(group.machines)));
        }
        chance.after(chance.upTo(longestGapNanos), () -> strikeEvery(longestGapNanos));
    }

    private void strike(Machine machine) {
        if (!over) {
            chance.oneOf(kinds).accept(machine);
        }
    }

    private void briefly(Runnable ending) {
        chance.after(chance.nanosBetweenMicros(20_000, 2_500_000), ending);
    }

    private void toSome(Machine machine, Consumer<Machine> fault) {
        group.machines.stream()
                .filter(other -> other != machine && !chance.oneIn(3))
                .forEach(fault);
    }

    /** Among seven, it is as often a place that is cut off. */
    private void partition() {
        Machine one = chance.oneOf(group.machines);
        boolean byPlace = group.founders == 7 && chance.oneIn(2);
        List<Machine> side = group.machines.stream()
                .filter(machine -> byPlace ? machine.config.sharesASiteWith(one.config) : chance.oneIn(2))
                .toList();
        briefly(group.machines.stream()
                .filter(machine -> !side.contains(machine))
                .map(machine -> faults.cut(machine, side))
                .reduce(() -> {}, Faults::both));
    }

    private void restart(Machine machine, boolean forgets) {
        if (chance.oneIn(2)) {
            machine.kill();
        } else {
            briefly(faults.cutPower(machine));
        }
        if (forgets && faults.mayForget(machine)) {
            faults.forget(machine);
        }
        chance.after(chance.nanosBetweenMicros(1_000, 1_500_000), () -> {
            if (!over) {
                machine.start();
            }
        });
    }

    private void replace(Machine machine) {
        if (machine.member != null && faults.mayForget(machine)) {
            faults.replace(machine).process.resetLinks(() -> chance.oneIn(3));
        }
    }
}
