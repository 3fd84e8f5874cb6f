package meridian.operator.upgrade;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.core.Core;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.Cluster;
import meridian.operator.cluster.NodeStatus;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.protocol.version.KnownVersions;

/** Whether the venue keeps trading without one node, judged from what all nodes say about themselves. */
public record StopSafety(List<NodeStatus> statuses) {
    /** At peak these records are 50 ms. */
    private static final long MOST_ADDED_BACKLOG = 15_000;

    /** Why the others could not carry on, even if the node were drained. */
    public Optional<String> whyNeeded(NodeConfig node) {
        Predicate<NodeStatus> lost = lostWith(node);
        StopSafety site = new StopSafety(statuses.stream()
                .filter(status -> status.node().sharesASiteWith(node))
                .toList());
        return whyQuorumBreaks("sequencers", sequencers(), voters(), lost)
                .or(() -> whyNobodyCouldLead(lost))
                .or(() -> whyTheLossBoundStops(lost))
                .or(() -> whyMembersAreUnsure().filter(why -> node.has(NodeRole.SEQUENCER)))
                .or(() -> whyQuorumBreaks(
                        "witnesses",
                        witnesses(),
                        NodeStatus.witnessIds(statuses).size(),
                        lost))
                .or(() -> Await.unless(
                        statuses.stream()
                                .noneMatch(status ->
                                        status.json().path(QuorumChange.FACT).asBoolean()),
                        "the members or the witnesses are being changed"))
                .or(() -> site.whyARoleEnds(lost))
                .or(() -> whyDisksRunShort(sequencers(), voters() / 2 + 1, lost))
                .or(() -> site.whyRelaysDisksRunShort(lost))
                .or(() -> site.whyNoSnapshotIsLeft(lost))
                .or(() -> site.whySessionsHaveNoPlace(lost))
                // A roll is run from the release that it installs.
                .or(() -> whyNoReplicaCouldRun(Core.newestRules()).filter(why -> node.isReplica()))
                .or(() -> whyNoNodeCouldRun(KnownVersions.ALL.newest()))
                .or(() -> whyAFrontEndStalls(lost))
                .or(() -> whyOrdersWouldWait(lost));
    }

    /** Why it should not be stopped this moment. */
    public Optional<String> whyNotReadyToStop(NodeConfig node) {
        NodeStatus own = statuses.stream()
                .filter(status -> status.node().equals(node))
                .findFirst()
                .orElseThrow();
        long sessions = node.has(NodeRole.ORDERS) ? own.number("sessions") : 0;
        return whyNeeded(node)
                .or(() -> Await.unless(!own.leads(), "it is the leader; drain it first"))
                .or(() -> Await.unless(sessions == 0, "it has " + sessions + " sessions; drain it first"));
    }

    /** The figure of the replica that has certified the most. */
    private long ofTheVenue(String gauge) {
        return statuses.stream()
                .filter(status -> status.node().isReplica())
                .max(Comparator.comparingLong(status -> status.number("certified")))
                .map(status -> status.number(gauge))
                .orElse(0L);
    }

    Optional<String> whyNoNodeCouldRun(int newestVersionOfRelease) {
        long active = ofTheVenue("cluster_version");
        return Await.unless(
                active <= newestVersionOfRelease,
                "the venue is on cluster version " + active + ", which this release lacks; "
                        + (ofTheVenue("cluster_version_final") > newestVersionOfRelease
                                ? "there is no way back, since a later version than it has is final"
                                : "run 'meridian cluster-version --roll-back' first"));
    }

    Optional<String> whyNoReplicaCouldRun(int newestRulesOfRelease) {
        long inUse = ofTheVenue("rules_in_use");
        return Await.unless(
                inUse <= newestRulesOfRelease,
                "the venue needs rules version " + inUse + ", which this release lacks; run 'meridian rollback' first");
    }

