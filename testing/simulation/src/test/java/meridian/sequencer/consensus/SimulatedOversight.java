package meridian.sequencer.consensus;

import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import meridian.platform.Clock;
import meridian.platform.Node;
import meridian.platform.Setting;
import meridian.platform.net.Network;
import meridian.protocol.links.ReportWantedDecoder;
import meridian.sequencer.intake.ReplicatedLog;
import meridian.sequencer.intake.VenueClock;
import meridian.sequencer.peer.Lives;
import meridian.sequencer.peer.Peers;
import meridian.sequencer.raft.RaftMember;
import meridian.sequencer.raft.RaftServer;
import meridian.sequencer.raft.engine.LogStore;
import meridian.sequencer.rejoin.RejoinGuard;
import meridian.sequencer.rejoin.Report;
import meridian.sequencer.rejoin.Report.Flag;
import meridian.sequencer.rejoin.StreamEnds;
import meridian.sequencer.standby.LossBound;

/**
 * What {@link Consensus} does at a survey, with the product's own parts. The member has no stream and no submitters, and no relay knows
 * more than the sequencers.
 */
public final class SimulatedOversight {
    private static final long SURVEY_NANOS = 25_000_000;
    private static final long URGENT_SURVEY_NANOS = 2_000_000;

    private final Node node;
    private final Clock clock;
    private final Peers peers;
    private final RaftMember raft;
    private final RejoinGuard guard;
    private final Survey survey;
    private final LeaderWatch watch;
    private final LinkWatch links;
    private final PartialCut cut;
    private final Timekeeper time;
    private final Continuity continuity;
    private final Leadership leadership;
    private final boolean hasStandby;

    private RaftServer surveyed;
    private long openedNanos;
    private long surveyedNanos;
    private boolean inTimeline;

    public SimulatedOversight(Node node, Network network, Peers peers, RaftMember raft, RejoinGuard guard) {
        this.node = node;
        this.peers = peers;
        this.raft = raft;
        this.guard = guard;
        clock = node.clock();
        surveyedNanos = clock.nanoTime();
        int self = node.config().id();
        survey = new Survey(peers, clock);
        watch = new LeaderWatch(raft, node.cluster().get(Setting.ELECTION_TIMEOUT_MS) * 1_000_000, surveyedNanos);
        links = new LinkWatch(self, survey::reportsSince, raft::committedIndex, surveyedNanos);
        cut = new PartialCut(self);
        time = new Timekeeper(node);
        continuity =
                new Continuity(node.cluster().id(), List.of(), node.config().directory(), node.background());
        leadership = new Leadership(
                node,
                peers,
                raft,
                guard,
                survey,
                links,
                cut,
                continuity,
                time.venueClock(),
                new LossBound(node, network, null));
        hasStandby = node.cluster().hasStandby();
        peers.handle(ReportWantedDecoder.TEMPLATE_ID, (link, question) -> {
            if (raft.server() == null) {
                Peers.decline(link, question);
            } else {
                question.answer(link, report(raft.settledLives()).encode());
            }
        });
    }

    public void doWork(long nowNanos) {
        watch.watch(nowNanos);
        if (nowNanos - surveyedNanos >= periodNanos(nowNanos)) {
            surveyedNanos = nowNanos;
            RaftServer server = raft.server();
            if (server != surveyed) {
                surveyed = server;
                openedNanos = nowNanos;
            }
            if (server != null) {
                review(server, nowNanos);
            }
            leadership.members().review(server, nowNanos);
            survey.ask(LogStore.NO_INDEX, nowNanos);
        }
    }

    public long idleNanos(long nowNanos) {
        return Math.min(Math.max(0, surveyedNanos + periodNanos(nowNanos) - nowNanos), watch.idleNanos(nowNanos));
    }

    private long periodNanos(long nowNanos) {
        boolean urgent = watch.isUrgent(nowNanos) || (raft.leads() && !continuity.hasDecided(raft.term()));
        return urgent ? URGENT_SURVEY_NANOS : SURVEY_NANOS;
    }

    private void review(RaftServer server, long nowNanos) {
        raft.watchDisk(server, nowNanos);
        time.review(survey.since(openedNanos), server.membership().voters(), raft.stampAtOpening(), server.leads());
        Report own = report(peers.roll().lives());
        leadership.onOwnReport(own);
        if (server.leads() && server.term() == own.term() && !continuity.hasDecided(own.term())) {
            continuity.decide(own, survey::reportsSince, leadership.inTouch(), false, nowNanos);
        }
        peers.forks().review(own.membership().voters());
        guard.consider(own, survey.reportsSince(openedNanos));
        watch.standIfFittest(own, survey::reportsSince, nowNanos);
        links.review(own.is(Flag.LEADS), own.membership(), nowNanos);
        cut.review(own.membership().voters(), leadership.inTouch(), nowNanos);
        if (own.is(Flag.LEADS)) {
            leadership.review(server, Optional.empty(), 0, nowNanos);
        }
        if (hasStandby) {
            leadership.reviewSites(server, own, nowNanos);
        }
    }

    /** The log as the intake sees it. */
    public ReplicatedLog log() {
        return leadership;
    }

    public void onInputOfPresentTerm() {
        inTimeline = true;
    }

    /** @param voters ascending */
    public void changeMembersTo(List<Integer> voters) {
        leadership.members().beginIfIdle(voters);
    }

    public Report report(Lives lives) {
        RaftServer server = raft.server();
        long nowNanos = clock.nanoTime();
        inTimeline &= guard.isTrusted();
        Set<Flag> flags = EnumSet.of(Flag.CURRENT, Flag.SITE_COULD_TRADE);
        set(flags, Flag.LEADS, server.leads());
        set(flags, Flag.SURVEYED, guard.isSurveyed());
        set(flags, Flag.TRUSTED, guard.isTrusted());
        set(flags, Flag.LOST_DATA, guard.hasLostData());
        set(flags, Flag.IN_TIMELINE, inTimeline);
        set(flags, Flag.FOUNDER, guard.isFounder());
        set(flags, Flag.LEADERLESS, watch.isLeaderless());
        set(flags, Flag.WELL_LINKED, links.isWellLinked(server.membership(), nowNanos));
        set(flags, Flag.LED_SLOWLY, links.ledSlowly(nowNanos));
        set(flags, Flag.AWAY_FROM_VENUE, leadership.isAwayFromVenue());
        set(flags, Flag.DISK_STUCK, raft.isDiskStuck());
        set(flags, Flag.TIME_AGREED, time.venueClock().basis() == VenueClock.Basis.AGREEMENT);
        set(flags, Flag.TIME_FROM_LOG, time.venueClock().basis() == VenueClock.Basis.LOG);
        return new Report(
                node.config().id(),
                Math.max(Math.max(server.term(), server.last().term()), guard.floorTerm()),
                server.last(),
                server.membership(),
                flags,
                time.wallNanos(),
                time.venueClock().timeNanos(nowNanos),
                0,
                Report.NO_FINGERPRINT,
                lives,
                StreamEnds.UNKNOWN,
                cut.votersHeard(),
                links.slowRate());
    }

    private static void set(Set<Flag> flags, Flag flag, boolean on) {
        if (on) {
            flags.add(flag);
        }
    }
}
