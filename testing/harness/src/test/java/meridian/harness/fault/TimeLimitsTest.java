package meridian.harness.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import meridian.harness.watch.Findings;
import meridian.harness.workload.Fault;
import meridian.reference.check.Evidence.Outage;
import org.junit.jupiter.api.Test;

class TimeLimitsTest {
    private static final long MILLISECOND = 1_000_000;
    private static final long START_NANOS = 1_000_000 * MILLISECOND;

    @Test
    void anOutageMayLastAsLongAsItsFaultButItsRecoveryMayNot() {
        assertThat(afterRecovery(15_000, 0)).isEmpty();
        assertThat(afterRecovery(15_001, 0)).containsExactly("SLOW_RECOVERY");
        assertThat(afterRecovery(30_000, 1_000_000)).isEmpty();
        assertThat(afterRecovery(30_001, 1_000_000)).containsExactly("SLOW_RECOVERY");
    }

    @Test
    void aWaitOfOverTwoSecondsFromWhenItWasDueIsNoPass() {
        assertThat(afterWait(2_000, 10_000)).isEmpty();
        assertThat(afterWait(2_001, 10_000)).containsExactly("LOAD_LATE");
    }

    @Test
    void theTwoSecondsStartAfreshAfterAnOutage() {
        Outage outage = new Outage(at(3_000), at(8_000));

        assertThat(afterWait(6_000, 10_000, outage)).isEmpty();
        assertThat(afterWait(6_000, 10_100, outage)).containsExactly("LOAD_LATE");
        assertThat(afterWait(9_500, 10_000, outage)).containsExactly("LOAD_LATE");
    }

    @Test
    void aRollThatOutlastsTheLoadIsNoPass() {
        Fault roll = new Fault(20, Fault.Action.ROLL, Fault.Target.ALL, null);
        var outcomes = List.of(new FaultOutcome(roll, List.of(), true, at(20_000), at(240_000), 220_000, 0));
        Findings findings = new Findings();
        TimeLimits limits = new TimeLimits(START_NANOS, findings);

        limits.judgeChanges(outcomes, 240_000 * MILLISECOND);
        assertThat(findings.counts()).isEmpty();
        limits.judgeChanges(outcomes, 239_000 * MILLISECOND);
        assertThat(findings.counts()).containsOnlyKeys("FAULT_AFTER_LOAD");
    }

    /** Everything is killed for a minute. */
    private static Set<String> afterRecovery(long millis, long restingOrders) {
        Fault fault = new Fault(0, Fault.Action.KILL, Fault.Target.ALL, 60.0);
        var outcome = new FaultOutcome(fault, List.of(), true, at(0), at(60_000 + millis), millis, 0);
        Findings findings = new Findings();
        new TimeLimits(START_NANOS, findings)
                .judgeRecoveries(List.of(new Outage(at(0), at(60_000 + millis))), List.of(outcome), restingOrders);
        return findings.counts().keySet();
    }

    private static Set<String> afterWait(long millis, int endedMillis, Outage... outages) {
        List<Long> worstWaitsMicros = new ArrayList<>(Collections.nCopies(endedMillis / 100, 0L));
        worstWaitsMicros.add(millis * 1_000);
        Findings findings = new Findings();
        new TimeLimits(START_NANOS, findings).judgeLoad(worstWaitsMicros, List.of(outages));
        return findings.counts().keySet();
    }

    private static long at(long millis) {
        return START_NANOS + millis * MILLISECOND;
    }
}
