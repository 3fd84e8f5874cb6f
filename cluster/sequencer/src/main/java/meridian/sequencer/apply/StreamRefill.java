package meridian.sequencer.apply;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.Setting;
import meridian.platform.net.Network;
import meridian.sequencer.numbering.NumberingState;
import meridian.stream.block.Block;
import meridian.stream.log.StreamLog;
import meridian.stream.net.StreamReader;

/**
 * Makes the stream end exactly at a checkpoint, cutting it or fetching blocks from relays and peers. What is fetched waits in
 * {@code incoming/} until the checkpoint's digest has proved all of it.
 */
final class StreamRefill implements AutoCloseable {
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final int URGENT_SNAPSHOT_INTERVALS = 2;

    private final Node node;
    private final Network network;
    private final StreamLog log;
    private final NumberingState target;

    /** The end of a promotion's history, which no stream may hold. */
    private final LogTail tail;

    /** Less those that seem to hold another history. All are tried again when the rest bring nothing. */
    private final List<InetSocketAddress> sources = new ArrayList<>();

    /** Null until there is something to fetch. */
    private volatile StreamLog incoming;

    private StreamReader reader;
    private InetSocketAddress lastSource;
    private long progressNanos;

    StreamRefill(Node node, Network network, StreamLog log, NumberingState target) {
        this.node = node;
        this.network = network;
        this.log = log;
        this.target = target;
        tail = target.timelines().beginsAfter(target.sequence()) ? LogTail.savedFor(node, target) : LogTail.NONE;
        cutBack(log, target);
        if (!isProved() && !log.lastBlock().map(target.timelines()::admits).orElse(true)) {
            dropOwnStream();
        }
    }

    static void cutBack(StreamLog log, NumberingState target) {
        if (log.oldestSequence() > target.sequence() + 1) {
            log.restartAfter(target.sequence(), target.digest());
        } else if (log.lastSequence() > target.sequence()) {
            log.truncateAfter(target.sequence());
        }
    }

    /** Whether the stream, with what has been fetched, ends in the checkpoint's digest. */
    boolean isProved() {
        return newest().lastSequence() == target.sequence() && newest().lastDigest() == target.digest();
    }

    /** Moves what has been fetched, and {@link #isProved}, into the stream. Blocks on the disk. */
    void install() {
        if (incoming != null) {
            log.continueWith(incoming);
            incoming = null;
        }
        if (!tail.blocks().isEmpty()) {
            log.force();
            LogTail.deleteSaved(node);
        }
    }

    int doWork(long nowNanos) {
        if (log.lastSequence() >= target.sequence()) {
            dropOwnStream();
        }
        newest().upkeep(nowNanos);
        if (takeTheTail()) {
            return 1;
        }
        if (reader == null) {
            readFrom(Math.max(newest().lastSequence() + 1, oldestUrgent()));
        } else if (reader.gone()) {
            skipTo(reader.oldest());
        } else if (nowNanos - progressNanos > PATIENCE_NANOS) {
            progressNanos = nowNanos;
            tryOthers();
        }
        int blocks = reader != null && newest().hasRoom() ? reader.doWork(nowNanos) : 0;
        progressNanos = blocks > 0 || !newest().hasRoom() ? nowNanos : progressNanos;
        return blocks;
    }

    /** Returns whether what has been fetched had reached the tail, and is now proved. */
    private boolean takeTheTail() {
        for (Block block : tail.blocks()) {
            if (block.firstSequence() == newest().lastSequence() + 1
                    && block.previousDigest() == newest().lastDigest()) {
                if (incoming == null) {
                    fetchAfter(log.lastSequence(), log.lastDigest());
                }
                incoming.appendUnproven(block);
            } else if (block.firstSequence() > newest().lastSequence()) {
                return false;
            }
        }
        if (isProved()) {
            stopReading();
        }
        return isProved();
    }

