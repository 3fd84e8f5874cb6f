package meridian.sequencer.standby;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import meridian.platform.ClusterConfig;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.disk.DataFormat;
import meridian.sequencer.apply.Applier;
import meridian.sequencer.apply.Checkpoint;
import meridian.sequencer.apply.LogTails;
import meridian.sequencer.apply.RelayCheck;
import meridian.sequencer.numbering.NumberingState;
import meridian.sequencer.numbering.TimelineStart;
import meridian.sequencer.raft.RaftMember;
import meridian.sequencer.raft.RaftServer;
import meridian.sequencer.rejoin.Membership;
import meridian.sequencer.rejoin.Position;
import meridian.sequencer.rejoin.RejoinGuard;
import meridian.sequencer.rejoin.Report;
import meridian.sequencer.rejoin.Report.Flag;
import meridian.stream.PromotionFence;
import meridian.stream.block.Timelines;

/** Keeps a sequencer of the standby site fit to take over, and has it do so. The consensus thread reviews; any thread may call the rest. */
public final class Standby {
    /** How the refusal of a fence ends, if the old site is still the venue. */
    public static final String STILL_LEADS = " still leads";

    private static final long ROUND_NANOS = TimeUnit.SECONDS.toNanos(5);
    /** An election or a late answer leaves it as fit to take over as it was. */
    private static final long LEADERLESS_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final long FIRST_ROUNDS_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A command that is interrupted must not stop the venue for good. */
    private static final long HOLD_NANOS = TimeUnit.MINUTES.toNanos(2);

    private static final long MARKING_NANOS = TimeUnit.SECONDS.toNanos(20);

    private final Node node;
    private final RaftMember raft;
    private final RejoinGuard guard;
    private final Applier applier;
    private final RelayCheck relays;
    private final LogTails logs;
    private final FollowedNumbers numbers;
    private final boolean bothSitesVote;
    private final boolean isArbiter;

    private long roundNanos;
    private boolean keptALog;
    private volatile boolean catchingUp;
    private volatile boolean hearsLeader;

    /** One that {@code max_loss_ms} has stopped does not count. */
    private volatile Optional<NodeConfig> leaderHeard = Optional.empty();

    private volatile long leaderHeardNanos;
    private volatile boolean standsBy;
    private volatile boolean outranksLeader;
    private volatile long heldUntilNanos;

    /** The log that takes no input until then. A promotion opens another. */
    private volatile RaftServer heldLog;

    private volatile String trouble = "";

    /** Guarded by this. */
    private Checkpoint installing;

    public Standby(Node node, RaftMember raft, RejoinGuard guard, Applier applier, RelayCheck relays, LogTails logs) {
        this.logs = logs;
        this.relays = relays;
        this.node = node;
        this.raft = raft;
        this.guard = guard;
        this.applier = applier;
        bothSitesVote = node.cluster().bothSitesVote();
        isArbiter = node.cluster().isArbiter(node.config());
        numbers = new FollowedNumbers(node, applier);
        roundNanos = node.clock().nanoTime() - ROUND_NANOS;
        leaderHeardNanos = node.clock().nanoTime() - LEADERLESS_NANOS;
        standsBy =
                node.cluster().hasStandby() && !numbers.isEmpty() && underWay().isEmpty();
        node.admin().fact("stands_by", this::standsBy);
        node.admin().fact("promoted_after", this::promotedAfter);
        node.admin().action("hold-for-promotion", parameters -> hold());
        raft.fence().offer(this::requireNoLeaderOutside);
        node.admin().readiness("promotion", this::whyFenced);
        node.admin().action("finalise-version", parameters -> finalise(Integer.parseInt(parameters.get("version"))));
    }

    /** Blocks until no older release can start here. It comes before the record that says so, which a promotion could lose. */
    private Map<String, Integer> finalise(int version) throws IOException {
        node.onVersionFinal(version);
        long startNanos = node.clock().nanoTime();
        while (DataFormat.finalVersion(node.config().directory()) < version) {
            if (node.finalVersion() < version || node.clock().nanoTime() - startNanos > MARKING_NANOS) {
                throw new IOException("it cannot mark its directory with cluster version " + version);
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(5));
        }
        return Map.of("version", version);
    }

    /** The last record that outlived the newest promotion, or 0 if there has been none. */
    private long promotedAfter() {
        return applier.timelines().all().stream()
                .filter(timeline -> timeline.id() < 0)
                .mapToLong(timeline -> timeline.firstSequence() - 1)
                .max()
                .orElse(0);
    }

