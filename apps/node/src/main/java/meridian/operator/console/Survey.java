package meridian.operator.console;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import meridian.operator.cluster.Cluster;
import meridian.operator.cluster.NodeStatus;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.admin.AdminClient;
import meridian.platform.admin.Confidential;

/** Every node's status. The nodes are asked only while somebody looks, and about once a second however many do. */
final class Survey {
    private static final Duration FRESH = Duration.ofMillis(800);
    private static final Duration PATIENCE = Duration.ofMillis(900);
    private static final Duration STALE = Duration.ofSeconds(3);

    private final ClusterConfig config;
    private final Supplier<AdminClient> newClient;
    private final Lock asking = new ReentrantLock();
    private Cluster cluster; // Made on first use: most nodes never need its TLS context and JSON parser.
    private volatile Result result;

    private record Result(long startNanos, JsonNode json) {
        boolean youngerThan(Duration age) {
            return System.nanoTime() - startNanos < age.toNanos();
        }
    }

    Survey(ClusterConfig config, Supplier<AdminClient> newClient) {
        this.config = config;
        this.newClient = newClient;
    }

    static JsonNode forStrangers(JsonNode survey) {
        JsonNode copy = survey.deepCopy();
        copy.path("nodes")
                .forEach(
                        node -> ((ObjectNode) node).remove(Confidential.FIGURES).putArray(Confidential.EVENTS));
        return copy;
    }

    /** Only one caller waits for the nodes, so that a crowd cannot take up all the admin port's threads. */
    JsonNode latest() throws TimeoutException {
        if (asking.tryLock()) {
            try {
                if (result == null || !result.youngerThan(FRESH)) {
                    result = new Result(System.nanoTime(), ask());
                }
                return result.json();
            } finally {
                asking.unlock();
            }
        }
        Result last = result;
        if (last == null || !last.youngerThan(STALE)) {
            throw new TimeoutException("the nodes are just being asked");
        }
        return last.json();
    }

    private JsonNode ask() {
        if (cluster == null) {
            cluster = new Cluster(config, newClient.get());
        }
        ObjectNode survey = JsonNodeFactory.instance
                .objectNode()
                .put("name", config.name())
                .put("time_ms", System.currentTimeMillis());
        ArrayNode nodes = survey.putArray("nodes");
        List<String> hosts =
                config.nodes().stream().map(NodeConfig::host).distinct().toList();
        for (NodeStatus status : cluster.statuses(config.nodes(), PATIENCE)) {
            nodes.add(((ObjectNode) status.report())
                    .put("id", status.node().id())
                    .put("machine", hosts.indexOf(status.node().host())));
        }
        return survey;
    }
}
