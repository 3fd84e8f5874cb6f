package meridian.platform.config;

import java.util.List;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;

/** Refuses a cluster file whose standby site could not take the venue over. */
final class SiteRules {
    private static final int MOST_SITES = 2;
    private static final int FEWEST_VOTES = 3;

    private SiteRules() {}

    static void check(TomlTable top, List<NodeConfig> nodes) {
        List<String> sites = nodes.stream().map(NodeConfig::site).distinct().toList();
        if (sites.size() > MOST_SITES) {
            throw top.refusal("node", "names the sites " + String.join(", ", sites) + ", but there can be only two");
        }
        if (sites.size() == MOST_SITES) {
            sites.forEach(site -> requireRoles(top, site, nodes));
        }
    }

    private static void requireRoles(TomlTable top, String site, List<NodeConfig> nodes) {
        for (NodeRole role : NodeRole.values()) {
            List<NodeConfig> anywhere =
                    nodes.stream().filter(node -> node.has(role)).toList();
            long here =
                    anywhere.stream().filter(node -> node.site().equals(site)).count();
            int needed = switch (role) {
                case SEQUENCER, MATCHING -> FEWEST_VOTES;
                case HISTORY -> 0;
                default -> Math.min(1, anywhere.size());
            };
            if (here < needed) {
                throw top.refusal(
                        "node",
                        "has " + here + " with the role " + role.label() + " at the site " + site + ", which needs "
                                + needed + " to run the venue by itself");
            }
        }
    }
}
