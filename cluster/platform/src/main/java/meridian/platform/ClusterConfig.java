package meridian.platform;

import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.Comparator;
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

    /** The same for two sites that vote without an arbiter. Release 0.6.0 takes those for a main site and a standby with no vote. */
    private static final int TWO_SITES_VERSION = 7;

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

    /** Whether the sequencers of both sites are to vote, so that no order is confirmed until it is stored outside the trading site. */
    public boolean bothSitesVote() {
        return hasStandby() && get(Setting.MAX_LOSS_MS) == 0 && get(Setting.ACCEPT_UNBOUNDED_LOSS) == 0;
    }

    /** The cluster version that must be final before a venue that has traded without the other site's votes is given them. */
    public int versionForBothSitesToVote() {
        return hasArbiter() ? ARBITER_VERSION : TWO_SITES_VERSION;
    }

    public boolean isArbiter(NodeConfig node) {
        return !sites().contains(node.site());
    }

    /** The places without which the rest of these sequencers would be no majority. */
    public List<String> placesNeededBy(Collection<Integer> voters) {
        return places().stream()
                .filter(place -> 2 * site(place).countAmong(voters) >= voters.size())
                .toList();
    }

    /** The sequencers that vote in a new venue. */
    public List<NodeConfig> firstVoters() {
        return bothSitesVote()
                ? votersOfAllPlaces(Comparator.comparingInt(nodes::indexOf))
                : firstSite().nodes(NodeRole.SEQUENCER);
    }

    /** With an arbiter, every sequencer. Without one, as many of each site as the smaller has, and the first in that order. */
    public List<NodeConfig> votersOfAllPlaces(Comparator<NodeConfig> preference) {
        if (hasArbiter()) {
            return nodes(NodeRole.SEQUENCER);
        }
        List<List<NodeConfig>> bySite = sites().stream()
                .map(name -> site(name).nodes(NodeRole.SEQUENCER))
                .toList();
        int each = bySite.stream().mapToInt(List::size).min().orElseThrow();
        return bySite.stream()
                .flatMap(sequencers -> sequencers.stream().sorted(preference).limit(each))
                .toList();
    }

    /** The site whose own sequencers are a majority of these, and so could confirm an order that no other place has. */
    public Optional<String> siteWithAMajorityOf(Collection<Integer> voters) {
        return sites().stream()
                .filter(name -> 2 * site(name).countAmong(voters) > voters.size())
                .findFirst();
    }

    private long countAmong(Collection<Integer> ids) {
        return nodes.stream().map(NodeConfig::id).filter(ids::contains).count();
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
