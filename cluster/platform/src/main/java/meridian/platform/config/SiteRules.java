package meridian.platform.config;

import java.util.List;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;

/** Refuses a cluster file whose standby site could not take the venue over, or whose arbiter could decide nothing. */
final class SiteRules {
    private static final int MOST_SITES = 2;
    private static final int FEWEST_VOTES = 3;
    private static final int LEAST_LOSS_MILLIS = 500;

    private SiteRules() {}

    static void check(TomlTable top, ClusterConfig cluster) {
        List<String> places = cluster.places();
        if (places.size() > MOST_SITES + 1
                || (places.size() > MOST_SITES && cluster.sites().size() != MOST_SITES)) {
            throw top.refusal(
                    "node",
                    "names the sites " + String.join(", ", places)
                            + ", but there can be only two, and a third for the arbiter, which has nothing but sequencers");
        }
        if (cluster.hasStandby()) {
            cluster.sites().forEach(site -> requireRoles(top, site, cluster.nodes()));
        }
        checkLossBound(top, cluster);
        if (cluster.hasArbiter()) {
            places.forEach(place -> refuseAMajorityAt(top, place, cluster));
        }
    }

    /** The arbiter either votes, or follows the stream without a vote. */
    private static void checkLossBound(TomlTable top, ClusterConfig cluster) {
        long millis = cluster.get(Setting.MAX_LOSS_MS);
        boolean arbiterIsARelay = cluster.nodes(NodeRole.RELAY).stream().anyMatch(cluster::isArbiter);
        if (cluster.get(Setting.ACCEPT_UNBOUNDED_LOSS) == 1 && cluster.places().size() > MOST_SITES) {
            throw top.refusal(
                    "settings",
                    "has accept_unbounded_loss, which is for two sites without an arbiter. Take one or the other out");
        } else if (millis > 0 && !arbiterIsARelay) {
            throw top.refusal(
                    "settings", "has max_loss_ms, which needs two sites and a third that has nothing but relays");
        } else if (millis == 0 && arbiterIsARelay) {
            throw top.refusal(
                    "node",
                    "has a site with nothing but relays. Give the arbiter the role sequencer, or set max_loss_ms");
        } else if (millis > 0 && millis < LEAST_LOSS_MILLIS) {
            throw top.refusal(
                    "settings",
                    "has a max_loss_ms under " + LEAST_LOSS_MILLIS + ", which would keep interrupting the trading");
        }
    }

    /** Half of them may be at one place while a sequencer is being replaced. */
    private static void refuseAMajorityAt(TomlTable top, String place, ClusterConfig cluster) {
        int here = cluster.site(place).nodes(NodeRole.SEQUENCER).size();
        int all = cluster.nodes(NodeRole.SEQUENCER).size();
        if (2 * here > all) {
            throw top.refusal(
                    "node",
                    "has " + here + " of its " + all + " sequencers at the site " + place
                            + ", which could then confirm orders that no other site has. Give both sites as many");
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
