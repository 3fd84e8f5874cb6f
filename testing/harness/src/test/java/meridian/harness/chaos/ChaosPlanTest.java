package meridian.harness.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import meridian.harness.workload.Fault;
import meridian.harness.workload.Workload;
import org.junit.jupiter.api.Test;

class ChaosPlanTest {
    private final List<Workload> plans =
            LongStream.range(0, 500).mapToObj(ChaosPlanTest::plan).toList();

    @Test
    void aSeedAlwaysDrawsTheSameSchedule() {
        assertThat(plan(7)).isEqualTo(plans.get(7));
        assertThat(plan(7).faults()).isNotEqualTo(plans.get(8).faults());
    }

    @Test
    void atMostOneSequencerLosesItsData() {
        assertThat(plans)
                .allMatch(plan ->
                        plan.faults().stream().filter(Fault::losesSequencerData).count() <= 1);
    }

    @Test
    void everyTargetComesUp() {
        assertThat(plans.stream().flatMap(plan -> plan.faults().stream()).map(Fault::target))
                .contains(Fault.Target.values());
    }

    private static Workload plan(long seed) {
        return ChaosPlan.draw(seed, 10, 3_000);
    }
}
