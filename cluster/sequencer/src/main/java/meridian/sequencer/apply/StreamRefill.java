package meridian.sequencer.apply;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import meridian.platform.Node;
import meridian.platform.net.Network;
import meridian.sequencer.numbering.NumberingState;
import meridian.stream.block.Block;
import meridian.stream.log.StreamLog;
import meridian.stream.net.StreamReader;

/**
 * Makes the stream end exactly at a checkpoint, cutting it or fetching blocks from relays and peers. The checkpoint's
 * digest vouches for all of them.
 */
final class StreamRefill implements AutoCloseable {
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final Node node;
    private final Network network;
    private final StreamLog log;
    private final NumberingState target;
    /** Less those that seem to hold another history. All are tried again when the rest bring nothing. */
    private final List<InetSocketAddress> sources = new ArrayList<>();

    private StreamReader reader;
    private InetSocketAddress lastSource;
    private long fetchedAfter;
    private long progressNanos;

    StreamRefill(Node node, Network network, StreamLog log, NumberingState target) {
        this.node = node;
        this.network = network;
        this.log = log;
        this.target = target;
        cutBack(log, target);
        fetchedAfter = log.lastSequence();
    }

    static void cutBack(StreamLog log, NumberingState target) {
        if (log.oldestSequence() > target.sequence() + 1) {
            log.restartAfter(target.sequence(), target.digest());
        } else if (log.lastSequence() > target.sequence()) {
            log.truncateAfter(target.sequence());
        }
    }

    boolean isDone() {
        return log.lastSequence() == target.sequence() && log.lastDigest() == target.digest();
    }

    int doWork(long nowNanos) {
        if (log.lastSequence() >= target.sequence()) {
            startOver();
        }
        if (reader == null) {
            readFrom(log.lastSequence() + 1);
        } else if (reader.gone()) {
            skipTo(reader.oldest());
        } else if (nowNanos - progressNanos > PATIENCE_NANOS) {
            progressNanos = nowNanos;
            tryOthers();
        }
        int blocks = reader != null && log.hasRoom() ? reader.doWork(nowNanos) : 0;
        progressNanos = blocks > 0 || !log.hasRoom() ? nowNanos : progressNanos;
        return blocks;
    }

    /** When no keeper continues what has been fetched, and one contradicts it, either may be the wrong one. */
    private void tryOthers() {
        if (reader.isContradicted()) {
            sources.remove(lastSource);
            startOver();
        } else if (sources.size() < StreamReader.sourcesFor(node).size()) {
            close();
            sources.clear();
        }
    }

    /** Retention has dropped what lies between. */
    private void skipTo(long oldest) {
        close();
        if (oldest > target.sequence()) {
            goOnAfter(target.sequence(), target.digest());
        } else {
            readFrom(oldest);
        }
    }

    /** The files go to the archive as history, so first drops what has been fetched, for which nothing can vouch now. */
    private void goOnAfter(long sequence, long digest) {
        if (log.lastSequence() > fetchedAfter) {
            log.truncateAfter(fetchedAfter);
        }
        log.restartAfter(sequence, digest);
        fetchedAfter = sequence;
    }

    private void readFrom(long sequence) {
        if (sources.isEmpty()) {
            sources.addAll(StreamReader.sourcesFor(node));
        }
        progressNanos = node.clock().nanoTime();
        reader = StreamReader.ofAnyKeeper(node.clock(), network, sources, sequence, this::onBlock);
    }

    private void onBlock(Block block) {
        if (block.firstSequence() > log.lastSequence() + 1) {
            goOnAfter(block.firstSequence() - 1, block.previousDigest());
        }
        if (block.firstSequence() != log.lastSequence() + 1 || block.previousDigest() != log.lastDigest()) {
            startOver();
            return;
        }
        log.appendUnproven(block);
        lastSource = sources.get(reader.source());
        if (log.lastSequence() >= target.sequence()) {
            if (!isDone()) {
                sources.remove(lastSource);
            }
            close();
        }
    }

    private void startOver() {
        close();
        node.admin().event("damage", log.lastSequence(), "the stream files hold another history; fetching them again");
        log.restartAfter(0, Block.INITIAL_DIGEST);
        fetchedAfter = 0;
    }

    @Override
    public void close() {
        if (reader != null) {
            reader.close();
            reader = null;
        }
    }
}
