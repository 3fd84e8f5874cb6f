package meridian.stream.net;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import meridian.platform.Clock;
import meridian.platform.ClusterConfig;
import meridian.platform.Duty;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.net.Network;
import meridian.protocol.RecordHandler;
import meridian.stream.block.Block;
import meridian.stream.block.HistoryEnd;
import meridian.stream.block.RecordCursor;

/**
 * Reads the stream over the network from any number, and goes on following it live. Blocks come undamaged, without
 * gaps and chained to each other, but on the word of one server. That is a majority's word only if the server is a
 * relay that is {@linkplain Source#isConfirmed confirmed}, so no other is read, except by {@link #ofAnyKeeper}.
 */
public final class StreamReader implements Duty {
    private static final int BYTES_PER_CYCLE = 256 << 10;
    private static final long ROLL_CALL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Clock clock;
    private final Feeder feeder;
    private final Consumer<Block> handler;
    private final long startedNanos;
    private long nextSequence;
    private long lastDigest;
    private boolean chained;
    private boolean contradicted;
    private boolean closed;

    /** The first block is the one that holds {@code fromSequence}. Each is valid only during the call. */
    public StreamReader(
            Clock clock, Network network, List<InetSocketAddress> relays, long fromSequence, Consumer<Block> handler) {
        this(clock, new Feeder(clock, network, relays, Source::isConfirmed), fromSequence, handler);
    }

    private StreamReader(Clock clock, Feeder feeder, long fromSequence, Consumer<Block> handler) {
        this.clock = clock;
        this.feeder = feeder;
        this.handler = handler;
        this.startedNanos = clock.nanoTime();
        this.nextSequence = fromSequence;
    }

    /** Also reads sequencers, and relays without a quorum. The caller must check that the blocks are of its history. */
    public static StreamReader ofAnyKeeper(
            Clock clock, Network network, List<InetSocketAddress> servers, long fromSequence, Consumer<Block> handler) {
        return new StreamReader(clock, new Feeder(clock, network, servers, any -> true), fromSequence, handler);
    }

    /** Reads only those relays by whose timelines that record is the venue's, whether or not they have it yet. */
    public static StreamReader ofHistory(
            HistoryEnd known,
            Clock clock,
            Network network,
            List<InetSocketAddress> relays,
            long fromSequence,
            Consumer<Block> handler) {
        Predicate<Source> believed =
                relay -> relay.isConfirmed() && relay.timelines().idAt(known.sequence()) == known.timelineId();
        return new StreamReader(clock, new Feeder(clock, network, relays, believed), fromSequence, handler);
    }

    public static StreamReader ofRecords(
            Clock clock, Network network, List<InetSocketAddress> servers, long fromSequence, RecordHandler handler) {
        RecordCursor records = new RecordCursor();
        return new StreamReader(
                clock,
                network,
                servers,
                fromSequence,
                block -> records.open(block, Math.max(fromSequence, block.firstSequence()))
                        .deliver(handler, Long.MAX_VALUE));
    }

    /** Every other keeper of the stream: its site's relays and sequencers, and if both sites vote then the other sequencers. */
    public static List<InetSocketAddress> sourcesFor(Node node) {
        ClusterConfig cluster = node.cluster();
        ClusterConfig voting = cluster.bothSitesVote() || cluster.isArbiter(node.config()) ? cluster : node.site();
        return Stream.of(
                        node.site().nodes(NodeRole.RELAY),
                        node.site().nodes(NodeRole.SEQUENCER),
                        voting.nodes(NodeRole.SEQUENCER))
                .flatMap(List::stream)
                .distinct()
                .filter(peer -> peer.id() != node.config().id())
                .map(NodeConfig::peerAddress)
                .toList();
    }

    @Override
    public int doWork(long nowNanos) {
        int blocks = 0;
        for (int bytes = 0; bytes < BYTES_PER_CYCLE && !closed; blocks++) {
            Block block = feeder.blockAt(nextSequence, nowNanos);
            if (block == null) {
                break;
            }
            if (chained && (block.firstSequence() != nextSequence || block.previousDigest() != lastDigest)) {
                contradicted = true;
                feeder.distrust(nowNanos);
                break;
            }
            chained = true;
            contradicted = false;
            lastDigest = block.digest();
            nextSequence = block.lastSequence() + 1;
            bytes += block.length();
            handler.accept(block);
        }
        if (!closed) {
            feeder.follow(nextSequence, true, nowNanos);
        }
        return blocks;
    }

    /** For the handler: the place, among the servers, of the one that has sent the block. */
    public int source() {
        return feeder.source();
    }

    /** Whether, since the last block, a server has sent one that does not follow on from it. */
    public boolean isContradicted() {
        return contradicted;
    }

    public long nextSequence() {
        return nextSequence;
    }

    /** The newest number that any server is known to have; 0 until one has been heard from. */
    public long head() {
        return feeder.head(clock.nanoTime());
    }

    /** Whether every server that answers has dropped the next number. {@link #oldest} is then where to go on. */
    public boolean gone() {
        long nowNanos = clock.nanoTime();
        return oldest() > nextSequence && (feeder.allAlive(nowNanos) || nowNanos - startedNanos > ROLL_CALL_NANOS);
    }

    /** The first number, from the next one on, that is to be had. */
    public long oldest() {
        long first = feeder.firstAvailable(nextSequence, clock.nanoTime());
        return first == Long.MAX_VALUE ? nextSequence : first;
    }

    /** The handler may call this, and then gets no further block. */
    @Override
    public void close() {
        closed = true;
        feeder.close();
    }
}
