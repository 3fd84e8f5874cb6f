package meridian.operator.cli.nodes;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import meridian.operator.OperatorException;
import meridian.operator.cli.ClusterCommand;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.Cluster;
import meridian.operator.cluster.NodeStatus;
import meridian.operator.upgrade.Maintenance;
import meridian.operator.upgrade.QuorumChange;
import meridian.operator.upgrade.StopSafety;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.admin.AdminClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Leadership and membership of the sequencers. */
public final class SequencerCommands {
    private static final Duration ELECTION_PATIENCE = Duration.ofSeconds(10);

    private static final Duration ASK_AGAIN = Duration.ofMillis(200);

    private SequencerCommands() {}

    @Command(name = "transfer", description = "Hand leadership to another sequencer.")
    public static final class Transfer extends ClusterCommand {
        @Parameters(arity = "0..1", paramLabel = "SEQUENCER", description = "Default: the leader chooses.")
        private String successor;

        @Override
        public Integer call() {
            Cluster cluster = target.cluster();
            NodeStatus leader = cluster.awaitLeader(ELECTION_PATIENCE);
            if (leader.name().equals(successor)) {
                out().println(successor + " leads already.");
                return 0;
            }
            JsonNode result =
                    cluster.action(leader.node(), "transfer", successor == null ? Map.of() : Map.of("to", successor));
            out().printf(
                            "%s handed over to %s.%n",
                            leader.name(), result.path("leader").asText());
            return 0;
        }
    }

    @Command(
            name = "members",
            description = "Show the sequencers that vote, or change them while trading.",
            footer = {
                "",
                "A new member must be running, without --new-cluster, and be in every node's cluster file.",
                "Members change one at a time, and the command waits for as long as a new one takes to catch up."
            })
    public static final class Members extends ClusterCommand {
        @Option(names = "--set", split = ",", paramLabel = "SEQUENCER", description = "All the members from now on.")
        private List<String> members;

        @Override
        public Integer call() {
            Cluster cluster = target.cluster();
            NodeStatus leader = cluster.awaitLeader(ELECTION_PATIENCE);
            NodeStatus answer = members == null ? leader : set(cluster, leader, members, out());
            out().println("Members: " + String.join(", ", answer.texts("members")));
            return 0;
        }

        static NodeStatus set(Cluster cluster, NodeStatus leader, List<String> members, PrintWriter out) {
            return QuorumChange.during(cluster, NodeRole.SEQUENCER, () -> change(cluster, leader, members, out));
        }

        /** A leader says every so often how far it has got. If it dies or hands over, the next is asked to go on. */
        private static NodeStatus change(
                Cluster cluster, NodeStatus firstLeader, List<String> members, PrintWriter out) {
            StopSafety safety = new Maintenance(cluster, Duration.ZERO).safety();
            List<String> names = members.stream().map(String::strip).toList();
            safety.whyDrainsRuleOut(names).ifPresent(why -> {
                throw new OperatorException(why);
            });
            String told = "";
            for (NodeStatus leader = firstLeader; ; leader = nextLeader(cluster)) {
                String awaited = "an answer from " + leader.name();
                try {
                    JsonNode answer =
                            cluster.action(leader.node(), "members", Map.of("set", String.join(",", members)));
                    if (answer.path("done").asBoolean()) {
                        return new NodeStatus(leader.node(), answer);
                    }
                    awaited = answer.path("waiting_for").asText();
                } catch (OperatorException e) {
                    if (e.getCause() instanceof AdminClient.Refusal) {
                        throw e;
                    }
                }
                if (!awaited.equals(told)) {
                    told = awaited;
                    out.println("Not done yet: waiting for " + awaited + ".");
                    out.flush();
                }
                Await.pause(ASK_AGAIN);
            }
        }

        private static NodeStatus nextLeader(Cluster cluster) {
            try {
                return cluster.awaitLeader(ELECTION_PATIENCE);
            } catch (OperatorException e) {
                throw new OperatorException(
                        "no sequencer leads, of those that answer, so how far the change got is not known. Give the command again when one does",
                        e);
            }
        }
    }

    /** A disk from before a move takes its own site for the venue, and a timeline begun there would displace the venue's. */
    static void requireAtTheVenuesSite(Cluster cluster, NodeConfig sequencer) {
        if (!cluster.config().hasStandby()
                || votesWithOtherSites(cluster, sequencer)
                || cluster.status(sequencer).json().path("stands_by").asBoolean()) {
            return; // One that knows that it stands by refuses by itself.
        }
        ClusterConfig site = cluster.site(sequencer.site());
        Optional<NodeStatus> leader = cluster.leader();
        List<Integer> witnesses = NodeStatus.witnessIds(cluster.statuses(site.replicas()).stream()
                .filter(NodeStatus::answered)
                .toList());
        if (leader.isPresent() && !leader.get().node().sharesASiteWith(sequencer)) {
            throw new OperatorException(
                    leader.get().name() + " leads at the other site, so this would give the venue two leaders."
                            + " Let the sites reach each other, and this one will stand by");
        } else if (leader.isEmpty()
                && !witnesses.isEmpty()
                && witnesses.stream().allMatch(id -> site.node(id).isEmpty())) {
            throw new OperatorException("the replicas of " + sequencer.site()
                    + " say that the venue is at the other site, which may be trading."
                    + " Let the sites reach each other, or see docs/runbooks/losing-a-site.md");
        }
    }

