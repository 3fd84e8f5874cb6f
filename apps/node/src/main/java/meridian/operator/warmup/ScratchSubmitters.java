package meridian.operator.warmup;

import java.time.Duration;
import java.util.stream.Stream;
import meridian.platform.Duty;
import meridian.platform.LoginTickets;
import meridian.platform.Node;
import meridian.platform.net.Network;
import meridian.protocol.DeskAddress;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.NodeAliveEncoder;
import meridian.protocol.sbe.ProvenLoginEncoder;
import meridian.stream.ingress.SequencerClient;
import org.agrona.concurrent.UnsafeBuffer;

/** Does to a {@link ScratchGroup} what front ends do to the real one: submits every kind of input. */
final class ScratchSubmitters implements Duty {
    private static final int SUBMITTERS = 2;
    private static final int SESSIONS = 1_000;
    private static final int REQUESTS_PER_BATCH = 16;
    private static final int REQUESTS_PER_LOGIN = 50;
    private static final int REQUESTS_PER_RESEND = 499;
    private static final int MOST_PENDING_BYTES = 128 << 10;

    private final SequencerClient[] submitters;
    private final int nodeId;
    private final LoginTickets tickets;
    private final long periodNanos;
    private final UnsafeBuffer payload = new UnsafeBuffer(new byte[64]);

    private final UnsafeBuffer login =
            new UnsafeBuffer(new byte[Envelope.HEADER_BYTES + ProvenLoginEncoder.BLOCK_LENGTH]);
    private long requests;
    private long submittedNanos;

    /** @param period between one batch and the next */
    ScratchSubmitters(Node node, Network network, LoginTickets tickets, Duration period) {
        this.tickets = tickets;
        nodeId = node.config().id();
        Envelope.begin(new NodeAliveEncoder(), new MessageHeaderEncoder(), payload, 0)
                .oldestRules((short) 1)
                .newestRules((short) 255);
        Envelope.begin(new ProvenLoginEncoder(), new MessageHeaderEncoder(), login, 0)
                .gatewayId((short) nodeId)
                .token(DeskAddress.token(0, nodeId, 0));
        periodNanos = period.toNanos();
        submittedNanos = node.clock().nanoTime();
        submitters = Stream.generate(() -> new SequencerClient(node, network))
                .limit(SUBMITTERS)
                .toArray(SequencerClient[]::new);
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
        return 0;
    }

    private void submitBatch() {
        // A session keeps to one submitter, so its requests stay in order.
        SequencerClient submitter = submitters[(int) (requests % SESSIONS / REQUESTS_PER_BATCH % SUBMITTERS)];
        if (submitter.pendingBytes() < MOST_PENDING_BYTES) {
            do {
                submitRequest(submitter);
            } while (++requests % SESSIONS % REQUESTS_PER_BATCH != 0);
        }
    }

    private void submitRequest(SequencerClient submitter) {
        int session = (int) (requests % SESSIONS) + 1;
        long earlier = requests / SESSIONS;
        int epoch = (int) (earlier / REQUESTS_PER_LOGIN) + 1;
        int length = payload.capacity() - session % (payload.capacity() / 2);
        if (earlier % REQUESTS_PER_LOGIN == 0) {
            submitter.logout(session, epoch - 1);
            submitter.login(
                    session, epoch - 1, tickets.issue(nodeId, session, epoch - 1, 0), login, 0, login.capacity());
        }
        submitter.request(session, epoch, earlier + 1, payload, 0, length);
        if (requests % REQUESTS_PER_RESEND == 0) {
            submitter.request(session, epoch, earlier + 1, payload, 0, length);
            submitter.service(payload, 0, length);
        }
    }

    @Override
    public long idleNanos() {
        return periodNanos;
    }

    @Override
    public void close() {
        Stream.of(submitters).forEach(SequencerClient::close);
    }
}
