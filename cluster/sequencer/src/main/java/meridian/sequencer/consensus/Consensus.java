package meridian.sequencer.consensus;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import meridian.platform.Clock;
import meridian.platform.Duty;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.Setting;
import meridian.platform.net.Link;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;
import meridian.protocol.links.ReportWantedDecoder;
import meridian.sequencer.apply.Applier;
import meridian.sequencer.apply.Checkpoint;
import meridian.sequencer.apply.Fingerprints;
import meridian.sequencer.apply.PutBack;
import meridian.sequencer.apply.RelayCheck;
import meridian.sequencer.apply.RelayChoice;
import meridian.sequencer.intake.InputRights;
import meridian.sequencer.intake.Intake;
import meridian.sequencer.intake.ReplicatedLog;
import meridian.sequencer.intake.VenueClock;
import meridian.sequencer.peer.Lives;
import meridian.sequencer.peer.PeerFrame;
import meridian.sequencer.peer.Peers;
import meridian.sequencer.raft.RaftMember;
import meridian.sequencer.raft.RatisServer;
import meridian.sequencer.rejoin.Position;
import meridian.sequencer.rejoin.RejoinGuard;
import meridian.sequencer.rejoin.Report;
import meridian.sequencer.rejoin.Report.Flag;
import meridian.sequencer.standby.Standby;
import meridian.sequencer.standby.Supersession;
import meridian.stream.block.HistoryEnd;

/** The duty that takes input, replicates it, and keeps an eye on the other members. */
public final class Consensus implements Duty {
    private static final long SURVEY_NANOS = 25_000_000;
    private static final long URGENT_SURVEY_NANOS = 2_000_000;

    /** For a venue that is healthy and all but idle. It is well within what {@link LinkWatch} takes for a prompt answer. */
    private static final long QUIET_SURVEY_NANOS = 75_000_000;

    /** The most entries from one survey to the next that count as idle. Ticks, prices and heartbeats make about three. */
    private static final long QUIET_ENTRIES = 8;

    private static final long FRESH_NANOS = 500_000_000;

    private static final long CLOSE_BEHIND_ENTRIES = 16;

    private final Node node;
    private final Clock clock;
    private final Peers peers;
    private final RaftMember raft;
    private final RejoinGuard guard;
    private final Applier applier;
    private final Fingerprints fingerprints;
    private final Survey survey;
    private final Audit audit;
    private final LeaderWatch watch;
    private final LinkWatch links;
    private final Leadership leadership;
    private final Continuity continuity;
    private final Timekeeper time;
    private final RelayCheck relays;
    private final Intake intake;
    private final Standby standby;
    private final Supersession supersession;
    private final boolean hasStandby;
    private final Backlog backlog = new Backlog();

    private RatisServer surveyedServer;
    private volatile long openedNanos;
    private long surveyedNanos;
    private long surveyedIndex;
    private boolean quiet;
    private long auditedIndex = Fingerprints.NO_INDEX;
    private long announcedTerm;
    private volatile boolean betterReached;
    private volatile long reach;

    /** Guarded by this. */
    private Checkpoint puttingBack;

    public Consensus(
            Node node,
            Network network,
            Peers peers,
            RaftMember raft,
            RejoinGuard guard,
            Applier applier,
            Fingerprints fingerprints) {
        this.node = node;
        this.peers = peers;
        this.raft = raft;
        this.guard = guard;
        this.applier = applier;
        this.fingerprints = fingerprints;
        clock = node.clock();
        surveyedNanos = clock.nanoTime();
        survey = new Survey(peers, clock);
        audit = new Audit(node.config().id(), fingerprints);
        watch = new LeaderWatch(raft, node.cluster().get(Setting.ELECTION_TIMEOUT_MS) * 1_000_000, surveyedNanos);
        links = new LinkWatch(node.config().id(), survey::reportsSince, surveyedNanos);
        time = new Timekeeper(node);
        continuity = new Continuity(
                node.cluster().id(),
                node.site().firstWitnesses().stream().map(NodeConfig::id).toList(),
                node.config().directory(),
                node.background());
        leadership = new Leadership(node, peers, raft, guard, survey, links, continuity, time.venueClock());
        relays = new RelayCheck(node, network, applier);
        standby = new Standby(node, raft, guard, applier);
        supersession = new Supersession(node, raft, applier);
        hasStandby = node.cluster().hasStandby();
        intake = new Intake(
                leadership,
                time.venueClock(),
                node::finalVersion,
                node.cluster().get(Setting.ENTRY_INTERVAL_US) * 1_000);
        network.listen(node.config().serviceAddress(), Wire.PEER, new InputRights(node, intake));
        peers.handle(ReportWantedDecoder.TEMPLATE_ID, this::onSurvey);
    }

