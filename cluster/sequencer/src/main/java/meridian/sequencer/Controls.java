package meridian.sequencer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import meridian.platform.Admin;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.sequencer.apply.Applier;
import meridian.sequencer.consensus.Consensus;
import meridian.sequencer.consensus.Overrides;
import meridian.sequencer.intake.ReplicatedLog;
import meridian.sequencer.raft.RaftMember;
import meridian.sequencer.standby.Promotion;
import meridian.sequencer.standby.PromotionPlan;
import meridian.sequencer.standby.Standby;
import meridian.stream.block.Timelines;

/** What a sequencer shows and offers on its admin port. */
record Controls(Node node, RaftMember raft, Consensus consensus, Applier applier) {
    void register() {
        Admin admin = node.admin();
        admin.gauge("sequence", "The newest number in this sequencer's stream", applier::sequence);
        admin.gauge("leader", "1 while this sequencer leads and takes input", () -> isTakingInput() ? 1 : 0);
        admin.gauge("term", "The Raft term", raft::term);
        admin.gauge("raft_committed", "The newest committed Raft entry", raft::committedIndex);
        admin.gauge("raft_unsynced", "How many Raft entries wait for this sequencer's disk", raft::unsyncedEntries);
        admin.gauge("raft_applied", "The newest Raft entry that is in the stream", applier::appliedIndex);
        admin.gauge(
                "clock_error_ms",
                "How far this machine's clock is ahead of venue time",
                () -> TimeUnit.NANOSECONDS.toMillis(
                        consensus.time().venueClock().ownErrorNanos()));
        admin.counter("rebuilds", "How often it has replayed after disagreeing with its peers", applier::rebuilds);
        admin.gauge(
                "voter",
                "1 if this sequencer votes, by its own log",
                () -> raft.membership().contains(node.config().id()) ? 1 : 0);
        admin.gauge("voters", "How many sequencers vote", () -> memberNames().size());
        admin.gauge(
                "members_changing",
                "1 while this leader takes the members towards an operator's set",
                () -> consensus.leadership().members().isUnderWay() ? 1 : 0);
        admin.fact("fences", applier::fences);
        admin.gauge(
                "sealed",
                "1 while a restart of this process would not need the other sequencers",
                () -> raft.isSealed() ? 1 : 0);
        admin.fact("log_ends_at", () -> consensus.overrides().logEndSequence().orElse(-1L));
        admin.fact("recovery", () -> consensus.overrides().evidence());
        admin.fact("recovery_needs", () -> consensus.overrides().silentVotersNeeded());
        admin.fact("timeline", () -> Timelines.nameOf(applier.timelines().currentId()));
        admin.fact("members", this::memberNames);
        admin.fact("out_of_reach", () -> namesOf(consensus.votersMissed()));
        Standby standby = consensus.standby();
        admin.readiness(
                "consensus",
                () -> standby.standsBy()
                        ? standby.whyNotReady()
                        : consensus.readiness().whyNotServing());
        admin.readiness("stream", () -> standby.standsBy() ? Optional.empty() : applier.whyNotReady());
        admin.action("plan-promotion", this::planPromotion);
        admin.action("promote", this::promote);

        admin.action("transfer", this::transfer);
        admin.action("members", this::changeMembers);
        admin.action("override", this::override);
        admin.action("put-back", this::putBack);
        admin.action("accept-time", this::acceptTime);
        admin.fault("corrupt", parameters -> {
            applier.corrupt();
            return Map.of("corrupted", "session table and time", "sequence", applier.sequence());
        });
        admin.fault("stall", parameters -> {
            long millis = Long.parseLong(required(parameters, "ms"));
            raft.stallDisk(TimeUnit.MILLISECONDS.toNanos(millis));
            return Map.of("ms", millis);
        });
        admin.fault("clock", parameters -> {
            long offsetSeconds = Long.parseLong(required(parameters, "offset_s"));
            consensus.time().skew(TimeUnit.SECONDS.toNanos(offsetSeconds));
            return Map.of("offset_s", offsetSeconds);
        });
    }

    private boolean isTakingInput() {
        return consensus.leadership().leadingTerm() != ReplicatedLog.NOT_LEADING;
    }

    private Object transfer(Map<String, String> parameters) throws IOException {
        Optional<NodeConfig> chosen = Optional.ofNullable(parameters.get("to")).map(this::sequencer);
        String successor = consensus.leadership().handOver(chosen).name();
        node.admin().event("handover", applier.sequence(), "to " + successor + ": an operator asked");
        return Map.of("leader", successor);
    }

