package meridian.frontend.clearing;

import meridian.delivery.DeliveryStatus;
import meridian.delivery.topics.Notations;
import meridian.frontend.common.ClientConnection;
import meridian.frontend.common.ClientPort;
import meridian.frontend.common.FrontEnd;
import meridian.platform.Node;
import meridian.platform.NodeRole;
import meridian.platform.net.Link;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;
import meridian.protocol.fix.ExecutionReport.Notation;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.ReserveClearingNumberEncoder;
import meridian.stream.ingress.Ingress;
import meridian.stream.ingress.SequencerClient;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/** The front end for drop copy: a FIX 4.4 acceptor that reports each clearing firm's fills. See docs/drop-copy.md. */
public final class Clearing extends FrontEnd {
    private static final int MAX_CLIENTS = 256;
    private static final int MAX_PER_FIRM = 8;
    private static final int MAX_UNCOMMITTED_BYTES = 64 << 10;
    private static final DirectBuffer NO_BODY = new UnsafeBuffer(new byte[0]);

    private final Ingress ingress;
    private final Int2ObjectHashMap<Firm> firms = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<Notation> notations = new Int2ObjectHashMap<>();
    private final UnsafeBuffer request =
            new UnsafeBuffer(new byte[MessageHeaderEncoder.ENCODED_LENGTH + ReserveClearingNumberEncoder.BLOCK_LENGTH]);
    private final ReserveClearingNumberEncoder reserve =
            new ReserveClearingNumberEncoder().wrapAndApplyHeader(request, 0, new MessageHeaderEncoder());
    private long lastToken;
    private boolean awaitsNotations;

    public Clearing(Node node, Network network, DeliveryStatus delivery, Ingress ingress) {
        super(new ClientPort(node, NodeRole.CLEARING, Wire.RAW, delivery, MAX_CLIENTS, MAX_PER_FIRM), network);
        this.ingress = ingress;
        lastToken = (long) node.incarnation() << Integer.SIZE;
    }

    public static void start(Node node, DeliveryStatus delivery) {
        Network network = node.newNetwork();
        node.run("clearing", network, new Clearing(node, network, delivery, new SequencerClient(node, network)));
    }

    @Override
    protected ClientConnection accept(Link link) {
        return new FixSession(this, link);
    }

    @Override
    protected void onOutput(int sessionId, long number, DirectBuffer message, int offset, int length) {
        Firm firm = firms.get(sessionId);
        if (firm != null) {
            firm.onOutput(number, message, offset, length);
        }
    }

    @Override
    protected void onGap() {
        firms.clear();
    }

    @Override
    protected int poll(long nowNanos) {
        return ingress.poll(nowNanos);
    }

    @Override
    public void close() {
        super.close();
        ingress.close();
    }

    Firm join(int sessionId, ReportStream connection) {
        Firm firm = firms.computeIfAbsent(sessionId, id -> new Firm(id, clock().nanoTime()));
        firm.connections.add(connection);
        return firm;
    }

    /** Asks the sequence for a number in the firm's stream. Returns the token that it will come with, or 0 if it is too soon to ask. */
    long reserveNumber(Firm firm, long nowNanos) {
        if (ingress.pendingBytes() > MAX_UNCOMMITTED_BYTES || !firm.mayReserve(nowNanos)) {
            return ReportStream.NO_TOKEN;
        }
        reserve.sessionId(firm.sessionId).token(++lastToken);
        ingress.service(request, 0, request.capacity());
        return lastToken;
    }

    /** Null until a replica has been asked. A listing never changes, and is certified before any fill on it. */
    Notation notation(int instrumentId) {
        Notation notation = notations.get(instrumentId);
        if (notation == null && !awaitsNotations) {
            awaitsNotations = true;
            replicas().ask(Notations.TOPIC, NO_BODY, (answer, offset, length) -> {
                awaitsNotations = false;
                Notations.decode(answer, offset, length, notations);
            });
        }
        return notation;
    }
}
