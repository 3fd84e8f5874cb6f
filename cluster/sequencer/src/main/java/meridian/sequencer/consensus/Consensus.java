package meridian.sequencer.consensus;

import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import meridian.platform.Clock;
import meridian.platform.Duty;
import meridian.platform.Node;
import meridian.platform.Setting;
import meridian.platform.net.Link;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;
import meridian.sequencer.apply.Applier;
import meridian.sequencer.apply.Fingerprints;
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

/** The duty that takes input, replicates it, and keeps an eye on the other members. */
public final class Consensus implements Duty {
    private static final long SURVEY_NANOS = 25_000_000;
    private static final long URGENT_SURVEY_NANOS = 2_000_000;
    private static final long FRESH_NANOS = 500_000_000;

    private static final long CLOSE_BEHIND_ENTRIES = 16;
    private static final long IDLE_NANOS = 5_000_000;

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
    private final VenueClock venueClock;
    private final Intake intake;

    private RatisServer surveyedServer;
    private long openedNanos;
    private long surveyedNanos;
    private long auditedIndex = Fingerprints.NO_INDEX;
    private long announcedTerm;
    private volatile boolean betterReached;
    private volatile long clockFaultNanos;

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
        leadership = new Leadership(node, raft, guard, survey, links);
        venueClock = new VenueClock(ownClockOffsetNanos());
        intake = new Intake(leadership, venueClock::timeNanos, node.cluster().get(Setting.ENTRY_INTERVAL_US) * 1_000);
        network.listen(node.config().serviceAddress(), Wire.PEER, new InputRights(node, intake));
        peers.handle(PeerFrame.Type.SURVEY, this::onSurvey);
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
        if (nowNanos - surveyedNanos >= (watch.isUrgent(nowNanos) ? URGENT_SURVEY_NANOS : SURVEY_NANOS)) {
            surveyedNanos = nowNanos;
            survey(nowNanos);
        }
        return work;
    }

    @Override
    public long idleNanos() {
        long nowNanos = clock.nanoTime();
        return Math.min(intake.idleNanos(nowNanos), watch.isUrgent(nowNanos) ? URGENT_SURVEY_NANOS : IDLE_NANOS);
    }

    private void survey(long nowNanos) {
        betterReached = intake.mostAreStranded();
        RatisServer ratis = raft.server();
        if (ratis != surveyedServer) {
            surveyedServer = ratis;
            openedNanos = nowNanos;
        }
        if (ratis != null) {
            raft.watchDisk(ratis, nowNanos);
            adjustVenueClock(ratis);
            Report own = report(ratis, Fingerprints.NO_INDEX, peers.roll().lives());
            guard.consider(own, survey.reportsSince(openedNanos));
            watch.standIfFittest(own, survey::reportsSince, nowNanos);
            auditedIndex = audit.review(survey, own.membership(), nowNanos);
            links.review(own.is(Flag.LEADS), own.membership(), nowNanos);
            if (own.is(Flag.LEADS)) {
                reviewLeadership(ratis, nowNanos);
            }
        }
        survey.ask(auditedIndex, nowNanos);
    }

    private void reviewLeadership(RatisServer ratis, long nowNanos) {
        if (ratis.term() != announcedTerm) {
            announcedTerm = ratis.term();
            node.admin().event("election", applier.sequence(), "leads in term " + announcedTerm);
        }
        leadership.review(ratis, applier.whyUnfitToLead(), nowNanos);
    }

    private void adjustVenueClock(RatisServer ratis) {
        List<Integer> voters = ratis.membership().voters();
        // An offset does not age, and a slow answer can only make a clock seem behind.
        long[] offsetsNanos = survey.since(openedNanos).stream()
                .filter(heard -> voters.contains(heard.report().id()))
                .mapToLong(heard -> heard.report().epochNanos() - heard.answeredNanos())
                .toArray();
        venueClock.adjust(ownClockOffsetNanos(), offsetsNanos, voters.size());
    }

    private long ownClockOffsetNanos() {
        return clock.epochNanos() + clockFaultNanos - clock.nanoTime();
    }

    private void onSurvey(Link link, PeerFrame question) {
        RatisServer ratis = raft.server();
        byte[] answer = ratis == null
                ? new byte[0]
                : report(ratis, question.longAt(0), raft.settledLives()).encode();
        question.answer(answer).sendOn(link);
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
        set(flags, Flag.LEADERLESS, watch.isLeaderless());
        set(flags, Flag.CURRENT, applier.whyNotCurrent().isEmpty());
        set(flags, Flag.BETTER_REACHED, betterReached);
        set(flags, Flag.WELL_LINKED, links.isWellLinked(ratis.membership(), clock.nanoTime()));
        set(flags, Flag.LED_SLOWLY, links.ledSlowly(clock.nanoTime()));
        set(flags, Flag.DISK_STUCK, raft.isDiskStuck());
        return new Report(
                node.config().id(),
                Math.max(ratis.term(), guard.floorTerm()),
                last,
                ratis.membership(),
                flags,
                clock.epochNanos() + clockFaultNanos,
                fingerprints.at(fingerprintIndex),
                lives);
    }

    private static void set(Set<Flag> flags, Flag flag, boolean on) {
        if (on) {
            flags.add(flag);
        }
    }

    // The rest is for the admin port's threads.

    public Leadership leadership() {
        return leadership;
    }

    public Optional<String> whyNotServing() {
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
        long behind = leader.get().last().index() - ratis.flushedIndex();
        return behind > CLOSE_BEHIND_ENTRIES || !ratis.membership().contains(self)
                ? Optional.of("catching up with the leader; " + Math.max(behind, 0) + " entries to go")
                : Optional.empty();
    }

    /** Returns where history now ends. */
    public Position overrideGuard() {
        RatisServer ratis = raft.server();
        if (ratis == null) {
            throw new IllegalStateException("the Raft log is not open yet");
        }
        return guard.override(
                report(ratis, Fingerprints.NO_INDEX, raft.settledLives()),
                survey.reportsSince(clock.nanoTime() - FRESH_NANOS));
    }

    public long clockErrorNanos() {
        return venueClock.ownErrorNanos();
    }

    /** For fault injection: this member's wall clock reads that much ahead. */
    public void skewClock(long offsetNanos) {
        clockFaultNanos = offsetNanos;
    }
}