    @Override
    public int doWork(long nowNanos) {
        peers.maintain(nowNanos);
        int work = peers.runTasks();
        raft.commit();
        work += intake.propose(nowNanos);
        work += raft.replicate(nowNanos);
        intake.report(nowNanos);
        watch.watch(nowNanos);
        if (nowNanos - surveyedNanos >= surveyPeriodNanos(nowNanos)) {
            surveyedNanos = nowNanos;
            survey(nowNanos);
        }
        return work;
    }

    @Override
    public boolean isOnOrderPath() {
        return true;
    }

    @Override
    public long idleNanos() {
        long nowNanos = clock.nanoTime();
        long nanos = Math.max(0, surveyedNanos + surveyPeriodNanos(nowNanos) - nowNanos);
        nanos = Math.min(nanos, Math.min(watch.idleNanos(nowNanos), raft.idleNanos(nowNanos)));
        return Math.min(nanos, Math.min(intake.idleNanos(nowNanos), intake.untilDueNanos(nowNanos)));
    }

    private long surveyPeriodNanos(long nowNanos) {
        if (isUrgent(nowNanos)) {
            return URGENT_SURVEY_NANOS;
        }
        return quiet ? QUIET_SURVEY_NANOS : SURVEY_NANOS;
    }

    private boolean isUrgent(long nowNanos) {
        return watch.isUrgent(nowNanos) || (!continuity.hasDecided(raft.term()) && raft.leads());
    }

    private void survey(long nowNanos) {
        betterReached = intake.aRoleIsStranded();
        reach = intake.reach();
        RatisServer ratis = raft.server();
        quiet = false;
        if (ratis != surveyedServer) {
            surveyedServer = ratis;
            openedNanos = nowNanos;
            backlog.forget();
        }
        if (ratis != null) {
            raft.watchDisk(ratis, nowNanos);
            time.review(
                    survey.since(openedNanos),
                    ratis.membership().voters(),
                    raft.stampAtOpening().orLater(applier.stamp()));
            relays.review(ratis, isStartingAgain(nowNanos), nowNanos);
            observeTimeline(ratis);
            Report own = report(ratis, Fingerprints.NO_INDEX, peers.roll().lives());
            if (ratis.leads() && ratis.term() == own.term() && !continuity.hasDecided(own.term())) {
                continuity.decide(own, survey::reportsSince, leadership.inTouch(), nowNanos);
            }
            peers.forks().review(own.membership().voters());
            // A disk of another history would be counted as one that has its data, and its log might become the floor.
            if (!peers.forks().offerItSeveral()) {
                guard.consider(own, survey.reportsSince(openedNanos));
            }
            backlog.review(own, survey.reportsSince(Math.max(openedNanos, nowNanos - FRESH_NANOS)));
            watch.standIfFittest(own, survey::reportsSince, nowNanos);
            watch.logIfOverdue(own, survey::reportsSince, nowNanos);
            auditedIndex = audit.review(survey, own.membership(), nowNanos);
            links.review(own.is(Flag.LEADS), own.membership(), nowNanos);
            if (own.is(Flag.LEADS)) {
                reviewLeadership(ratis, nowNanos);
            }
            if (hasStandby) {
                reviewSites(own, nowNanos);
            }
            quiet = isQuiet(own);
            surveyedIndex = own.last().index();
        }
        survey.ask(auditedIndex, nowNanos);
    }

    private void reviewSites(Report own, long nowNanos) {
        peers.forks().successor().ifPresent(supersession::onSuccessor);
        List<Report> heard = new ArrayList<>(survey.reportsSince(nowNanos - FRESH_NANOS));
        heard.add(own);
        standby.review(heard, nowNanos);
    }