    /** How far the fetch has come. For any thread. */
    long lastSequence() {
        return newest().lastSequence();
    }

    /**
     * Days of history would keep an empty member from voting for hours. So it first fetches only as much as replicas need after
     * their snapshots, and the rest once it serves. So does one that is being promoted, whose stream may have ended days ago.
     */
    private long oldestUrgent() {
        long interval = Math.min(target.sequence(), node.cluster().get(Setting.SNAPSHOT_EVERY_MESSAGES));
        boolean hurries =
                log.oldestSequence() > log.lastSequence() || target.timelines().beginsAfter(target.sequence());
        long lastStreamed = tail.blocks().isEmpty()
                ? target.sequence()
                : tail.blocks().get(0).firstSequence() - 1;
        return hurries ? lastStreamed - URGENT_SNAPSHOT_INTERVALS * interval : 1;
    }

    private StreamLog newest() {
        return Objects.requireNonNullElse(incoming, log);
    }

    /** When no keeper continues what has been fetched, and one contradicts it, either may be the wrong one. */
    private void tryOthers() {
        if (reader.isContradicted()) {
            sources.remove(lastSource);
            close();
        } else if (sources.size() < everyKeeper().size()) {
            stopReading();
            sources.clear();
            sources.addAll(everyKeeper());
        }
    }

    /** Records that are put back, or that a promotion keeps, may be only at the other site. */
    private List<InetSocketAddress> everyKeeper() {
        return Stream.concat(
                        StreamReader.sourcesFor(node).stream(),
                        RelayChoice.keepersOf(node.cluster()).stream()
                                .filter(keeper -> keeper.id() != node.config().id())
                                .map(NodeConfig::peerAddress))
                .distinct()
                .toList();
    }

    /** Retention has dropped what lies between. */
    private void skipTo(long oldest) {
        stopReading();
        if (oldest > target.sequence()) {
            fetchAfter(target.sequence(), target.digest());
        } else {
            readFrom(oldest);
        }
    }

    /** Drops what has been fetched so far, which nothing can prove now. */
    private void fetchAfter(long sequence, long digest) {
        if (incoming == null) {
            incoming = StreamLog.openIncoming(node);
        }
        incoming.restartAfter(sequence, digest);
    }

    private void readFrom(long sequence) {
        if (sources.isEmpty()) {
            sources.addAll(StreamReader.sourcesFor(node));
        }
        progressNanos = node.clock().nanoTime();
        reader = StreamReader.ofAnyKeeper(node.clock(), network, sources, sequence, this::onBlock);
    }

    private void onBlock(Block block) {
        InetSocketAddress source = sources.get(reader.source());
        if (!target.timelines().admits(block)) {
            sources.remove(source);
            stopReading();
            return;
        }
        boolean skips = block.firstSequence() > newest().lastSequence() + 1;
        if (!skips
                && (block.firstSequence() <= newest().lastSequence()
                        || block.previousDigest() != newest().lastDigest())) {
            if (incoming == null) {
                dropOwnStream();
            }
            close();
            return;
        }
        if (skips || incoming == null) {
            fetchAfter(block.firstSequence() - 1, block.previousDigest());
        }
        incoming.appendUnproven(block);
        lastSource = source;
        if (isProved()) {
            stopReading();
        } else if (block.lastSequence() >= target.sequence()) {
            sources.remove(source);
            close();
        }
    }

    private void dropOwnStream() {
        close();
        node.admin().event("damage", log.lastSequence(), "the stream files hold another history; fetching them again");
        log.restartAfter(0, Block.INITIAL_DIGEST);
    }

    private void stopReading() {
        if (reader != null) {
            reader.close();
            reader = null;
        }
    }

    /** Drops whatever has not been installed. More work would start the fetch again. */
    @Override
    public void close() {
        stopReading();
        if (incoming != null) {
            incoming.close();
            incoming = null;
            StreamLog.discardIncoming(node);
        }
    }
}
