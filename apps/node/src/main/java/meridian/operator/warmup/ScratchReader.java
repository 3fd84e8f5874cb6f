package meridian.operator.warmup;

import java.time.Duration;
import java.util.stream.Stream;
import meridian.platform.Duty;
import meridian.platform.Node;
import meridian.platform.NodeRole;
import meridian.platform.net.Network;
import meridian.protocol.links.Feed;
import meridian.stream.block.Block;
import meridian.stream.ingress.SequencerClient;
import meridian.stream.net.Source;

/** Does to a {@link ScratchGroup} what relays and snapshotters do to the real one: reads the blocks, and releases old ones. */
final class ScratchReader implements Duty {
    private static final int RECORDS_KEPT = 10_000;

    private final SequencerClient ingress;
    private final Source[] sequencers;
    private final long[] nextSequences;
    private final long periodNanos;
    private volatile long sequence;

    ScratchReader(Node node, Network network, Duration period) {
        periodNanos = period.toNanos();
        ingress = new SequencerClient(node, network);
        sequencers = node.cluster().nodes(NodeRole.SEQUENCER).stream()
                .map(sequencer -> new Source(node.clock(), network, sequencer.peerAddress()))
                .toArray(Source[]::new);
        nextSequences = new long[sequencers.length];
    }

    @Override
    public int doWork(long nowNanos) {
        for (int i = 0; i < sequencers.length; i++) {
            read(i, nowNanos);
        }
        if (sequence > RECORDS_KEPT && ingress.pendingBytes() == 0) {
            ingress.releaseHistoryBefore(sequence - RECORDS_KEPT);
        }
        ingress.poll(nowNanos);
        return 0;
    }

    private void read(int index, long nowNanos) {
        Source source = sequencers[index];
        long next = Math.max(nextSequences[index], Math.max(1, sequence - RECORDS_KEPT));
        for (Block block = source.advanceTo(next); block != null; block = source.advanceTo(next)) {
            next = block.lastSequence() + 1;
        }
        nextSequences[index] = next;
        sequence = Math.max(sequence, next - 1);
        source.follow(source.leads() ? Feed.HEADERS : Feed.BLOCKS, next, nowNanos);
    }

    @Override
    public long idleNanos() {
        return periodNanos;
    }

    /** The newest record that has come back. From any thread. */
    long sequence() {
        return sequence;
    }

    @Override
    public void close() {
        ingress.close();
        Stream.of(sequencers).forEach(Source::close);
    }
}
