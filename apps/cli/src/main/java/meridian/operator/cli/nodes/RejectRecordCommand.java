package meridian.operator.cli.nodes;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import meridian.operator.OperatorException;
import meridian.operator.cli.ClusterCommand;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.Cluster;
import meridian.operator.cluster.NodeStatus;
import meridian.platform.NodeRole;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "reject-record",
        description = "Reject the poisoned record at which trading is halted, and go on after it.",
        footer = {
            "",
            "It cannot be undone, and is refused if any of the record's output may have been certified.",
            "'meridian status' names the record. Follow the runbook for a poisoned record."
        })
public final class RejectRecordCommand extends ClusterCommand {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    @Parameters(paramLabel = "N", description = "The record's number.")
    private long sequence;

    @Option(names = "--reason", required = true, description = "For the audit trail.")
    private String reason;

    @Override
    public Integer call() {
        Cluster cluster = target.cluster();
        List<NodeStatus> matching = statuses(cluster);
        if (!isRejected(matching)) {
            for (NodeStatus witness : willingMajority(matching)) {
                cluster.action(witness.node(), "reject-record", Map.of("sequence", sequence, "reason", reason));
            }
            Await.until(
                    "the votes to be sequenced",
                    PATIENCE,
                    () -> Await.unless(
                            isRejected(statuses(cluster)),
                            "they are not; run this again once the sequencers have a leader"));
        }
        out().printf("Record %d is rejected. Run 'meridian snapshot' once the replicas are ready.%n", sequence);
        return 0;
    }

    private static List<NodeStatus> statuses(Cluster cluster) {
        return cluster.statuses(cluster.config().nodes(NodeRole.MATCHING));
    }

    private boolean isRejected(List<NodeStatus> replicas) {
        return replicas.stream()
                .anyMatch(status -> status.texts("rejected_records").contains(Long.toString(sequence)));
    }

    /** A witness that has voted will never apply the record, so none is asked unless enough are willing. */
    private List<NodeStatus> willingMajority(List<NodeStatus> matching) {
        List<NodeStatus> willing =
                matching.stream().filter(status -> objection(status).isEmpty()).toList();
        int majority = NodeStatus.witnessIds(willing).size() / 2 + 1;
        if (willing.size() < majority) {
            throw new OperatorException("nothing was done, since no majority of the witnesses can vote for that:"
                    + matching.stream()
                            .flatMap(status ->
                                    objection(status).map(why -> "\n  " + status.name() + ": " + why).stream())
                            .collect(Collectors.joining()));
        }
        return willing.subList(0, majority);
    }

    private Optional<String> objection(NodeStatus status) {
        if (!status.answered()) {
            return Optional.of("it does not answer");
        }
        if (status.number("halted_at") != sequence || sequence == 0) {
            return Optional.of("it is not halted at " + sequence);
        }
        return Optional.of(status.text("objection_to_rejecting")).filter(text -> !text.isEmpty());
    }
}
