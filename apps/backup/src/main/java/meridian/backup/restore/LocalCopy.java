package meridian.backup.restore;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import meridian.backup.Manifest;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.config.FreePorts;

/** The nodes and settings of the cluster that a backup was taken of, moved into one directory of this machine. */
public final class LocalCopy {
    private static final String LOOPBACK = "127.0.0.1";

    private LocalCopy() {}

    /** It has no keys, and new ports. The original may still be running, and has the same ID, so the two must never meet. */
    public static ClusterConfig of(Manifest manifest, Path directory) throws IOException {
        ClusterConfig original = manifest.cluster();
        List<NodeConfig> nodes = original.nodes().stream()
                .map(node -> new NodeConfig(
                        node.id(),
                        node.name(),
                        node.roles(),
                        LOOPBACK,
                        FreePorts.next(),
                        directory.resolve(node.name())))
                .toList();
        return new ClusterConfig(
                original.name(),
                original.operatorCredential(),
                nodes,
                original.settings(),
                Optional.empty(),
                original.id());
    }
}
