package meridian.operator.cli.history;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import meridian.operator.OperatorException;
import meridian.operator.cli.ClusterCommand;
import meridian.operator.cli.Table;
import meridian.operator.cluster.Cluster;
import meridian.operator.cluster.NodeStatus;
import meridian.operator.history.Past;
import meridian.platform.NodeConfig;
import meridian.protocol.OutputHandler;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "hashes", description = "Show every replica's hash at one sequence number. Exits 1 if any two differ.")
public final class HashesCommand extends ClusterCommand {
    @Option(names = "--at", paramLabel = "N", description = "Default: the newest number that every live replica has.")
    private Long at;

    @Option(
            names = "--replay",
            description =
                    "Also work it out here, from a snapshot and the stream. Replicas remember only their last four million hashes.")
    private boolean replay;

    @Override
    public Integer call() {
        Cluster cluster = target.cluster();
        List<NodeConfig> replicas = cluster.config().replicas();
        long sequence = at != null ? at : newestCertifiedByAll(cluster.statuses(replicas));
        Set<String> hashes = new HashSet<>();
        Table table = new Table("REPLICA", "HASH", "");
        for (NodeConfig replica : replicas) {
            try {
                JsonNode answer = cluster.action(replica, "hash", Map.of("at", sequence));
                hashes.add(answer.path("chain").asText());
                table.row(
                        replica.name(),
                        answer.path("chain").asText(),
                        answer.path("certified").asBoolean() ? "certified" : "not certified");
            } catch (OperatorException e) {
                table.row(replica.name(), "-", e.getMessage());
            }
        }
        if (replay) {
            try (Past past = new Past(cluster)) {
                String replayed = HexFormat.of()
                        .toHexDigits(past.coreAt(sequence, OutputHandler.NOBODY).chain());
                hashes.add(replayed);
                table.row("(replayed here)", replayed, "");
            }
        }
        table.print(out());
        out().printf("At %d: %s.%n", sequence, verdict(hashes));
        return hashes.size() == 1 ? 0 : 1;
    }

    private static long newestCertifiedByAll(List<NodeStatus> replicas) {
        return replicas.stream()
                .filter(NodeStatus::ready)
                .mapToLong(status -> status.number("certified"))
                .min()
                .orElseThrow(() -> new OperatorException("no replica is live"));
    }

    private static String verdict(Set<String> hashes) {
        return switch (hashes.size()) {
            case 0 -> "no replica remembers; try --replay";
            case 1 -> "all that answered agree";
            default -> "THEY DIFFER";
        };
    }
}
