package meridian.operator.warmup;

import java.time.Duration;
import java.util.stream.Stream;
import meridian.platform.Duty;
import meridian.platform.Node;
import meridian.platform.NodeRole;
import meridian.platform.net.Network;
import meridian.stream.block.Block;
import meridian.stream.ingress.SequencerClient;
import meridian.stream.net.Feed;
import meridian.stream.net.Source;
import org.agrona.concurrent.UnsafeBuffer;

/** Does to a {@link ScratchGroup} what gateways and relays do to the real one: submits every kind of input, and reads the blocks. */
final class ScratchSubmitters implements Duty {
    private static final int SUBMITTERS = 2;
    private static final int SESSIONS = 1_000;
    private static final int REQUESTS_PER_BATCH = 16;
    private static final int REQUESTS_PER_LOGIN = 50;
    private static final int REQUESTS_PER_RESEND = 499;
    private static final int MOST_PENDING_BYTES = 128 << 10;
    private static final int RECORDS_KEPT = 10_000;

    private final SequencerClient[] submitters;
    private final Source[] sequencers;
    private final long[] nextSequences;
    private final long periodNanos;
    private final UnsafeBuffer payload = new UnsafeBuffer(new byte[64]);

    private long requests;
    private long submittedNanos;
    private volatile long sequence;

    /** @param period between one batch and the next */
    ScratchSubmitters(Node node, Network network, Duration period) {
        periodNanos = period.toNanos();
        submittedNanos = node.clock().nanoTime();
        submitters = Stream.generate(() -> new SequencerClient(node, network))
                .limit(SUBMITTERS)
                .toArray(SequencerClient[]::new);
        sequencers = node.cluster().nodes(NodeRole.SEQUENCER).stream()
                .map(sequencer -> new Source(node.clock(), network, sequencer.peerAddress()))
                .toArray(Source[]::new);
        nextSequences = new long[sequencers.length];
    }

    @Override
    public int doWork(long nowNanos) {
        if (nowNanos - submittedNanos >= periodNanos) {
            submittedNanos = nowNanos;
            submitBatch();
        }
        for (SequencerClient submitter : submitters) {
            submitter.poll(nowNanos);
        }
        for (int i = 0; i < sequencers.length; i++) {
            read(i, nowNanos);
        }
        return 0;
    }

    private void submitBatch() {
        // A session keeps to one submitter, so its requests stay in order.
        SequencerClient submitter = submitters[(int) (requests % SESSIONS / REQUESTS_PER_BATCH % SUBMITTERS)];
        if (submitter.pendingBytes() < MOST_PENDING_BYTES) {
            do {
                submitRequest(submitter);
            } while (++requests % SESSIONS % REQUESTS_PER_BATCH != 0);
            submitter.releaseHistoryBefore(sequence - RECORDS_KEPT);
        }
    }

    private void submitRequest(SequencerClient submitter) {
        int session = (int) (requests % SESSIONS) + 1;
        long earlier = requests / SESSIONS;
        int epoch = (int) (earlier / REQUESTS_PER_LOGIN) + 1;
        int length = payload.capacity() - session % (payload.capacity() / 2);
        if (earlier % REQUESTS_PER_LOGIN == 0) {
            submitter.logout(session, epoch - 1);
            submitter.login(session, epoch - 1, payload, 0, length);
        }
        submitter.request(session, epoch, earlier + 1, payload, 0, length);
        if (requests % REQUESTS_PER_RESEND == 0) {
            submitter.request(session, epoch, earlier + 1, payload, 0, length);
            submitter.service(payload, 0, length);
        }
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
        Stream.of(submitters).forEach(SequencerClient::close);
        Stream.of(sequencers).forEach(Source::close);
    }
}