    /** By its own log. It can then begin nothing without them. */
    private static boolean votesWithOtherSites(Cluster cluster, NodeConfig sequencer) {
        List<Integer> voters = cluster.status(sequencer).texts("members").stream()
                .flatMap(name -> cluster.config().node(name).stream())
                .map(NodeConfig::id)
                .toList();
        return cluster.config().bothSitesVote()
                && !voters.isEmpty()
                && cluster.config()
                        .siteWithAMajorityOf(voters)
                        .filter(sequencer.site()::equals)
                        .isEmpty();
    }

    static final class LostRelays {
        @Option(
                names = "--lost",
                split = ",",
                paramLabel = "RELAY",
                description = "Relays to go without, whatever their disks hold. Every other has to answer.")
        private List<String> names = new ArrayList<>();

        String joined() {
            return String.join(",", names);
        }
    }

    @Command(
            name = "override",
            description = "Let a waiting sequencer rejoin although nobody can vouch for its disk.",
            footer = {
                "",
                "This can lose acknowledged orders. 'meridian status' says what the sequencer is waiting for.",
                "It is refused while a relay is silent, or holds records that 'meridian put-back' could restore.",
                "The books then take only cancels, until 'meridian confirm-access' and 'meridian resume --all'."
            })
    public static final class OverrideGuard extends ClusterCommand {
        @Parameters(paramLabel = "SEQUENCER", description = "The one that waits.")
        private String name;

        @Option(names = "--reason", required = true, description = "For the audit trail.")
        private String reason;

        // Lets trading start again when a quorum's disks are gone for good; there is no gain to measure. It is off
        // because acknowledged records may be lost. Give it only as docs/runbooks/lost-quorum.md says (journal/011,
        // journal/bugs/D16).
        @Option(names = "--accept-data-loss", description = "Required.")
        private boolean accepted;

        // Off because it loses records that could be put back. Give it only as docs/runbooks/lost-disks.md says
        // (journal/610).
        @Option(
                names = "--give-up-to",
                paramLabel = "RECORD",
                description =
                        "Also lose the records up to this one that a relay holds, or that a replica or a backup has seen.")
        private long giveUpTo;

        @Mixin
        private LostRelays lost;

        @Override
        public Integer call() {
            Cluster cluster = target.cluster();
            if (!accepted) {
                String state =
                        cluster.status(cluster.node(name)).whyNotReady().orElse("is ready, and needs no override");
                throw new OperatorException(name + ": " + state
                        + ". An override can lose acknowledged orders; if you mean it, add --accept-data-loss");
            }
            requireAtTheVenuesSite(cluster, cluster.node(name));
            Map<String, Object> parameters = new TreeMap<>(Map.of("reason", reason));
            if (giveUpTo != 0) {
                parameters.put("give_up_to", giveUpTo);
            }
            if (!lost.joined().isEmpty()) {
                parameters.put("lost", lost.joined());
            }
            JsonNode result = cluster.action(cluster.node(name), "override", parameters);
            out().printf(
                            "History is taken to end at %s: %s.%n",
                            result.path("last_record")
                                    .asText(result.path("history_ends_at").asText()),
                            result.path("warning").asText());
            return 0;
        }
    }

    @Command(
            name = "put-back",
            description = "Restore to the sequencers the records that they have lost and a relay still holds.",
            footer = {"", "'meridian status' names the sequencer. Follow the runbook for a lost quorum."})
    public static final class PutBack extends ClusterCommand {
        @Parameters(paramLabel = "SEQUENCER", description = "The one with the best log.")
        private String name;

        @Mixin
        private LostRelays lost;

        @Option(names = "--reason", required = true, description = "For the audit trail.")
        private String reason;

        @Override
        public Integer call() {
            Cluster cluster = target.cluster();
            requireAtTheVenuesSite(cluster, cluster.node(name));
            JsonNode result =
                    cluster.action(cluster.node(name), "put-back", Map.of("reason", reason, "lost", lost.joined()));
            out().printf(
                            "%s holds every record up to %d again.%n",
                            name, result.path("sequence").asLong());
            return 0;
        }
    }

    @Command(
            name = "accept-time",
            description =
                    "Move venue time forward to the sequencers' clocks, when they are too far ahead for it to follow.",
            footer = {
                "",
                "This cannot be undone. Check the clocks against the real time first.",
                "After a restart of all sequencers it also opens the books that wait for the clocks, even if those are behind."
            })
    public static final class AcceptTime extends ClusterCommand {
        @Override
        public Integer call() {
            Cluster cluster = target.cluster();
            JsonNode result =
                    cluster.action(cluster.awaitLeader(ELECTION_PATIENCE).node(), "accept-time", Map.of());
            out().printf(
                            "Venue time has moved %d s forward.%n",
                            result.path("step_s").asLong());
            return 0;
        }
    }
}