    /** The first of these nodes and, if it is a replica, a few spares from the rest. */
    List<NodeConfig> nextToStop(List<NodeConfig> nodes, int mostSpares) {
        List<Integer> witnessIds = NodeStatus.witnessIds(statuses);
        NodeConfig first = nodes.get(0);
        // With no replica to ask, any of them may be a witness.
        if (witnessIds.isEmpty() || !first.isReplica()) {
            return List.of(first);
        }
        Stream<NodeConfig> spares = nodes.stream()
                .skip(1)
                .filter(node -> node.roles().equals(Set.of(NodeRole.MATCHING)) && !witnessIds.contains(node.id()));
        return Stream.concat(Stream.of(first), spares.limit(mostSpares)).toList();
    }

    /** The last working relay of a machine takes that machine's replicas with it. */
    private Predicate<NodeStatus> lostWith(NodeConfig node) {
        Predicate<NodeStatus> itself = status -> status.node().equals(node);
        Predicate<NodeStatus> neighbour = status -> status.node().host().equals(node.host());
        boolean lastRelay = node.has(NodeRole.RELAY)
                && ofRole(NodeRole.RELAY).stream()
                        .noneMatch(neighbour.and(itself.negate()).and(NodeStatus::ready));
        return lastRelay ? itself.or(neighbour.and(status -> status.node().isReplica())) : itself;
    }

    /** The cluster file may list sequencers that are not members yet, or no longer. Only the leader knows for sure. */
    List<NodeStatus> sequencers() {
        List<NodeStatus> listed = ofRole(NodeRole.SEQUENCER);
        return listed.stream()
                .filter(NodeStatus::leads)
                .max(Comparator.comparingLong(status -> status.number("term")))
                .map(leader -> listed.stream()
                        .filter(status -> leader.texts("members").contains(status.name()))
                        .toList())
                .orElse(listed);
    }

    private int voters() {
        return Cluster.leaderAmong(statuses)
                .map(leader -> leader.texts("members").size())
                .orElse(sequencers().size());
    }

    /** A follower is ready while it hears the leader, even if it reaches no other member. */
    private Optional<String> whyNobodyCouldLead(Predicate<NodeStatus> lost) {
        List<NodeStatus> left = sequencers().stream()
                .filter(lost.negate().and(NodeStatus::ready))
                .toList();
        Predicate<NodeStatus> reachesAMajority = member -> 2
                        * left.stream()
                                .filter(peer -> !member.texts("out_of_reach").contains(peer.name()))
                                .count()
                > voters();
        return Await.unless(
                sequencers().stream().noneMatch(lost) || left.stream().anyMatch(reachesAMajority),
                "the other sequencers could elect no leader"
                        + left.stream()
                                .filter(member -> !member.texts("out_of_reach").isEmpty())
                                .map(member -> "; " + member.name() + " cannot reach "
                                        + String.join(", ", member.texts("out_of_reach")))
                                .collect(Collectors.joining()));
    }

    /** Only under {@code max_loss_ms} is there a place with a relay and no sequencer. */
    private Optional<String> whyTheLossBoundStops(Predicate<NodeStatus> lost) {
        boolean isBounded = ofRole(NodeRole.RELAY).stream()
                .anyMatch(relay -> ofRole(NodeRole.SEQUENCER).stream()
                        .noneMatch(sequencer -> sequencer.node().sharesASiteWith(relay.node())));
        List<NodeStatus> venue = Cluster.leaderAmong(statuses)
                .map(List::of)
                .orElseGet(() -> ofRole(NodeRole.SEQUENCER).stream()
                        .filter(sequencer -> sequencer.number("voter") == 1)
                        .toList());
        List<NodeStatus> outside = ofRole(NodeRole.RELAY).stream()
                .filter(relay -> venue.stream().noneMatch(voter -> voter.node().sharesASiteWith(relay.node())))
                .toList();
        return Await.unless(
                !isBounded
                        || outside.stream().noneMatch(lost)
                        || outside.stream().anyMatch(lost.negate().and(NodeStatus::ready)),
                "max_loss_ms needs a relay outside the venue's site, and no other would be ready"
                        + troubles(outside, lost));
    }

