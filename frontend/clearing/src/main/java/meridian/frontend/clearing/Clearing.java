package meridian.frontend.clearing;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import meridian.delivery.DeliveryStatus;
import meridian.delivery.topics.Notations;
import meridian.frontend.common.ClientConnection;
import meridian.frontend.common.ClientPort;
import meridian.frontend.common.FrontEnd;
import meridian.platform.Admin;
import meridian.platform.Node;
import meridian.platform.NodeRole;
import meridian.platform.net.Link;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;
import meridian.protocol.fix.ExecutionReport.Notation;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.FixWriter;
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
    private static final long EVENT_INTERVAL_NANOS = SECONDS.toNanos(10);
    /** A firm stays for weeks, and the secret behind its ticket can be replaced meanwhile. */
    private static final long TICKET_INTERVAL_NANOS = SECONDS.toNanos(2);

    private static final int MAX_UNCOMMITTED_BYTES = 64 << 10;
    private static final DirectBuffer NO_BODY = new UnsafeBuffer(new byte[0]);

    private final Ingress ingress;
    private final Int2ObjectHashMap<Firm> firms = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<Notation> notations = new Int2ObjectHashMap<>();
    private final UnsafeBuffer request =
            new UnsafeBuffer(new byte[MessageHeaderEncoder.ENCODED_LENGTH + ReserveClearingNumberEncoder.BLOCK_LENGTH]);
    private final ReserveClearingNumberEncoder reserve =
            new ReserveClearingNumberEncoder().wrapAndApplyHeader(request, 0, new MessageHeaderEncoder());
    private final List<Firm> allFirms = new ArrayList<>();
    private final Admin admin;
    private final AtomicLong reportsRejected = new AtomicLong();
    private final AtomicLong firmsAhead = new AtomicLong();
    private final Map<String, Long> eventAtNanos = new HashMap<>();
    private final boolean needsTickets;
    private long ticketsRenewedNanos;
    private long lastToken;
    private boolean awaitsNotations;

    public Clearing(Node node, Network network, DeliveryStatus delivery, Ingress ingress) {
        super(
                new ClientPort(node, NodeRole.CLEARING, Wire.RAW, delivery, MAX_CLIENTS, Firm.MAX_CONNECTIONS),
                network,
                heartbeat());
        this.ingress = ingress;
        lastToken = (long) (node.incarnation() & Integer.MAX_VALUE) << Integer.SIZE;
        needsTickets = node.cluster().keys().isPresent();
        ticketsRenewedNanos = clock().nanoTime();
        admin = node.admin();
        admin.counter("reports_rejected", "Reports that a clearing firm's engine rejected", reportsRejected::get);
        admin.counter(
                "firms_ahead", "Logons of firms that expect a number which has not been reached", firmsAhead::get);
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
        allFirms.forEach(Firm::forgetOutput);
    }

    @Override
    protected int poll(long nowNanos) {
        for (int index = 0; index < allFirms.size(); index++) {
            Firm firm = allFirms.get(index);
            for (long number; hasRoomInSequence() && (number = firm.nextToRepeat(nowNanos)) != 0; ) {
                reserve(firm, -number);
            }
        }
        if (needsTickets && nowNanos - ticketsRenewedNanos >= TICKET_INTERVAL_NANOS) {
            ticketsRenewedNanos = nowNanos;
            allFirms.forEach(firm -> firm.renewTicket(replicas()));
        }
        return ingress.poll(nowNanos);
    }

    @Override
    public void close() {
        super.close();
        ingress.close();
    }

    Firm firm(int sessionId) {
        Firm firm = firms.get(sessionId);
        if (firm == null) {
            firm = new Firm(sessionId, clock().nanoTime());
            firms.put(sessionId, firm);
            allFirms.add(firm);
        }
        return firm;
    }

    void onRejected(Firm firm, long msgSeqNum, boolean forGood) {
        reportsRejected.incrementAndGet();
        tell(forGood ? "report_refused" : "report_rejected", firm, "rejected message " + msgSeqNum);
    }

    void onFirmAhead(Firm firm, long expectedMsgSeqNum) {
        firmsAhead.incrementAndGet();
        tell("firm_ahead", firm, "expects message " + expectedMsgSeqNum + ", which its stream has not reached");
    }

    /** Asks the sequence for a number in the firm's stream. Returns the token that it will come with, or 0 if it is too soon to ask. */
    long reserveNumber(Firm firm, long nowNanos) {
        if (!hasRoomInSequence() || !firm.mayReserve(nowNanos)) {
            return ReportStream.NO_TOKEN;
        }
        reserve(firm, ++lastToken);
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

    private static DirectBuffer heartbeat() {
        FixWriter writer = new FixWriter(Fix.VENUE, Fix.VENUE).begin(Fix.HEARTBEAT, 1, 0);
        return new UnsafeBuffer(writer.finish(), writer.offset(), writer.length());
    }

    private boolean hasRoomInSequence() {
        return ingress.pendingBytes() <= MAX_UNCOMMITTED_BYTES;
    }

    private void reserve(Firm firm, long token) {
        reserve.sessionId(firm.sessionId).token(token);
        ingress.service(request, 0, request.capacity(), firm.ticket);
    }

    /** A firm decides how often these happen, so only some go on the timeline. */
    private void tell(String kind, Firm firm, String what) {
        long nowNanos = clock().nanoTime();
        String topic = kind + firm.sessionId;
        if (nowNanos - eventAtNanos.getOrDefault(topic, nowNanos - EVENT_INTERVAL_NANOS) >= EVENT_INTERVAL_NANOS) {
            eventAtNanos.put(topic, nowNanos);
            admin.event(kind, replicas().position(), "clearing session " + firm.sessionId + " " + what);
        }
    }
}
