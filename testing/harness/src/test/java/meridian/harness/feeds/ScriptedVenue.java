package meridian.harness.feeds;

import static meridian.harness.feeds.Listings.MID;
import static meridian.harness.feeds.Listings.OPERATOR;
import static meridian.harness.feeds.Listings.PASSWORD;
import static meridian.harness.feeds.Listings.USD;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import meridian.core.Core;
import meridian.platform.Clock;
import meridian.platform.ClusterConfig;
import meridian.platform.Duty;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.BytesInTransit;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.NettyNetwork;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;
import meridian.protocol.Channel;
import meridian.protocol.Credential;
import meridian.protocol.Envelope;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.ChangeCredentialEncoder;
import meridian.protocol.sbe.ClearingLogonAnsweredEncoder;
import meridian.protocol.sbe.ClearingResumeEncoder;
import meridian.protocol.sbe.ConfirmAccessEncoder;
import meridian.protocol.sbe.DepositEncoder;
import meridian.protocol.sbe.DisableSessionEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.GenesisEncoder;
import meridian.protocol.sbe.IndexPriceEncoder;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.ListAssetEncoder;
import meridian.protocol.sbe.ListInstrumentEncoder;
import meridian.protocol.sbe.MassCancelEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.NewOrderEncoder;
import meridian.protocol.sbe.NodeAliveEncoder;
import meridian.protocol.sbe.OpenAccountEncoder;
import meridian.protocol.sbe.OpenClearingSessionEncoder;
import meridian.protocol.sbe.OpenSessionEncoder;
import meridian.protocol.sbe.OrderType;
import meridian.protocol.sbe.ReserveClearingNumberEncoder;
import meridian.protocol.sbe.RiskAliveEncoder;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.SetInstrumentStatusEncoder;
import meridian.protocol.sbe.SetSenderCompIdEncoder;
import meridian.protocol.sbe.SetVersionEncoder;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import meridian.protocol.sbe.TimelineCause;
import meridian.protocol.sbe.TimelineStartedEncoder;
import meridian.protocol.version.KnownVersions;
import meridian.replica.RoleFactory;
import meridian.replica.output.AccessWarnings;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/**
 * A real core, real roles, real front ends and real sockets on the test's own thread. The test is the sequencer and the witnesses, and
 * each step is one millisecond. An account and its trading session have the same ID.
 */
final class ScriptedVenue implements Clock, Network {
    record Output(Channel channel, int key, long number, DirectBuffer message) {
        long sequence() {
            return Envelope.sequence(message, 0);
        }
    }

    private static final int MAX_STEPS = 30_000;
    private static final long STEP_NANOS = 1_000_000;
    private static final long TICK_NANOS = 100 * STEP_NANOS;
    private static final long EPOCH_AT_ZERO_NANOS =
            TimeUnit.SECONDS.toNanos(Instant.parse("2027-01-04T09:10:00Z").getEpochSecond());

    final Core core = new Core(this::record);
    final List<Output> outputs = new ArrayList<>();
    final List<ScriptedReplica> replicas = new ArrayList<>();
    final List<ScriptedFrontEnd> frontEnds = new ArrayList<>();
    final Queue<Runnable> beforeNextStep = new ArrayDeque<>();
    final List<Duty> clients = new ArrayList<>();
    final Map<InetSocketAddress, LinkHandler> listeners = new HashMap<>();

    /** As if each clearing session had had so many messages before its first. */
    long earlierClearingMessages;

    /** Front ends for orders that never run. A trader's FIX connection waits for them for 4 s, and without any is ended at once. */
    int deadDesks;

    int clientDials;

    private final NettyNetwork sockets = new NettyNetwork();
    private final BytesInTransit inTransit = new BytesInTransit(sockets);
    private final boolean hasRealVenueTime;
    private boolean keepsToRealTime;
    private final Map<List<Object>, List<Output>> streams = new HashMap<>();
    private final UnsafeBuffer input = new UnsafeBuffer(new byte[512]);
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final Random random = new Random(7);
    private final AccessWarnings accessWarnings = new AccessWarnings(core, this::record);
    private long nowNanos;
    private long sequencedAtNanos;
    private long riskAliveNanos;

    ScriptedVenue(int instruments) {
        this(instruments, false, KnownVersions.ALL.newest());
    }

    static ScriptedVenue foundedOn(int version, int instruments) {
        return new ScriptedVenue(instruments, false, version);
    }

    /** Other people's engines compare the venue's time with their own clocks. */
    static ScriptedVenue withRealVenueTime(int instruments) {
        return new ScriptedVenue(instruments, true, KnownVersions.ALL.newest());
    }

