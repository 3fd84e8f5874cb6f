package meridian.platform;

import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The cluster file. Every node reads the same one.
 *
 * @param id random, and made when the cluster is founded; until then {@link #NOT_FOUNDED}
 * @param operatorCredential in hex, the salt and hash of the first operator session's password
 * @param keys with these, every port speaks TLS
 */
public record ClusterConfig(
        String name,
        String operatorCredential,
        List<NodeConfig> nodes,
        Map<Setting, Long> settings,
        Optional<Keys> keys,
        long id) {
    public static final long NOT_FOUNDED = 0;

    /** The cluster version that must be final before an arbiter votes, since the witnesses cannot follow the lead without it. */
    public static final int ARBITER_VERSION = 6;

    private static final int FIRST_WITNESSES = 3;

    public ClusterConfig(
            String name,
            String operatorCredential,
            List<NodeConfig> nodes,
            Map<Setting, Long> settings,
            Optional<Keys> keys) {
        this(name, operatorCredential, nodes, settings, keys, NOT_FOUNDED);
    }

    public ClusterConfig(String name, String operatorCredential, List<NodeConfig> nodes, Map<Setting, Long> settings) {
        this(name, operatorCredential, nodes, settings, Optional.empty());
    }

    public ClusterConfig withId(long newId) {
        return new ClusterConfig(name, operatorCredential, nodes, settings, keys, newId);
    }

    /** The names of those that can trade, in the file's order. The venue is founded at the first. */
    public List<String> sites() {
        List<String> places = places();
        return places.size() <= 2
                ? places
                : places.stream()
                        .filter(place -> !site(place).hasOnly(NodeRole.SEQUENCER)
                                && !site(place).hasOnly(NodeRole.RELAY))
                        .toList();
    }

    private boolean hasOnly(NodeRole role) {
        return nodes.stream().allMatch(node -> node.has(role));
    }

    /** The sites, and the arbiter's. */
    public List<String> places() {
        return nodes.stream().map(NodeConfig::site).distinct().toList();
    }

    /** Whether a third place, which has only sequencers, votes with both sites. Under {@code max_loss_ms} it has only relays. */
    public boolean hasArbiter() {
        return nodes(NodeRole.SEQUENCER).stream().anyMatch(this::isArbiter);
    }

    public boolean isArbiter(NodeConfig node) {
        return !sites().contains(node.site());
    }

    /** The places without which the rest of these sequencers would be no majority. */
    public List<String> placesNeededBy(Collection<Integer> voters) {
        return places().stream()
                .filter(place -> 2
                                * site(place).nodes.stream()
                                        .map(NodeConfig::id)
                                        .filter(voters::contains)
                                        .count()
                        >= voters.size())
                .toList();
    }

    /** The sequencers that vote in a new venue. */
    public List<NodeConfig> firstVoters() {
        return (hasArbiter() ? this : firstSite()).nodes(NodeRole.SEQUENCER);
    }

    public boolean hasStandby() {
        return sites().size() > 1;
    }

    /** The same cluster with only that site's nodes. */
    public ClusterConfig site(String site) {
        return withNodes(nodes.stream().filter(node -> node.site().equals(site)).toList());
    }

    public ClusterConfig firstSite() {
        return site(sites().get(0));
    }

    public ClusterConfig withNodes(List<NodeConfig> newNodes) {
        return new ClusterConfig(name, operatorCredential, newNodes, settings, keys, id);
    }

    /** The witnesses with which a site begins, when it founds the venue or takes it over. */
    public List<NodeConfig> firstWitnesses() {
        return nodes(NodeRole.MATCHING).stream().limit(FIRST_WITNESSES).toList();
    }

    public List<NodeConfig> nodes(NodeRole role) {
        return nodes.stream().filter(node -> node.has(role)).toList();
    }

    public List<NodeConfig> replicas() {
        return nodes.stream().filter(NodeConfig::isReplica).toList();
    }

    public List<NodeConfig> frontEnds() {
        return nodes.stream().filter(NodeConfig::isFrontEnd).toList();
    }

    /** Where clients connect for a service, which may be named by its front ends' role or by its replicas'. */
    public List<InetSocketAddress> serviceAddresses(NodeRole role) {
        NodeRole front = role.inFront().orElse(role);
        return nodes(front).stream().map(node -> node.serviceAddress(front)).toList();
    }

    public Optional<NodeConfig> node(int id) {
        return nodes.stream().filter(node -> node.id() == id).findFirst();
    }

    public Optional<NodeConfig> node(String nodeName) {
        return nodes.stream().filter(node -> node.name().equals(nodeName)).findFirst();
    }

    /** For the settings that are given in megabytes. */
    public long bytes(Setting setting) {
        return get(setting) * Miniature.MEGABYTE;
    }

    public long get(Setting setting) {
        return settings.getOrDefault(setting, setting.defaultValue());
    }

    /** Without a path or a final slash. */
    public String adminUrl(NodeConfig node) {
        return (keys.isPresent() ? "https://" : "http://") + node.adminHost() + ":" + node.port();
    }
}
