package meridian.backup.restore;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import meridian.backup.Manifest;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.config.FreePorts;

/** The nodes and settings of the cluster that a backup was taken of, moved into one directory of this machine. */
public final class LocalCopy {
    private static final String LOOPBACK = "127.0.0.1";

    private static final Set<Setting> ONLY_FOR_TWO_SITES = Set.of(Setting.MAX_LOSS_MS, Setting.ACCEPT_UNBOUNDED_LOSS);

    private LocalCopy() {}

    /** It has no keys, and new ports. The original may still be running, and has the same ID, so the two must never meet. */
    public static ClusterConfig of(Manifest manifest, Path directory) throws IOException {
        ClusterConfig original = manifest.cluster();
        // A machine has one database.
        List<NodeConfig> spareHistories =
                original.nodes(NodeRole.HISTORY).stream().skip(1).toList();
        Map<Setting, Long> settings = new HashMap<>(original.settings());
        settings.keySet().removeAll(ONLY_FOR_TWO_SITES);
        List<NodeConfig> nodes = original.nodes().stream()
                .filter(node -> !spareHistories.contains(node))
                .map(node -> new NodeConfig(
                        node.id(),
                        node.name(),
                        node.roles(),
                        LOOPBACK,
                        FreePorts.next(),
                        directory.resolve(node.name())))
                .toList();
        return new ClusterConfig(
                original.name(), original.operatorCredential(), nodes, settings, Optional.empty(), original.id());
    }
}
