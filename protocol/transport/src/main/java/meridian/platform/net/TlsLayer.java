package meridian.platform.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.net.InetSocketAddress;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;

/**
 * Stands between a link's frames and its socket. The arithmetic of a handshake is done on another thread, so that a wave of logins
 * holds up no order, and a silent caller gets no engine at all. See {@code journal/220}.
 */
final class TlsLayer {
    private static final long PEER_HANDSHAKE_MILLIS = 10_000;

    private static final int STEP_BYTES = 24 << 10;

    /** A socket whose peer has gone is read even during a pause. */
    private static final int MOST_WAITING_BYTES = 2 * Buffers.LARGEST_READ_BYTES;

    private final FramedLink link;
    private final Buffers buffers;
    private final InetSocketAddress port;

    /** Null until the first step of the handshake is over, and once the link has closed. */
    private TlsRecords records;

    /** What has been received and not decrypted, or null. */
    private ByteBuf waiting;

    /** While set, the records belong to another thread. */
    private boolean stepping;

    private Runnable withdrawStep = () -> {};
    private Future<?> deadline;
    private boolean connected;
    private boolean secured;
    private X509Certificate peerCertificate;
    private int peerId = Link.UNPROVEN;

    /** @param port the address that was dialled, by either end */
    TlsLayer(FramedLink link, InetSocketAddress port) {
        this.link = link;
        this.port = port;
        buffers = link.network.buffers();
    }

    void onConnected() {
        connected = true;
        if (!link.accepted) {
            long millis = link.wire == Wire.PEER ? PEER_HANDSHAKE_MILLIS : Tls.CLIENT_HANDSHAKE_MILLIS;
            deadline = link.network
                    .loop()
                    .schedule(() -> link.end("TLS failed: the handshake timed out"), millis, TimeUnit.MILLISECONDS);
            beginStep();
        }
    }

    /** The bytes are only lent. */
    void onBytes(ByteBuf bytes) {
        if (link.hasEnded()) {
            return;
        }
        if (secured && waiting == null) {
            decrypt(bytes);
            return;
        }
        keep(bytes);
        if (!stepping) {
            takeWaiting();
        } else if (waiting.readableBytes() > MOST_WAITING_BYTES) {
            link.end("closed by the peer, with too much unread");
        } else {
            link.onPauseChanged();
        }
    }

    /** Whether more input could only pile up here. */
    boolean wantsAPause() {
        return stepping && waiting != null;
    }

    private void keep(ByteBuf bytes) {
        waiting =
                (waiting == null ? buffers.take(bytes.readableBytes()) : waiting.discardReadBytes()).writeBytes(bytes);
    }

    private void takeWaiting() {
        try {
            // A client shows no certificate, so the end of its handshake costs less than a change of threads.
            if (secured
                    || (records != null && link.accepted && link.wire != Wire.PEER && !TlsRecords.hasHello(waiting))) {
                ByteBuf taken = waiting;
                waiting = null;
                decrypt(taken);
                buffers.giveBack(taken);
            } else if (TlsRecords.hasWholeRecord(waiting)) {
                beginStep();
            }
        } catch (SSLException e) {
            fail(e);
        }
    }

    private void decrypt(ByteBuf received) {
        ByteBuf plain = buffers.forDecrypting();
        ByteBuf reply = buffers.forEncrypting();
        SSLException failure = null;
        try {
            records.decrypt(received, plain, reply);
        } catch (SSLException e) {
            failure = e;
        }
        if (received.isReadable()) {
            keep(received);
        }
        conclude(plain, reply, failure);
    }

    private void conclude(ByteBuf plain, ByteBuf reply, Exception failure) {
        boolean heardGoodbye = records != null && records.hasHeardGoodbye();
        send(reply);
        if (!secured && failure == null && !link.hasEnded() && records.isEstablished()) {
            onSecured();
        }
        if (secured && plain.isReadable()) {
            link.onPlainBytes(plain);
        }
        if (failure != null) {
            fail(failure);
        } else if (heardGoodbye) {
            link.end(LinkHandler.HUNG_UP); // It may keep its socket open for the answer.
        }
    }

    private void beginStep() {
        Step step = new Step(waiting == null ? Unpooled.EMPTY_BUFFER : Unpooled.copiedBuffer(waiting));
        dropWaiting();
        stepping = true;
        if (link.accepted) {
            withdrawStep = link.arrival().submit(step);
        } else {
            ForkJoinPool.commonPool().execute(step);
        }
    }

