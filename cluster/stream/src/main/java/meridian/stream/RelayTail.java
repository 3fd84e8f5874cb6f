package meridian.stream;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import meridian.platform.Miniature;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ConfigException;
import meridian.platform.net.Network;
import meridian.protocol.RecordHandler;
import meridian.protocol.links.Feed;
import meridian.stream.block.Block;
import meridian.stream.block.RecordCursor;
import meridian.stream.block.Timelines;
import meridian.stream.net.RelayConnection;
import meridian.stream.net.Source;
import meridian.stream.relay.LocalRelay;
import org.agrona.collections.LongArrayList;

/**
 * Takes each block from whichever relay of this machine has it first, so losing one costs no time. Live blocks
 * come through shared memory; a reader that has fallen out of the relays' memory reads their files. One that is far
 * ahead of them all, as on a new machine, takes a {@link Detour}.
 */
public final class RelayTail implements StreamTail {
    private static final long UPKEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
    /** Only while no relay's notices can be relied on, as just after its start. */
    private static final long WATCHING_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

    private static final int DETOUR_BEYOND = Miniature.size((int) Source.FAR_BEHIND, 100);

    /** More blocks than any poll opens. */
    private static final int RECENT_BLOCKS = 1 << 10;

    private final Node node;
    private final LocalRelay[] relays;
    /** Those that have offered another history in place of the next record. */
    private final List<LocalRelay> passedOver = new ArrayList<>();

    private final RelayConnection[] connections;
    private final KnownTimelines timelines;
    private final Detour detour;
    private final Block block = new Block();
    private final RecordCursor records = new RecordCursor();
    /** The first number and the digest of each block that the last poll read from. */
    private final LongArrayList opened = new LongArrayList();

    private final RecentDigests recent = new RecentDigests(RECENT_BLOCKS);

    /** Whether {@code lastDigest} is that of the record before the next, which may or may not begin a block. */
    private boolean resumed;

    /** Whether the next block must be the one with {@code lastDigest}, rather than follow it. */
    private boolean rewound;

    private boolean chained;
    private long openFirstSequence;
    private long lastDigest;
    /** That of the last block opened since a seek. */
    private long openTimelineId = Timelines.NO_ID;

    private boolean forkReported;
    private long head;
    private long upkeepNanos;

    public RelayTail(Node node, Network network) {
        this.node = node;
        long nowNanos = node.clock().nanoTime();
        List<LocalRelay> local = new ArrayList<>();
        List<RelayConnection> all = new ArrayList<>();
        for (NodeConfig relay : node.cluster().nodes(NodeRole.RELAY)) {
            RelayConnection connection = new RelayConnection(node, network, relay);
            all.add(connection);
            if (relay.host().equals(node.config().host())) {
                local.add(new LocalRelay(relay.directory(), connection, nowNanos));
            }
        }
        if (local.isEmpty()) {
            throw new ConfigException(
                    node.config().name() + " needs a relay on " + node.config().host());
        }
        this.relays = local.toArray(LocalRelay[]::new);
        this.connections = all.toArray(RelayConnection[]::new);
        this.timelines = new KnownTimelines(relays, this::haltIfAbandoned);
        this.detour = new Detour(node, network, () -> timelines.get().currentId());
        this.upkeepNanos = nowNanos - UPKEEP_NANOS;
    }

    /**
     * Has the relays end the wait of this thread's network when they have added a block, since shared memory wakes nobody.
     *
     * @param ordersWait whether to be woken at once for every block
     */
    public RelayTail wokenByRelays(boolean ordersWait) {
        for (LocalRelay relay : relays) {
            relay.connection().askForNotices(ordersWait ? Feed.NOTICES : Feed.PACED_NOTICES);
        }
        return this;
    }

    @Override
    public long idleNanos() {
        boolean notified = false;
        for (LocalRelay relay : relays) {
            if (relay.mustBeWatched()) {
                return WATCHING_NANOS;
            }
            notified |= relay.connection().isNotified();
        }
        return notified ? UPKEEP_NANOS : WATCHING_NANOS;
    }

    @Override
    public void seek(long sequence) {
        if (sequence < 1) {
            throw new IllegalArgumentException("numbers start at 1, not " + sequence);
        }
        records.moveTo(sequence);
        openTimelineId = Timelines.NO_ID;
        chained = false;
        rewound = false;
        resumed = false;
        opened.clear();
        recent.clear();
        passedOver.clear();
        detour.close();
    }

    @Override
    public void insistOn(long digest) {
        lastDigest = digest;
        chained = true;
        resumed = true;
    }

    @Override
    public long digestAt(long sequence) {
        return recent.at(sequence);
    }

    @Override
    public Optional<Timelines> timelines() {
        return isInTouch() ? timelines.current() : Optional.empty();
    }

    @Override
    public long timelineAt(long sequence) {
        return timelines.get().idAt(sequence);
    }

    /** Its state, its files and what its roles keep all rest on those records. Only a start judges them afresh. */
    private void haltIfAbandoned(Timelines told) {
        if (openTimelineId != Timelines.NO_ID
                && told.judge(openTimelineId, openFirstSequence) == Verdict.OTHER_HISTORY) {
            node.halt("it has applied records up to " + (records.nextSequence() - 1)
                    + " that the venue has given up, which is now in " + told + ". Start it again");
        }
    }

