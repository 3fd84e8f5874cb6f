package meridian.sequencer.consensus;

import java.io.IOException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.sequencer.apply.Applier;
import meridian.sequencer.apply.Checkpoint;
import meridian.sequencer.apply.PutBack;
import meridian.sequencer.apply.RelayCheck;
import meridian.sequencer.apply.RelayChoice;
import meridian.sequencer.peer.Peers;
import meridian.sequencer.raft.RaftMember;
import meridian.sequencer.raft.RaftServer;
import meridian.sequencer.rejoin.BestLog;
import meridian.sequencer.rejoin.Position;
import meridian.sequencer.rejoin.RejoinGuard;
import meridian.sequencer.rejoin.Report;
import meridian.sequencer.rejoin.Report.Flag;
import meridian.sequencer.standby.Standby;
import meridian.stream.block.HistoryEnd;

/** An operator's ways out of a lost quorum: see {@code docs/runbooks/lost-quorum.md}. For the admin port's threads. */
public final class Overrides {
    /** Longer than numbering a log and waiting for a silent relay take. */
    private static final long PATIENCE_NANOS = 8_000_000_000L;

    private static final long LOOK_NANOS = 5_000_000;

    private final Node node;
    private final Peers peers;
    private final RaftMember raft;
    private final RejoinGuard guard;
    private final Applier applier;
    private final Survey survey;
    private final RelayCheck relays;
    private final Standby standby;
    private final Continuity continuity;
    private final Function<RaftServer, Report> ownReport;
    private final Supplier<List<Report>> heardSinceOpening;

    /** Guarded by this. */
    private Checkpoint puttingBack;

    Overrides(
            Node node,
            Peers peers,
            RaftMember raft,
            RejoinGuard guard,
            Applier applier,
            Survey survey,
            RelayCheck relays,
            Standby standby,
            Continuity continuity,
            Function<RaftServer, Report> ownReport,
            Supplier<List<Report>> heardSinceOpening) {
        this.node = node;
        this.peers = peers;
        this.raft = raft;
        this.guard = guard;
        this.applier = applier;
        this.survey = survey;
        this.relays = relays;
        this.standby = standby;
        this.continuity = continuity;
        this.ownReport = ownReport;
        this.heardSinceOpening = heardSinceOpening;
    }

    /** @param lastSequence unknown if the member that has that log did not say */
    public record DeclaredEnd(Position position, OptionalLong lastSequence) {}

    /**
     * Blocks until the best log has been compared with the relays, or has had its time. Returns where history now ends.
     *
     * @param giveUpTo the last of the relays' records that the operator has agreed to lose, or 0
     * @param lostRelays those that the operator has agreed to go without, whatever they hold
     */
    public DeclaredEnd overrideGuard(long giveUpTo, Set<NodeConfig> lostRelays) throws IOException {
        long askedNanos = node.clock().nanoTime();
        for (; ; LockSupport.parkNanos(LOOK_NANOS)) {
            RaftServer server = raft.server();
            if (server == null) {
                throw new IllegalStateException("the Raft log is not open yet");
            }
            requireOneHistory();
            long nowNanos = node.clock().nanoTime();
            int answers = survey.reportsSince(askedNanos).size();
            Report own = ownReport.apply(server);
            List<Report> heard = heardSinceOpening.get();
            BestLog best =
                    new BestLog(with(own, heard), with(own, survey.reportsSince(nowNanos - Consensus.FRESH_NANOS)));
            Optional<String> objection = guard.isTrusted()
                    ? Optional.empty()
                    : relays.displacement(own.last())
                            .or(() -> best.objection(giveUpTo, this::nameOf))
                            .or(() -> best.isBesideALeader() ? Optional.empty() : silentRelays(own, best, lostRelays));
            if (objection.isEmpty()) {
                return new DeclaredEnd(override(own, heard, best.isBesideALeader(), lostRelays), best.lastSequence());
            }
            // An earlier answer may be from before a put-back.
            boolean settled = best.isComparedWithRelays() && !own.is(Flag.RELAYS_UNCHECKED) && answers >= heard.size();
            if (settled || nowNanos - askedNanos > PATIENCE_NANOS) {
                throw new IllegalStateException(objection.get());
            }
        }
    }

    private Optional<String> silentRelays(Report own, BestLog best, Set<NodeConfig> lost) {
        return relays.findingFor(own.last())
                .map(finding -> finding.displacement()
                        .or(() -> finding.objectionToGoingWithout(
                                lost, best.lastSequence().orElse(0))))
                .orElse(Optional.of("it has yet to ask the relays how far the stream went. Give the command again"));
    }

    private Position override(Report own, List<Report> heard, boolean besideALeader, Set<NodeConfig> lostRelays)
            throws IOException {
        // The guard answers nobody meanwhile, so no vote or report can show the override's effect without its mark.
        synchronized (guard) {
            Position end = guard.override(own, heard);
            if (!besideALeader) {
                guard.outrankLostDisks();
                Set<NodeConfig> without = new HashSet<>(lostRelays);
                if (heard.stream().noneMatch(peer -> own.last().isBefore(peer.last()))) {
                    relays.findingFor(own.last()).ifPresent(finding -> without.addAll(finding.allAhead()));
                }
                relays.lost().add(without, peers.forks().newest().timelines());
            }
            continuity.onOverride();
            return end;
        }
    }

    private static List<Report> with(Report own, List<Report> peers) {
        return Stream.concat(Stream.of(own), peers.stream()).toList();
    }

    private String nameOf(int nodeId) {
        return RelayCheck.nameOf(node.cluster(), nodeId);
    }

    /** The number at which the stream would end if this log were taken for history. Known only while nobody leads. */
    public Optional<Long> logEndSequence() {
        return relays.findingFor(raft.last())
                .map(finding -> finding.end().state().sequence());
    }

