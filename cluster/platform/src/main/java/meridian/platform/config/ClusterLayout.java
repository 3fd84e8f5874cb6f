package meridian.platform.config;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import meridian.platform.ClusterConfig;
import meridian.platform.Keys;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;

/** Lays out a cluster on loopback. Nodes are named {@code sequencer-1}, {@code sequencer-2} and so on. */
public final class ClusterLayout {
    private static final String LOOPBACK = "127.0.0.1";

    private final Path directory;
    private final Map<String, Group> groups = new LinkedHashMap<>();
    private final Map<Setting, Long> settings = new EnumMap<>(Setting.class);
    private String operatorCredential = "";
    private int basePort;
    private boolean twoSites;
    private Optional<Keys> keys = Optional.empty();

    private record Group(String name, Set<NodeRole> roles, int count) {
        NodeRole firstRole() {
            return Collections.min(roles);
        }
    }

    /** Each node gets a directory of its own name inside this one. */
    public ClusterLayout(Path directory) {
        this.directory = directory.toAbsolutePath().normalize();
        settings.put(Setting.WARM_UP_MS, 0L); // On one machine, all the replicas would warm up at once.
    }

    public Path directory() {
        return directory;
    }

    public ClusterLayout nodes(NodeRole role, int count) {
        return nodes(Set.of(role), count);
    }

    /** Nodes that each have all these roles, named after the first in the order of {@link NodeRole}. */
    public ClusterLayout nodes(Set<NodeRole> roles, int count) {
        return nodes(Collections.min(roles).label(), roles, count);
    }

    /** Replaces any nodes that were given this name before. */
    public ClusterLayout nodes(String name, Set<NodeRole> roles, int count) {
        groups.put(name, new Group(name, roles, count));
        return this;
    }

    /** Changes how many nodes of that name there are. */
    public ClusterLayout count(String name, int count) {
        if (!groups.containsKey(name)) {
            throw new IllegalArgumentException(
                    "this layout has no nodes named " + name + "; it has " + String.join(", ", groups.keySet()));
        }
        return nodes(name, groups.get(name).roles(), count);
    }

    /** The five replicas of the compact layout: {@code matching-1} to {@code 3}, and {@code risk-1} and {@code 2}. */
    public ClusterLayout compactReplicas() {
        return nodes(Set.of(NodeRole.MATCHING, NodeRole.GATEWAY, NodeRole.MARKETDATA, NodeRole.DROPCOPY), 3)
                .nodes(Set.of(NodeRole.RISK, NodeRole.SNAPSHOTTER), 2);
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

    /** Lays these nodes out twice, at the sites east and west, with an arbiter. Each place has a loopback address of its own. */
    public ClusterLayout atTwoSites() {
        twoSites = true;
        return this;
    }

    private boolean isSupplied(NodeRole role) {
        return !role.isFrontEnd()
                || groups.values().stream()
                        .anyMatch(group -> group.count() > 0 && group.roles().contains(role.behind()));
    }

    /** A front end's role is left out if no replica would supply it. */
    public ClusterConfig build() {
        List<NodeConfig> nodes = new ArrayList<>();
        if (twoSites) {
            addGroups(nodes, "east", LOOPBACK);
            addGroups(nodes, "west", "127.0.0.2");
            boolean votes = settings.getOrDefault(Setting.MAX_LOSS_MS, 0L) == 0;
            add(nodes, "arbiter", Set.of(votes ? NodeRole.SEQUENCER : NodeRole.RELAY), "north", "127.0.0.3");
        } else {
            addGroups(nodes, "", LOOPBACK);
        }
        return new ClusterConfig("local", operatorCredential, List.copyOf(nodes), Map.copyOf(settings), keys);
    }

    private void addGroups(List<NodeConfig> nodes, String site, String host) {
        for (Group group : groups.values().stream()
                .sorted(Comparator.comparing(Group::firstRole))
                .toList()) {
            Set<NodeRole> roles =
                    group.roles().stream().filter(this::isSupplied).collect(Collectors.toSet());
            for (int number = 1; number <= group.count() && !roles.isEmpty(); number++) {
                // A machine has one database.
                if (!roles.contains(NodeRole.HISTORY) || host.equals(LOOPBACK)) {
                    add(nodes, (site.isEmpty() ? "" : site + "-") + group.name() + "-" + number, roles, site, host);
                }
            }
        }
    }

    private void add(List<NodeConfig> nodes, String name, Set<NodeRole> roles, String site, String host) {
        int port = basePort == 0
                ? FreePorts.next()
                : basePort + nodes.stream().mapToInt(NodeConfig::portCount).sum();
        nodes.add(new NodeConfig(
                nodes.size() + 1, name, roles, host, host, host, port, directory.resolve(name), "", site));
    }
}
