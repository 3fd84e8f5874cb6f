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
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two keepers of the stream, which nobody reads. */
@Tag("slow")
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
    void damageInTheArchiveIsMendedFromTheOther() throws IOException {
        Path archive = nodes.get(0).config().directory().resolve("stream-archive");
        Disks.flipBit(Disks.segmentsIn(archive).get(0), 500_000);

        runMinutes(31);

        assertThatCode(() -> SegmentReader.replay(archive, 1, RECORDS, new History.Checker(1)))
                .doesNotThrowAnyException();
    }

    @Test
    void eachArchiveMendsTheOthersHolesAndKeepsWhatItReplaces() throws IOException {
        archiveMore();
        Path damaged = Disks.segmentsIn(archive(1)).get(0);
        Disks.cutTo(damaged, 7_000);
        byte[] old = Files.readAllBytes(damaged);
        List<Path> first = Disks.segmentsIn(archive(0));
        Files.delete(first.get(1));
        long last = SegmentReader.replay(
                archive(1), firstOf(first.get(2)), RECORDS, new History.Checker(firstOf(first.get(2))));

        runMinutes(31);

        for (int node = 0; node < 2; node++) {
            assertThat(SegmentReader.replay(archive(node), 1, RECORDS, new History.Checker(1)))
                    .isEqualTo(last);
            assertThat(nodes.get(node).admin().number("stream_archive_damage")).isZero();
        }
        assertThat(Path.of(damaged + ".aside-1")).hasBinaryContent(old);
    }

    @Test
    void anArchivedFileThatNobodyCanMendStaysAsItIsAndHidesNoOther() throws IOException {
        archiveMore();
        for (int node = 0; node < 2; node++) {
            Disks.flipBit(Disks.segmentsIn(archive(node)).get(0), 500_000);
        }
        List<Path> files = Disks.segmentsIn(archive(0));
        byte[] hopeless = Files.readAllBytes(files.get(0));
        byte[] sound = Files.readAllBytes(files.get(1));
        Disks.flipBit(files.get(1), 500_000);

        runMinutes(21);

        assertThat(files.get(0)).hasBinaryContent(hopeless);
        assertThat(files.get(1)).hasBinaryContent(sound);
        assertThat(nodes.get(0).admin().number("stream_archive_damage")).isOne();
        assertThat(archive(0)).isDirectoryNotContaining("glob:**.partial");
    }

    @Test
    void aDamagedHeaderDoesNotKeepTheFileBeforeItFromBeingMended() throws IOException {
        List<Path> files = Disks.segmentsIn(archive(0));
        byte[] sound = Files.readAllBytes(files.get(0));
        Disks.flipBit(files.get(0), 500_000);
        Disks.flipBit(files.get(1), 14);
        runMinutes(31);

        assertThat(files.get(0)).hasBinaryContent(sound);
    }

    @Test
    void neighboursThatAreBothEmptiedAreMendedInTurn() throws IOException {
        archiveMore();
        List<Path> files = Disks.segmentsIn(archive(0));
        Disks.cutTo(files.get(0), 0);
        Disks.cutTo(files.get(1), 0);
        runMinutes(41);

        assertThat(SegmentReader.replay(archive(0), 1, RECORDS, new History.Checker(1)))
                .isEqualTo(SegmentReader.replay(archive(1), 1, RECORDS, new History.Checker(1)));
    }

    private void archiveMore() {
        for (StreamLog log : logs) {
            History.extend(log, RECORDS + History.BLOCK_RECORDS, 150_000);
            log.force();
        }
        runMinutes(1);
    }

    private static long firstOf(Path segment) {
        return Long.parseLong(segment.getFileName().toString().replace(".stream", ""));
    }

    private Path archive(int node) {
        return logs.get(node).archiveDirectory().orElseThrow();
    }

    private void runMinutes(long minutes) {
        scheduler.runFor(TimeUnit.MINUTES.toNanos(minutes));
    }
}