    private boolean isQuiet(Report own) {
        return own.is(Flag.TRUSTED)
                && own.is(Flag.CURRENT)
                && own.is(Flag.WELL_LINKED)
                && !own.is(Flag.LEADERLESS)
                && !own.is(Flag.BETTER_REACHED)
                && own.last().index() - surveyedIndex <= QUIET_ENTRIES
                && raft.committedIndex() >= surveyedIndex;
    }

    private void reviewLeadership(RatisServer ratis, long nowNanos) {
        if (ratis.term() != announcedTerm) {
            announcedTerm = ratis.term();
            node.admin().event("election", applier.sequence(), "leads in term " + announcedTerm);
        }
        leadership.review(ratis, applier.whyUnfitToLead(), reach, nowNanos);
    }

    /** Whether nobody leads and some member waits to be vouched for, which is when history could be cut short unnoticed. */
    private boolean isStartingAgain(long nowNanos) {
        if (!watch.isLeaderless()) {
            return false;
        }
        List<Report> heard = survey.reportsSince(nowNanos - FRESH_NANOS);
        return heard.stream().noneMatch(peer -> peer.is(Flag.LEADS))
                && (!guard.isTrusted() || heard.stream().anyMatch(peer -> !peer.is(Flag.TRUSTED)));
    }

    private void observeTimeline(RatisServer ratis) {
        continuity.observe(guard.isTrusted(), applier.hasAppliedInputOf(ratis.term()));
    }

    private void onSurvey(Link link, PeerFrame question) {
        RatisServer ratis = raft.server();
        if (ratis == null) {
            Peers.decline(link, question);
            return;
        }
        observeTimeline(ratis);
        long fingerprintIndex = question.as(new ReportWantedDecoder()).fingerprintIndex();
        question.answer(
                link, report(ratis, fingerprintIndex, raft.settledLives()).encode());
    }

    private Report report(RatisServer ratis, long fingerprintIndex, Lives lives) {
        // A report must not pair "leads" with a later term, or with the log of a time when it no longer led.
        long term = ratis.term();
        Position last = ratis.last();
        Set<Flag> flags = EnumSet.noneOf(Flag.class);
        set(flags, Flag.LEADS, ratis.leads() && ratis.term() == term && last.term() == term);
        set(flags, Flag.SURVEYED, guard.isSurveyed());
        set(flags, Flag.TRUSTED, guard.isTrusted());
        set(flags, Flag.LOST_DATA, guard.hasLostData());
        set(flags, Flag.IN_TIMELINE, continuity.isInTimeline());
        set(flags, Flag.FOUNDER, guard.isFounder());
        set(flags, Flag.OVERRIDDEN, continuity.isOverridden());
        set(flags, Flag.COPIED, continuity.isCopied());
        set(flags, Flag.LEADERLESS, watch.isLeaderless());
        set(flags, Flag.CURRENT, applier.whyNotCurrent().isEmpty());
        set(flags, Flag.BETTER_REACHED, betterReached);
        set(flags, Flag.WELL_LINKED, links.isWellLinked(ratis.membership(), clock.nanoTime()));
        set(flags, Flag.LED_SLOWLY, links.ledSlowly(clock.nanoTime()));
        set(flags, Flag.DISK_STUCK, raft.isDiskStuck());
        set(flags, Flag.TIME_AGREED, time.venueClock().basis() == VenueClock.Basis.AGREEMENT);
        set(flags, Flag.TIME_FROM_LOG, time.venueClock().basis() == VenueClock.Basis.LOG);
        Optional<RelayCheck.Finding> finding = relays.findingFor(last);
        set(flags, Flag.RELAYS_UNCHECKED, finding.isEmpty());
        set(flags, Flag.RELAY_AHEAD, finding.flatMap(RelayCheck.Finding::relay).isPresent());
        return new Report(
                node.config().id(),
                Math.max(Math.max(ratis.term(), last.term()), guard.floorTerm()),
                last,
                ratis.membership(),
                flags,
                time.wallNanos(),
                time.venueClock().timeNanos(clock.nanoTime()),
                reach,
                fingerprints.at(fingerprintIndex),
                lives);
    }

    private static void set(Set<Flag> flags, Flag flag, boolean on) {
        if (on) {
            flags.add(flag);
        }
    }

    // The rest is for the admin port's threads.

    public Standby standby() {
        return standby;
    }

    public Leadership leadership() {
        return leadership;
    }

