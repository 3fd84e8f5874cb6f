package meridian.stream.relay;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.net.Network;
import meridian.protocol.links.Confirmation;
import meridian.stream.PromotionFence;
import meridian.stream.block.Block;
import meridian.stream.block.Timelines;
import meridian.stream.log.StreamLog;
import meridian.stream.net.Feeder;
import meridian.stream.net.Source;
import meridian.stream.net.Standing;

/**
 * Fills a relay's log. A block is taken on the word of a majority of sequencers, or of one relay in the same timeline, and only
 * if it lies within this relay's timelines. Hearing a block twice does no harm, so a second way in is simply opened beside one that seems stuck.
 */
final class Upstream implements Standing, AutoCloseable {
    private static final int BYTES_PER_CYCLE = 256 << 10;
    private static final long PLAN_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long ROOT_PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    /** Longer than an election, or every election would send all relays to the new leader. */
    private static final long STARVED_NANOS = TimeUnit.MILLISECONDS.toNanos(800);

    /** Just after a detour, the relays above may have had their blocks from this one. The leader ticks more often than this. */
    private static final long STARVED_AGAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long ALL_RELAYS_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long DETOUR_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** Long enough for a relay that has been starved to have asked the sequencers itself. */
    private static final long NO_MAJORITY_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** How long a block from a relay that hears the sequencers stands in for their word. The leader ticks several times in it. */
    private static final long PASSED_ON_NANOS = TimeUnit.MILLISECONDS.toNanos(800);

    private final Node node;
    private final StreamLog log;
    private final RelayTimelines table;
    private final LastVoters lastVoters;
    private final Recollection recollection;
    private final PromotionFence fence;
    private final long startedNanos;
    private final boolean isRoot;
    private final Quorum sequencers;
    private final Feeder withinSite;
    private final Feeder acrossSites;
    private final int usualRelays;
    private final int allRelays;
    private Feeder relays;
    private long allRelaysUntilNanos;
    private long nextSequence;
    private long firstHead = Long.MAX_VALUE;
    private long progressNanos;
    private long levelNanos;
    private long plannedNanos;
    private long detourUntilNanos;
    /** When there was last a reason for having no new block, other than a missing majority. */
    private long excusedNanos;

    private long passedOnNanos;

    private boolean believesEarlierWord;

    private volatile Confirmation confirmation = Confirmation.NONE;
    private volatile long head;
    private volatile String noMajority;

    Upstream(Node node, Network network, StreamLog log, Recollection recollection, PromotionFence fence) {
        this.fence = fence;
        RelayTree place = RelayTree.placeOf(node.config(), node.site().nodes(NodeRole.RELAY));
        this.node = node;
        this.log = log;
        this.recollection = recollection;
        this.table = new RelayTimelines(node, log);
        this.lastVoters = new LastVoters(node);
        this.isRoot = place.isRoot();
        this.sequencers = new Quorum(node, network);
        this.withinSite = feederOf(network, Stream.concat(place.upstream().stream(), place.others().stream()));
        this.acrossSites =
                isRoot && node.cluster().hasStandby() && !node.cluster().bothSitesVote()
                        ? feederOf(
                                network,
                                place.acrossSites(node.config(), node.cluster().nodes(NodeRole.RELAY)).stream()
                                        .sorted(Comparator.comparing(node.cluster()::isArbiter)))
                        : withinSite;
        this.relays = withinSite;
        this.usualRelays = place.upstream().size();
        this.allRelays = usualRelays + place.others().size();
        this.nextSequence = log.lastSequence() + 1;
        this.progressNanos = node.clock().nanoTime();
        this.startedNanos = progressNanos;
        this.passedOnNanos = progressNanos - PASSED_ON_NANOS;
        this.levelNanos = progressNanos;
        this.plannedNanos = progressNanos - PLAN_NANOS;
        this.detourUntilNanos = progressNanos - DETOUR_NANOS;
        this.allRelaysUntilNanos = progressNanos;
        this.excusedNanos = progressNanos;
    }

    private Feeder feederOf(Network network, Stream<NodeConfig> sources) {
        return new Feeder(
                node.clock(), network, sources.map(NodeConfig::peerAddress).toList(), this::believes);
    }

