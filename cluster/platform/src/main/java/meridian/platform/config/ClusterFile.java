package meridian.platform.config;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import meridian.platform.ClusterConfig;
import meridian.platform.Keys;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.disk.OwnerOnly;

/** Reads and writes a {@link ClusterConfig} as TOML. Relative paths in it start at the file's own directory. */
public final class ClusterFile {
    private static final int MAX_NODE_ID = 1023;
    private static final int MAX_FIRST_PORT = 65_536 - NodeConfig.MAX_PORTS;

    private ClusterFile() {}

    /** @throws ConfigException if the file is missing or wrong */
    public static ClusterConfig read(Path file) {
        TomlTable top = TomlTable.read(file, "the cluster file");
        ClusterConfig cluster = configOf(top, file);
        SiteRules.check(top, cluster);
        return cluster;
    }

    /**
     * For a file that some release has accepted and stored, as in a backup, where nobody could correct it. Its paths meant something only
     * on its own machines, so they are replaced, and its layout is not judged again.
     */
    public static ClusterConfig readStored(String toml) {
        Path name = Path.of("the stored cluster file");
        ObjectNode content = (ObjectNode) TomlTable.parse(name, toml);
        content.remove("keys");
        content.path("node").forEach(node -> ((ObjectNode) node).set("directory", node.path("name")));
        return configOf(new TomlTable(name.toString(), content), name);
    }

    private static ClusterConfig configOf(TomlTable top, Path file) {
        top.allowOnly(List.of("name", ClusterId.KEY, "operator_credential", "keys", "settings", "node"));
        String credential = top.text("operator_credential", "<hex>");
        if (!credential.matches("(\\p{XDigit}{2})*")) {
            throw top.refusal("operator_credential", "is not hex; 'meridian credential' makes one");
        }
        Path base = file.toAbsolutePath().getParent();
        return new ClusterConfig(
                top.text("name", "production"),
                credential,
                readNodes(top, base),
                readSettings(new TomlTable(file + ", [settings]", top.content().path("settings"))),
                top.has("keys")
                        ? Optional.of(
                                new Keys(base.resolve(top.path("keys", "keys")).normalize()))
                        : Optional.empty(),
                readId(top));
    }

    private static long readId(TomlTable top) {
        return top.has(ClusterId.KEY)
                ? ClusterId.parse(top.text(ClusterId.KEY, "0123456789abcdef"))
                        .orElseThrow(() -> top.refusal(
                                ClusterId.KEY,
                                "is not 16 hex digits; the file 'cluster' in any node's directory has it"))
                : ClusterConfig.NOT_FOUNDED;
    }

    /** Lets another thread pay for the parser's first use. */
    public static void loadParser() {
        TomlTable.parse(Path.of("example"), "name = \"example\"\n[[node]]\nid = 1\nroles = [\"relay\"]");
    }

    private static Map<Setting, Long> readSettings(TomlTable table) {
        table.allowOnly(Arrays.stream(Setting.values()).map(ClusterFile::key).toList());
        Map<Setting, Long> settings = new EnumMap<>(Setting.class);
        for (Setting setting : Setting.values()) {
            if (table.has(key(setting))) {
                settings.put(setting, table.number(key(setting), setting.min(), setting.max()));
            }
        }
        return settings;
    }

    private static List<NodeConfig> readNodes(TomlTable top, Path base) {
        JsonNode tables = top.content().path("node");
        if (!tables.isArray() || tables.isEmpty()) {
            throw top.refusal("node", "is missing; add a [[node]] table for each process");
        }
        List<NodeConfig> nodes = new ArrayList<>();
        for (JsonNode content : tables) {
            TomlTable table = new TomlTable(top.place() + ", [[node]] number " + (nodes.size() + 1), content);
            NodeConfig node = readNode(table, base);
            nodes.forEach(earlier -> refuseClash(table, node, earlier));
            nodes.add(node);
        }
        nodes.forEach(node -> refuseUnsuppliedRoles(top, node, nodes));
        if (nodes.stream().anyMatch(node -> node.has(NodeRole.GATEWAY))
                && nodes.stream().noneMatch(node -> node.has(NodeRole.ORDERS))) {
            throw top.refusal(
                    "node", "has gateway replicas but no front end with the role orders, so nobody could trade");
        }
        return List.copyOf(nodes);
    }