    private ScriptedVenue(int instruments, boolean hasRealVenueTime, int version) {
        this.hasRealVenueTime = hasRealVenueTime;
        byte[] credential = Credential.of(PASSWORD);
        submit(
                RecordKind.SERVICE,
                1,
                blank(new GenesisEncoder())
                        .clusterVersion(version)
                        .rules((short) 1)
                        .witnesses(0, (short) 1)
                        .putCredential(credential, 0, credential.length));
        request(
                OPERATOR,
                blank(new ListAssetEncoder()).assetId((short) USD).symbol("USD").decimals((short) 2));
        for (int id = 1; id <= instruments; id++) {
            list(id);
        }
    }

    /** Starts two replicas of a role and two front ends, and returns where clients connect. */
    List<InetSocketAddress> start(NodeRole role, Supplier<RoleFactory> factories) {
        NodeRole front = role.inFront().orElseThrow();
        ClusterConfig cluster = new ClusterLayout(Path.of("unused"))
                .nodes(role, 2)
                .nodes(front, 2)
                .nodes(NodeRole.GATEWAY, deadDesks)
                .nodes(NodeRole.ORDERS, deadDesks)
                .build();
        cluster.nodes(role).forEach(node -> replicas.add(new ScriptedReplica(this, cluster, node, factories.get())));
        cluster.nodes(front).forEach(node -> frontEnds.add(new ScriptedFrontEnd(this, cluster, node)));
        awaitFrontEnds();
        return cluster.serviceAddresses(front);
    }

    /** All output so far is then history, which only the replicas have. */
    void restartFrontEnds() {
        frontEnds.forEach(ScriptedFrontEnd::stop);
        run(10);
        frontEnds.forEach(ScriptedFrontEnd::start);
        awaitFrontEnds();
    }

    private void awaitFrontEnds() {
        runUntil(
                "the front ends",
                () -> frontEnds.stream()
                        .allMatch(frontEnd -> frontEnd.isReady()
                                && frontEnd.admin
                                        .status()
                                        .get("replicas_serving")
                                        .equals(2L)));
    }

    ScriptedFrontEnd frontEndAt(InetSocketAddress address) {
        return frontEnds.stream()
                .filter(frontEnd -> frontEnd.address().equals(address))
                .findFirst()
                .orElseThrow();
    }

    void list(int instrumentId) {
        ListInstrumentEncoder listing = blank(new ListInstrumentEncoder());
        Listings.perpetual(listing, instrumentId);
        request(OPERATOR, listing);
    }

    void openSession(int id, SessionKind kind) {
        openSession(id, kind, id);
    }

    void openSession(int id, SessionKind kind, int accountId) {
        byte[] credential = Credential.of(PASSWORD);
        request(
                OPERATOR,
                blank(new OpenSessionEncoder())
                        .sessionId(id)
                        .kind(kind)
                        .accountId(accountId)
                        .burst(1)
                        .putCredential(credential, 0, credential.length));
    }

    void openClearingSession(int id, int firmId, String senderCompId) {
        request(
                OPERATOR,
                blank(new OpenClearingSessionEncoder())
                        .sessionId(id)
                        .firmId(firmId)
                        .senderCompId(senderCompId)
                        .putCredential(Credential.of(PASSWORD), 0, Credential.LENGTH));
    }

    void setSenderCompId(int sessionId, String senderCompId) {
        request(
                OPERATOR,
                blank(new SetSenderCompIdEncoder()).sessionId(sessionId).senderCompId(senderCompId));
    }

    /** As heartbeats would, for a session that has never logged on. */
    void reserveNumbers(int sessionId, int count) {
        for (int token = 1; token <= count; token++) {
            submit(
                    RecordKind.SERVICE,
                    1,
                    blank(new ReserveClearingNumberEncoder())
                            .sessionId(sessionId)
                            .token(token));
        }
    }

    void startTimeline(long id) {
        startTimeline(id, TimelineCause.ColdStart);
    }

    void startTimeline(long id, TimelineCause cause) {
        submit(
                RecordKind.SERVICE,
                0,
                blank(new TimelineStartedEncoder()).timelineId(id).cause(cause));
        if (cause == TimelineCause.Restored) {
            reopen();
        }
    }

    /** As an operator does after a restore. */
    private void reopen() {
        request(OPERATOR, blank(new ConfirmAccessEncoder()));
        for (short book = 1; core.instrument(book) != null; book++) {
            request(
                    OPERATOR,
                    blank(new SetInstrumentStatusEncoder()).instrumentId(book).status(InstrumentStatus.Open));
        }
    }

    /** The old price ends with its timeline, and nobody can trade without one. */
    void startTimelineWithPrice(long id) {
        startTimeline(id);
        indexPrice(1, MID);
    }