    /** Appends what has been vouched for, and returns the number of blocks. */
    int pull(long nowNanos) {
        int blocks = 0;
        auditSequencers();
        for (int bytes = 0; bytes < BYTES_PER_CYCLE && log.hasRoom(); blocks++) {
            Block block = nextBlock(nowNanos);
            if (block == null) {
                break;
            }
            if (nextSequence > log.lastSequence() + 1) {
                node.admin().event("stream_skipped", block.firstSequence(), "nobody upstream has what came before");
                log.restartAfter(block.firstSequence() - 1, block.previousDigest());
            }
            log.append(block);
            bytes += block.length();
            nextSequence = log.lastSequence() + 1;
            progressNanos = nowNanos;
            auditSequencers();
        }
        return blocks;
    }

    /** Until its timelines are confirmed, a difference may be its own disk's. */
    private void auditSequencers() {
        if (confirmation != Confirmation.NONE) {
            sequencers.audit(log.lastSequence(), log.lastDigest(), table.get());
        }
    }

    private Block nextBlock(long nowNanos) {
        Block block = sequencers.blockAt(nextSequence);
        if (block != null && (confirmation == Confirmation.NONE || !table.get().admits(block))) {
            block = null; // Their timelines come first.
        }
        if (block != null && !fits(block)) {
            node.halt("the stream in " + log.directory() + " is not the sequencers' history at " + log.lastSequence()
                    + "; move it away");
            return null;
        }
        if (block != null) {
            lastVoters.set(sequencers.voters(), nowNanos);
            return block;
        }
        block = relays.blockAt(nextSequence, nowNanos);
        if (block != null && !(table.get().admits(block) && fits(block))) {
            // One of us is wrong. If we are, we starve, ask the sequencers, and find out.
            relays.distrust(nowNanos);
            return null;
        }
        if (block != null) {
            lastVoters.set(relays.voters(), nowNanos);
            passedOnNanos = relays.isSourceCurrent() ? nowNanos : passedOnNanos;
        }
        return block;
    }

    private boolean believes(Source relay) {
        return relay.timelines().currentId() == table.get().currentId()
                && (relay.confirmation() == Confirmation.CURRENT || (relay.isConfirmed() && believesEarlierWord));
    }

    /** A relay that cannot reach a majority takes its word from one that can, but never so as to give up a timeline. */
    private void reviewTimelines(long nowNanos) {
        Timelines agreed = sequencers.agreedTimelines(nowNanos);
        Timelines told = agreed != null ? agreed : relays.currentTimelines(nowNanos);
        boolean confirmed = confirmation != Confirmation.NONE;
        if (told == null && confirmed) {
            // It is serving its records, so it must stop as soon as anybody knows that they were given up.
            told = relays.timelinesBeyond(table.get(), nowNanos);
        }
        boolean isNews =
                told != null && (!confirmed || told.currentId() != table.get().currentId());
        // A site that has been superseded may run on until it hears of that.
        if (isNews && !table.get().supersedes(told) && (agreed != null || told.continues(table.get()))) {
            if (table.adopt(told)) {
                nextSequence = log.lastSequence() + 1;
                close();
            }
            confirmed |= told.currentId() == table.get().currentId();
        }
        boolean hearsMajority =
                agreed != null && agreed.currentId() == table.get().currentId();
        if (confirmed) {
            confirmation = hearsMajority || nowNanos - passedOnNanos < PASSED_ON_NANOS
                    ? Confirmation.CURRENT
                    : Confirmation.EARLIER;
        }
        // After a start, the sequencers have their say before any relay that may have run on while its records were
        // given up.
        believesEarlierWord = confirmed || nowNanos - startedNanos > STARVED_NANOS;
    }

    private boolean fits(Block block) {
        return nextSequence > log.lastSequence() + 1
                || block.firstSequence() == nextSequence && block.previousDigest() == log.lastDigest();
    }

    /** Decides whom to listen to. */
    void plan(long nowNanos) {
        if (nowNanos - plannedNanos < PLAN_NANOS) {
            return;
        }
        plannedNanos = nowNanos;
        fence.review(nowNanos);
        chooseRelays();
        reviewTimelines(nowNanos);
        skipWhatIsGone(nowNanos);
        long stalledNanos = nowNanos - progressNanos;
        if (stalledNanos > STARVED_NANOS || relays.source() >= usualRelays) {
            allRelaysUntilNanos = nowNanos + ALL_RELAYS_NANOS;
        }
        withinSite.useFirst(nowNanos - allRelaysUntilNanos < 0 ? allRelays : usualRelays);
        boolean needsSequencers = isRoot && relays == withinSite
                ? planAsRoot(stalledNanos, nowNanos)
                : planAsChild(stalledNanos, nowNanos);
        if (needsSequencers) {
            sequencers.follow(nextSequence, stalledNanos, nowNanos);
        } else {
            sequencers.close();
        }
        head = Math.max(relays.head(nowNanos), sequencers.head(nowNanos));
        if (confirmation == Confirmation.CURRENT && log.lastSequence() >= headWhenConfirmed()) {
            recollection.onCaughtUp();
        }
        reviewMajority(nowNanos);
    }

