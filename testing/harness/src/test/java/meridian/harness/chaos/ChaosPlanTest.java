package meridian.harness.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.LongStream;
import java.util.zip.CRC32;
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

    /** If this fails, a seed that once showed a bug no longer does. Undo the change, and leave the number alone. */
    @Test
    void aSeedKeepsItsScheduleFromBuildToBuild() {
        CRC32 schedules = new CRC32();
        for (Workload plan : plans) {
            plan.phases()
                    .forEach(phase -> note(
                            schedules,
                            phase.arrivals(),
                            Math.round(phase.priceMovePct() * 1e6),
                            phase.slowReaderShare()));
            plan.faults().forEach(fault -> note(schedules, fault.atS(), fault.action(), fault.target(), fault.forS()));
        }

        assertThat(schedules.getValue()).isEqualTo(3_861_261_632L);
    }

    private static void note(CRC32 schedules, Object... facts) {
        schedules.update(Arrays.toString(facts).getBytes(StandardCharsets.US_ASCII));
    }

    @Test
    void atMostOneSequencerLosesItsData() {
        assertThat(plans)
                .allMatch(plan ->
                        plan.faults().stream().filter(Fault::losesSequencerData).count() <= 1);
    }

    /** To draw a zone too would change what every seed draws. */
    @Test
    void everyTargetComesUp() {
        assertThat(plans.stream().flatMap(plan -> plan.faults().stream()).map(Fault::target))
                .containsAll(EnumSet.complementOf(EnumSet.of(Fault.Target.ZONE)));
    }

    private static Workload plan(long seed) {
        return ChaosPlan.draw(seed, 10, 3_000);
    }
}
