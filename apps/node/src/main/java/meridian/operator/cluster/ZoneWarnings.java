package meridian.operator.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;

/** Says what the venue would lack if it lost one zone, and what to add. Where no zone is named, each machine counts as one. */
public final class ZoneWarnings {

    private final ClusterConfig cluster;
    private final List<NodeConfig> voters;
    private final List<NodeConfig> witnesses;
    private final long sessions;

    /** Members and witnesses are those that the nodes report, or else those with which the file would begin. */
    private ZoneWarnings(ClusterConfig cluster, List<NodeStatus> statuses) {
        this.cluster = cluster;
        List<String> members = Cluster.leaderAmong(statuses)
                .filter(leader -> cluster.nodes().contains(leader.node()))
                .map(leader -> leader.texts("members"))
                .orElse(List.of());
        voters = cluster.nodes(NodeRole.SEQUENCER).stream()
                .filter(node -> members.isEmpty() || members.contains(node.name()))
                .toList();
        List<Integer> witnessIds = NodeStatus.witnessIds(statuses);
        List<NodeConfig> named = cluster.nodes(NodeRole.MATCHING).stream()
                .filter(node -> witnessIds.contains(node.id()))
                .toList();
        witnesses = named.isEmpty() ? cluster.firstWitnesses() : named;
        sessions = statuses.stream()
                .filter(status -> status.node().has(NodeRole.ORDERS))
                .mapToLong(status -> status.number("sessions"))
                .sum();
    }

    /** Each site is judged by itself, as if it were the venue. */
    public static List<String> of(ClusterConfig cluster, List<NodeStatus> statuses) {
        return Stream.concat(
                        ofPlaces(cluster, statuses),
                        cluster.sites().stream().flatMap(site -> ofSite(cluster.site(site), statuses).stream()))
                .toList();
    }

    private static Stream<String> ofPlaces(ClusterConfig cluster, List<NodeStatus> statuses) {
        if (!cluster.bothSitesVote()) {
            return cluster.hasStandby() && cluster.get(Setting.MAX_LOSS_MS) == 0
                    ? Stream.of(
                            "Warning: the two sites have no arbiter, so losing one would need an operator and lose the last orders. See docs/standby.md.")
                    : Stream.empty();
        }
        List<Integer> voters = new ZoneWarnings(cluster, statuses)
                .voters.stream().map(NodeConfig::id).toList();
        if (!cluster.hasArbiter()) {
            return Stream.of(
                    cluster.siteWithAMajorityOf(voters)
                            .map(site -> "Warning: orders are stored at " + site + " alone, until cluster version "
                                    + cluster.versionForBothSitesToVote()
                                    + " is final and the sequencers of both sites answer. See docs/standby.md.")
                            .orElse(
                                    "Warning: the two sites have no arbiter, so losing either would stop trading until an operator promotes the other. See docs/standby.md."));
        }
        return cluster.placesNeededBy(voters).stream()
                .map(place -> "Warning: losing the site " + place + " would leave no majority of the " + voters.size()
                        + " sequencers that vote. See docs/standby.md.");
    }

    /** None for a site on one machine that names no zone. */
    private static List<String> ofSite(ClusterConfig cluster, List<NodeStatus> statuses) {
        Map<String, List<NodeConfig>> zones = cluster.nodes().stream()
                .collect(Collectors.groupingBy(ZoneWarnings::zoneOf, TreeMap::new, Collectors.toList()));
        if (zones.size() == 1 && cluster.nodes().get(0).zone().isEmpty()) {
            return List.of();
        }
        ZoneWarnings check = new ZoneWarnings(cluster, statuses);
        List<String> warnings = new ArrayList<>();
        zones.forEach((zone, lost) -> check.lacksWithout(lost)
                .forEach(lack -> warnings.add("Warning: losing " + zone + " would leave " + lack + ".")));
        return warnings;
    }

    private static String zoneOf(NodeConfig node) {
        return node.zone().isEmpty()
                ? "the machine " + node.host()
                : "zone " + node.zone() + (node.site().isEmpty() ? "" : " of " + node.site());
    }

    private List<String> lacksWithout(List<NodeConfig> lost) {
        Predicate<NodeConfig> survives = node -> !lost.contains(node);
        List<String> lacks = new ArrayList<>();
        checkMajority(voters, survives, "sequencers", "members", lacks);
        checkMajority(witnesses, survives, "witnesses", "witness", lacks);
        for (NodeRole role : NodeRole.values()) {
            List<NodeConfig> nodes = cluster.nodes(role);
            if (isNeededOnce(role) && !nodes.isEmpty() && nodes.stream().noneMatch(survives)) {
                lacks.add("no node with the role " + role.label() + ". Add one elsewhere");
            }
        }
        // With keys each session also keeps a standby connection, but those make way for sessions.
        long placesEach = cluster.get(Setting.GATEWAY_CONNECTIONS);
        long places = cluster.nodes(NodeRole.ORDERS).stream().filter(survives).count() * placesEach;
        if (places > 0 && places < sessions) {
            long more = (sessions - places + placesEach - 1) / placesEach;
            lacks.add("places for " + places + " of the " + sessions + " sessions that are connected. Add " + more
                    + " more front end" + (more == 1 ? "" : "s") + " for orders elsewhere");
        }
        return lacks;
    }

    /** The history catches up afterwards, and relays serve only their own machine. */
    private static boolean isNeededOnce(NodeRole role) {
        return role.isFrontEnd() || (role.isReplica() && role != NodeRole.MATCHING);
    }

    private static void checkMajority(
            List<NodeConfig> all, Predicate<NodeConfig> survives, String what, String command, List<String> lacks) {
        long left = all.stream().filter(survives).count();
        if (left < all.size() && 2 * left <= all.size()) {
            lacks.add(left + " of " + all.size() + " " + what + ", which is no majority. Spread them over three zones,"
                    + " and use 'meridian " + command + "' to put the new ones to work");
        }
    }
}
