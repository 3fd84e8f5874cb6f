package meridian.sequencer.consensus;

import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.Setting;
import meridian.sequencer.intake.ReplicatedLog;
import meridian.sequencer.intake.VenueClock;
import meridian.sequencer.numbering.TimelineStart;
import meridian.sequencer.peer.Peers;
import meridian.sequencer.raft.RaftMember;
import meridian.sequencer.raft.RatisServer;
import meridian.sequencer.rejoin.RejoinGuard;
import meridian.sequencer.rejoin.Report;
import meridian.sequencer.rejoin.Report.Flag;
import meridian.sequencer.standby.LossBound;

/** The leader's part: the log as its intake sees it, and passing the lead to a peer, by order or for its own reasons. */
public final class Leadership implements ReplicatedLog {
    private static final long FRESH_NANOS = 250_000_000;

    /** Surveys at which the disk was found holding everybody up, less those at which it was not. */
    private static final int SLOW_DISK_SCORE = 20;

    private static final long STEP_ASIDE_PAUSE_NANOS = 2_000_000_000L;

    private static final Comparator<Report> FITNESS =
            Comparator.comparing((Report peer) -> peer.is(Flag.WELL_LINKED)).thenComparing(Report::last);

    private final Node node;
    private final Peers peers;
    private final RaftMember raft;
    private final RejoinGuard guard;
    private final Survey survey;
    private final LinkWatch links;
    private final PartialCut cut;
    private final VenueClock venueClock;
    private final Continuity continuity;
    private final MemberChanges members;
    private final VenueSite site;
    private final LossBound lossBound;
    private final Enrolment enrolment;
    private final AtomicBoolean passingOn = new AtomicBoolean();
    private final Complaints complaints = new Complaints();
    private final AtomicBoolean handingOver = new AtomicBoolean();

    private long appendedIndex = REFUSED;
    private volatile long appendedTerm = NOT_LEADING;
    private long flushedIndex;
    private int slowDiskScore;
    private long steppedAsideNanos;

    Leadership(
            Node node,
            Peers peers,
            RaftMember raft,
            RejoinGuard guard,
            Survey survey,
            LinkWatch links,
            PartialCut cut,
            Continuity continuity,
            VenueClock venueClock,
            LossBound lossBound) {
        this.lossBound = lossBound;
        this.continuity = continuity;
        this.venueClock = venueClock;
        this.node = node;
        this.peers = peers;
        this.raft = raft;
        this.guard = guard;
        this.survey = survey;
        this.links = links;
        this.cut = cut;
        members = new MemberChanges(node, raft, this);
        site = new VenueSite(node.cluster(), node.config());
        enrolment = new Enrolment(node, members);
        steppedAsideNanos = node.clock().nanoTime() - STEP_ASIDE_PAUSE_NANOS;
    }

    @Override
    public long leadingTerm() {
        RatisServer ratis = raft.server();
        long term = ratis == null || handingOver.get() ? NOT_LEADING : ratis.readyLeaderTerm();
        return term != NOT_LEADING
                        && guard.isTrusted()
                        && term >= guard.floorTerm()
                        && venueClock.isSet()
                        && !site.isAway()
                        && !isTooFarAhead(term)
                        && continuity.hasDecided(term)
                        && !peers.forks().mayOutnumberIt()
                ? term
                : NOT_LEADING;
    }

    /** A term's first entry holds no order, and the relays may take nothing until they have seen it. */
    boolean isTooFarAhead(long term) {
        return appendedTerm == term && !lossBound.allowsInputIn(term);
    }

    @Override
    public TimelineStart timelineToBegin() {
        return continuity.timelineToBegin();
    }

    @Override
    public long append(long term, byte[] entry) {
        RatisServer ratis = raft.server();
        appendedIndex = ratis == null ? REFUSED : ratis.propose(term, entry, handingOver);
        appendedTerm = appendedIndex == REFUSED ? appendedTerm : term;
        return appendedIndex;
    }

    @Override
    public long committedIndex() {
        return raft.committedIndex();
    }

    @Override
    public boolean isMovingSites() {
        return members.leadsToAnotherSite();
    }

    @Override
    public boolean isWriting() {
        RatisServer ratis = raft.server();
        return ratis != null && ratis.flushedIndex() < appendedIndex;
    }

    /** Blocks until the named peer, or else the fittest, leads. Returns it. */
    public NodeConfig handOver(Optional<NodeConfig> chosen) throws IOException {
        RatisServer ratis = requireLeading();
        if (chosen.filter(node.cluster()::isArbiter).isPresent()) {
            throw new IOException(chosen.get().name() + " is the arbiter, which takes no orders");
        }
        Report successor = (chosen.isEmpty() ? site.preferredAmong(successors(ratis)) : successors(ratis))
                .stream()
                        .filter(peer -> chosen.isEmpty() || chosen.get().id() == peer.id())
                        .max(FITNESS)
                        .orElseThrow(() -> new IOException(
                                chosen.map(peer -> peer.name() + " is not").orElse("no peer is") + " ready to lead"));
        return handOver(ratis, successor);
    }

    private NodeConfig handOver(RatisServer ratis, Report successor) throws IOException {
        if (!handingOver.compareAndSet(false, true)) {
            throw new IOException("a handover is under way");
        }
        try {
            long timeoutMillis = 5 * node.cluster().get(Setting.ELECTION_TIMEOUT_MS);
            raft.urgeToTakeOver(ratis, successor.id(), timeoutMillis);
        } finally {
            handingOver.set(false);
        }
        return node.cluster().node(successor.id()).orElseThrow();
    }