    /** Stops the stream of a site that has the lead but not yet the witnesses, so that it can be promoted like any other. */
    private Map<String, Long> hold() {
        heldUntilNanos = node.clock().nanoTime() + HOLD_NANOS;
        heldLog = raft.server();
        return Map.of("seconds", TimeUnit.NANOSECONDS.toSeconds(HOLD_NANOS));
    }

    /** The site that is to be promoted may not reach a leader which this sequencer follows. */
    private void requireNoLeaderOutside(String site) throws IOException {
        Optional<NodeConfig> elsewhere =
                leaderHeard.filter(leader -> !leader.site().equals(site));
        if (elsewhere.isPresent()) {
            throw new IOException(elsewhere.get().name() + STILL_LEADS);
        }
    }

    private Optional<String> whyFenced() {
        return raft.isFenced() && leaderHeard.isEmpty()
                ? Optional.of(
                        "it does not vote while a promotion is under way. If 'meridian promote' was interrupted, this ends within "
                                + TimeUnit.NANOSECONDS.toMinutes(PromotionFence.LASTS_NANOS) + " minutes")
                : Optional.empty();
    }

    private boolean isHeld() {
        RaftServer log = heldLog;
        return log != null && log == raft.server() && node.clock().nanoTime() - heldUntilNanos < 0;
    }

    /** @param heard this member's own report, and its peers' recent ones */
    public void review(List<Report> heard, long nowNanos) {
        if (heldLog != null) {
            heldLog.holdInput(nowNanos - heldUntilNanos < 0);
        }
        Optional<Report> leader =
                heard.stream().filter(report -> report.is(Flag.LEADS)).max(Comparator.comparingLong(Report::term));
        raft.fence().review(nowNanos);
        leaderHeard = leader.filter(report -> !report.is(Flag.WITHOUT_LEASE))
                .flatMap(report -> node.cluster().node(report.id()));
        hearsLeader = leader.filter(
                        report -> !isHeld() || node.site().node(report.id()).isEmpty())
                .isPresent();
        if (leader.isEmpty()) {
            return;
        }
        leaderHeardNanos = nowNanos;
        outranksLeader = heard.stream()
                .anyMatch(report -> report.id() == node.config().id()
                        && AbandonedPromotion.isOfALaterPromotion(
                                report.term(), leader.get().term()));
        Membership members = leader.get().membership();
        boolean ledFromHere = node.site().node(leader.get().id()).isPresent();
        boolean votes = members.contains(node.config().id());
        boolean keepsALog = ledFromHere || (bothSitesVote && votes);
        if (keepsALog && !keptALog) {
            node.background().execute(numbers::forget);
        }
        keptALog = keepsALog;
        standsBy = !ledFromHere && !votes;
        if (standsBy
                && !isArbiter
                && !catchingUp
                && nowNanos - roundNanos >= (numbers.isFollowing() ? ROUND_NANOS : FIRST_ROUNDS_NANOS)) {
            roundNanos = nowNanos;
            catchingUp = true;
            Report follower = heard.stream()
                    .filter(report -> members.contains(report.id())
                            && report.last().term() == leader.get().term()
                            && report.is(Flag.CURRENT)
                            && report.is(Flag.TRUSTED)
                            && !report.is(Flag.LEADS))
                    .findFirst()
                    .orElse(leader.get());
            node.background().execute(() -> catchUp(follower));
        }
    }

    private void catchUp(Report member) {
        try {
            numbers.catchUp(member);
            trouble = "";
        } catch (IOException e) {
            trouble = ": " + e.getMessage();
        }
        catchingUp = false;
    }

    /** Whether the last leader that it heard was at the other site, and did not count it as a member. */
    public boolean standsBy() {
        return standsBy;
    }

    /** For one that {@link #standsBy}. */
    public Optional<String> whyNotReady() {
        if (node.clock().nanoTime() - leaderHeardNanos >= LEADERLESS_NANOS) {
            return Optional.of("it stands by, and hears no leader");
        } else if (isArbiter) {
            return Optional.of("it has no vote yet. The leader gives it one when cluster version "
                    + ClusterConfig.ARBITER_VERSION + " is final and every sequencer answers");
        } else if (outranksLeader) {
            return Optional.of(
                    "a promotion of its site was never finished. It gives that up once all its site's sequencers answer");
        }
        return whyTooEarly()
                .or(() -> numbers.isFollowing() && trouble.isEmpty()
                        ? Optional.empty()
                        : Optional.of("it stands by, but does not follow the stream yet" + trouble));
    }

