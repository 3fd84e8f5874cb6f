package meridian.operator.recovery;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import meridian.operator.OperatorException;
import meridian.operator.cluster.Cluster;
import meridian.operator.cluster.NodeStatus;
import meridian.platform.ClusterConfig;
import meridian.platform.Daemons;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.sequencer.standby.Standby;
import meridian.stream.PromotionFence;

/** The {@link PromotionFence} of each node within reach that the old site could use to confirm orders. They are renewed until this is closed. */
public final class Fences implements AutoCloseable {
    private static final long RENEWAL_NANOS = PromotionFence.LASTS_NANOS / 4;
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final Cluster cluster;
    private final Map<String, Object> request;
    private final List<NodeConfig> fenced = new ArrayList<>();
    private final ScheduledExecutorService renewals = Executors.newSingleThreadScheduledExecutor(new Daemons("fences"));

    /** @param promotions how many the site's history will have had */
    public Fences(Cluster cluster, String promotedSite, int promotions) {
        this.cluster = cluster;
        request = Map.of(
                "site",
                promotedSite,
                "promotions",
                promotions,
                "holder",
                UUID.randomUUID().toString());
    }

    /** Throws if one of the nodes follows a leader at the old site. */
    public void raise(PrintWriter warnings) {
        for (NodeStatus status : cluster.statuses(helpersIn(cluster.config()))) {
            if (status.answered()) {
                raiseAt(status.node(), warnings);
            } else if (cluster.config().isArbiter(status.node())) {
                warnings.println("Warning: " + status.name()
                        + " does not answer. Keep it stopped too, or the old site could go on with it.");
            }
        }
        var unused = renewals.scheduleWithFixedDelay(
                () -> tellEach("raise-fence"), RENEWAL_NANOS, RENEWAL_NANOS, TimeUnit.NANOSECONDS);
    }

    private static List<NodeConfig> helpersIn(ClusterConfig config) {
        return config.nodes().stream()
                .filter(node -> node.has(NodeRole.SEQUENCER)
                        || (node.has(NodeRole.RELAY) && config.get(Setting.MAX_LOSS_MS) > 0))
                .toList();
    }

    private void raiseAt(NodeConfig node, PrintWriter warnings) {
        try {
            cluster.action(node, "raise-fence", request);
            fenced.add(node);
        } catch (OperatorException refusal) {
            if (refusal.getMessage().contains(Standby.STILL_LEADS)) {
                throw new OperatorException(
                        "nothing was done, because the other site may be trading. " + refusal.getMessage(), refusal);
            }
            warnings.println(
                    "Warning: " + node.name() + " could still help the old site to trade. " + refusal.getMessage());
        }
    }

    /** For a command that ends before any sequencer has been given the promotion. */
    public void lower() {
        close();
        tellEach("lower-fence");
    }

    private void tellEach(String action) {
        fenced.forEach(node -> cluster.quickAction(node, action, request, PATIENCE));
    }

    @Override
    public void close() {
        renewals.shutdownNow();
    }
}
