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

@Command(
        name = "hashes",
        description = "Show every replica's hash at one sequence number.",
        footer = {
            "",
            "Exits 1 if any two differ, and " + HashesCommand.NOT_KNOWN
                    + " if fewer than a majority of the witnesses gave one, or the replay could not be made."
        })
public final class HashesCommand extends ClusterCommand {
    static final int NOT_KNOWN = 3;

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
        List<NodeStatus> statuses = cluster.statuses(replicas);
        if (at == null && statuses.stream().noneMatch(NodeStatus::ready)) {
            out().println("Not known, since no replica is live, of those that answer" + NodeStatus.troubles(statuses)
                    + ".");
            return NOT_KNOWN;
        }
        long sequence = at != null ? at : newestCertifiedByAll(statuses);
        List<Integer> witnesses = NodeStatus.witnessIds(statuses);
        int witnessesHeard = 0;
        Set<String> hashes = new HashSet<>();
        Table table = new Table("REPLICA", "HASH", "");
        for (NodeStatus status : statuses) {
            NodeConfig replica = status.node();
            if (!status.answered()) {
                table.row(replica.name(), "-", "it does not answer");
                continue;
            }
            try {
                JsonNode answer = cluster.action(replica, "hash", Map.of("at", sequence));
                hashes.add(answer.path("chain").asText());
                witnessesHeard += witnesses.contains(replica.id()) ? 1 : 0;
                table.row(
                        replica.name(),
                        answer.path("chain").asText(),
                        answer.path("certified").asBoolean() ? "certified" : "not certified");
            } catch (OperatorException e) {
                table.row(replica.name(), "-", e.getMessage());
            }
        }
        boolean replayFailed = false;
        if (replay) {
            try (Past past = new Past(cluster)) {
                String replayed = HexFormat.of()
                        .toHexDigits(past.coreAt(sequence, OutputHandler.NOBODY).chain());
                hashes.add(replayed);
                table.row("(replayed here)", replayed, "");
            } catch (OperatorException e) {
                table.row("(replayed here)", "-", e.getMessage());
                replayFailed = true;
            }
        }
        table.print(out());
        if (hashes.size() > 1) {
            out().printf("At %d: THEY DIFFER.%n", sequence);
            return 1;
        }
        if (replayFailed) {
            out().printf("At %d: not known, since the replay could not be made.%n", sequence);
            return NOT_KNOWN;
        }
        if (witnessesHeard <= witnesses.size() / 2) {
            out().printf(
                            "At %d: not known, since only %d of %d witnesses gave a hash%s.%n",
                            sequence, witnessesHeard, witnesses.size(), hashes.isEmpty() ? "; try --replay" : "");
            return NOT_KNOWN;
        }
        out().printf("At %d: all that answered agree.%n", sequence);
        return 0;
    }

    private static long newestCertifiedByAll(List<NodeStatus> replicas) {
        return replicas.stream()
                .filter(NodeStatus::ready)
                .mapToLong(status -> status.number("certified"))
                .min()
                .orElseThrow();
    }
}