    void switchTo(int version) {
        submit(
                RecordKind.SERVICE,
                1,
                blank(new NodeAliveEncoder())
                        .incarnation(1)
                        .oldestRules((short) 1)
                        .newestRules((short) 2)
                        .newestVersion(KnownVersions.ALL.newest()));
        request(OPERATOR, blank(new SetVersionEncoder()).clusterVersion(version));
    }

    void changePassword(int sessionId, String password) {
        request(
                OPERATOR,
                blank(new ChangeCredentialEncoder())
                        .sessionId(sessionId)
                        .putCredential(Credential.of(password), 0, Credential.LENGTH));
    }

    void disableSession(int sessionId, boolean disabled) {
        disableSession(OPERATOR, sessionId, disabled);
    }

    void disableSession(int bySessionId, int sessionId, boolean disabled) {
        request(
                bySessionId,
                blank(new DisableSessionEncoder()).sessionId(sessionId).disabled(disabled ? Flag.Yes : Flag.No));
    }

    void openTrader(int id, int clearingSessionId, long cents) {
        request(
                OPERATOR,
                blank(new OpenAccountEncoder())
                        .accountId(id)
                        .clearingSessionId(clearingSessionId)
                        .maxOpenOrders(1_000_000));
        openSession(id, SessionKind.Trader);
        request(
                OPERATOR,
                blank(new DepositEncoder())
                        .accountId(id)
                        .assetId((short) USD)
                        .amount(cents)
                        .reference(id));
    }

    /** Most tests have no risk replica, so this speaks for one. */
    void place(int trader, int instrumentId, Side side, long price, long quantity) {
        if (epochNanos() - riskAliveNanos > 10 * TICK_NANOS) {
            riskAliveNanos = epochNanos();
            submit(RecordKind.SERVICE, 1, blank(new RiskAliveEncoder()).seenTime(epochNanos()));
        }
        request(
                trader,
                blank(new NewOrderEncoder())
                        .instrumentId((short) instrumentId)
                        .side(side)
                        .orderType(OrderType.Limit)
                        .timeInForce(TimeInForce.GoodTillCancel)
                        .reduceOnly(Flag.No)
                        .price(price)
                        .quantity(quantity));
    }

    void trade(int buyer, int seller, int instrumentId, long price, long quantity) {
        place(seller, instrumentId, Side.Sell, price, quantity);
        place(buyer, instrumentId, Side.Buy, price, quantity);
    }

    void indexPrice(int instrumentId, long price) {
        request(
                OPERATOR,
                blank(new IndexPriceEncoder())
                        .instrumentId((short) instrumentId)
                        .price(price));
    }

    /** One message alone would only be suspect. */
    void jumpIndex(int instrumentId, long price) {
        indexPrice(instrumentId, price);
        indexPrice(instrumentId, price);
    }

    /** Orders that rest, trade and are cancelled, from traders 10 and 11. */
    void churn(int requests, int instruments) {
        for (int count = 0; count < requests; count++) {
            int trader = 10 + random.nextInt(2);
            int instrumentId = 1 + random.nextInt(instruments);
            int away = random.nextInt(40) - 5;
            if (random.nextInt(500) == 0) {
                request(trader, blank(new MassCancelEncoder()).instrumentId((short) instrumentId));
            } else if (random.nextBoolean()) {
                place(trader, instrumentId, Side.Buy, MID - away, 1 + random.nextInt(20));
            } else {
                place(trader, instrumentId, Side.Sell, MID + away, 1 + random.nextInt(20));
            }
        }
    }

    long earlierMessages(Channel channel) {
        return channel == Channel.CLEARING ? earlierClearingMessages : 0;
    }

    List<Output> stream(Channel channel, int key) {
        return streams.computeIfAbsent(List.of(channel, key), absent -> new ArrayList<>());
    }

    void sequence(RecordKind kind, int writerId, DirectBuffer payload, int offset, int length) {
        long timeNanos = Math.max(core.timeNanos(), epochNanos());
        sequencedAtNanos = nowNanos;
        if (kind == RecordKind.REQUEST) {
            accessWarnings.beforeRequest(core.sequence() + 1, timeNanos, writerId, payload, offset, length);
        } else if (kind == RecordKind.SERVICE) {
            accessWarnings.beforeService(core.sequence() + 1, timeNanos, writerId);
        }
        DirectBuffer record = shifted(copy(payload, offset, length), -earlierClearingMessages);
        core.onRecord(core.sequence() + 1, timeNanos, kind, writerId, record, 0, length);
    }

    void run(int steps) {
        for (int step = 0; step < steps; step++) {
            poll(0);
        }
    }