    /** A busy relay may never be level with the head itself. */
    private long headWhenConfirmed() {
        if (firstHead == Long.MAX_VALUE && head > 0) {
            firstHead = head;
        }
        return firstHead;
    }

    /** A standby's roots are children of the other site's relays, so they add nothing to the sequencers' work. If both sites vote, its own sequencers have the stream. */
    private void chooseRelays() {
        Feeder wanted = node.standsBy() ? acrossSites : withinSite;
        if (wanted != relays) {
            relays.close();
            relays = wanted;
        }
    }

    /** A neighbour's heartbeat proves nothing: it may be as stuck as this relay. Only a block does, or the sequencers. */
    private void reviewMajority(long nowNanos) {
        if (!log.hasRoom() || sequencers.endsBefore(nextSequence, nowNanos)) {
            excusedNanos = nowNanos;
        }
        boolean lacking = Math.min(nowNanos - progressNanos, nowNanos - excusedNanos) > NO_MAJORITY_NANOS;
        noMajority = lacking ? sequencers.whyNoMajority(nextSequence, nowNanos) : null;
    }

    private boolean planAsRoot(long stalledNanos, long nowNanos) {
        long lag = relays.head(nowNanos) - (nextSequence - 1);
        if (lag <= 0) {
            levelNanos = nowNanos;
        }
        boolean inHistory = lag > Source.FAR_BEHIND;
        if (inHistory || Math.min(stalledNanos, nowNanos - levelNanos) > ROOT_PATIENCE_NANOS) {
            detourUntilNanos = nowNanos + DETOUR_NANOS;
        }
        relays.follow(nextSequence, isOnDetour(nowNanos), nowNanos);
        return !inHistory || !relays.hasSource() || stalledNanos > STARVED_NANOS;
    }

    private boolean planAsChild(long stalledNanos, long nowNanos) {
        relays.follow(nextSequence, true, nowNanos);
        long patienceNanos = nowNanos - detourUntilNanos < DETOUR_NANOS ? STARVED_AGAIN_NANOS : STARVED_NANOS;
        if (!relays.hasSource() || stalledNanos > patienceNanos || nowNanos - passedOnNanos >= PASSED_ON_NANOS) {
            detourUntilNanos = nowNanos + DETOUR_NANOS;
        }
        return isOnDetour(nowNanos);
    }

    private boolean isOnDetour(long nowNanos) {
        return nowNanos - detourUntilNanos < 0;
    }

    /** Gives up on history only if snapshots stand in for it, or if no sequencer is left to wait for. Never beyond the true head. */
    private void skipWhatIsGone(long nowNanos) {
        long first = Math.min(
                relays.firstAvailable(nextSequence, nowNanos), sequencers.firstAvailable(nextSequence, nowNanos));
        if (first == nextSequence || first > Math.max(relays.head(nowNanos), sequencers.head(nowNanos))) {
            return;
        }
        boolean released = first <= Math.max(relays.retainFrom(nowNanos), sequencers.retainFrom(nowNanos));
        if (released || sequencers.allAlive(nowNanos) && nowNanos - progressNanos > STARVED_NANOS) {
            nextSequence = first;
            // Subscriptions to the lost number have ended; fresh ones start at the new.
            close();
        }
    }

    @Override
    public Confirmation confirmation() {
        return confirmation;
    }

    @Override
    public boolean mayHaveForgotten() {
        return recollection.isInDoubt();
    }

    @Override
    public boolean isFenced() {
        return fence.shutsOut(table.get().promotions());
    }

    @Override
    public long unprovedSequence() {
        return recollection.unprovedSequence();
    }

    @Override
    public Timelines timelines() {
        return table.get();
    }

    @Override
    public List<Integer> voters() {
        return lastVoters.get();
    }

    @Override
    public long appliedIndex() {
        return 0;
    }

    @Override
    public boolean leads() {
        return false;
    }

    /** The newest number that somebody upstream is known to have; 0 while nobody answers. Any thread may ask. */
    long head() {
        return head;
    }

    /** Present while the stream has stopped for want of a majority. Any thread may ask. */
    Optional<String> whyNoMajority() {
        return Optional.ofNullable(noMajority);
    }

    @Override
    public void close() {
        sequencers.close();
        relays.close();
    }
}
