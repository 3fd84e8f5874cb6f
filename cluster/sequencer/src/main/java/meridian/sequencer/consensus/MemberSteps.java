package meridian.sequencer.consensus;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import meridian.sequencer.rejoin.Membership;

/**
 * The way from one set of voters to another. Each step adds or removes one, so that any two majorities overlap, and leads
 * to a set whose majority is ready.
 *
 * @param ready the voters that could complete a majority now, and the newcomers that answer
 */
record MemberSteps(List<Integer> voters, List<Integer> target, Collection<Integer> ready, int leader) {
    /** Two can spare nobody, and relays believe no sequencer alone. */
    static final int FEWEST = 3;

    List<Integer> silentNewcomers() {
        return without(without(target, voters), ready);
    }

    boolean works(List<Integer> members) {
        return Membership.of(members).isMajority(ready);
    }

    /**
     * The next set: newcomers come first, which can only help, and of the leavers those that are not ready. Empty if only the
     * leader's own removal is left, or nothing.
     */
    Optional<List<Integer>> next() {
        List<Integer> leavers = without(without(voters, target), List.of(leader));
        Stream<List<Integer>> additions = without(target, voters).stream().map(this::with);
        Stream<List<Integer>> removals = Stream.concat(without(leavers, ready).stream(), leavers.stream())
                .map(leaver -> without(voters, List.of(leaver)));
        return Stream.concat(additions, removals).findFirst();
    }

    private List<Integer> with(int newcomer) {
        List<Integer> more = new ArrayList<>(voters);
        more.add(newcomer);
        return more;
    }

    static List<Integer> without(List<Integer> ids, Collection<Integer> others) {
        return ids.stream().filter(id -> !others.contains(id)).toList();
    }
}
