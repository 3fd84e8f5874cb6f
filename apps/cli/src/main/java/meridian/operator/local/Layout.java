package meridian.operator.local;

import java.nio.file.Path;
import java.util.Locale;
import java.util.Set;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;

/** The ways to share the roles out among processes. Each is the smallest of its kind that survives the loss of any one. */
public enum Layout {
    /** Three witnesses that also publish, and two replicas for risk and snapshots. */
    COMPACT,
    /** Every role has processes of its own. */
    SPREAD;

    public ClusterLayout in(Path directory) {
        ClusterLayout layout = withoutFrontEnds(directory).nodes(NodeRole.ORDERS, 2);
        if (this == COMPACT) {
            return layout.nodes(Set.of(NodeRole.FEEDS, NodeRole.QUERIES, NodeRole.CLEARING), 2);
        }
        return layout.nodes(NodeRole.FEEDS, 2).nodes(NodeRole.QUERIES, 2).nodes(NodeRole.CLEARING, 2);
    }

    /** For a venue with few clients: {@code frontend-1} and {@code frontend-2} each serve all kinds. */
    public ClusterLayout withTwoFrontEnds(Path directory) {
        return withoutFrontEnds(directory)
                .nodes("frontend", Set.of(NodeRole.ORDERS, NodeRole.FEEDS, NodeRole.QUERIES, NodeRole.CLEARING), 2);
    }

    private ClusterLayout withoutFrontEnds(Path directory) {
        ClusterLayout layout =
                new ClusterLayout(directory).nodes(NodeRole.SEQUENCER, 3).nodes(NodeRole.RELAY, 2);
        if (this == COMPACT) {
            return layout.compactReplicas();
        }
        for (NodeRole role : NodeRole.values()) {
            if (role.isReplica()) {
                layout.nodes(role, role == NodeRole.MATCHING ? 3 : 2);
            }
        }
        return layout;
    }

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
