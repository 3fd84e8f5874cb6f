package meridian.harness.machines;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.operator.OperatorException;
import meridian.operator.local.Layout;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.TomlTable;

/**
 * The file that says which machine does what in a run. docs/bench.md has an example.
 *
 * @param placements as read, those of the compact layout without the relays
 * @param spares where further matching replicas go
 * @param bench the benchmark's own machine, as the load's machines reach it
 * @param directory on every machine, where the run's own directory is made
 * @param java the command for Java on every machine
 * @param ssh the command that takes a host and a line for that host's shell
 * @param port the first that a machine uses; the benchmark waits for the load at the one before
 */
public record MachineList(
        List<Placement> placements,
        List<Placement> spares,
        List<String> load,
        String bench,
        String directory,
        String java,
        String ssh,
        int port) {
    private static final String SPARE = "spare";

    /** By their keys in a zone's table. */
    private static final Map<String, Set<NodeRole>> KINDS = new LinkedHashMap<>();

    /** Optional kinds, whose machines take these roles off the others. */
    private static final Map<String, Set<NodeRole>> DEDICATED = new LinkedHashMap<>();

    static {
        KINDS.put("sequencer", Set.of(NodeRole.SEQUENCER));
        KINDS.put("witness", Set.of(NodeRole.MATCHING, NodeRole.GATEWAY, NodeRole.MARKETDATA, NodeRole.DROPCOPY));
        KINDS.put("risk", Set.of(NodeRole.RISK, NodeRole.SNAPSHOTTER));
        KINDS.put("orders", Set.of(NodeRole.ORDERS));
        KINDS.put("feeds", Set.of(NodeRole.FEEDS, NodeRole.QUERIES, NodeRole.CLEARING));
        DEDICATED.put("publisher", Set.of(NodeRole.MARKETDATA, NodeRole.DROPCOPY));
        DEDICATED.put("snapshotter", Set.of(NodeRole.SNAPSHOTTER));
    }

    /** One node's. */
    public record Placement(Set<NodeRole> roles, String host, String zone) {
        boolean isReplica() {
            return Collections.min(roles).isReplica();
        }

        Placement without(Set<NodeRole> others) {
            return new Placement(
                    roles.stream().filter(role -> !others.contains(role)).collect(Collectors.toUnmodifiableSet()),
                    host,
                    zone);
        }

        List<Placement> oneForEachRole() {
            return roles.stream()
                    .sorted()
                    .map(role -> new Placement(Set.of(role), host, zone))
                    .toList();
        }
    }

    public static MachineList read(Path file) {
        TomlTable top = TomlTable.read(file, "the list of machines");
        top.allowOnly(List.of("bench", "load", "zone", "directory", "java", "ssh", "port"));
        return new MachineList(
                placements(top),
                ofKind(top, SPARE, Set.of(NodeRole.MATCHING)),
                required(top, "load", top.hosts("load")),
                top.host("bench", "10.0.9.1"),
                top.has("directory") ? top.path("directory", "/var/tmp") : "/var/tmp",
                top.has("java")
                        ? top.path("java", "/usr/bin/java")
                        : Path.of(System.getProperty("java.home"), "bin", "java")
                                .toString(),
                top.has("ssh") ? top.text("ssh", "ssh -l bench") : "ssh -o BatchMode=yes",
                top.has("port") ? (int) top.number("port", 1025, 65_000) : 7400);
    }

    private static List<Placement> placements(TomlTable top) {
        List<Placement> placements = new ArrayList<>();
        KINDS.forEach((kind, roles) -> placements.addAll(required(top, kind, ofKind(top, kind, roles))));
        DEDICATED.forEach((kind, roles) -> {
            List<Placement> dedicated = ofKind(top, kind, roles);
            if (!dedicated.isEmpty()) {
                placements.replaceAll(node -> node.without(roles));
                placements.addAll(dedicated);
            }
        });
        return placements;
    }

    private static List<Placement> ofKind(TomlTable top, String kind, Set<NodeRole> roles) {
        List<Placement> ofKind = new ArrayList<>();
        for (Map.Entry<String, JsonNode> zone : top.content().path("zone").properties()) {
            var table = new TomlTable(top.place() + ", [zone." + zone.getKey() + "]", zone.getValue());
            table.allowOnly(Stream.of(KINDS.keySet(), DEDICATED.keySet(), Set.of(SPARE))
                    .flatMap(Set::stream)
                    .toList());
            table.hosts(kind).forEach(host -> ofKind.add(new Placement(roles, host, zone.getKey())));
        }
        return ofKind;
    }

    /**
     * The same machines, with every node of a run among the placements.
     *
     * @param replicas how many there are to be; spares fill up to that
     * @param fewestSpares however many that makes
     */
    public MachineList laidOut(Layout layout, int replicas, int fewestSpares) {
        List<Placement> nodes = new ArrayList<>();
        placements.forEach(node -> nodes.addAll(layout == Layout.SPREAD ? node.oneForEachRole() : List.of(node)));
        long sparesWanted = Math.max(
                fewestSpares,
                replicas - nodes.stream().filter(Placement::isReplica).count());
        if (sparesWanted > 0 && spares.isEmpty()) {
            throw new OperatorException(
                    "the workload needs " + sparesWanted
                            + " more replicas than the list of machines has; give a zone machines for them, like spare = [\"10.0.0.1\"]");
        }
        for (int spare = 0; spare < sparesWanted; spare++) {
            nodes.add(spares.get(spare % spares.size()));
        }
        nodes.addAll(nodes.stream()
                .filter(Placement::isReplica)
                .map(replica -> new Placement(Set.of(NodeRole.RELAY), replica.host(), replica.zone()))
                .distinct()
                .toList());
        return new MachineList(nodes, List.of(), load, bench, directory, java, ssh, port);
    }

    private static <T> List<T> required(TomlTable top, String key, List<T> machines) {
        if (machines.isEmpty()) {
            throw top.refusal(key, "has no machine; write it like " + key + " = [\"10.0.0.1\"]");
        }
        return machines;
    }

    /** Those that run a node or a part of the load. */
    public List<String> hosts() {
        return Stream.concat(placements.stream().map(Placement::host), load.stream())
                .distinct()
                .toList();
    }

    public int loadPort() {
        return port - 1;
    }

    /** They are named as in a local cluster, and their directories are in {@code base}. */
    List<NodeConfig> nodes(Path base) {
        List<NodeConfig> nodes = new ArrayList<>();
        Map<String, Integer> ofKind = new HashMap<>();
        Map<String, Integer> onHost = new HashMap<>();
        for (Placement node : placements) {
            String kind = Collections.min(node.roles()).label();
            String name = kind + "-" + ofKind.merge(kind, 1, Integer::sum);
            String host = node.host();
            int firstPort = port + NodeConfig.MAX_PORTS * (onHost.merge(host, 1, Integer::sum) - 1);
            nodes.add(new NodeConfig(
                    nodes.size() + 1,
                    name,
                    node.roles(),
                    host,
                    host,
                    host,
                    firstPort,
                    base.resolve(name),
                    node.zone()));
        }
        return List.copyOf(nodes);
    }
}
