package meridian.operator.console;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.admin.AdminRegistry;
import meridian.platform.admin.Confidential;
import meridian.platform.node.LiveNode;

/** The web console. Every node serves all of it, and an open page moves to another when its node goes silent. */
public final class Console {
    private static final List<String> FILES = List.of(
            "console.css",
            "console.js",
            "sources.js",
            "dom.js",
            "survey.js",
            "verdict.js",
            "nodes.js",
            "charts.js",
            "book.js",
            "timeline.js",
            "sessions.js");

    private static final int ADDRESSES_GIVEN = 3;

    private Console() {}

    public static void serve(ClusterConfig cluster, LiveNode host) {
        AdminRegistry admin = host.admin();
        admin.file("/", Console.class.getResource("index.html"));
        FILES.forEach(name -> admin.file("/" + name, Console.class.getResource(name)));
        admin.publicView(
                "sources",
                parameters -> byPreference(cluster).stream()
                        .map(node ->
                                Map.of("name", node.name(), "role", node.rolesLabel(), "url", cluster.adminUrl(node)))
                        .toList());
        admin.publicView(
                "targets",
                parameters ->
                        cluster.nodes().stream().map(Console::scrapeTarget).toList());
        admin.action("disable-session", new DisableSessionAction(cluster, admin));
        Survey survey = new Survey(cluster, host::newAdminClient);
        admin.publicView(
                "cluster",
                parameters -> Boolean.parseBoolean(parameters.get(Confidential.MAY_SEE))
                        ? survey.latest()
                        : Survey.forStrangers(survey.latest()));
    }

    public static String address(ClusterConfig cluster) {
        return addresses(cluster).get(0);
    }

    /** A few, so that one is likely to answer whatever has failed. The page lists them all. */
    public static List<String> addresses(ClusterConfig cluster) {
        return byPreference(cluster).stream()
                .limit(ADDRESSES_GIVEN)
                .map(node -> cluster.adminUrl(node) + "/")
                .toList();
    }

    /** In the form of Prometheus's HTTP service discovery. */
    private static Map<String, ?> scrapeTarget(NodeConfig node) {
        return Map.of(
                "targets", List.of(node.adminHost() + ":" + node.port()),
                "labels", Map.of("node", node.name(), "role", node.rolesLabel(), "site", node.site()));
    }

    /** A page first asks those for which no order waits. A front end's key shows it too little of the others. */
    private static List<NodeConfig> byPreference(ClusterConfig cluster) {
        return cluster.nodes().stream()
                .sorted(Comparator.comparing((NodeConfig node) ->
                                node.isFrontEnd() && cluster.keys().isPresent())
                        .thenComparing(NodeConfig::carriesOrders)
                        .thenComparing(node -> !node.has(NodeRole.MARKETDATA))
                        .thenComparing(node -> node.has(NodeRole.SEQUENCER)))
                .toList();
    }
}
