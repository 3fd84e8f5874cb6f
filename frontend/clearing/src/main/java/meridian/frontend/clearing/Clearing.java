package meridian.frontend.clearing;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import meridian.client.SessionConfig;
import meridian.client.session.Session;
import meridian.client.session.SessionListener;
import meridian.delivery.DeliveryStatus;
import meridian.delivery.LoginClaim;
import meridian.delivery.LoginVerdict;
import meridian.frontend.common.ClientConnection;
import meridian.frontend.common.ClientPort;
import meridian.frontend.common.FrontEnd;
import meridian.platform.Admin;
import meridian.platform.Allowance;
import meridian.platform.Node;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.net.Link;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;
import meridian.protocol.Envelope;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.FixWriter;
import meridian.protocol.sbe.ClearingLogonEncoder;
import meridian.protocol.sbe.ClearingResumeEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.ReserveClearingNumberEncoder;
import meridian.stream.ingress.Ingress;
import meridian.stream.ingress.SequencerClient;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The FIX 4.4 acceptor. It reports each clearing firm's fills (docs/drop-copy.md), and takes traders' orders (docs/fix.md). */
public final class Clearing extends FrontEnd {
    private static final Logger LOG = LoggerFactory.getLogger(Clearing.class);
    private static final int MAX_FIRMS = 256;
    private static final int MAX_TRADERS = 1_024;
    private static final int VERSION_OF_ORDER_ENTRY = 4;
    private static final long EVENT_INTERVAL_NANOS = SECONDS.toNanos(10);
    /** A firm stays for weeks, and the secret behind its ticket can be replaced meanwhile. */
    private static final long TICKET_INTERVAL_NANOS = SECONDS.toNanos(2);

    /** Anybody can have a Logon refused, so after a burst the log gets one line a second. */
    private static final long LOG_LINE_NANOS = SECONDS.toNanos(1);

    private static final long TIDY_INTERVAL_NANOS = SECONDS.toNanos(1);
    private static final int MAX_UNCOMMITTED_BYTES = 64 << 10;

    private final Node node;
    private final Network network;
    private final Ingress ingress;
    private long leaderlessAtNanos = clock().nanoTime();
    private final Int2ObjectHashMap<Engine> engines = new Int2ObjectHashMap<>();
    private Listings listings;
    private final RequestRoom requestRoom = new RequestRoom();
    private final Semaphore firmsPlaces = new Semaphore(MAX_FIRMS);
    private final Semaphore tradersPlaces = new Semaphore(MAX_TRADERS);
    private final UnsafeBuffer request =
            new UnsafeBuffer(new byte[Envelope.HEADER_BYTES + ClearingLogonEncoder.BLOCK_LENGTH]);
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final List<Engine> allEngines = new ArrayList<>();
    private final List<LongPredicate> finishing = new ArrayList<>();
    private final Admin admin;
    private final AtomicLong reportsRejected = new AtomicLong();
    private final AtomicLong firmsAhead = new AtomicLong();
    private final AtomicLong logonsRefused = new AtomicLong();
    private final Allowance logLines;
    private final Map<String, Long> eventAtNanos = new HashMap<>();
    private final boolean needsTickets;
    private long ticketsRenewedNanos;
    private long tidiedNanos;
    private long lastToken;

    public Clearing(Node node, Network network, DeliveryStatus delivery, Ingress ingress) {
        super(
                new ClientPort(
                        node, NodeRole.CLEARING, Wire.RAW, delivery, MAX_FIRMS + MAX_TRADERS, Engine.MAX_CONNECTIONS),
                network,
                heartbeat());
        this.node = node;
        this.network = network;
        this.ingress = ingress;
        listings = new Listings(replicas(), clock());
        lastToken = (long) (node.incarnation() & Integer.MAX_VALUE) << Integer.SIZE;
        needsTickets = node.cluster().keys().isPresent();
        tidiedNanos = ticketsRenewedNanos = clock().nanoTime();
        logLines = new Allowance(60 * LOG_LINE_NANOS, clock().nanoTime());
        admin = node.admin();
        admin.counter("logons_refused", "FIX Logons that were refused", logonsRefused::get);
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
        return new FixConnection(this, link);
    }

    @Override
    protected void onOutput(int sessionId, long number, DirectBuffer message, int offset, int length) {
        Engine engine = engines.get(sessionId);
        if (engine != null) {
            engine.onOutput(number, message, offset, length);
        }
    }

