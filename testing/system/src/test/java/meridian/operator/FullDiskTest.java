package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import meridian.operator.cluster.Await;
import meridian.operator.local.Distribution;
import meridian.operator.local.Jvm;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A relay is started, as systemd would after it had stopped, on a small file system that only its process sees. */
class FullDiskTest {
    private static final String MOUNT = "mount -t tmpfs -o size=32m none \"$0\"";

    /** Hidden, or the node would take it for data of an older release. */
    private static final String FILL = "cat /dev/zero > \"$0/.filler\"";

    @Test
    void statusNamesAFullDiskAndTheNodeCarriesOnWhenThereIsRoom(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        assumeTrue(withOwnMounts(MOUNT, directory).start().waitFor() == 0, "this user may not mount");
        var layout = new ClusterLayout(directory).nodes(NodeRole.SEQUENCER, 1).nodes(NodeRole.RELAY, 1);
        try (LocalCluster cluster = LocalCluster.create(layout, node -> Launch.supervised())) {
            Path disk =
                    Files.createDirectories(cluster.cluster().node("relay-1").directory());
            Process relay = startRelayOnAFullDisk(cluster, disk);
            try {
                awaitStatus(directory, "relay-1 +not ready .*waiting for room");
                assertThat(Shell.on(directory, "status").output())
                        .containsPattern("sequencer-1 +down .*a disk of its machine is full")
                        .contains("The disk is full at relay-1.");

                Files.delete(Path.of("/proc/" + relay.pid() + "/root" + disk.toRealPath(), ".filler"));
                cluster.form(Set.of("relay-1"));
                awaitStatus(directory, "2 of 2 nodes are ready.\n$");
            } finally {
                relay.destroy();
                relay.waitFor();
            }
        }
    }

    private static Process startRelayOnAFullDisk(LocalCluster cluster, Path disk) throws IOException {
        List<String> arguments =
                List.of("node", "relay-1", "--cluster", cluster.clusterFile().toString());
        ProcessBuilder relay = Jvm.process(Distribution.current(), List.of(), Main.class, arguments);
        relay.command()
                .addAll(
                        0,
                        withOwnMounts(MOUNT + "; " + FILL + "; exec \"$@\"", disk)
                                .command());
        return relay.redirectErrorStream(true)
                .redirectOutput(cluster.directory().resolve("relay-1.log").toFile())
                .start();
    }

    private static ProcessBuilder withOwnMounts(String script, Path mountPoint) {
        String unshare = Tools.findOrSkip("unshare", "a full disk").getPath();
        return new ProcessBuilder(unshare, "--mount", "--map-root-user", "sh", "-c", script, mountPoint.toString());
    }

    private static void awaitStatus(Path cluster, String pattern) {
        Await.until(pattern, Duration.ofMinutes(1), () -> {
            String status = Shell.on(cluster, "status").output();
            return Await.unless(Pattern.compile(pattern).matcher(status).find(), status);
        });
    }
}
