package meridian.stream.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.Network;
import meridian.simulator.Fabric;
import meridian.simulator.Host;
import meridian.simulator.Scheduler;
import meridian.simulator.SimulatedNode;
import meridian.simulator.SimulatedProcess;
import meridian.simulator.Trace;
import meridian.stream.Disks;
import meridian.stream.History;
import meridian.stream.log.SegmentReader;
import meridian.stream.log.StreamLog;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two keepers of the stream, which nobody reads. */
class ScrubTest {
    private static final long RECORDS = 200_000;

    private final Scheduler scheduler = new Scheduler(1);
    private final Fabric fabric = new Fabric(scheduler);
    private final List<SimulatedNode> nodes = new ArrayList<>();
    private final List<StreamLog> logs = new ArrayList<>();

    @BeforeEach
    void start(@TempDir Path directory) {
        ClusterConfig cluster = new ClusterLayout(directory)
                .nodes(NodeRole.RELAY, 2)
                .set(Setting.SEGMENT_MB, 1)
                .set(Setting.ARCHIVE_STREAM, 1)
                .basePort(1_000)
                .build();
        for (NodeConfig config : cluster.nodes()) {
            var process = new SimulatedProcess(scheduler, fabric, new Host(config.host()), 0, failure -> {
                throw new AssertionError(failure);
            });
            var node = new SimulatedNode(cluster, config, process, new Trace(scheduler), 1);
            StreamLog log = StreamLog.open(node);
            node.onStop(log);
            History.extend(log, RECORDS, 50_000);
            log.force();
            Network network = node.newNetwork();
            node.run("stream", network, new StreamServer(node, network, log, Standing.NONE));
            nodes.add(node);
            logs.add(log);
        }
        runMinutes(2);
    }

    @AfterEach
    void stop() {
        nodes.forEach(SimulatedNode::close);
    }

    @Test
    void damagedAndMissingSegmentsAreMendedFromTheOther() throws IOException {
        List<Path> first = Disks.segmentsIn(logs.get(0).directory());
        Files.delete(first.get(0));
        Disks.flipBit(first.get(2), 500_000);
        Disks.flipBit(first.get(first.size() - 1), 100);
        Disks.cutTo(Disks.segmentsIn(logs.get(1).directory()).get(1), 7_000);

        runMinutes(11);

        for (StreamLog log : logs) {
            long oldest = log.oldestSequence();
            assertThat(SegmentReader.replay(log.directory(), oldest, RECORDS, new History.Checker(oldest)))
                    .isEqualTo(RECORDS);
        }
    }

    @Test
    void whatNobodyCanMendDoesNotHideLaterDamage() throws IOException {
        for (StreamLog log : logs) {
            Disks.flipBit(Disks.segmentsIn(log.directory()).get(0), 500_000);
        }
        Disks.flipBit(Disks.segmentsIn(logs.get(0).directory()).get(3), 500_000);

        runMinutes(12);

        assertThat(SegmentReader.replay(logs.get(0).directory(), 100_000, RECORDS, new History.Checker(100_000)))
                .isEqualTo(RECORDS);
    }

    @Test
    void damageInTheArchiveIsReported() throws IOException {
        Path archive = nodes.get(0).config().directory().resolve("stream-archive");
        Disks.flipBit(Disks.segmentsIn(archive).get(0), 500_000);

        runMinutes(11);

        assertThat(nodes.get(0).admin().number("stream_archive_damage")).isOne();
        assertThat(nodes.get(1).admin().number("stream_archive_damage")).isZero();
    }

    @Test
    @ExpectedToFail(
            value = "K3: no node serves stream-archive, so only an operator can mend it",
            withExceptions = AssertionError.class)
    void damageInTheArchiveIsMendedFromTheOther() throws IOException {
        Path archive = nodes.get(0).config().directory().resolve("stream-archive");
        Disks.flipBit(Disks.segmentsIn(archive).get(0), 500_000);

        runMinutes(31);

        assertThatCode(() -> SegmentReader.replay(archive, 1, RECORDS, new History.Checker(1)))
                .doesNotThrowAnyException();
    }

    private void runMinutes(long minutes) {
        scheduler.runFor(TimeUnit.MINUTES.toNanos(minutes));
    }
}