    @Override
    protected void onGap() {
        allEngines.forEach(Engine::forgetOutput);
        listings = new Listings(replicas(), clock()); // A new timeline may give a lost listing's ID to another.
    }

    @Override
    protected int poll(long nowNanos) {
        for (int index = 0; index < allEngines.size(); index++) {
            Engine engine = allEngines.get(index);
            for (Reservation repeat; hasRoomInSequence() && (repeat = engine.nextToRepeat(nowNanos)) != null; ) {
                reserve(engine, repeat);
            }
        }
        if (nowNanos - tidiedNanos >= TIDY_INTERVAL_NANOS) {
            tidiedNanos = nowNanos;
            allEngines.removeIf(engine ->
                    engine.tidy(replicas().venueNanos(), nowNanos) && engines.remove(engine.sessionId) != null);
        }
        if (needsTickets && nowNanos - ticketsRenewedNanos >= TICKET_INTERVAL_NANOS) {
            ticketsRenewedNanos = nowNanos;
            allEngines.forEach(engine -> engine.renewTicket(replicas()));
        }
        for (int index = finishing.size() - 1; index >= 0; index--) { // One may add another.
            if (finishing.get(index).test(nowNanos)) {
                finishing.remove(index);
            }
        }
        leaderlessAtNanos = ingress.available() ? leaderlessAtNanos : nowNanos;
        return ingress.poll(nowNanos);
    }

    /** For how long the venue is known to have been sequencing without a break. */
    long sequencingNanos(long nowNanos) {
        return nowNanos - leaderlessAtNanos;
    }

    @Override
    protected boolean hasWorkLeft() {
        return !finishing.isEmpty();
    }

    @Override
    public void close() {
        super.close();
        ingress.close();
    }

    Engine engine(int sessionId) {
        Engine engine = engines.get(sessionId);
        if (engine == null) {
            engine = new Engine(sessionId, clock().nanoTime());
            engines.put(sessionId, engine);
            allEngines.add(engine);
        }
        return engine;
    }

    void onRejected(Engine engine, long msgSeqNum, boolean forGood) {
        if (engine.isTraders) {
            return;
        }
        reportsRejected.incrementAndGet();
        tell(forGood ? "report_refused" : "report_rejected", engine, "rejected message " + msgSeqNum);
    }

    void onEngineAhead(Engine engine, long expectedMsgSeqNum) {
        if (engine.isTraders) {
            return;
        }
        firmsAhead.incrementAndGet();
        tell("firm_ahead", engine, "expects message " + expectedMsgSeqNum + ", which this history has not led it to");
    }

    /** @param claim null if the Logon could not be read */
    void onLogonRefused(InetSocketAddress from, LoginClaim claim, String reason) {
        logonsRefused.incrementAndGet();
        if (logLines.isLeft(clock().nanoTime())) {
            logLines.spend(LOG_LINE_NANOS, clock().nanoTime());
            LOG.info("Refused a FIX Logon from {}{}: {}", from, claim == null ? "" : " for " + claim, reason);
        }
    }

    /** Returns the token for a Logon or a reservation that may be sequenced now, or 0 if it is too soon. */
    long newToken(Engine engine, long nowNanos) {
        return hasRoomInSequence() && engine.mayReserve(nowNanos) ? ++lastToken : ReportStream.NO_TOKEN;
    }

    /** The core refuses it if the password or the holder of the session has changed since it was checked. */
    void logOn(Engine engine, long token, Logon logon, LoginVerdict checked, long lastSeen, boolean isTested) {
        submit(
                engine,
                begin(new ClearingLogonEncoder())
                        .sessionId(engine.sessionId)
                        .token(token)
                        .msgSeqNum(logon.msgSeqNum())
                        .fixesCompId(logon.lifelong() ? Flag.No : Flag.Yes)
                        .senderCompId(logon.compId())
                        .resets(logon.resets() ? Flag.Yes : Flag.No)
                        .firstUnseen(lastSeen + 1)
                        .sendingTime(logon.sentEpochMilli())
                        .tested(isTested ? Flag.Yes : Flag.No)
                        .passwordMark(checked.passwordMark()));
    }

