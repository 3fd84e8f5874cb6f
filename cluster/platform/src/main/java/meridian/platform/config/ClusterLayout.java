package meridian.platform.config;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import meridian.platform.ClusterConfig;
import meridian.platform.Keys;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;

/** Lays out a cluster on loopback. Nodes are named {@code sequencer-1}, {@code sequencer-2} and so on. */
public final class ClusterLayout {
    private static final String LOOPBACK = "127.0.0.1";

    private final Path directory;
    private final Map<NodeRole, Integer> counts = new EnumMap<>(NodeRole.class);
    private final Map<Setting, Long> settings = new EnumMap<>(Setting.class);
    private String operatorCredential = "";
    private int basePort;
    private Optional<Keys> keys = Optional.empty();

    /** Each node gets a directory of its own name inside this one. */
    public ClusterLayout(Path directory) {
        this.directory = directory.toAbsolutePath().normalize();
        settings.put(Setting.WARM_UP_MS, 0L); // On one machine, all the replicas would warm up at once.
    }

    public Path directory() {
        return directory;
    }

    public ClusterLayout nodes(NodeRole role, int count) {
        counts.put(role, count);
        return this;
    }

    public ClusterLayout set(Setting setting, long value) {
        settings.put(setting, value);
        return this;
    }

    public ClusterLayout operatorCredential(String hex) {
        operatorCredential = hex;
        return this;
    }

    /** Numbers the ports upwards from here. Without it, or with 0, free ones are found. */
    public ClusterLayout basePort(int port) {
        basePort = port;
        return this;
    }

    /** Turns TLS on, with keys in the cluster's directory. */
    public ClusterLayout withKeys() {
        keys = Optional.of(new Keys(directory.resolve("keys")));
        return this;
    }

    public ClusterConfig build() {
        List<NodeConfig> nodes = new ArrayList<>();
        counts.forEach((role, count) -> {
            for (int number = 1; number <= count; number++) {
                String name = role.label() + "-" + number;
                int port = basePort == 0 ? FreePorts.next() : basePort + nodes.size() * NodeConfig.PORTS;
                nodes.add(new NodeConfig(nodes.size() + 1, name, role, LOOPBACK, port, directory.resolve(name)));
            }
        });
        return new ClusterConfig("local", operatorCredential, List.copyOf(nodes), Map.copyOf(settings), keys);
    }
}