    private static void refuseUnsuppliedRoles(TomlTable top, NodeConfig node, List<NodeConfig> all) {
        for (NodeRole role : node.roles()) {
            if (role.isFrontEnd() && all.stream().noneMatch(other -> other.has(role.behind()))) {
                throw top.refusal(
                        "node",
                        "has no replica with the role " + role.behind().label() + ", which " + node.name()
                                + " needs for " + role.label());
            }
        }
    }

    private static NodeConfig readNode(TomlTable table, Path base) {
        table.allowOnly(List.of(
                "id", "name", "roles", "host", "admin_host", "client_host", "port", "directory", "zone", "site"));
        String name = table.text("name", "gateway-1");
        if (!name.matches("[A-Za-z0-9][A-Za-z0-9_.-]*")) {
            throw table.refusal("name", "cannot be \"" + name + "\"; use letters, digits, '-', '_' and '.'");
        }
        Set<NodeRole> roles = readRoles(table);
        if (table.has("client_host") && roles.stream().noneMatch(NodeRole::isFrontEnd)) {
            throw table.refusal(
                    "client_host",
                    "is of no use to a " + roles.iterator().next().label()
                            + ", which only other nodes connect to; remove it");
        }
        String host = table.host("host", "10.0.0.1");
        return new NodeConfig(
                (int) table.number("id", 1, MAX_NODE_ID),
                name,
                roles,
                host,
                table.has("admin_host") ? table.host("admin_host", "10.0.1.1") : host,
                table.has("client_host") ? table.host("client_host", "192.0.2.1") : host,
                (int) table.number("port", 1, MAX_FIRST_PORT),
                base.resolve(table.path("directory", "/var/lib/meridian/" + name))
                        .normalize(),
                table.has("zone") ? table.text("zone", "a").strip() : "",
                table.has("site") ? table.text("site", "london").strip() : "");
    }

    private static Set<NodeRole> readRoles(TomlTable table) {
        JsonNode listed = table.content().path("roles");
        if (!listed.isArray() || listed.isEmpty()) {
            String fault = table.has("roles") ? "is not a list of roles" : "is missing";
            throw table.refusal("roles", fault + "; write for example roles = [\"matching\", \"gateway\"]");
        }
        List<String> labels =
                Arrays.stream(NodeRole.values()).map(NodeRole::label).toList();
        Set<NodeRole> roles = EnumSet.noneOf(NodeRole.class);
        for (JsonNode label : listed) {
            if (!labels.contains(label.asText())) {
                throw table.refusal("roles", "cannot hold " + label + "; use " + String.join(", ", labels));
            }
            NodeRole role = NodeRole.values()[labels.indexOf(label.asText())];
            for (NodeRole other : roles) {
                if (!role.canShareANodeWith(other)) {
                    throw table.refusal(
                            "roles",
                            "cannot hold both " + other.label() + " and " + role.label()
                                    + "; a node is a sequencer, a relay, a replica, a front end or the history");
                }
            }
            roles.add(role);
        }
        return roles;
    }

