package meridian.sequencer.consensus;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.protocol.sbe.DiskLevel;
import meridian.sequencer.intake.ReplicatedLog;
import meridian.sequencer.intake.VenueClock;
import meridian.sequencer.numbering.TimelineStart;
import meridian.sequencer.peer.Peers;
import meridian.sequencer.raft.RaftMember;
import meridian.sequencer.raft.RaftServer;
import meridian.sequencer.rejoin.RejoinGuard;
import meridian.sequencer.rejoin.Report;
import meridian.sequencer.rejoin.Report.Flag;
import meridian.sequencer.standby.LossBound;

/** The leader's part: the log as its intake sees it, and passing the lead to a peer, by order or for its own reasons. */
public final class Leadership implements ReplicatedLog {
    private static final long FRESH_NANOS = 250_000_000;

    /** Surveys at which the disk was found holding everybody up, less those at which it was not. */
    private static final int SLOW_DISK_SCORE = 20;

    /** The engine gives a handover up far sooner, unless its thread has stopped. */
    private static final long LONGEST_HANDOVER_SECONDS = 60;

    private static final long STEP_ASIDE_PAUSE_NANOS = 2_000_000_000L;

    /** When a whole site is cut off or comes back, its members' leases end or begin less far apart than this. */
    private static final long LEASE_APART_NANOS = 400_000_000;

    private static final Comparator<Report> FITNESS = Comparator.comparing(
                    (Report peer) -> !peer.is(Flag.WITHOUT_LEASE))
            .thenComparing(peer -> peer.is(Flag.WELL_LINKED))
            .thenComparing(Report::last);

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
    private final Complaints complaints = new Complaints();

    private long appendedIndex = REFUSED;
    private volatile long appendedTerm = NOT_LEADING;
    private volatile Report ownReport;
    private long reviewedTerm;
    private long flushedIndex;
    private int slowDiskScore;
    private long steppedAsideNanos;
    private boolean lacksLeaseAlone;
    private long lacksLeaseSinceNanos;