    void reserve(Engine engine, Reservation reservation) {
        submit(
                engine,
                begin(new ReserveClearingNumberEncoder())
                        .sessionId(engine.sessionId)
                        .token(reservation.token())
                        .logon(reservation.logon())
                        .received(reservation.received())
                        .confirmed(reservation.confirmed())
                        .furtherRepeats((short) reservation.furtherRepeats()));
    }

    /** Tells the core which number of the stream the engine expects. Returns the token that will show it to have heard. */
    long resume(Engine engine, Logon logon, long answer, long expected) {
        submit(engine, beginResume(engine, answer).expected(expected).program(logon.program()));
        return lastToken;
    }

    /** The core bars every reset until it has this, so a Logon whose answer nobody awaits does not use the refusal up. */
    void onToldOfLoss(Engine engine, Logon logon) {
        submit(engine, beginResume(engine, 0).toldOfLoss(Flag.Yes).program(logon.program()));
    }

    /** Tells the core that a trader's engine has read of the loss. Returns the token that will show it to have heard. */
    long onHeardOfLoss(Engine engine, long answer) {
        submit(engine, beginResume(engine, answer).heardOfLoss(Flag.Yes));
        return lastToken;
    }

    /** Older rules ignore this record, because its {@code logon} is 0. */
    void onEngineTime(Engine engine, long answer, EngineClock.Correction correction) {
        submit(
                engine,
                beginResume(engine, 0)
                        .expected(answer)
                        .engineTime(correction.epochMilli())
                        .clockLoss(correction.lossMillis()));
    }

    RequestRoom requestRoom() {
        return requestRoom;
    }

    int turnsOfThisCycle() {
        return turns();
    }

    Listings listings() {
        return listings;
    }

    /** A trader's requests go to the front ends for orders, as any client's do. Those of a site that stands by take nobody. */
    Session openOrderSession(LoginClaim claim, SessionListener listener) {
        List<InetSocketAddress> desks = node.cluster().serviceAddresses(NodeRole.ORDERS);
        return new Session(network, clock(), new SessionConfig(desks, claim.sessionId(), claim.password()), listener);
    }

    /** If this process hangs, cancel-on-disconnect must act as soon as it does for a front end for orders. That leaves time to sequence it. */
    long silenceLimitMillis() {
        return node.cluster().get(Setting.GATEWAY_TIMEOUT_MS) * 9 / 10;
    }

    /** For work that outlives its connection. It is given the time in each cycle. */
    void pollUntilDone(LongPredicate isDone) {
        finishing.add(isDone);
    }

    boolean takesOrders() {
        return node.finalVersion() >= VERSION_OF_ORDER_ENTRY;
    }

    /** Traders and clearing firms have their own places, so neither can keep the other out. */
    Semaphore placesFor(Logon logon) {
        return logon.isForOrders() ? tradersPlaces : firmsPlaces;
    }

    private static DirectBuffer heartbeat() {
        FixWriter writer = new FixWriter(Fix.VENUE, Fix.VENUE).begin(Fix.HEARTBEAT, 1, 0);
        return new UnsafeBuffer(writer.finish(), writer.offset(), writer.length());
    }

    boolean hasRoomInSequence() {
        return ingress.pendingBytes() <= MAX_UNCOMMITTED_BYTES;
    }

    private <E extends MessageEncoderFlyweight> E begin(E encoder) {
        return Envelope.begin(encoder, header, request, 0);
    }

    private ClearingResumeEncoder beginResume(Engine engine, long answer) {
        return begin(new ClearingResumeEncoder())
                .sessionId(engine.sessionId)
                .token(++lastToken)
                .logon(answer)
                .expected(0)
                .toldOfLoss(Flag.No)
                .heardOfLoss(Flag.No)
                .program(0)
                .engineTime(0)
                .clockLoss(0);
    }

    private void submit(Engine engine, MessageEncoderFlyweight message) {
        ingress.service(request, 0, Envelope.HEADER_BYTES + message.encodedLength(), engine.ticket);
    }

    /** A firm decides how often these happen, so only some go on the timeline. */
    private void tell(String kind, Engine engine, String what) {
        long nowNanos = clock().nanoTime();
        String topic = kind + engine.sessionId;
        if (nowNanos - eventAtNanos.getOrDefault(topic, nowNanos - EVENT_INTERVAL_NANOS) >= EVENT_INTERVAL_NANOS) {
            eventAtNanos.put(topic, nowNanos);
            admin.event(kind, replicas().position(), "clearing session " + engine.sessionId + " " + what);
        }
    }
}