    public Optional<String> whyNotServing() {
        String shortfall = relays.findingFor(raft.last())
                .flatMap(RelayCheck.Finding::shortfall)
                .map(text -> "; " + text)
                .orElse("");
        // While it is in doubt whose history the best log has, the guard's advice could be to spread the wrong one.
        Optional<String> doubt = peers.forks().doubt();
        return whatItWaitsFor()
                .or(this::whatItHasMissed)
                .map(reason -> doubt.map(why -> guard.isTrusted() ? why + "; " + reason : why)
                        .orElse(reason + shortfall));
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

    private Optional<String> whatItHasMissed() {
        return backlog.isClearedAt(applier.appliedIndex())
                ? Optional.empty()
                : Optional.of("catching up with what was sequenced while it was away");
    }

    private Optional<String> whatItWaitsFor() {
        RatisServer ratis = raft.server();
        if (ratis == null) {
            return Optional.of("opening its Raft log");
        }
        int self = node.config().id();
        Optional<Report> leader = survey.reportsSince(clock.nanoTime() - FRESH_NANOS).stream()
                .filter(peer -> peer.is(Flag.LEADS) && peer.term() >= ratis.term())
                .findFirst();
        if (leader.isPresent() && !leader.get().membership().contains(self)) {
            return Optional.of("not a member: the leader's `members` action adds it");
        }
        if (raft.isDiskStuck()) {
            return Optional.of("its disk is stuck; " + raft.unsyncedEntries() + " entries wait for it");
        }
        if (!guard.isTrusted() || leadership.leadingTerm() != ReplicatedLog.NOT_LEADING) {
            return guard.whyNotTrusted();
        }
        if (leader.isEmpty() || watch.isLeaderless()) {
            return Optional.of("there is no leader");
        }
        long behind = leader.get().last().index() - ratis.last().index();
        return behind > CLOSE_BEHIND_ENTRIES || !ratis.membership().contains(self)
                ? Optional.of("catching up with the leader; " + Math.max(behind, 0) + " entries to go")
                : Optional.empty();
    }

    /** Returns where history now ends. */
    public Position overrideGuard() throws IOException {
        RatisServer ratis = raft.server();
        if (ratis == null) {
            throw new IllegalStateException("the Raft log is not open yet");
        }
        requireOneHistory();
        Report own = report(ratis, Fingerprints.NO_INDEX, raft.settledLives());
        // The guard answers nobody meanwhile, so no vote or report can show the override's effect without its mark.
        synchronized (guard) {
            Position end = guard.override(own, survey.reportsSince(openedNanos));
            continuity.onOverride();
            return end;
        }
    }

    /** The number at which the stream would end if this log were taken for history. Known only while nobody leads. */
    public Optional<Long> logEndSequence() {
        return relays.findingFor(raft.last())
                .map(finding -> finding.end().state().sequence());
    }

    /**
     * Blocks until this member's history is that of the relay which is ahead of it. Returns the last number. Two checkpoints in one
     * place would pass for the same history, so only one member may, and if it is asked again it goes on with the first.
     */
    public synchronized long putBack(Set<NodeConfig> lostRelays) throws IOException {
        if (puttingBack == null || !raft.last().isBefore(puttingBack.position())) {
            RelayCheck.Finding finding = requireBestLogShortOfARelay();
            RelayChoice choice =
                    RelayChoice.make(node, finding.allAhead(), lostRelays, applier.timelines(), histories());
            Checkpoint rebuilt = PutBack.rebuild(node, finding.end(), choice, applier, removedWithABetterLog(finding));
            if (!requireBestLogShortOfARelay()
                    .end()
                    .position()
                    .equals(finding.end().position())) {
                throw new IOException("its log has changed meanwhile");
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
        if (!voters.contains(self)) {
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
        Optional<Report> best = survey.reportsSince(openedNanos).stream()
                .filter(peer -> finding.end().membership().contains(peer.id()))
                .filter(peer -> finding.end().position().isBefore(peer.last()))
                .max(Comparator.comparing(Report::last));
        if (best.isPresent() && !best.get().is(Flag.RELAY_AHEAD)) {
            throw new IOException("sequencer " + best.get().id()
                    + " has a better log than this one, and no relay is known to hold more than that");
        }
        return best;
    }

    public Timekeeper time() {
        return time;
    }
}