    void runUntil(String what, BooleanSupplier done) {
        for (int step = 0; !done.getAsBoolean(); step++) {
            if (step == MAX_STEPS) {
                throw new AssertionError("waited in vain for " + what);
            }
            poll(STEP_NANOS);
        }
    }

    /**
     * From now on no step is shorter in real time than in the venue's. A scene that fills a socket to another network needs this,
     * since {@link BytesInTransit} does not see that reader.
     */
    void keepToRealTime() {
        keepsToRealTime = true;
    }

    /** One step of everything, so that a blocking client drives the venue by polling its network. */
    @Override
    public int poll(long maxWaitNanos) {
        if (keepsToRealTime) {
            LockSupport.parkNanos(STEP_NANOS);
        }
        nowNanos += STEP_NANOS;
        while (!beforeNextStep.isEmpty()) {
            beforeNextStep.remove().run();
        }
        if (nowNanos - sequencedAtNanos >= TICK_NANOS) {
            sequence(RecordKind.TICK, 0, input, 0, 0);
        }
        replicas.forEach(replica -> replica.step(nowNanos));
        frontEnds.forEach(frontEnd -> frontEnd.step(nowNanos));
        clients.forEach(client -> client.doWork(nowNanos));
        inTransit.awaitArrival();
        return sockets.poll(Math.min(maxWaitNanos, STEP_NANOS / 10));
    }

    @Override
    public AutoCloseable listen(InetSocketAddress address, Wire wire, LinkHandler handler) {
        listeners.put(address, handler);
        return sockets.listen(address, wire, handler);
    }

    @Override
    public AutoCloseable listenWithOthers(InetSocketAddress address, Wire wire, LinkHandler handler) {
        return listen(address, wire, handler);
    }

    @Override
    public Link connect(InetSocketAddress address, Wire wire, LinkHandler handler) {
        clientDials += wire == Wire.PEER ? 0 : 1;
        return sockets.connect(address, wire, handler);
    }

    @Override
    public void wakeUp() {
        sockets.wakeUp();
    }

    @Override
    public void close() {
        sockets.close();
    }

    @Override
    public long nanoTime() {
        return nowNanos;
    }

    @Override
    public long epochNanos() {
        return hasRealVenueTime ? Clock.SYSTEM.epochNanos() : EPOCH_AT_ZERO_NANOS + nowNanos;
    }

    private void request(int sessionId, MessageEncoderFlyweight message) {
        submit(RecordKind.REQUEST, sessionId, message);
    }

    private void submit(RecordKind kind, int writerId, MessageEncoderFlyweight message) {
        sequence(kind, writerId, input, 0, Envelope.HEADER_BYTES + message.encodedLength());
    }

    private <E extends MessageEncoderFlyweight> E blank(E encoder) {
        input.setMemory(0, input.capacity(), (byte) 0);
        return Envelope.begin(encoder, header, input, 0);
    }

    private void record(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
        Output output = new Output(
                channel,
                key,
                earlierMessages(channel) + number,
                shifted(copy(message, offset, length), earlierClearingMessages));
        outputs.add(output);
        stream(channel, key).add(output);
    }

    /** The core knows nothing of the earlier messages, so each field that names a number of the stream is moved on its way. */
    private static DirectBuffer shifted(DirectBuffer message, long by) {
        List<Integer> fields = switch (message.capacity() == 0 ? 0 : Envelope.templateId(message, 0)) {
            case ReserveClearingNumberEncoder.TEMPLATE_ID ->
                List.of(
                        ReserveClearingNumberEncoder.logonEncodingOffset(),
                        ReserveClearingNumberEncoder.confirmedEncodingOffset());
            case ClearingResumeEncoder.TEMPLATE_ID ->
                List.of(ClearingResumeEncoder.logonEncodingOffset(), ClearingResumeEncoder.expectedEncodingOffset());
            case ClearingLogonAnsweredEncoder.TEMPLATE_ID ->
                List.of(
                        ClearingLogonAnsweredEncoder.resumeLimitEncodingOffset(),
                        ClearingLogonAnsweredEncoder.firstUnconfirmedEncodingOffset());
            default -> List.of();
        };
        for (int field : by == 0 ? List.<Integer>of() : fields) {
            long number = message.getLong(Envelope.HEADER_BYTES + field);
            new UnsafeBuffer(message).putLong(Envelope.HEADER_BYTES + field, number == 0 ? 0 : number + by);
        }
        return message;
    }

    static DirectBuffer copy(DirectBuffer message, int offset, int length) {
        byte[] bytes = new byte[length];
        message.getBytes(offset, bytes);
        return new UnsafeBuffer(bytes);
    }
}
