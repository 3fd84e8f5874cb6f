package meridian.backup.restore;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import meridian.backup.Manifest;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.config.ClusterFile;
import meridian.platform.config.ClusterLayout;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalCopyTest {
    @Test
    void theCopyOfAVenueWithABoundedLossHasAFileThatNodesAccept(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("cluster.toml");
        ClusterFile.write(
                new ClusterLayout(directory)
                        .basePort(10_000)
                        .nodes(NodeRole.SEQUENCER, 3)
                        .nodes(NodeRole.RELAY, 1)
                        .nodes(NodeRole.MATCHING, 3)
                        .set(Setting.MAX_LOSS_MS, 500)
                        .atTwoSites()
                        .build(),
                file);
        Manifest manifest = new Manifest(Manifest.FORMAT, 1, List.of(), 0, 0, 0, 0, 0, 0, Files.readString(file));

        ClusterConfig copy = LocalCopy.of(manifest, directory.resolve("copy"));
        ClusterFile.write(copy, file);

        assertThat(ClusterFile.read(file).nodes())
                .hasSameSizeAs(manifest.cluster().nodes());
    }

    @Test
    void pathsThatThisReleaseRefusesKeepNoBackupFromBeingRestored(@TempDir Path directory) throws IOException {
        Manifest manifest = new Manifest(Manifest.FORMAT, 1, List.of(), 0, 0, 0, 0, 0, 0, """
                name = "old"
                operator_credential = "00"
                keys = "~/keys"

                [[node]]
                id = 1
                name = "sequencer-1"
                roles = ["sequencer"]
                host = "10.0.0.1"
                port = 7400
                directory = "~/sequencer-1"
                """);

        assertThat(LocalCopy.of(manifest, directory).nodes().get(0).directory())
                .isEqualTo(directory.resolve("sequencer-1"));
    }
}
