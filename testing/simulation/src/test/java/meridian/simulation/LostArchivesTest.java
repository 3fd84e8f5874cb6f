package meridian.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.simulator.Fabric;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("slow")
class LostArchivesTest {
    private static final int RETENTION_SECONDS = 60;

    private final List<Long> sequenceEachSecond = new ArrayList<>();
    private Venue venue;
    private Simulation simulation;

    @ParameterizedTest
    @EnumSource
    void theDiskOfAnyOneWitnessGivesAllTheOutputOfTheRetentionPeriodAgain(Layout layout) {
        open(layout);
        Machine relay = venue.machines(machine -> machine.is(NodeRole.RELAY)).get(0);
        while (relay.admin().number("stream_oldest") <= 1) {
            runFor(1);
            assertThat(sequenceEachSecond).hasSizeLessThan(3 * RETENTION_SECONDS);
        }
        long kept = sequenceEachSecond.get(sequenceEachSecond.size() - RETENTION_SECONDS / 2);
        List<Machine> witnesses = venue.machines(machine -> machine.is(NodeRole.MATCHING));
        Machine survivor = witnesses.get(1);

        List<Machine> lost = venue.machines(machine -> machine.config().isReplica() && machine != survivor);
        lost.forEach(machine -> machine.process().kill());
        lost.forEach(Machine::wipe);
        lost.forEach(Machine::start);
        runFor(15);

        assertThat(venue.machines(machine -> machine.is(NodeRole.SNAPSHOTTER))).anySatisfy(snapshotter -> {
            assertThat(snapshotter.admin().number("archived_after")).isLessThan(kept);
            assertThat(snapshotter.admin().number("archived")).isGreaterThan(kept);
        });
    }

    private void open(Layout layout) {
        venue = new Venue(1, layout, Fabric.Tap.NONE, drawn -> {
            Map<Setting, Long> settings = new EnumMap<>(drawn.settings());
            settings.put(Setting.RETAIN_MESSAGES, 0L);
            settings.put(Setting.SNAPSHOT_EVERY_S, 10L);
            settings.put(Setting.INITIAL_RETENTION_S, (long) RETENTION_SECONDS);
            return new ClusterConfig(drawn.name(), drawn.operatorCredential(), drawn.nodes(), settings);
        });
        simulation = new Simulation(venue);
        venue.machines.forEach(Machine::start);
        simulation.awaitOpening();
    }

    private void runFor(int seconds) {
        for (int second = 0; second < seconds; second++) {
            for (long end = venue.scheduler.nanoTime() + SECONDS.toNanos(1); venue.scheduler.nanoTime() < end; ) {
                simulation.advance();
            }
            sequenceEachSecond.add(venue.oracle.sequence());
        }
    }

    @AfterEach
    void close() {
        venue.close();
    }
}
