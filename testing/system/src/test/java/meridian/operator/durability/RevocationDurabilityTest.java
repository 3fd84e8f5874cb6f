package meridian.operator.durability;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import meridian.operator.Main;
import meridian.operator.Tools;
import meridian.operator.keys.KeyMaker;
import meridian.operator.local.Distribution;
import meridian.operator.local.Jvm;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A key whose certificate is gone cannot be revoked again, so a power cut must not undo the list and keep the deletion. */
@Timeout(300)
class RevocationDurabilityTest {
    @Test
    void theListIsDurableBeforeTheCertificateIsDeleted(@TempDir Path temporary) throws Exception {
        File strace = Tools.findOrSkip("strace", "durability");
        Path directory = temporary.toRealPath().resolve("venue");
        ClusterConfig cluster = clusterWithKeys(directory);
        KeyMaker.makeMissing(cluster, List.of("thief"));
        Path trace = temporary.resolve("trace");
        Path log = temporary.resolve("log");
        List<String> revoke = List.of(
                "keys",
                "--cluster",
                directory.resolve(LocalCluster.CLUSTER_FILE).toString(),
                "--revoke",
                "thief");
        ProcessBuilder command = Jvm.process(Distribution.current(), List.of("-Xmx128m"), Main.class, revoke)
                .redirectErrorStream(true)
                .redirectOutput(log.toFile());
        command.command().addAll(0, Strace.command(strace, trace));

        int status = command.start().waitFor();

        assertThat(status).as(Files.readString(log)).isZero();
        Steps steps = new Steps();
        Strace.replay(trace, List.of(steps));
        Path list = cluster.keys().orElseThrow().revocations();
        Path certificate = cluster.keys().orElseThrow().operator("thief").certificate();
        assertThat(steps.done)
                .containsSubsequence("renamed to " + list, "synced " + list.getParent(), "deleted " + certificate);
    }

    private static ClusterConfig clusterWithKeys(Path directory) {
        ClusterLayout layout = new ClusterLayout(directory)
                .nodes(NodeRole.SEQUENCER, 1)
                .nodes(NodeRole.RELAY, 1)
                .nodes(NodeRole.MATCHING, 1)
                .withKeys();
        try (LocalCluster cluster = LocalCluster.create(layout, node -> Launch.supervised())) {
            return cluster.config();
        }
    }

    private static final class Steps implements SystemCall.Listener {
        final List<String> done = new ArrayList<>();

        @Override
        public void onEntry(SystemCall call) {}

        @Override
        public void onSuccess(SystemCall call, long result) {
            if (call.isFsync()) {
                done.add("synced " + call.file());
            } else if (call.name().startsWith("rename")) {
                done.add("renamed to " + call.path(1));
            } else if (call.name().startsWith("unlink")) {
                done.add("deleted " + call.path(0));
            }
        }
    }
}