    private Optional<String> whyMembersAreUnsure() {
        return Await.unless(
                statuses.stream().noneMatch(status -> status.number("members_changing") == 1),
                "the sequencers' members are being changed");
    }

    /** A leader goes by who runs now. This is why a set of members would fail when those that have been drained stop. */
    public Optional<String> whyDrainsRuleOut(List<String> members) {
        List<NodeStatus> drained = statuses.stream()
                .filter(status -> members.contains(status.name()) && StopClaims.isClaimed(status, statuses))
                .toList();
        List<String> present = sequencers().stream().map(NodeStatus::name).toList();
        long left = statuses.stream()
                .filter(status -> members.contains(status.name()) && !drained.contains(status))
                .filter(status -> present.contains(status.name()) ? status.ready() : status.answered())
                .count();
        return drained.stream()
                .filter(status -> !present.contains(status.name())
                        || 2 * left <= Set.copyOf(members).size())
                .map(status -> "those members count on " + status.name() + ", which " + StopClaims.explanation(status))
                .findFirst();
    }

    /** A witness that is down cannot say that it is one, so the replica that is furthest on is asked. */
    private List<NodeStatus> witnesses() {
        List<Integer> ids = NodeStatus.witnessIds(statuses);
        return statuses.stream()
                .filter(status -> ids.contains(status.node().id()))
                .toList();
    }

    /** @param all how many there are. One that has been taken out of the cluster file still has its vote */
    private static Optional<String> whyQuorumBreaks(
            String kind, List<NodeStatus> listed, int all, Predicate<NodeStatus> lost) {
        long left =
                listed.stream().filter(lost.negate()).filter(NodeStatus::ready).count();
        String unlisted = all > listed.size() ? "; the cluster file lacks " + (all - listed.size()) + " of them" : "";
        return Await.unless(
                listed.stream().noneMatch(lost) || left > all / 2,
                "only " + left + " of " + all + " " + kind + " would be ready" + troubles(listed, lost) + unlisted);
    }

    /** A role that runs only once has no stand-in to wait for. Orders do not depend on it, unless it is on their way. */
    private Optional<String> whyARoleEnds(Predicate<NodeStatus> lost) {
        for (NodeRole role : NodeRole.values()) {
            List<NodeStatus> nodes = ofRole(role);
            boolean expendable =
                    nodes.isEmpty() || nodes.size() == 1 && role != NodeRole.GATEWAY && role != NodeRole.ORDERS;
            if (!expendable
                    && nodes.stream().anyMatch(lost)
                    && nodes.stream().noneMatch(lost.negate().and(NodeStatus::ready))) {
                return Optional.of("no " + role.label() + " would be ready" + troubles(nodes, lost));
            }
        }
        return Optional.empty();
    }

    private Optional<String> whyRelaysDisksRunShort(Predicate<NodeStatus> lost) {
        List<NodeStatus> relays = ofRole(NodeRole.RELAY);
        return whyDisksRunShort(relays, (relays.size() + 1) / 2, lost);
    }

    /** The core counts a node that is silent as having no room, and one that is not ready may be about to stop. */
    private static Optional<String> whyDisksRunShort(List<NodeStatus> nodes, int needed, Predicate<NodeStatus> lost) {
        List<NodeStatus> running = nodes.stream()
                .filter(NodeStatus::answered)
                .filter(lost.or(NodeStatus::ready).or(status -> status.number("disk_level") > 0))
                .toList();
        return whyDisksGetWorse(
                diskLevel(running, needed),
                running.stream().filter(lost.negate()).toList(),
                needed);
    }

    private static Optional<String> whyDisksGetWorse(long presentLevel, List<NodeStatus> left, int needed) {
        String names = left.stream()
                .filter(status -> status.number("disk_level") > 0)
                .map(NodeStatus::name)
                .collect(Collectors.joining(", "));
        return Await.unless(
                diskLevel(left, needed) <= presentLevel,
                "the venue would depend on nodes that are short of disk: " + names);
    }