    private static void refuseClash(TomlTable table, NodeConfig node, NodeConfig earlier) {
        boolean sameHost = node.host().equals(earlier.host());
        if (node.id() == earlier.id()) {
            throw table.refusal("id", "is also that of " + earlier.name() + "; give each node its own");
        }
        if (node.name().equals(earlier.name())) {
            throw table.refusal("name", "repeats \"" + earlier.name() + "\"; give each node its own");
        }
        if (!Collections.disjoint(node.hosts(), earlier.hosts())
                && node.port() < earlier.port() + earlier.portCount()
                && earlier.port() < node.port() + node.portCount()) {
            throw table.refusal(
                    "port",
                    "overlaps the ports of " + earlier.name() + "; keep them "
                            + (node.port() < earlier.port() ? node : earlier).portCount() + " apart");
        }
        refuseOtherPlace(table, "zone", NodeConfig::zone, node, earlier);
        refuseOtherPlace(table, "site", NodeConfig::site, node, earlier);
        if (sameHost && node.directory().equals(earlier.directory())) {
            throw table.refusal("directory", "is also that of " + earlier.name() + "; give each node its own");
        }
    }

    private static void refuseOtherPlace(
            TomlTable table, String key, Function<NodeConfig, String> place, NodeConfig node, NodeConfig earlier) {
        if (place.apply(node).isEmpty() != place.apply(earlier).isEmpty()) {
            throw table.refusal(key, "must be given for every node or for none; compare " + earlier.name());
        }
        if (node.host().equals(earlier.host()) && !place.apply(node).equals(place.apply(earlier))) {
            throw table.refusal(key, "differs from that of " + earlier.name() + ", which is on the same machine");
        }
    }

    /** Written by hand, because Jackson's TOML writer knows neither [[tables]] nor comments. */
    public static void write(ClusterConfig cluster, Path file) throws IOException {
        Path base = file.toAbsolutePath().normalize().getParent();
        StringBuilder toml = new StringBuilder();
        toml.append("name = ").append(quote(cluster.name())).append('\n');
        if (cluster.id() != ClusterConfig.NOT_FOUNDED) {
            toml.append(ClusterId.line(cluster.id())).append('\n');
        }
        toml.append("operator_credential = ")
                .append(quote(cluster.operatorCredential()))
                .append('\n');
        cluster.keys().ifPresent(keys -> toml.append("keys = " + quote(keys.directory(), base) + "\n"));
        toml.append("\n[settings]\n");
        for (Setting setting : Setting.values()) {
            toml.append(cluster.settings().containsKey(setting) ? "" : "# ");
            toml.append(key(setting) + " = " + cluster.get(setting) + " # " + setting.meaning() + "\n");
        }
        for (NodeConfig node : cluster.nodes()) {
            toml.append("\n[[node]]\nid = " + node.id() + "\nname = " + quote(node.name()));
            List<String> roles =
                    node.roles().stream().map(role -> quote(role.label())).toList();
            toml.append("\nroles = " + roles + "\nhost = " + quote(node.host()));
            if (!node.adminHost().equals(node.host())) {
                toml.append("\nadmin_host = " + quote(node.adminHost()));
            }
            if (!node.clientHost().equals(node.host())) {
                toml.append("\nclient_host = " + quote(node.clientHost()));
            }
            if (!node.zone().isEmpty()) {
                toml.append("\nzone = " + quote(node.zone()));
            }
            if (!node.site().isEmpty()) {
                toml.append("\nsite = " + quote(node.site()));
            }
            toml.append("\nport = " + node.port() + "\ndirectory = " + quote(node.directory(), base) + "\n");
        }
        Path draft = file.resolveSibling(file.getFileName() + ".new");
        OwnerOnly.file(draft);
        Files.writeString(draft, toml);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }

    /** The setting's spelling in the file. */
    public static String key(Setting setting) {
        return setting.name().toLowerCase(Locale.ROOT);
    }

    /** What lies beside the file is named from there, so that a copy of the whole never points at the original. */
    private static String quote(Path path, Path base) {
        return quote((path.startsWith(base) && !path.equals(base) ? base.relativize(path) : path).toString());
    }

    /** A JSON string is also a TOML string. */
    private static String quote(String text) {
        return TextNode.valueOf(text).toString();
    }
}