    /** The silent members without which the step that {@link #evidence} calls for would be refused. */
    public List<String> silentVotersNeeded() {
        RaftServer server = raft.server();
        Optional<RelayCheck.Finding> finding = relays.findingFor(raft.last());
        if (server == null || finding.isEmpty()) {
            return List.of();
        }
        Report own = ownReport.apply(server);
        List<Report> present = with(own, survey.reportsSince(node.clock().nanoTime() - Consensus.FRESH_NANOS));
        boolean couldElect =
                own.membership().isMajority(present.stream().map(Report::id).toList());
        List<Integer> needed = finding.get().relay().isPresent() || !couldElect
                ? RejoinGuard.silentMembers(present)
                : RejoinGuard.silentWhoMayHoldMore(with(own, heardSinceOpening.get()));
        return needed.stream().map(this::nameOf).toList();
    }

    public Evidence evidence() {
        return relays.findingFor(raft.last())
                .map(finding -> new Evidence(
                        finding.end().position().term(),
                        finding.end().position().index(),
                        finding.end().state().sequence(),
                        finding.relay().map(NodeConfig::name).orElse(""),
                        finding.relaySequence(),
                        finding.seenSequence(),
                        finding.unproved().entrySet().stream()
                                .collect(Collectors.toMap(
                                        damaged -> damaged.getKey().name(), Map.Entry::getValue)),
                        peers.forks().doubt().or(finding::displacement).orElse("")))
                .orElse(Evidence.PENDING);
    }

    /**
     * Blocks until this member's history is that of the relay which is ahead of it. Returns the last number. Two checkpoints in one
     * place would pass for the same history, so only one member may, and if it is asked again it goes on with the first.
     */
    public synchronized long putBack(Set<NodeConfig> lostRelays) throws IOException {
        if (puttingBack == null || !raft.last().isBefore(puttingBack.position())) {
            RelayCheck.Finding finding = requireBestLogShortOfARelay();
            RelayChoice choice = RelayChoice.make(
                    node,
                    finding.allAhead(),
                    lostRelays,
                    (relay, end) -> relays.isGivenUp(relay, end, applier.timelines()),
                    histories());
            Checkpoint rebuilt = PutBack.rebuild(node, finding.end(), choice, applier, removedWithABetterLog(finding));
            if (!requireBestLogShortOfARelay()
                    .end()
                    .position()
                    .equals(finding.end().position())) {
                throw new IOException("its log has changed meanwhile");
            }
            relays.lost().add(lostRelays, rebuilt.state().timelines());
            // The logs have lost records, so only relays that hold all they ever passed on can show that these are all
            // of them.
            if (finding.anyForgetful() || !lostRelays.isEmpty()) {
                continuity.onOverride();
            }
            puttingBack = rebuilt;
            applier.carryOnFrom(rebuilt);
        }
        PutBack.awaitInstalled(node, raft, puttingBack);
        return puttingBack.state().sequence();
    }

    private Map<String, HistoryEnd> histories() {
        Map<String, HistoryEnd> byName = new TreeMap<>(Map.of(node.config().name(), applier.historyEnd()));
        peers.all()
                .forEach(peer ->
                        byName.put(node.cluster().node(peer.id()).orElseThrow().name(), peer.history()));
        return byName;
    }

    private RelayCheck.Finding requireBestLogShortOfARelay() throws IOException {
        requireOneHistory();
        int self = node.config().id();
        Position last = raft.last();
        RelayCheck.Finding finding = relays.findingFor(last)
                .filter(found -> found.relay().isPresent())
                .orElseThrow(() -> new IOException("no relay is known to hold records that this sequencer lacks"));
        List<Integer> voters = finding.end().membership().voters();
        if (finding.displacement().isPresent()) {
            throw new IOException(finding.displacement().get());
        } else if (!voters.contains(self)) {
            throw new IOException("this sequencer is not a member");
        }
        List<Report> heard = survey.awaitAnswers(MemberSteps.without(voters, List.of(self)));
        for (int member : voters) {
            if (member != self && heard.stream().noneMatch(peer -> peer.id() == member)) {
                throw new IOException(
                        "sequencer " + member + " does not answer. Start it, if need be with an empty directory");
            }
        }
        for (Report peer : heard) {
            if (peer.isVoter() && last.isBefore(peer.last())) {
                throw new IOException("sequencer " + peer.id() + " has a better log than this one");
            } else if (peer.isVoter() && last.equals(peer.last()) && peer.id() < self) {
                throw new IOException(
                        "sequencer " + peer.id() + " has as good a log and a lower ID, so it is the one to ask");
            }
        }
        return finding;
    }

    /** One that this member takes for a voter, and that knows better. The relay has to have all that its log would give. */
    private Optional<Report> removedWithABetterLog(RelayCheck.Finding finding) throws IOException {
        Optional<Report> best = heardSinceOpening.get().stream()
                .filter(peer -> finding.end().membership().contains(peer.id()))
                .filter(peer -> finding.end().position().isBefore(peer.last()))
                .max(Comparator.comparing(Report::last));
        if (best.isPresent() && !best.get().is(Flag.RELAY_AHEAD)) {
            throw new IOException("sequencer " + best.get().id()
                    + " has a better log than this one, and no relay is known to hold more than that");
        }
        return best;
    }

    private void requireOneHistory() {
        if (standby.standsBy()) {
            throw new IllegalStateException(
                    "it stands by, so the other site may be trading: see docs/runbooks/losing-a-site.md");
        }
        peers.forks().doubt().ifPresent(why -> {
            throw new IllegalStateException(why + ". Settle that first, as the runbook for a lost quorum says");
        });
    }
}
