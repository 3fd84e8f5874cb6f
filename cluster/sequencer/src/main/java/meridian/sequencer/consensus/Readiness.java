package meridian.sequencer.consensus;

import java.util.List;
import java.util.Optional;
import meridian.platform.Node;
import meridian.sequencer.apply.Applier;
import meridian.sequencer.apply.RelayCheck;
import meridian.sequencer.intake.ReplicatedLog;
import meridian.sequencer.peer.Forks;
import meridian.sequencer.raft.RaftMember;
import meridian.sequencer.raft.RaftServer;
import meridian.sequencer.rejoin.RejoinGuard;
import meridian.sequencer.rejoin.Report;
import meridian.sequencer.rejoin.Report.Flag;

/** Tells an operator what a member is waiting for. For the admin port's threads. */
public final class Readiness {
    private static final long CLOSE_BEHIND_ENTRIES = 16;

    private final Node node;
    private final RaftMember raft;
    private final RejoinGuard guard;
    private final Survey survey;
    private final LeaderWatch watch;
    private final Leadership leadership;
    private final Backlog backlog;
    private final Applier applier;
    private final Forks forks;
    private final RelayCheck relays;
    private final Continuity continuity;

    Readiness(
            Node node,
            RaftMember raft,
            RejoinGuard guard,
            Survey survey,
            LeaderWatch watch,
            Leadership leadership,
            Backlog backlog,
            Applier applier,
            Forks forks,
            RelayCheck relays,
            Continuity continuity) {
        this.continuity = continuity;
        this.node = node;
        this.raft = raft;
        this.guard = guard;
        this.survey = survey;
        this.watch = watch;
        this.leadership = leadership;
        this.backlog = backlog;
        this.applier = applier;
        this.forks = forks;
        this.relays = relays;
    }

    public Optional<String> whyNotServing() {
        Optional<RelayCheck.Finding> finding = relays.findingFor(raft.last());
        String shortfall = finding.flatMap(found -> found.shortfall(node.cluster()))
                .map("; "::concat)
                .orElse("");
        String silence =
                finding.flatMap(RelayCheck.Finding::silence).map("; "::concat).orElse("");
        // While it is in doubt whose history the best log has, the guard's advice could be to spread the wrong one.
        Optional<String> doubt = forks.doubt().or(() -> finding.flatMap(RelayCheck.Finding::displacement));
        return whatItWaitsFor()
                .or(this::whatItHasMissed)
                .map(reason -> doubt.map(why -> guard.isTrusted() ? why + "; " + reason : why)
                                .orElse(reason + shortfall)
                        + silence);
    }

    /** Until it is in the timeline, stopping the next member could begin another. */
    private Optional<String> whatItHasMissed() {
        return backlog.isClearedAt(applier.appliedIndex()) && continuity.isInTimeline()
                ? Optional.empty()
                : Optional.of("catching up with what was sequenced while it was away");
    }

    /** By the leader's word if it is heard, since a member may never be sent its own removal. */
    List<Integer> voters() {
        return leadingPeer(raft.term())
                .map(leader -> leader.membership().voters())
                .orElseGet(() -> node.standsBy() ? List.of() : raft.membership().voters());
    }

    private Optional<Report> leadingPeer(long term) {
        return survey.reportsSince(node.clock().nanoTime() - Consensus.FRESH_NANOS).stream()
                .filter(peer -> peer.is(Flag.LEADS) && peer.term() >= term)
                .findFirst();
    }

    private Optional<String> whatItWaitsFor() {
        RaftServer server = raft.server();
        if (server == null) {
            return Optional.of("opening its Raft log");
        }
        int self = node.config().id();
        Optional<Report> leader = leadingPeer(server.term());
        if (leader.isPresent() && !leader.get().membership().contains(self)) {
            return Optional.of("not a member: the leader's `members` action adds it");
        }
        if (raft.isDiskStuck()) {
            return Optional.of("its disk is stuck; " + raft.unsyncedEntries() + " entries wait for it");
        }
        if (!guard.isTrusted() || leadership.leadingTerm() != ReplicatedLog.NOT_LEADING) {
            return guard.whyNotTrusted();
        }
        if (server.leads() && leadership.isTooFarAhead(server.term())) {
            return Optional.of("it takes no input, since no relay at another site is within max_loss_ms of it");
        }
        if (leader.isEmpty() || watch.isLeaderless()) {
            return Optional.of("there is no leader");
        }
        long behind = leader.get().last().index() - server.last().index();
        return behind > CLOSE_BEHIND_ENTRIES || !server.membership().contains(self)
                ? Optional.of("catching up with the leader; " + Math.max(behind, 0) + " entries to go")
                : Optional.empty();
    }
}