    private Object changeMembers(Map<String, String> parameters) throws IOException {
        List<Integer> members = Arrays.stream(required(parameters, "set").split(","))
                .map(name -> sequencer(name.strip()).id())
                .toList();
        Optional<String> awaited = consensus.leadership().members().advanceTo(members);
        return Map.of("members", memberNames(), "done", awaited.isEmpty(), "waiting_for", awaited.orElse("nothing"));
    }

    private Object acceptTime(Map<String, String> parameters) throws IOException {
        if (!isTakingInput()) {
            throw new IOException("this sequencer is not the leader");
        }
        long seconds =
                TimeUnit.NANOSECONDS.toSeconds(consensus.time().venueClock().acceptStep());
        node.admin().event("clock", applier.sequence(), "an operator has moved venue time " + seconds + " s forward");
        return Map.of("step_s", seconds);
    }

    private Object planPromotion(Map<String, String> parameters) throws IOException {
        PromotionPlan plan = consensus.standby().plan();
        return Map.of(
                "under_way", plan.underWay(),
                "promotion", plan.promotion().fields(),
                "source", plan.source(),
                "silent", plan.silent(),
                "earlier_timelines", plan.earlierTimelines(),
                "promotions", plan.promotions());
    }

    private Object promote(Map<String, String> parameters) throws IOException {
        Promotion promotion =
                Promotion.of(name -> name.equals("digest") ? parameters.get(name) : required(parameters, name));
        logDecision("promote after record " + promotion.lastSequence() + ", " + required(parameters, "reason"));
        consensus.standby().promote(promotion);
        return promotion.fields();
    }

    private Object putBack(Map<String, String> parameters) throws IOException {
        String reason = required(parameters, "reason");
        Set<NodeConfig> lostRelays = lostRelays(parameters);
        logDecision("put-back, " + without(lostRelays) + reason);
        long sequence = consensus.overrides().putBack(lostRelays);
        node.admin().event("override", sequence, "a relay's records have been put back: " + reason);
        return Map.of("sequence", sequence);
    }

    private Set<NodeConfig> lostRelays(Map<String, String> parameters) {
        return Arrays.stream(parameters.getOrDefault("lost", "").split(","))
                .filter(name -> !name.isBlank())
                .map(name -> named(name.strip(), NodeRole.RELAY))
                .collect(Collectors.toSet());
    }

    private static String without(Set<NodeConfig> relays) {
        return relays.isEmpty()
                ? ""
                : relays.stream().map(NodeConfig::name).sorted().collect(Collectors.joining(",", "without ", ", "));
    }

    /** The record is on disk before the decision takes effect, since the sequence cannot take it while it is down. */
    private void logDecision(String reason) throws IOException {
        String waiting = consensus.readiness().whyNotServing().orElse("serving");
        Files.writeString(
                node.config().directory().resolve("overrides.log"),
                Instant.EPOCH.plusNanos(node.clock().epochNanos()) + " asked while " + waiting + ": " + reason + "\n",
                StandardOpenOption.CREATE,
                StandardOpenOption.APPEND,
                StandardOpenOption.DSYNC);
    }

    private Object override(Map<String, String> parameters) throws IOException {
        String reason = required(parameters, "reason");
        long giveUpTo = Long.parseLong(parameters.getOrDefault("give_up_to", "0"));
        Set<NodeConfig> lostRelays = lostRelays(parameters);
        logDecision((giveUpTo > 0 ? "giving up the relays' records up to " + giveUpTo + ", " : "")
                + without(lostRelays)
                + reason);
        Overrides.DeclaredEnd end = consensus.overrides().overrideGuard(giveUpTo, lostRelays);
        String last = end.lastSequence().isPresent()
                ? "record " + end.lastSequence().getAsLong()
                : "the last record of the best log";
        node.admin().event("override", applier.sequence(), "history is taken to end at " + last + ": " + reason);
        return Map.of(
                "history_ends_at",
                end.position().toString(),
                "last_record",
                last,
                "warning",
                "anything acknowledged after that is lost; empty an absent sequencer's disk before it returns");
    }

    private List<String> memberNames() {
        return namesOf(raft.membership().voters());
    }

    private List<String> namesOf(List<Integer> ids) {
        return ids.stream()
                .map(id -> node.cluster().node(id).map(NodeConfig::name).orElse("node " + id))
                .toList();
    }

    private NodeConfig sequencer(String name) {
        return named(name, NodeRole.SEQUENCER);
    }

    private NodeConfig named(String name, NodeRole role) {
        return node.cluster()
                .node(name)
                .filter(config -> config.has(role))
                .orElseThrow(
                        () -> new IllegalArgumentException("the cluster file has no " + role.label() + " " + name));
    }

    private static String required(Map<String, String> parameters, String name) {
        String value = parameters.get(name);
        if (value == null || value.isBlank()) {
            throw new IllegalArgumentException("give " + name + "=...");
        }
        return value;
    }
}
