package meridian.harness.bench;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import meridian.harness.workload.Fault;
import meridian.operator.local.Layout;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.Setting;

/** How the venue was run: its layout, and everything that differs from what a user gets. */
record Setup(String layout, Map<String, Object> settings) {
    /** @param jvmFlags what a node was given besides its role's options; nothing is known of those on other machines */
    static Setup of(ClusterConfig cluster, Function<NodeConfig, List<String>> jvmFlags) {
        Map<String, Object> settings = new TreeMap<>();
        for (Setting setting : Setting.values()) {
            if (cluster.get(setting) != setting.defaultValue()) {
                settings.put(Fault.label(setting), cluster.get(setting));
            }
        }
        if (cluster.keys().isPresent()) {
            settings.put("tls", true);
        }
        Set<String> otherFlags = new TreeSet<>();
        cluster.nodes().forEach(node -> otherFlags.addAll(jvmFlags.apply(node)));
        otherFlags.remove("");
        if (!otherFlags.isEmpty()) {
            settings.put("jvm_flags", otherFlags);
        }
        boolean shared =
                cluster.replicas().stream().anyMatch(node -> node.roles().size() > 1);
        return new Setup((shared ? Layout.COMPACT : Layout.SPREAD).label(), settings);
    }
}