    /** The last that it has begun for reasons of its own. */
    private CompletableFuture<Void> handover = CompletableFuture.completedFuture(null);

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
        LastVenue lastVenue = new LastVenue(node);
        site = new VenueSite(node.cluster(), node.config(), lastVenue.recall(), lastVenue::remember);
        enrolment = new Enrolment(node, members);
        steppedAsideNanos = node.clock().nanoTime() - STEP_ASIDE_PAUSE_NANOS;
    }

    @Override
    public long leadingTerm() {
        long term = termButForLease();
        return isTooFarAhead(term) ? NOT_LEADING : term;
    }

    private long termButForLease() {
        RaftServer server = raft.server();
        long term = server == null ? NOT_LEADING : server.readyLeaderTerm();
        return term != NOT_LEADING
                        && guard.isTrusted()
                        && term >= guard.floorTerm()
                        && venueClock.isSet()
                        && !site.isAway()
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
    public long append(long term, ByteBuffer entry) {
        RaftServer server = raft.server();
        appendedIndex = server == null ? REFUSED : server.propose(term, entry);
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
        RaftServer server = raft.server();
        return server != null && server.flushedIndex() < appendedIndex;
    }

    /** Blocks until the named peer, or else the fittest, leads. Returns it. */
    public NodeConfig handOver(Optional<NodeConfig> chosen) throws IOException {
        RaftServer server = requireLeading();
        Report successor = successor(server, chosen);
        Optional<String> objection = disks().whyWorseUnder(successor);
        if (objection.isPresent()) {
            throw new IOException(objection.get());
        }
        try {
            server.handOver(successor.id()).get(LONGEST_HANDOVER_SECONDS, TimeUnit.SECONDS);
            return node.cluster().node(successor.id()).orElseThrow();
        } catch (ExecutionException e) {
            throw new IOException(e.getCause().getMessage(), e);
        } catch (TimeoutException e) {
            throw new IOException("this sequencer does not answer", e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("this sequencer is stopping");
        }
    }

    private Report successor(RaftServer server, Optional<NodeConfig> chosen) throws IOException {
        if (chosen.filter(node.cluster()::isArbiter).isPresent()) {
            throw new IOException(chosen.get().name() + " is the arbiter, which takes no orders");
        }
        return (chosen.isEmpty() ? site.preferredAmong(successors(server)) : successors(server))
                .stream()
                        .filter(peer -> chosen.isEmpty() || chosen.get().id() == peer.id())
                        .max(FITNESS)
                        .orElseThrow(() -> new IOException(
                                chosen.map(peer -> peer.name() + " is not").orElse("no peer is") + " ready to lead"));
    }

    public MemberChanges members() {
        return members;
    }

    /** Once for each survey. */
    void onOwnReport(Report own) {
        ownReport = own;
    }

    /** For a leader, which has been surveyed before it could stand. */
    DiskOutlook disks() {
        return new DiskOutlook(node.cluster(), ownReport, inTouch());
    }

    boolean isAwayFromVenue() {
        return site.isAway();
    }

    /** For every member of a cluster with two sites, at each survey. */
    void reviewSites(RaftServer server, Report own, long nowNanos) {
        site.review(own, inTouch(), server.wasHandedTheLeadOf(own.term()), nowNanos)
                .flatMap(wanted -> site.at(wanted, successors(server)).stream()
                        .filter(peer -> server.isCloseBehind(peer.last()))
                        // A venue that stands still keeps its orders, and one with full disks does not.
                        .filter(peer -> site.isAway()
                                || peer.relaysDisks() != DiskLevel.Full
                                || own.relaysDisks() == DiskLevel.Full)
                        .max(FITNESS))
                .ifPresent(successor -> passOn(server, successor));
        if (leadingTerm() != NOT_LEADING) {
            enrolment.review(own, inTouch(), nowNanos);
        }
    }

    private void passOn(RaftServer server, Report successor) {
        String reason = site.isAway() ? "the venue is not at its site" : "its site cannot trade, and the other could";
        if (server.readyLeaderTerm() != NOT_LEADING) {
            stepAside(reason, server, successor);
        }
    }

    /**
     * A leader commits nothing that it has not written itself, so one with a slow disk has to go, even one that has
     * yet to write its first entry.
     */
    void review(RaftServer server, Optional<String> unfit, long reach, long nowNanos) {
        if (server.term() != reviewedTerm) {
            reviewedTerm = server.term();
            slowDiskScore = 0;
            lacksLeaseAlone = false;
        }
        OptionalLong laterTerm = laterTermOfOneThatWaits(server);
        if (laterTerm.isPresent()) {
            server.standAfter(laterTerm.getAsLong());
            return;
        }
        int majority = server.membership().voters().size() / 2 + 1;
        boolean holdingUp = server.flushedIndex() == flushedIndex && server.followersAheadOfDisk() >= majority;
        flushedIndex = server.flushedIndex();
        slowDiskScore = holdingUp ? slowDiskScore + 1 : Math.max(0, slowDiskScore - 1);
        List<Report> successors = site.preferredAmong(successors(server));
        List<Report> leased =
                successors.stream().filter(peer -> !peer.is(Flag.WITHOUT_LEASE)).toList();
        reviewLease(leased, nowNanos);
        List<Report> betterReached = leased.stream()
                .filter(peer -> peer.is(Flag.BETTER_REACHED) && peer.reach() > reach)
                .toList();
        // One that fewer submitters reach would have to hand the lead back.
        List<Report> hearingAll = leased.stream()
                .filter(peer -> cut.isBridgedBy(peer) && peer.reach() >= reach)
                .toList();
        Optional<String> reason = slowDiskScore >= SLOW_DISK_SCORE
                ? Optional.of("its disk is slow")
                : unfit.or(() -> whyWithoutLease(nowNanos))
                        .or(() -> whyOutOfReach(betterReached, nowNanos))
                        .or(() -> whyTooSlow(leased))
                        .or(() -> hearingAll.stream()
                                .findAny()
                                .map(peer -> "it is cut off from a voter that another member reaches"));
        if (reason.isPresent()
                && (termButForLease() != NOT_LEADING || slowDiskScore >= SLOW_DISK_SCORE)
                && nowNanos - steppedAsideNanos >= STEP_ASIDE_PAUSE_NANOS
                && !successors.isEmpty()) {
            steppedAsideNanos = nowNanos;
            slowDiskScore = 0;
            if (whyTooSlow(leased).isPresent()) {
                links.onHandover();
            }
            Report successor = betterReached.isEmpty()
                    ? Collections.max(hearingAll.isEmpty() ? successors : hearingAll, FITNESS)
                    : Collections.max(
                            betterReached,
                            Comparator.comparingLong(Report::reach).thenComparing(FITNESS));
            stepAside(reason.get(), server, successor);
        }
    }

    /**
     * A sequencer that stood just as it was cut off, and has since rebooted, can be vouched for only by a leader of at least its own term.
     * Until then it answers no append, so only its report shows that term.
     */
    private OptionalLong laterTermOfOneThatWaits(RaftServer server) {
        long term = server.term();
        return inTouch().stream()
                .filter(peer -> !peer.is(Flag.SURVEYED)
                        && peer.term() > term
                        && !server.last().isBefore(peer.last()))
                .filter(peer -> server.membership().contains(peer.id()))
                .mapToLong(Report::term)
                .filter(later -> later / Node.TERMS_PER_PROMOTION == term / Node.TERMS_PER_PROMOTION)
                .max();
    }

    private void reviewLease(List<Report> leased, long nowNanos) {
        lacksLeaseSinceNanos = lacksLeaseAlone ? lacksLeaseSinceNanos : nowNanos;
        lacksLeaseAlone = !lossBound.hasLease() && !leased.isEmpty();
    }

    private Optional<String> whyWithoutLease(long nowNanos) {
        return lacksLeaseAlone && nowNanos - lacksLeaseSinceNanos >= LEASE_APART_NANOS
                ? Optional.of("it reaches no relay at another site that is within max_loss_ms, and another member does")
                : Optional.empty();
    }

    private Optional<String> whyOutOfReach(List<Report> betterReached, long nowNanos) {
        boolean outOfReach = complaints.areBelieved(leadingTerm(), !betterReached.isEmpty(), nowNanos);
        return outOfReach ? Optional.of("submitters or their batches cannot reach it") : Optional.empty();
    }

    private Optional<String> whyTooSlow(List<Report> successors) {
        boolean tooSlow = links.blamesOwnLink() && successors.stream().anyMatch(peer -> peer.is(Flag.WELL_LINKED));
        return tooSlow ? Optional.of("its link is slow") : Optional.empty();
    }

    /** Hands over if it can. Blocks. */
    public void stepAsideAndWait(String reason) {
        try {
            reportHandover(reason, handOver(Optional.empty()));
        } catch (IOException e) {
            reportNoHandover(reason, e);
        }
    }

    /** Begins to hand over, if it can. */
    void stepAside(String reason, RaftServer server) {
        try {
            stepAside(reason, server, successor(server, Optional.empty()));
        } catch (IOException e) {
            reportNoHandover(reason, e);
        }
    }

    private void stepAside(String reason, RaftServer server, Report successor) {
        if (handover.isDone()) {
            handover = server.handOver(successor.id()).whenComplete((made, failure) -> {
                if (failure == null) {
                    reportHandover(reason, node.cluster().node(successor.id()).orElseThrow());
                } else {
                    reportNoHandover(reason, failure);
                }
            });
        }
    }

    private void reportHandover(String reason, NodeConfig successor) {
        node.admin().event("handover", 0, "to " + successor.name() + ": " + reason);
    }

    private void reportNoHandover(String reason, Throwable cause) {
        node.admin().event("handover", 0, "wanted (" + reason + ") but not made: " + cause.getMessage());
    }

    List<Report> successors(RaftServer server) {
        List<Integer> voters = server.membership().voters();
        return inTouch().stream()
                .filter(peer -> voters.contains(peer.id()) && peer.is(Flag.TRUSTED) && peer.is(Flag.CURRENT))
                .filter(Report::couldLead)
                .toList();
    }

    /** Over a slow link no answer is to a recent question, but acknowledgements show that a peer is still there. */
    List<Report> inTouch() {
        return survey.inTouchSince(node.clock().nanoTime() - FRESH_NANOS);
    }

    private RaftServer requireLeading() throws IOException {
        RaftServer server = raft.server();
        if (server == null || !server.leads()) {
            String leader = node.cluster()
                    .node(raft.leaderId())
                    .map(config -> "; " + config.name() + " is")
                    .orElse("");
            throw new IOException("this sequencer is not the leader" + leader);
        }
        return server;
    }
}
