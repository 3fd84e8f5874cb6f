package meridian.operator.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import meridian.operator.OperatorException;
import meridian.platform.ClusterConfig;
import meridian.platform.Daemons;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.admin.AdminClient;

/** A running cluster, on this machine or on others, as seen through its admin ports. */
public final class Cluster {
    private static final Executor QUESTIONS = Executors.newCachedThreadPool(new Daemons("status"));
    private static final Duration READY_INTERVAL = Duration.ofMillis(100);

    private final ClusterConfig config;
    private final AdminClient admin;

    public Cluster(ClusterConfig config) {
        this(config, new AdminClient(config.keys()));
    }

    public Cluster(ClusterConfig config, AdminClient admin) {
        this.config = config;
        this.admin = admin;
    }

    public ClusterConfig config() {
        return config;
    }

    public NodeConfig node(String name) {
        return config.node(name).orElseThrow(() -> new OperatorException(noSuchNode(config, name)));
    }

    /** One of the two. */
    public ClusterConfig site(String name) {
        if (!config.hasStandby()) {
            throw new OperatorException("the cluster file has no second site: see docs/standby.md");
        } else if (!config.sites().contains(name)) {
            throw new OperatorException(
                    "the cluster has no site '" + name + "'; its sites are " + String.join(" and ", config.sites()));
        }
        return config.site(name);
    }

    public static String noSuchNode(ClusterConfig config, String name) {
        List<String> names = config.nodes().stream().map(NodeConfig::name).toList();
        return "the cluster has no node '" + name + "'; its nodes are " + String.join(", ", names);
    }

    public List<InetSocketAddress> addresses(NodeRole role) {
        return config.serviceAddresses(role);
    }

    public NodeStatus status(NodeConfig node) {
        return status(node, AdminClient.STATUS_TIMEOUT);
    }

    private NodeStatus status(NodeConfig node, Duration timeout) {
        try {
            return new NodeStatus(node, admin.statusOrWhyNot(node, timeout));
        } catch (IOException e) {
            return new NodeStatus(node, MissingNode.getInstance(), AdminClient.isOverKeys(e));
        }
    }

    /** Asks all of them at once, so that silent nodes cost one timeout between them. */
    public List<NodeStatus> statuses(Collection<NodeConfig> nodes) {
        return statuses(nodes, AdminClient.STATUS_TIMEOUT);
    }

    public List<NodeStatus> statuses(Collection<NodeConfig> nodes, Duration timeout) {
        var answers = nodes.stream()
                .map(node -> CompletableFuture.supplyAsync(() -> status(node, timeout), QUESTIONS))
                .toList();
        return answers.stream().map(CompletableFuture::join).toList();
    }

    /**
     * Asks all of them each time: a node's first answer is slow, and one after another those delays would add up.
     *
     * @param meanwhile may throw, to end a wait that has become hopeless
     */
    public void awaitReady(Collection<NodeConfig> nodes, Duration timeout, Runnable meanwhile) {
        awaitReady(nodes, timeout, meanwhile, awaited -> {});
    }

    /** @param notices is given the nodes that are not ready, with their reasons, after each look in vain */
    public void awaitReady(
            Collection<NodeConfig> nodes, Duration timeout, Runnable meanwhile, Consumer<String> notices) {
        for (long deadlineNanos = System.nanoTime() + timeout.toNanos(); ; Await.pause(READY_INTERVAL)) {
            meanwhile.run();
            List<NodeStatus> statuses = statuses(nodes);
            String reasons = statuses.stream()
                    .flatMap(status -> status.whyNotReady().map(why -> "\n  " + status.name() + ": " + why).stream())
                    .collect(Collectors.joining());
            if (reasons.isEmpty()) {
                return;
            }
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new OperatorException("not ready after " + timeout.toSeconds() + " s:" + reasons);
            }
            notices.accept("these nodes:" + byReason(statuses));
        }
    }

    private static String byReason(List<NodeStatus> statuses) {
        Map<String, String> names = new LinkedHashMap<>();
        statuses.forEach(status -> status.whyNotReady()
                .ifPresent(why -> names.merge(why, status.name(), (some, next) -> some + ", " + next)));
        return names.entrySet().stream()
                .map(group -> "\n  " + group.getValue() + ": " + group.getKey())
                .collect(Collectors.joining());
    }

    public Optional<NodeStatus> leader() {
        return leaderAmong(statuses(config.nodes(NodeRole.SEQUENCER)));
    }

    /** The nodes at the leader's site, or all of them if there is one site or no leader. */
    public ClusterConfig venuesSite() {
        return config.hasStandby()
                ? leader().map(leader -> config.site(leader.node().site())).orElse(config)
                : config;
    }

    /** A deposed leader may not know it yet, so the claim with the highest term counts. */
    public static Optional<NodeStatus> leaderAmong(List<NodeStatus> sequencers) {
        return sequencers.stream()
                .filter(NodeStatus::leads)
                .max(Comparator.comparingLong(status -> status.number("term")));
    }

    public NodeStatus awaitLeader(Duration timeout) {
        return awaitLeader(timeout, () -> config.nodes(NodeRole.SEQUENCER));
    }

    /** @param sequencers whom to ask, at each attempt */
    public NodeStatus awaitLeader(Duration timeout, Supplier<List<NodeConfig>> sequencers) {
        AtomicReference<List<NodeStatus>> heard = new AtomicReference<>();
        Await.until("a leader", timeout, () -> {
            heard.set(statuses(sequencers.get()));
            return whyNoLeader(heard.get());
        });
        return leaderAmong(heard.get()).orElseThrow();
    }

    /** The leader may be among those that are not heard. */
    private static Optional<String> whyNoLeader(List<NodeStatus> sequencers) {
        List<NodeStatus> silent =
                sequencers.stream().filter(status -> !status.answered()).toList();
        String finding = silent.isEmpty()
                ? "no sequencer leads"
                : silent.size() == sequencers.size()
                        ? "no sequencer answers"
                        : "no sequencer leads, of those that answer";
        return Await.unless(leaderAmong(sequencers).isPresent(), finding + NodeStatus.troubles(silent));
    }

    /** Empty if the node does not answer. */
    public <T> Optional<T> view(NodeConfig node, String name, Class<T> type) {
        try {
            return Optional.of(admin.view(node, name, type));
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    public JsonNode action(NodeConfig node, String name, Map<String, ?> parameters) {
        try {
            return admin.action(node, name, parameters);
        } catch (IOException e) {
            throw new OperatorException(e.getMessage(), e);
        }
    }

    /** Empty if the node refuses, or does not answer in time. */
    public Optional<JsonNode> quickAction(NodeConfig node, String name, Map<String, ?> parameters, Duration timeout) {
        try {
            return Optional.of(admin.action(node, name, parameters, timeout));
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    public JsonNode fault(NodeConfig node, String name, Map<String, ?> parameters) {
        try {
            return admin.fault(node, name, parameters);
        } catch (IOException e) {
            throw new OperatorException(e.getMessage(), e);
        }
    }
}