    @Override
    public void rewind(long sequence) {
        int at = opened.size() - 2;
        while (at >= 0 && opened.getLong(at) > sequence) {
            at -= 2;
        }
        if (at < 0 || sequence >= records.nextSequence()) {
            throw new IllegalArgumentException("the last poll did not hand over " + sequence);
        }
        records.moveTo(sequence);
        lastDigest = opened.getLong(at + 1);
        rewound = true;
        detour.close();
    }

    @Override
    public int poll(RecordHandler handler, int limit) {
        if (!isInTouch()) {
            return 0;
        }
        opened.clear();
        if (records.hasNext()) {
            opened.addLong(openFirstSequence);
            opened.addLong(lastDigest);
        }
        int delivered = 0;
        while (delivered < limit && (records.hasNext() || openNextBlock())) {
            delivered += records.deliver(handler, limit - delivered);
        }
        return delivered;
    }

    private boolean openNextBlock() {
        long sequence = records.nextSequence();
        if (openLocalBlock(sequence)) {
            if (detour.isOpen()) {
                detour.close();
                node.admin().event("stream_detour_ended", sequence, "this machine's relay has caught up");
            }
            return true;
        }
        long newest = newestLocalSequence();
        // Without a running relay no attestations would reach this machine, and the stream alone is of no use.
        if (newest > 0 && sequence - newest > DETOUR_BEYOND) {
            detour.open(sequence);
        }
        if (!detour.read(sequence, block)) {
            return false;
        }
        if (openIfChained(sequence)) {
            return true;
        }
        detour.distrust();
        return false;
    }

    private boolean openLocalBlock(long sequence) {
        for (LocalRelay relay : relays) {
            if (relay.readRecent(sequence, block) && openFrom(relay, sequence)) {
                return true;
            }
        }
        for (LocalRelay relay : relays) {
            if (relay.readOld(sequence, block, upkeepNanos) && openFrom(relay, sequence)) {
                return true;
            }
        }
        return false;
    }

    /** A relay's disk may be of another history even if its next block follows on, as every first block does. */
    private boolean openFrom(LocalRelay relay, long sequence) {
        if (followsOn(sequence)) {
            return relay.isConfirmed() && openIfChained(sequence);
        }
        if (!passedOver.contains(relay)) {
            passedOver.add(relay);
        }
        return false;
    }

    private boolean followsOn(long sequence) {
        boolean fits = rewound || (resumed && block.firstSequence() < sequence)
                ? block.digest() == lastDigest
                : block.firstSequence() == sequence && block.previousDigest() == lastDigest;
        if (chained && !fits && !forkReported) {
            forkReported = true;
            node.admin().event("stream_forked", sequence, "a relay offers another history, and is passed over");
        }
        return fits || !chained;
    }

    private boolean openIfChained(long sequence) {
        if (!followsOn(sequence) || !timelines.admits(block)) {
            return false;
        }
        chained = true;
        rewound = false;
        resumed = false;
        passedOver.clear();
        recent.add(block);
        openFirstSequence = block.firstSequence();
        openTimelineId = timelines.get().idAt(openFirstSequence);
        lastDigest = block.digest();
        opened.addLong(openFirstSequence);
        opened.addLong(lastDigest);
        records.open(block, sequence);
        return true;
    }

    @Override
    public long head() {
        if (isInTouch()) {
            // Nothing vouches for this number, so it is never kept longer than a relay says it.
            head = detour.head();
            for (LocalRelay relay : relays) {
                head = timelines.isOutdated(relay) ? head : Math.max(head, relay.head());
            }
        }
        return head;
    }

    @Override
    public long oldest() {
        isInTouch();
        long newest = newestLocalSequence();
        // The old files of a relay that ends before the reader's position are no help, nor are those that do not follow
        // on.
        long oldest = Long.MAX_VALUE;
        for (LocalRelay relay : relays) {
            if (relay.lastSequence() >= Math.min(newest, records.nextSequence()) && !passedOver.contains(relay)) {
                oldest = Math.min(oldest, relay.oldestSequence());
            }
        }
        return oldest == Long.MAX_VALUE ? 1 : oldest;
    }

    private long newestLocalSequence() {
        long newest = 0;
        for (LocalRelay relay : relays) {
            newest = timelines.isOutdated(relay) ? newest : Math.max(newest, relay.lastSequence());
        }
        return newest;
    }

    @Override
    public void attest(long sequence, long chain) {
        for (RelayConnection connection : connections) {
            connection.attest(sequence, chain);
        }
    }

    @Override
    public int pollAttestations(AttestationHandler handler) {
        int received = 0;
        if (isInTouch()) {
            for (LocalRelay relay : relays) {
                received += relay.pollAttestations(handler);
            }
        }
        return received;
    }

    /** Does the upkeep when it is due. False while an injected fault cuts this node off. */
    private boolean isInTouch() {
        long nowNanos = node.clock().nanoTime();
        if (nowNanos - upkeepNanos >= UPKEEP_NANOS) {
            upkeepNanos = nowNanos;
            for (LocalRelay relay : relays) {
                relay.upkeep();
            }
            timelines.look();
            for (RelayConnection connection : connections) {
                connection.upkeep(nowNanos);
            }
        }
        return !node.isolated();
    }

    @Override
    public void close() {
        detour.close();
        for (LocalRelay relay : relays) {
            relay.close();
        }
        for (RelayConnection connection : connections) {
            connection.close();
        }
    }
}
