package meridian.sequencer.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Changes the members, and keeps asking whoever leads. It never lets half of any set be members that have lost data. */
final class Operator {
    private static final long ASK_AGAIN_NANOS = 10_000_000;

    private final Group group;

    /** Empty while no change is wanted. */
    private List<Integer> target = List.of();

    private boolean hasty;

    Operator(Group group) {
        this.group = group;
    }

    /** One or two members come or go.  */
    void changeMembers() {
        if (!isDone()) {
            return;
        }
        List<Integer> voters = new ArrayList<>(group.safety.committedMembers().voters());
        for (int changes = group.chance.between(1, 2); changes > 0; changes--) {
            Integer id = group.chance.oneOf(group.machines).id;
            if (!voters.contains(id)) {
                voters.add(id);
            } else if (voters.size() > group.fewestVoters() && !group.isArbiter(group.machine(id))) {
                voters.remove(id);
            }
        }
        changeMembersTo(voters);
    }

    void changeMembersTo(List<Integer> voters) {
        target = voters.stream().sorted().toList();
        hasty = group.chance.oneIn(2);
        if (isMostlyIntact(null)) {
            group.trace.note("operator", "wants", target.toString());
            ask();
        } else {
            target = List.of();
        }
    }

    boolean isDone() {
        return target.isEmpty();
    }

    private void ask() {
        if (group.membersInPlay().stream()
                .allMatch(members -> members.voters().equals(target) && !members.isChanging())) {
            target = List.of();
            return;
        }
        group.members()
                .filter(member -> member.leads() && member.process.isRunning())
                .forEach(this::askLeader);
        group.chance.after(group.chance.upTo(ASK_AGAIN_NANOS), this::ask);
    }

    /** A hasty operator goes round the checks that the members are ready, and leaves it to the engine to know of an earlier change. */
    private void askLeader(Member leader) {
        List<Integer> voters = leader.raft.membership().voters();
        Optional<Integer> leaver = voters.stream()
                .filter(id -> !target.contains(id) && id != leader.id)
                .findFirst();
        if (hasty && voters.containsAll(target) && leaver.isPresent()) {
            List<Integer> rest =
                    voters.stream().filter(id -> !id.equals(leaver.get())).toList();
            var unused = leader.raft.server().changeVoters(voters, rest);
        } else {
            leader.oversight.changeMembersTo(target);
        }
    }

    /** Whether the members that have lost data, and this one, would be a minority of every set on the way. */
    boolean isMostlyIntact(Machine losing) {
        if (isDone()) {
            return group.isMajorityWhoeverVotes(machine -> machine != losing && !machine.hasForgotten);
        }
        List<List<Integer>> sets = Stream.concat(
                        Stream.of(target),
                        group.membersInPlay().stream()
                                .flatMap(members -> Stream.of(members.voters(), members.everybody())))
                .toList();
        long lost = sets.stream()
                .flatMap(List::stream)
                .distinct()
                .map(group::machine)
                .filter(machine -> machine == losing || machine.hasForgotten)
                .count();
        boolean onlyNewcomers = losing == null && group.voters().stream().noneMatch(machine -> machine.hasForgotten);
        return onlyNewcomers || sets.stream().allMatch(set -> 2 * lost < set.size());
    }
}