    private Optional<String> whyTooEarly() {
        return node.finalVersion() < TimelineStart.PROMOTION_VERSION
                ? Optional.of("no site can be promoted until cluster version " + TimelineStart.PROMOTION_VERSION
                        + " is final")
                : Optional.empty();
    }

    /** One that this sequencer has been given, and whose timeline it has not seen begin. It must be finished, and no other begun. */
    public synchronized Optional<Promotion> underWay() {
        return Promotion.in(decided())
                .filter(promotion -> !isInstalled(promotion) || applier.sequence() <= promotion.lastSequence());
    }

    private synchronized Checkpoint decided() {
        return installing != null ? installing : applier.checkpoints().newest();
    }

    private boolean isInstalled(Promotion promotion) {
        return applier.checkpoints().newest().state().timelines().idAt(promotion.lastSequence() + 1)
                == promotion.timelineId();
    }

    /** Blocks, and changes nothing. The promotion that is under way here, or else one with all that this sequencer can reach. */
    public PromotionPlan plan() throws IOException {
        Optional<Promotion> begun = underWay();
        if (begun.isPresent()) {
            return planOf(
                    begun.get(),
                    true,
                    node.config(),
                    List.of(),
                    decided().state().timelines().upTo(begun.get().lastSequence()));
        }
        requireNoLeader();
        List<Integer> members = raft.membership().everybody();
        // One that was down during a move has only heard of it, since nobody feeds its log any more.
        if (!standsBy
                && relays.displacement(raft.last()).isEmpty()
                && !isHeld()
                && !raft.last().equals(Position.NONE)
                && !members.isEmpty()
                && members.stream().allMatch(id -> node.site().node(id).isPresent())) {
            throw new IOException("by its log, its site is the venue already: see docs/runbooks/lost-quorum.md");
        }
        LongestHistory longest = LongestHistory.find(node, numbers, logs, Long.MAX_VALUE);
        NumberingState last = longest.state();
        long index = Math.max(Position.beyond(last.end()).index(), raft.last().index() + 2);
        return planOf(
                new Promotion(Timelines.NO_ID, last.sequence(), last.digest(), index),
                false,
                longest.source(),
                longest.silent(),
                last.timelines());
    }

    private static PromotionPlan planOf(
            Promotion promotion, boolean underWay, NodeConfig source, List<NodeConfig> silent, Timelines kept) {
        return new PromotionPlan(
                promotion,
                underWay,
                source.name(),
                silent.stream().map(NodeConfig::name).toList(),
                kept.all().stream()
                        .map(Timelines.Timeline::id)
                        .filter(id -> id != kept.currentId())
                        .map(Timelines::nameOf)
                        .toList(),
                kept.promotions() + 1);
    }

    /** Blocks until the checkpoint is made. The sequencer then fetches the stream up to it, and takes part in an election. */
    public synchronized void promote(Promotion promotion) throws IOException {
        // A repeat must not vouch for the disk again, which may have lost entries since.
        if (isInstalled(promotion)
                || underWay()
                        .filter(begun -> begun.timelineId() == promotion.timelineId())
                        .isPresent()) {
            return;
        }
        if (underWay().isPresent()) {
            throw new IOException("another promotion is under way here");
        }
        requireNoLeader();
        LongestHistory longest = LongestHistory.find(node, numbers, logs, promotion.lastSequence());
        if (!promotion.endsAt(longest.state())) {
            throw new IOException("that is not the longest history within its reach, which ends with record "
                    + longest.state().sequence() + " of " + longest.source().name());
        }
        Checkpoint checkpoint = promotion.checkpoint(node.site(), longest.state());
        longest.tail().save(node);
        if (raft.server() == null || raft.last().index() >= promotion.index()) {
            throw new IOException("its log has changed meanwhile");
        }
        installing = checkpoint;
        standsBy = false;
        guard.onPromotion(checkpoint.position());
        applier.carryOnFrom(checkpoint);
        node.admin()
                .event(
                        "promoted",
                        promotion.lastSequence(),
                        "its site takes over, in " + checkpoint.state().timelines());
    }

    private void requireNoLeader() throws IOException {
        Optional<String> obstacle = hearsLeader ? Optional.of("it hears a leader") : whyTooEarly();
        if (obstacle.isPresent()) {
            throw new IOException(obstacle.get());
        }
    }
}