    /** That of the worst among so many of the best. */
    private static long diskLevel(List<NodeStatus> nodes, int needed) {
        return nodes.stream()
                .mapToLong(status -> status.number("disk_level"))
                .sorted()
                .limit(needed)
                .max()
                .orElse(0);
    }

    /** Once history has been dropped, a replica comes back only from a snapshot. Its own does not count: its disk may go with it. */
    private Optional<String> whyNoSnapshotIsLeft(Predicate<NodeStatus> lost) {
        long oldestRecord = ofRole(NodeRole.RELAY).stream()
                .mapToLong(relay -> relay.number("stream_oldest"))
                .max()
                .orElse(0);
        Predicate<NodeStatus> offersStart = status -> status.number("snapshot_held") + 1 >= oldestRecord;
        List<NodeStatus> replicas =
                statuses.stream().filter(status -> status.node().isReplica()).toList();
        boolean losesACopy =
                replicas.stream().anyMatch(lost.and(offersStart.or(status -> status.sequence() >= oldestRecord)));
        return Await.unless(
                oldestRecord <= 1
                        || !losesACopy
                        || replicas.stream().anyMatch(lost.negate().and(offersStart)),
                "no other replica holds a snapshot that the stream, which starts at " + oldestRecord
                        + ", follows on from");
    }

    /** The sessions of a front end that is not ready are about to look for places too. */
    private Optional<String> whySessionsHaveNoPlace(Predicate<NodeStatus> lost) {
        List<NodeStatus> frontEnds = ofRole(NodeRole.ORDERS);
        Predicate<NodeStatus> stays = lost.negate().and(NodeStatus::ready);
        long places = frontEnds.stream()
                .filter(stays)
                .mapToLong(status -> status.number("free_places"))
                .sum();
        long moving = frontEnds.stream()
                .filter(stays.negate())
                .mapToLong(status -> status.number("sessions"))
                .sum();
        return Await.unless(
                frontEnds.stream().noneMatch(lost.and(NodeStatus::answered)) || moving <= places,
                "the other front ends have places for " + places + " of the " + moving + " sessions that must move");
    }

    /** A replica that has just come back is ready a moment before the front ends have connected to it again. */
    private Optional<String> whyAFrontEndStalls(Predicate<NodeStatus> lost) {
        for (NodeStatus frontEnd : statuses) {
            for (NodeStatus replica : statuses) {
                if (lost.test(replica) && frontEnd.texts("depends_on").contains(replica.name())) {
                    return Optional.of(frontEnd.name() + " is served by " + replica.name() + " alone");
                }
            }
        }
        return Optional.empty();
    }

    /** A witness is ready from half a second behind. Orders would wait that long if the majority then came to need it. */
    private Optional<String> whyOrdersWouldWait(Predicate<NodeStatus> lost) {
        List<NodeStatus> ready = witnesses().stream()
                .filter(NodeStatus::ready)
                .sorted(Comparator.comparingLong(StopSafety::backlog))
                .toList();
        int others = NodeStatus.witnessIds(statuses).size() / 2;
        return ready.stream()
                .filter(lost.negate())
                .skip(others)
                .findFirst()
                .filter(needed -> backlog(needed) - backlog(ready.get(others)) > MOST_ADDED_BACKLOG)
                .map(needed ->
                        "orders would wait for " + needed.name() + ", which is " + backlog(needed) + " records behind");
    }

    private static long backlog(NodeStatus replica) {
        return Math.max(0, replica.number("head") - replica.sequence());
    }

    private static String troubles(List<NodeStatus> nodes, Predicate<NodeStatus> lost) {
        return NodeStatus.troubles(nodes.stream().filter(lost.negate()).toList());
    }

    private List<NodeStatus> ofRole(NodeRole role) {
        return statuses.stream().filter(status -> status.node().has(role)).toList();
    }
}