    public MemberChanges members() {
        return members;
    }

    boolean isAwayFromVenue() {
        return site.isAway();
    }

    /** For every member of a cluster with two sites, at each survey. */
    void reviewSites(RatisServer ratis, Report own, long nowNanos) {
        site.review(own, inTouch(), raft.wasHandedTheLeadOf(own.term()), nowNanos)
                .flatMap(wanted -> site.at(wanted, successors(ratis)).stream()
                        .filter(peer -> ratis.isCloseBehind(peer.last()))
                        .max(FITNESS))
                .ifPresent(successor -> passOn(ratis, successor));
        if (leadingTerm() != NOT_LEADING) {
            enrolment.review(own, inTouch(), nowNanos);
        }
    }

    private void passOn(RatisServer ratis, Report successor) {
        String reason = site.isAway() ? "the venue is not at its site" : "its site cannot trade, and the other could";
        if (ratis.readyLeaderTerm() != NOT_LEADING && passingOn.compareAndSet(false, true)) {
            node.background().execute(() -> {
                try {
                    stepAside(reason, () -> handOver(ratis, successor));
                } finally {
                    passingOn.set(false);
                }
            });
        }
    }

    /**
     * Ratis commits nothing that the leader has not written itself, so a leader with a slow disk has to go, even one that has
     * yet to write its first entry.
     */
    void review(RatisServer ratis, Optional<String> unfit, long reach, long nowNanos) {
        int majority = ratis.membership().voters().size() / 2 + 1;
        boolean holdingUp = ratis.flushedIndex() == flushedIndex && ratis.followersAheadOfDisk() >= majority;
        flushedIndex = ratis.flushedIndex();
        slowDiskScore = holdingUp ? slowDiskScore + 1 : Math.max(0, slowDiskScore - 1);
        List<Report> successors = site.preferredAmong(successors(ratis));
        List<Report> betterReached = successors.stream()
                .filter(peer -> peer.is(Flag.BETTER_REACHED) && peer.reach() > reach)
                .toList();
        // One that fewer submitters reach would have to hand the lead back.
        List<Report> hearingAll = successors.stream()
                .filter(peer -> cut.isBridgedBy(peer) && peer.reach() >= reach)
                .toList();
        Optional<String> reason = slowDiskScore >= SLOW_DISK_SCORE
                ? Optional.of("its disk is slow")
                : unfit.or(() -> whyOutOfReach(betterReached, nowNanos))
                        .or(() -> whyTooSlow(successors))
                        .or(() -> hearingAll.stream()
                                .findAny()
                                .map(peer -> "it is cut off from a voter that another member reaches"));
        if (reason.isPresent()
                && (leadingTerm() != NOT_LEADING || (slowDiskScore >= SLOW_DISK_SCORE && !handingOver.get()))
                && nowNanos - steppedAsideNanos >= STEP_ASIDE_PAUSE_NANOS
                && !successors.isEmpty()) {
            steppedAsideNanos = nowNanos;
            slowDiskScore = 0;
            if (whyTooSlow(successors).isPresent()) {
                links.onHandover();
            }
            Report successor = betterReached.isEmpty()
                    ? Collections.max(hearingAll.isEmpty() ? successors : hearingAll, FITNESS)
                    : Collections.max(
                            betterReached,
                            Comparator.comparingLong(Report::reach).thenComparing(FITNESS));
            node.background().execute(() -> stepAside(reason.get(), () -> handOver(ratis, successor)));
        }
    }

    private Optional<String> whyOutOfReach(List<Report> betterReached, long nowNanos) {
        boolean outOfReach = complaints.areBelieved(leadingTerm(), !betterReached.isEmpty(), nowNanos);
        return outOfReach ? Optional.of("most submitters of a role cannot reach it") : Optional.empty();
    }

    private Optional<String> whyTooSlow(List<Report> successors) {
        boolean tooSlow = links.blamesOwnLink() && successors.stream().anyMatch(peer -> peer.is(Flag.WELL_LINKED));
        return tooSlow ? Optional.of("its link is slow") : Optional.empty();
    }

    /** Hands over if it can. Blocks. */
    public void stepAside(String reason) {
        stepAside(reason, () -> handOver(Optional.empty()));
    }

    private void stepAside(String reason, Handover handover) {
        try {
            NodeConfig successor = handover.make();
            node.admin().event("handover", 0, "to " + successor.name() + ": " + reason);
        } catch (IOException e) {
            node.admin().event("handover", 0, "wanted (" + reason + ") but not made: " + e.getMessage());
        }
    }

    private interface Handover {
        NodeConfig make() throws IOException;
    }

    List<Report> successors(RatisServer ratis) {
        List<Integer> voters = ratis.membership().voters();
        return inTouch().stream()
                .filter(peer -> voters.contains(peer.id()) && peer.is(Flag.TRUSTED) && peer.is(Flag.CURRENT))
                .filter(Report::couldLead)
                .toList();
    }

    /** Over a slow link no answer is to a recent question, but acknowledgements show that a peer is still there. */
    List<Report> inTouch() {
        return survey.inTouchSince(node.clock().nanoTime() - FRESH_NANOS);
    }

    private RatisServer requireLeading() throws IOException {
        RatisServer ratis = raft.server();
        if (ratis == null || !ratis.leads()) {
            String leader = node.cluster()
                    .node(raft.leaderId())
                    .map(config -> "; " + config.name() + " is")
                    .orElse("");
            throw new IOException("this sequencer is not the leader" + leader);
        }
        return ratis;
    }
}
