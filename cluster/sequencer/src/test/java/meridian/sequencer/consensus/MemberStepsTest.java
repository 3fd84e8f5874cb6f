package meridian.sequencer.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MemberStepsTest {
    private static final int SEQUENCERS = 6;
    private static final int LEADER = 1;

    @Test
    void betweenAnyTwoSetsThatWorkEveryStepChangesOneMemberAndWorks() {
        List<List<Integer>> sets = IntStream.range(0, 1 << SEQUENCERS)
                .mapToObj(bits -> IntStream.rangeClosed(1, SEQUENCERS)
                        .filter(id -> (bits >> id - 1 & 1) == 1)
                        .boxed()
                        .toList())
                .filter(ids -> ids.contains(LEADER))
                .toList();
        for (List<Integer> voters : sets) {
            for (List<Integer> target : sets) {
                sets.forEach(ready -> follow(new MemberSteps(voters, target, ready, LEADER)));
            }
        }
    }

    private static void follow(MemberSteps first) {
        if (!first.works(first.voters())
                || !first.works(first.target())
                || !first.silentNewcomers().isEmpty()) {
            return;
        }
        MemberSteps steps = first;
        while (steps.next().isPresent()) {
            List<Integer> next = steps.next().get();
            int changed = MemberSteps.without(next, steps.voters()).size()
                    + MemberSteps.without(steps.voters(), next).size();
            assertThat(changed == 1 && steps.works(next))
                    .as("%s to %s", steps, next)
                    .isTrue();
            steps = new MemberSteps(next, first.target(), first.ready(), LEADER);
        }
        assertThat(steps.voters()).hasSameElementsAs(first.target());
    }
}
