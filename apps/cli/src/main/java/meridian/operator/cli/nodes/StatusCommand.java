package meridian.operator.cli.nodes;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import meridian.operator.cli.ClusterCommand;
import meridian.operator.cli.Table;
import meridian.operator.cluster.Cluster;
import meridian.operator.cluster.NodeStatus;
import meridian.operator.cluster.ZoneWarnings;
import meridian.operator.keys.KeyWarnings;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.protocol.sbe.DiskLevel;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Show every node's state, lag and build. Exits 0 only if all are ready.")
public final class StatusCommand extends ClusterCommand {
    @Option(names = "--json", description = "Print everything that each node reports, as JSON.")
    private boolean json;

    @Override
    public Integer call() {
        Cluster cluster = target.cluster();
        List<NodeStatus> statuses = cluster.statuses(cluster.config().nodes());
        if (json) {
            out().println(toJson(statuses).toPrettyString());
        } else {
            print(statuses, out());
            KeyWarnings.of(cluster.config(), statuses).forEach(out()::println);
            ZoneWarnings.of(cluster.config(), statuses).forEach(out()::println);
        }
        return statuses.stream().allMatch(NodeStatus::ready) ? 0 : 1;
    }

    private static ArrayNode toJson(List<NodeStatus> statuses) {
        ArrayNode nodes = JsonNodeFactory.instance.arrayNode();
        statuses.forEach(status -> nodes.add(status.report()));
        return nodes;
    }

    private static void print(List<NodeStatus> statuses, PrintWriter out) {
        long head = statuses.stream().mapToLong(NodeStatus::sequence).max().orElse(0);
        List<NodeStatus> full =
                statuses.stream().filter(NodeStatus::hasFullDisk).toList();
        Table table = new Table("NODE", "STATE", ">SEQUENCE", ">BEHIND", ">CERTIFIED", "BUILD", "ROLES", "NOTES");
        for (NodeStatus status : statuses) {
            if (status.answered()) {
                table.row(
                        status.name(),
                        status.ready() ? "ready" : "not ready",
                        status.text("sequence"),
                        status.json().has("sequence") && !standsBy(status) ? head - status.sequence() : "",
                        status.text("certified"),
                        status.text("build"),
                        status.node().rolesLabel(),
                        notes(status));
            } else {
                table.row(
                        status.name(),
                        status.keysRefused() ? "unknown" : "down",
                        "",
                        "",
                        "",
                        "",
                        status.node().rolesLabel(),
                        status.keysRefused() ? status.whyNotReady().orElseThrow() : notesOnSilent(status.node(), full));
            }
        }
        table.print(out);
        long ready = statuses.stream().filter(NodeStatus::ready).count();
        out.printf("%n%d of %d nodes are ready.%n", ready, statuses.size());
        if (!full.isEmpty()) {
            out.printf(
                    "The disk is full at %s.%nSequencers, relays and snapshotters stop without room: see docs/runbooks/full-disk.md.%n",
                    full.stream().map(NodeStatus::name).collect(Collectors.joining(", ")));
        }
        warnOfHalt(statuses, out);
        warnOfShortDisks(statuses, out);
        warnOfSmallHeaps(statuses, out);
        TagMemoryNote.of(statuses).ifPresent(out::println);
    }

    private static void warnOfHalt(List<NodeStatus> statuses, PrintWriter out) {
        statuses.stream()
                .mapToLong(status -> status.number("halted_at"))
                .filter(sequence -> sequence > 0)
                .max()
                .ifPresent(sequence -> out.printf(
                        "%s halted at record %d: see docs/runbooks/poisoned-record.md.%n",
                        statuses.stream().anyMatch(status -> status.number("certified") >= sequence)
                                ? "Some replicas are"
                                : "Trading is",
                        sequence));
    }

    private static void warnOfShortDisks(List<NodeStatus> statuses, PrintWriter out) {
        String names = statuses.stream()
                .filter(status -> status.number("disk_level") > 0)
                .map(NodeStatus::name)
                .collect(Collectors.joining(", "));
        long level = statuses.stream()
                .filter(NodeStatus::ready)
                .mapToLong(status -> status.number("venue_disk_level"))
                .reduce(0, Math::max);
        if (!names.isEmpty()) {
            out.printf(
                    "Warning: the disk is short of room at %s.%nThe venue %s: see docs/runbooks/full-disk.md.%n",
                    names,
                    switch (DiskLevel.get((short) level)) {
                        case Full -> "has cancelled every order and halted";
                        case Low -> "takes only closing orders";
                        default -> "refuses orders once it depends on such a node";
                    });
        }
    }

    private static void warnOfSmallHeaps(List<NodeStatus> statuses, PrintWriter out) {
        List<NodeStatus> small = statuses.stream()
                .filter(status -> status.number("heap_needed_bytes") > status.number("heap_max_bytes"))
                .toList();
        if (!small.isEmpty()) {
            out.printf(
                    "Warning: the venue's capacity%s could take a heap of %d MB, which is more than %s can have.%n"
                            + "See docs/runbooks/venue-near-capacity.md.%n",
                    // Only operators are shown the number.
                    small.get(0).json().has("capacity")
                            ? " of " + small.get(0).number("capacity") + " open orders"
                            : "",
                    small.get(0).number("heap_needed_bytes") >> 20,
                    String.join(", ", small.stream().map(NodeStatus::name).toList()));
        }
    }

    /** A node that has stopped on a full disk cannot say so, but its neighbours may share that disk. */
    private static String notesOnSilent(NodeConfig node, List<NodeStatus> full) {
        boolean suspect = full.stream().anyMatch(other -> other.node().host().equals(node.host()));
        return "no answer from " + node.adminHost() + ":" + node.port()
                + (suspect ? ", and a disk of its machine is full" : "");
    }

    /** Such a sequencer's own stream ends where it last was a member. */
    private static boolean standsBy(NodeStatus status) {
        return status.json().path("stands_by").asBoolean();
    }

    private static String notes(NodeStatus status) {
        List<String> notes = new ArrayList<>();
        if (status.leads()) {
            notes.add("leader of term " + status.number("term"));
        }
        if (standsBy(status)) {
            notes.add("stands by, and goes by its site's relays");
        }
        if (status.witnesses()) {
            notes.add("witness");
        }
        if (status.node().has(NodeRole.ORDERS)) {
            notes.add(status.number("sessions") + " sessions");
        }
        if (status.node().isFrontEnd()) {
            List<String> servers = status.node().roles().stream()
                    .flatMap(role -> status.servedBy(role.behind()).stream())
                    .distinct()
                    .sorted()
                    .toList();
            notes.add("served by " + (servers.isEmpty() ? "no replica" : String.join(" ", servers)));
        }
        if (status.node().isReplica()) {
            notes.add("knows rules up to " + status.number("rules_max"));
        }
        if (status.hasFullDisk()) {
            notes.add("disk full");
        }
        status.whyNotReady().ifPresent(notes::add);
        return String.join(", ", notes);
    }
}