    /** Its buffers are on the heap, so nothing is lost if its network closes meanwhile. */
    private final class Step implements Runnable {
        private final ByteBuf received;
        private final ByteBuf plain = Unpooled.buffer(0);
        private final ByteBuf reply = Unpooled.buffer(0);
        private Exception failure;

        Step(ByteBuf received) {
            this.received = received;
        }

        @Override
        public void run() {
            // The engine wants room for its longest record, which on the heap would be 64 kB of garbage for each step.
            ByteBuf roomForPlain = Buffers.ALLOCATOR.directBuffer(STEP_BYTES);
            ByteBuf roomForReply = Buffers.ALLOCATOR.directBuffer(STEP_BYTES);
            try {
                if (records == null) {
                    records = new TlsRecords(link.network.tls().newEngine(link), roomForReply);
                }
                records.decrypt(received, roomForPlain, roomForReply);
            } catch (SSLException | RuntimeException e) {
                failure = e;
            }
            plain.writeBytes(roomForPlain);
            reply.writeBytes(roomForReply);
            roomForPlain.release();
            roomForReply.release();
            link.network.post(this::finish);
        }

        private void finish() {
            stepping = false;
            withdrawStep = () -> {};
            if (link.hasEnded()) {
                release();
                return;
            }
            if (link.accepted) {
                link.arrival().onAnswered();
            }
            ByteBuf later = waiting;
            waiting = null;
            if (received.isReadable()) {
                keep(received);
            }
            if (later != null) {
                keep(later);
                buffers.giveBack(later);
                link.onPauseChanged();
            }
            conclude(buffers.forDecrypting().writeBytes(plain), reply, failure);
            if (waiting != null && !link.hasEnded()) {
                takeWaiting();
            }
        }
    }

    private void onSecured() {
        secured = true;
        if (!link.accepted) {
            link.network.handshakes().onSecured(link, System.nanoTime());
        }
        cancelDeadline();
        if (link.wire == Wire.PEER || !link.accepted) {
            try {
                peerCertificate = (X509Certificate) records.session().getPeerCertificates()[0];
                checkPeer();
                if (hasRetiredKey()) {
                    link.close(RetiredLinks.REASON);
                }
            } catch (SSLPeerUnverifiedException e) {
                link.close("it has no key");
            }
        }
        if (!link.hasEnded()) {
            link.onEstablished();
        }
    }

    /** Replaces the batch's bytes by their records. */
    void encrypt(ByteBuf batch) throws SSLException {
        ByteBuf encrypted = buffers.forEncrypting();
        records.encrypt(batch, encrypted);
        batch.clear().writeBytes(encrypted);
    }

    private void send(ByteBuf reply) {
        if (reply.isReadable()) {
            link.queue(buffers.take(reply.readableBytes()).writeBytes(reply));
            if (!link.awaitsRoom()) {
                link.writeQueued();
            }
        }
    }

    private void fail(Exception failure) {
        Throwable cause = failure;
        while (cause.getCause() != null) {
            cause = cause.getCause();
        }
        link.end("TLS failed: " + cause.getMessage());
    }

    /** Ends a link to a node whose key does not count, or does so no longer. */
    void checkPeer() {
        try {
            if (peerCertificate != null && link.wire == Wire.PEER) {
                peerId = link.network.tls().trust().identify(peerCertificate, port, link.accepted);
            } else if (peerCertificate != null) {
                link.network.tls().trust().requireUnrevoked(peerCertificate);
            }
        } catch (CertificateException refusal) {
            link.close(refusal.getMessage());
        }
    }

    boolean hasRetiredKey() {
        return peerCertificate != null && !link.network.tls().trust().trustsSignerOf(peerCertificate);
    }

    int peerId() {
        return peerId;
    }

    boolean isHandshaking() {
        return connected && !secured && !link.hasEnded();
    }

    /** Just before the socket closes. The goodbye goes only if there is room for it at once. */
    void sayGoodbye() {
        if (!stepping && records != null) {
            ByteBuf goodbye = buffers.forEncrypting();
            records.sayGoodbye(goodbye);
            send(goodbye);
        }
        release();
    }

    void release() {
        cancelDeadline();
        withdrawStep.run();
        dropWaiting();
        if (!stepping && records != null) {
            records.release();
            records = null;
        }
    }

    private void cancelDeadline() {
        if (deadline != null) {
            deadline.cancel(false);
            deadline = null;
        }
    }

    private void dropWaiting() {
        if (waiting != null) {
            buffers.giveBack(waiting);
            waiting = null;
        }
    }
}
