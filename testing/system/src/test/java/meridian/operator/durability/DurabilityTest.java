package meridian.operator.durability;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.operator.Tools;
import meridian.operator.local.Distribution;
import meridian.operator.local.Jvm;
import meridian.operator.local.LocalCluster;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Promise 1, from the system calls of a whole venue. {@code docs/guarantees.md} says what this shows and what it cannot. */
@Timeout(600)
class DurabilityTest {
    @Test
    void noOrderIsAcknowledgedBeforeAMajorityHasFsyncedItEvenInAReusedSegment(@TempDir Path temporary)
            throws Exception {
        File strace = Tools.findOrSkip("strace", "durability");
        Path directory = temporary.toRealPath();
        Path trace = directory.resolve("trace");
        runTraced(strace, trace, directory);
        ClusterConfig cluster = ClusterFile.read(directory.resolve(LocalCluster.CLUSTER_FILE));
        BitSet accepted = BitSet.valueOf(Files.readAllBytes(directory.resolve(TracedVenue.ACCEPTED_FILE)));

        Reading whole = new Reading(cluster, (disk, file) -> false);
        Reading withoutReusedFiles = new Reading(cluster, TracedDisk::isReusedFile);
        Reading withoutDirectories = new Reading(cluster, (disk, file) -> file.endsWith("current"));
        Strace.replay(trace, List.of(whole, withoutReusedFiles, withoutDirectories));

        for (Acknowledgements sent : List.of(whole.toRelays, whole.toClients)) {
            System.out.printf(
                    "To %s: %,d orders, of which %,d relied on reused segments and %,d were early%n",
                    sent == whole.toRelays ? "relays" : "the client",
                    sent.orders().cardinality(),
                    sent.reliantOnReuse(),
                    sent.early());
        }
        for (Acknowledgements sent : List.of(whole.toRelays, whole.toClients)) {
            assertThat(sent.early()).as("sent before a majority had them").isZero();
            assertThat(accepted.stream().filter(order -> !sent.orders().get(order)))
                    .as("accepted, but not in the trace")
                    .isEmpty();
            assertThat(sent.reliantOnReuse()).as("kept by reused segments").isGreaterThan(1_000);
        }
        // The check itself: it must notice when the fsyncs are missing.
        assertThat(withoutReusedFiles.toClients.early()).isGreaterThan(1_000);
        assertThat(withoutDirectories.toClients.early())
                .isEqualTo(whole.toClients.orders().cardinality());
    }

    private static void runTraced(File strace, Path trace, Path directory) throws IOException, InterruptedException {
        Path log = directory.resolve("traced.log");
        ProcessBuilder builder = Jvm.process(
                        Distribution.current(), List.of("-Xmx256m"), TracedVenue.class, List.of(directory.toString()))
                .redirectErrorStream(true)
                .redirectOutput(log.toFile());
        builder.command().addAll(0, Strace.command(strace, trace));
        builder.command().addAll(0, List.of("setsid", "--wait")); // TracedVenue raises the share of its session.
        Process process = builder.start();
        try {
            int status = process.waitFor();
            assertThat(status).as(Files.readString(log)).isZero();
        } finally {
            process.descendants().forEach(ProcessHandle::destroyForcibly);
            process.destroyForcibly();
        }
    }

    /** The trace, as if the fsyncs of some files had never been made. */
    private static final class Reading implements SystemCall.Listener {
        private final BiPredicate<TracedDisk, Path> neverSynced;
        private final List<TracedDisk> disks;

        /** The answers, as a gateway replica sends them and as its front end does. */
        final Acknowledgements toClients;

        /** The sequencers' stream, from which every answer follows. No slow replica can hide a fault here. */
        final Acknowledgements toRelays;

        Reading(ClusterConfig cluster, BiPredicate<TracedDisk, Path> neverSynced) {
            this.neverSynced = neverSynced;
            List<NodeConfig> sequencers = cluster.nodes(NodeRole.SEQUENCER);
            disks = sequencers.stream()
                    .map(node -> new TracedDisk(node.directory()))
                    .toList();
            Set<Integer> answering = Stream.of(NodeRole.GATEWAY, NodeRole.ORDERS)
                    .map(role -> cluster.nodes(role).get(0).serviceAddress(role).getPort())
                    .collect(Collectors.toSet());
            toClients = new Acknowledgements(answering, disks);
            toRelays = new Acknowledgements(
                    sequencers.stream()
                            .map(node -> node.peerAddress().getPort())
                            .collect(Collectors.toSet()),
                    disks);
        }

        @Override
        public void onEntry(SystemCall call) {
            for (TracedDisk disk : disks) {
                if (!call.isFsync() || call.file() == null || !neverSynced.test(disk, call.file())) {
                    disk.onEntry(call);
                }
            }
            toClients.onEntry(call);
            toRelays.onEntry(call);
        }

        @Override
        public void onSuccess(SystemCall call, long result) {
            disks.forEach(disk -> disk.onSuccess(call, result));
        }
    }
}
