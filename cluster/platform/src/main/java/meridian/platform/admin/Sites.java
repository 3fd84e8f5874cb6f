package meridian.platform.admin;

import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;

/** Tells the cluster's own names and pages from those of another site, which an operator's browser may also have open. */
final class Sites {
    private final String scheme;
    private final Set<String> ownNames;
    private volatile Set<String> clusterOrigins;

    Sites(ClusterConfig cluster, NodeConfig node) {
        scheme = cluster.keys().isPresent() ? "https://" : "http://";
        // Loopback's names, with any port, are what comes through a tunnel.
        ownNames = Stream.of(node.adminHost(), "localhost", "127.0.0.1", "::1")
                .map(Sites::plain)
                .collect(Collectors.toSet());
        allowPagesOf(cluster);
    }

    /** A page from one node may use the others, which is how the console outlives it. */
    void allowPagesOf(ClusterConfig cluster) {
        clusterOrigins = cluster.nodes().stream()
                .map(node -> cluster.adminUrl(node).toLowerCase(Locale.ROOT))
                .collect(Collectors.toSet());
    }

    /** Any site can make its own name resolve to this node, and a browser then takes the node for part of that site. */
    boolean namesThisNode(String host) {
        return host != null && ownNames.contains(plain(host.replaceFirst(":[0-9]+$", "")));
    }

    boolean isClusterPage(String origin) {
        return origin != null
                && (clusterOrigins.contains(origin)
                        || clusterOrigins.contains(origin.replace("//localhost:", "//127.0.0.1:")));
    }

    /** Only browsers send an origin. */
    boolean mayPost(Request request) {
        String origin = request.origin();
        return namesThisNode(request.host())
                && (origin == null || origin.equals(scheme + request.host()) || isClusterPage(origin));
    }

    private static String plain(String name) {
        return name.replace("[", "").replace("]", "").toLowerCase(Locale.ROOT);
    }
}
