package meridian.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumMap;
import java.util.Map;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.simulator.Fabric;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Somebody needs output that has left the replicas' memory. */
class BeyondMemoryTest {
    private final Venue venue = new Venue(1, Layout.SPREAD, Fabric.Tap.NONE, drawn -> {
        Map<Setting, Long> settings = new EnumMap<>(drawn.settings());
        settings.put(Setting.RECENT_OUTPUT_MB, 8L);
        settings.put(Setting.OUTPUT_ARCHIVE_MB, 4_096L);
        settings.put(Setting.RETAIN_MESSAGES, Long.MAX_VALUE);
        return new ClusterConfig(drawn.name(), drawn.operatorCredential(), drawn.nodes(), settings);
    });
    private final Simulation simulation = new Simulation(venue);

    @BeforeEach
    void open() {
        venue.machines.forEach(Machine::start);
        simulation.awaitOpening();
        simulation.awaitEveryNode();
    }

    @Test
    void aSessionResumesFromOneArchive() {
        resumeWithout(1);
    }

    @Test
    @ExpectedToFail(value = "X25: only the snapshotters keep older responses", withExceptions = Violation.class)
    void andEvenWhileBothSnapshottersAreDown() {
        resumeWithout(2);
    }

    @Test
    @ExpectedToFail(value = "X30: a gap is bridged only from a replica's memory", withExceptions = AssertionError.class)
    void aFrontEndForFeedsBridgesAnyGap() {
        Machine feeds = venue.machines(node -> node.is(NodeRole.FEEDS)).get(0);
        long before = feeds.interruptions();
        Runnable resume = feeds.process().pause();
        feeds.process().resetLinks(() -> true);
        tradeBeyondMemory();
        resume.run();
        simulation.settle();

        assertThat(feeds.interruptions()).isEqualTo(before);
    }

    private void resumeWithout(int snapshotters) {
        venue.machines(node -> node.is(NodeRole.SNAPSHOTTER))
                .subList(0, snapshotters)
                .forEach(node -> node.process().kill());
        tradeBeyondMemory();
        venue.clients.stopTrading();
        for (int restarts = 0; restarts < 20; restarts++) {
            venue.clients.restartOne();
            simulation.await(() -> venue.clients.whatTheyAwait().filter(what -> what.startsWith("session")));
        }
    }

    private void tradeBeyondMemory() {
        for (long until = venue.oracle.sequence() + 1_000; venue.oracle.sequence() < until; ) {
            simulation.advance();
        }
    }

    @AfterEach
    void close() {
        venue.close();
    }
}
