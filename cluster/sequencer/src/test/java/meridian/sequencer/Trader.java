package meridian.sequencer;

import java.util.concurrent.atomic.AtomicLong;
import meridian.platform.Duty;
import meridian.platform.Node;
import meridian.platform.net.Network;
import meridian.stream.ingress.Ingress;
import meridian.stream.ingress.SequencerClient;
import org.agrona.concurrent.UnsafeBuffer;

/** One session that logs in and sends the requests 1, 2, 3, ..., each carrying its own ID, as far as it is told. */
final class Trader implements Duty {
    static final int PAYLOAD_BYTES = 200;

    private static final int REQUESTS_PER_MILLISECOND = 25;
    private static final long MAX_PENDING_BYTES = 1 << 20;

    private final int sessionId;
    private final Ingress ingress;
    private final UnsafeBuffer payload = new UnsafeBuffer(new byte[PAYLOAD_BYTES]);
    private final AtomicLong target = new AtomicLong();
    private long sentNanos;
    private volatile int requestsPerMillisecond = REQUESTS_PER_MILLISECOND;
    private volatile long sent;
    private volatile long acknowledged;
    private volatile boolean available;

    Trader(Node node, int sessionId) {
        this.sessionId = sessionId;
        Network network = node.newNetwork();
        ingress = new SequencerClient(node, network);
        ingress.login(sessionId, 0, payload, 0, 0);
        sentNanos = node.clock().nanoTime();
        node.run("trader-" + sessionId, network, this);
    }

    @Override
    public synchronized int doWork(long nowNanos) {
        if (nowNanos - sentNanos >= 1_000_000 && ingress.pendingBytes() < MAX_PENDING_BYTES) {
            sentNanos = nowNanos;
            for (int i = 0; i < requestsPerMillisecond && sent < target.get(); i++) {
                payload.putLong(0, ++sent);
                ingress.request(sessionId, 1, sent, payload, 0, PAYLOAD_BYTES);
            }
        }
        if (ingress.pendingBytes() == 0) {
            acknowledged = sent;
        }
        available = ingress.available();
        return ingress.poll(nowNanos);
    }

    void send(long requests) {
        target.addAndGet(requests);
    }

    synchronized void releaseHistoryBefore(long sequence) {
        ingress.releaseHistoryBefore(sequence);
    }

    void keepSending() {
        target.set(Long.MAX_VALUE);
    }

    /** So few that each entry is small. */
    void keepSendingFew() {
        requestsPerMillisecond = 1;
        keepSending();
    }

    synchronized void stopSending() {
        target.set(sent);
    }

    boolean isAcknowledged() {
        return acknowledged == target.get();
    }

    int sessionId() {
        return sessionId;
    }

    long acknowledged() {
        return acknowledged;
    }

    boolean seesALeader() {
        return available;
    }
}
