package meridian.frontend.clearing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import meridian.client.SessionConfig;
import meridian.client.session.Session;
import meridian.client.session.SessionListener;
import meridian.client.shared.SharingNetwork;
import meridian.delivery.DeliveryStatus;
import meridian.delivery.LoginClaim;
import meridian.delivery.LoginVerdict;
import meridian.frontend.common.ClientConnection;
import meridian.frontend.common.FrontEnd;
import meridian.platform.Node;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.net.Link;
import meridian.platform.net.Network;
import meridian.protocol.Envelope;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.FixReader;
import meridian.protocol.fix.FixWriter;
import meridian.protocol.sbe.ClearingLogonEncoder;
import meridian.protocol.sbe.ClearingResumeEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.ReserveClearingNumberEncoder;
import meridian.stream.ingress.Ingress;
import meridian.stream.ingress.SequencerClient;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** One thread of the FIX 4.4 acceptor. It reports each clearing firm's fills (docs/drop-copy.md), and takes traders' orders (docs/fix.md). */
public final class Clearing extends FrontEnd {
    private static final int VERSION_OF_ORDER_ENTRY = 4;
    private static final int VERSION_OF_LEVERAGE = 6;
    private static final int VERSION_OF_OWED_REPEATS = 7;
    private static final int MAX_UNCOMMITTED_BYTES = 64 << 10;

    /** Well within what a {@link Session} takes for a stall of its thread. */
    private static final long LONGEST_VISIT_INTERVAL_NANOS = MILLISECONDS.toNanos(125);

    // All of the thread's connections use these, so they stay in the cache.
    final FixReader.Workspace readersWorkspace = new FixReader.Workspace();
    final RequestWriter requestWriter = new RequestWriter();
    final ReportWriter reportWriter = new ReportWriter(this::listings);

    private final FixPort port;
    private final Node node;
    private final SharingNetwork toDesks;
    private final Ingress ingress;
    private final Engines engines;
    private long leaderlessAtNanos = clock().nanoTime();
    private Listings listings;
    private final RequestRoom requestRoom = new RequestRoom();
    private final UnsafeBuffer request =
            new UnsafeBuffer(new byte[Envelope.HEADER_BYTES + ClearingLogonEncoder.BLOCK_LENGTH]);
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final List<LongPredicate> finishing = new ArrayList<>();
    private long lastToken;

    public Clearing(FixPort port, Network network, Ingress ingress) {
        super(port.clients, network, heartbeat());
        this.port = port;
        this.ingress = ingress;
        node = port.node;
        toDesks = new SharingNetwork(network, clock());
        engines = new Engines(port);
        listings = new Listings(replicas(), clock());
        spaceVisitsUpTo(LONGEST_VISIT_INTERVAL_NANOS);
    }

    /** Each thread has its own links to the cluster, and the kernel deals engines among them. */
    public static void start(Node node, DeliveryStatus delivery) {
        FixPort port = new FixPort(node, delivery);
        for (int thread = 1; thread <= port.threadCount(); thread++) {
            Network network = node.newNetwork();
            node.run("clearing-" + thread, network, new Clearing(port, network, new SequencerClient(node, network)));
        }
    }

    @Override
    protected ClientConnection accept(Link link) {
        return new FixConnection(this, link);
    }

    @Override
    protected void onOutput(int sessionId, long number, DirectBuffer message, int offset, int length) {
        Engine engine = engines.find(sessionId);
        if (engine != null) {
            engine.onOutput(number, message, offset, length);
        }
    }

    @Override
    protected void onGap() {
        engines.forgetOutput();
        listings = new Listings(replicas(), clock()); // A new timeline may give a lost listing's ID to another.
    }

    @Override
    protected int poll(long nowNanos) {
        if (engines.anyOwesRepeats()) {
            engines.reserveRepeats(this::hasRoomInSequence, this::reserve, nowNanos);
        }
        engines.visitSome(replicas(), nowNanos);
        for (int index = finishing.size() - 1; index >= 0; index--) { // One may add another.
            if (finishing.get(index).test(nowNanos)) {
                finishing.remove(index);
            }
        }
        leaderlessAtNanos = ingress.available() ? leaderlessAtNanos : nowNanos;
        return ingress.poll(nowNanos);
    }

    @Override
    protected int afterServing() {
        return toDesks.doWork();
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
        toDesks.doWork();
        ingress.close();
    }

    Engine engine(int sessionId) {
        return engines.of(sessionId);
    }

    FixPort port() {
        return port;
    }

    void onRejected(Engine engine, long msgSeqNum, boolean forGood) {
        if (engine.isTraders) {
            return;
        }
        port.reportsRejected.incrementAndGet();
        tell(forGood ? "report_refused" : "report_rejected", engine, "rejected message " + msgSeqNum);
    }

    void onEngineAhead(Engine engine, long expectedMsgSeqNum) {
        if (engine.isTraders) {
            return;
        }
        port.firmsAhead.incrementAndGet();
        tell("firm_ahead", engine, "expects message " + expectedMsgSeqNum + ", which this history has not led it to");
    }

    /** Returns the token for a Logon or a reservation that may be sequenced now, or 0 if it is too soon. */
    long newToken(Engine engine, long nowNanos) {
        return hasRoomInSequence() && engine.mayReserve(nowNanos) ? port.newToken() : SessionQueue.NO_TOKEN;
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
        return new Session(toDesks, clock(), new SessionConfig(desks, claim.sessionId(), claim.password()), listener);
    }

    /** If this process hangs, cancel-on-disconnect must act as soon as it does for a front end for orders. That leaves time to sequence it. */
    long silenceLimitMillis() {
        return node.cluster().get(Setting.GATEWAY_TIMEOUT_MS) * 9 / 10;
    }

    /** For work that outlives its connection. It is given the time in each cycle. */
    void pollUntilDone(LongPredicate isDone) {
        finishing.add(isDone);
    }

    /** Until then the core would not count such a message as received. */
    boolean takesLeverage() {
        return node.finalVersion() >= VERSION_OF_LEVERAGE;
    }

    /** Whether a request can tell the core that it has overtaken a repeat. */
    boolean notesOwedRepeats() {
        return node.finalVersion() >= VERSION_OF_OWED_REPEATS;
    }

    boolean takesOrders() {
        return node.finalVersion() >= VERSION_OF_ORDER_ENTRY;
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
        lastToken = port.newToken();
        return begin(new ClearingResumeEncoder())
                .sessionId(engine.sessionId)
                .token(lastToken)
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

    private void tell(String kind, Engine engine, String what) {
        port.tell(kind, engine.sessionId, replicas().position(), what);
    }
}
