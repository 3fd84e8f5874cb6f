package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import meridian.core.Core;
import meridian.platform.Clock;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.config.ClusterLayout;
import meridian.protocol.Credential;
import meridian.protocol.Envelope;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.BlockAccountEncoder;
import meridian.protocol.sbe.ChangeCredentialEncoder;
import meridian.protocol.sbe.ConfirmAccessEncoder;
import meridian.protocol.sbe.DepositEncoder;
import meridian.protocol.sbe.DisableSessionEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.GenesisEncoder;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.ListAssetEncoder;
import meridian.protocol.sbe.ListInstrumentEncoder;
import meridian.protocol.sbe.OpenAccountEncoder;
import meridian.protocol.sbe.OpenSessionEncoder;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.SetInstrumentStatusEncoder;
import meridian.protocol.sbe.TimelineCause;
import meridian.protocol.sbe.TimelineStartedEncoder;
import meridian.protocol.version.ClusterVersions;
import meridian.protocol.version.KnownVersions;
import meridian.simulator.Fabric;
import meridian.simulator.Host;
import meridian.simulator.SimulatedNetwork;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Three front ends, three gateway replicas, their clients and a clock, on the test's thread. Nothing happens except in {@link #runMillis}. */
final class SteppedVenue implements Clock {
    static final String PASSWORD = "open.sesam";
    static final int ALICE = 2;
    static final int BOB = 3;
    /** Has cancel-on-disconnect. */
    static final int CAUTIOUS = 4;
    /** May send 100 orders a second. */
    static final int LIMITED = 5;

    static final int FIRST_OF_CROWD = 6;
    static final int LAST_OF_CROWD = 45;
    /** The only one that hears about the account, which all traders share. */
    private static final int BOOKKEEPER = 47;

    private static final long START_EPOCH_NANOS = 1_800_000_000_000_000_000L;

    final PlainSequence sequence = new PlainSequence(this);
    final ClusterConfig cluster;
    final boolean tls;
    final int finalVersion;
    boolean quorum = true;
    /** If it is not null, clients that are made from now on share a link. It says when a frame that sets out for one of them arrives. */
    LongSupplier clientsLink;

    private final Fabric fabric = new Fabric(this);
    private final List<SteppedFrontEnd> frontEnds = new ArrayList<>();
    private final List<SteppedReplica> replicas = new ArrayList<>();
    private final List<LongConsumer> clients = new ArrayList<>();
    private final Map<Integer, List<DirectBuffer>> responses = new HashMap<>();
    private long millis;
    private long missedMillis;
    private long timelines;
    private long operatorRequests;
    private int incarnations;

    SteppedVenue() {
        this(Setting.GATEWAY_CONNECTIONS.defaultValue());
    }

    SteppedVenue(long connectionsPerFrontEnd) {
        this(connectionsPerFrontEnd, 1);
    }

    SteppedVenue(long connectionsPerFrontEnd, int desks) {
        this(connectionsPerFrontEnd, desks, false);
    }

    /** @param tls nothing is encrypted, but everybody acts as if it were */
    SteppedVenue(long connectionsPerFrontEnd, int desks, boolean tls) {
        this(connectionsPerFrontEnd, desks, tls, List.of());
    }

    /** One front end on each of these, in place of three that share an address. */
    static SteppedVenue onMachines(String... hosts) {
        return new SteppedVenue(Setting.GATEWAY_CONNECTIONS.defaultValue(), 1, false, List.of(hosts));
    }

    /** One front end in each of these, on a machine of its own and under TLS. */
    static SteppedVenue inZones(String... zones) {
        List<String> hosts = IntStream.rangeClosed(1, zones.length)
                .mapToObj(number -> "10.0.3." + number)
                .toList();
        return new SteppedVenue(Setting.GATEWAY_CONNECTIONS.defaultValue(), 1, true, hosts, zones);
    }

    static SteppedVenue onTheNewestVersion() {
        return new SteppedVenue(
                Setting.GATEWAY_CONNECTIONS.defaultValue(), 1, false, KnownVersions.ALL.newest(), List.of());
    }

    private SteppedVenue(long connectionsPerFrontEnd, int desks, boolean tls, List<String> hosts, String... zones) {
        this(connectionsPerFrontEnd, desks, tls, 0, hosts, zones);
    }

    private SteppedVenue(
            long connectionsPerFrontEnd,
            int desks,
            boolean tls,
            int clusterVersion,
            List<String> hosts,
            String... zones) {
        this.tls = tls;
        finalVersion = Math.max(ClusterVersions.FIRST, clusterVersion);
        ClusterConfig local = new ClusterLayout(Path.of("unused"))
                .nodes(NodeRole.GATEWAY, 3)
                .nodes(NodeRole.ORDERS, Math.max(3, hosts.size()))
                .set(Setting.GATEWAY_CONNECTIONS, connectionsPerFrontEnd)
                .set(Setting.GATEWAY_DESKS, desks)
                .basePort(1_000)
                .build();
        List<NodeConfig> nodes = new ArrayList<>(local.nodes());
        for (int index = 0; index < hosts.size(); index++) {
            NodeConfig frontEnd = local.nodes(NodeRole.ORDERS).get(index);
            nodes.set(
                    nodes.indexOf(frontEnd),
                    movedTo(hosts.get(index), zones.length == 0 ? "" : zones[index], frontEnd));
        }
        cluster = new ClusterConfig(local.name(), local.operatorCredential(), nodes, local.settings(), local.keys());
        openForTrading(clusterVersion);
        cluster.nodes(NodeRole.GATEWAY).forEach(node -> replicas.add(new SteppedReplica(this, node, ++incarnations)));
        runMillis(1);
        cluster.nodes(NodeRole.ORDERS).forEach(node -> frontEnds.add(new SteppedFrontEnd(this, node, ++incarnations)));
        runMillis(20);
    }

    SteppedFrontEnd frontEnd(int number) {
        return frontEnds.get(number - 1);
    }

    List<SteppedFrontEnd> frontEnds() {
        return frontEnds;
    }

    List<SteppedReplica> replicas() {
        return replicas;
    }

    /** Both of those that serve it, until {@link #releaseReplicas}. Any other front end has one that goes on. */
    void holdBackReplicasOf(int frontEnd) {
        frontEnd(frontEnd).replicas().forEach(replica -> replica.cutFromStream = true);
    }

    void releaseReplicas() {
        replicas.forEach(replica -> replica.cutFromStream = false);
    }

    /** Both of those that serve it. */
    void lagReplicasOf(int frontEnd, long lagMillis) {
        frontEnd(frontEnd).replicas().forEach(replica -> replica.lagNanos = MILLISECONDS.toNanos(lagMillis));
    }

    /** The state of the replica that has got furthest. */
    Core core() {
        return replicas.stream()
                .map(SteppedReplica::core)
                .max(Comparator.comparingLong(Core::sequence))
                .orElseThrow();
    }

    List<InetSocketAddress> addresses() {
        return frontEnds.stream().map(SteppedFrontEnd::address).toList();
    }

    void restart(int number) {
        frontEnd(number).kill();
        frontEnds.set(number - 1, new SteppedFrontEnd(this, frontEnd(number).config(), ++incarnations));
    }

    /** Starts a second process under a front end's name, on another machine, and returns the number that it goes by here. */
    int startTwin(int number) {
        frontEnds.add(new SteppedFrontEnd(
                this, movedTo("10.0.2.1", "", frontEnd(number).config()), ++incarnations));
        return frontEnds.size();
    }

    private static NodeConfig movedTo(String host, String zone, NodeConfig node) {
        return new NodeConfig(
                node.id(), node.name(), node.roles(), host, host, host, node.port(), node.directory(), zone);
    }

    SimulatedNetwork newNetwork(String host) {
        return newNetwork(new Host(host));
    }

    SimulatedNetwork newNetwork(Host host) {
        return new SimulatedNetwork(fabric, host);
    }

    void setSocketBytes(int bytes) {
        fabric.setSocketBytes(bytes);
    }

    void stepAlso(LongConsumer client) {
        clients.add(client);
    }

    void runMillis(long duration) {
        for (long end = millis + duration; millis < end; ) {
            if (++millis % 100 == 0 && quorum) {
                sequence.append(RecordKind.TICK, 0, new UnsafeBuffer(new byte[0]));
            }
            sequence.commitSome();
            clients.forEach(client -> client.accept(nanoTime()));
            frontEnds.forEach(frontEnd -> frontEnd.step(nanoTime()));
            replicas.forEach(replica -> replica.step(nanoTime()));
        }
    }

    /** Every sequencer starts again, and venue time leaves out so much of their outage. */
    void startTimeline(long unmeasuredMillis) {
        startTimeline(unmeasuredMillis, TimelineCause.ColdStart);
    }

    void startTimeline(long unmeasuredMillis, TimelineCause cause) {
        missedMillis += unmeasuredMillis;
        quorum = true;
        sequence.append(
                RecordKind.SERVICE,
                0,
                Messages.of(
                        new TimelineStartedEncoder(),
                        started -> started.timelineId(0xA000 + ++timelines)
                                .cause(cause)
                                .unmeasured(unmeasuredMillis > 0 ? Flag.Yes : Flag.No)));
        if (cause == TimelineCause.Restored || cause == TimelineCause.RecordsGivenUp) {
            reopen();
        }
    }

    /** As an operator does after a loss of records. */
    private void reopen() {
        operate(Messages.of(new ConfirmAccessEncoder(), confirmation -> {}));
        operate(Messages.of(
                new SetInstrumentStatusEncoder(),
                change -> change.instrumentId(Messages.BOOK).status(InstrumentStatus.Open)));
    }

    /** Replicas that agree keep one copy of a response between them, so that a long test fits in memory. */
    DirectBuffer shared(int sessionId, long number, byte[] response) {
        List<DirectBuffer> stream = responses.computeIfAbsent(sessionId, id -> new ArrayList<>());
        if (number > stream.size()) {
            stream.add(new UnsafeBuffer(response));
        }
        DirectBuffer first = stream.get((int) number - 1);
        return Arrays.equals(first.byteArray(), response) ? first : new UnsafeBuffer(response);
    }

    long count(RecordKind kind, int sessionId) {
        return sequence.entries.stream()
                .filter(entry -> entry.kind() == kind && entry.writerId() == sessionId)
                .count();
    }

    @Override
    public long nanoTime() {
        return MILLISECONDS.toNanos(millis);
    }

    @Override
    public long epochNanos() {
        return START_EPOCH_NANOS + MILLISECONDS.toNanos(millis - missedMillis);
    }

    void openSession(int id) {
        openSession(id, SessionKind.Trader);
    }

    void openSession(int id, SessionKind kind) {
        openSession(id, kind, id == CAUTIOUS, id == LIMITED ? 100 : 0, 10);
    }

    void openSession(int id, SessionKind kind, boolean cancelOnDisconnect, int ordersPerSecond, int burst) {
        operate(Messages.of(
                new OpenSessionEncoder(),
                session -> session.sessionId(id)
                        .kind(kind)
                        .accountId(kind == SessionKind.Trader ? 1 : 0)
                        .cancelOnDisconnect(cancelOnDisconnect ? Flag.Yes : Flag.No)
                        .ordersPerSecond(ordersPerSecond)
                        .burst(burst)
                        .ordersOnly(kind == SessionKind.Trader && id != BOOKKEEPER ? Flag.Yes : Flag.No)
                        .putCredential(Credential.of(PASSWORD), 0, Credential.LENGTH)));
    }

    void changePassword(int sessionId, String password) {
        operate(Messages.of(
                new ChangeCredentialEncoder(),
                change -> change.sessionId(sessionId).putCredential(Credential.of(password), 0, Credential.LENGTH)));
    }

    void disableSession(int sessionId, boolean disabled) {
        operate(Messages.of(
                new DisableSessionEncoder(),
                change -> change.sessionId(sessionId).disabled(disabled ? Flag.Yes : Flag.No)));
    }

    void depositGold() {
        operate(Messages.of(
                new DepositEncoder(),
                deposit -> deposit.accountId(1).assetId((short) 2).amount(1_000).reference(2)));
    }

    /** The one account, which all traders share. */
    void blockAccount() {
        operate(Messages.of(
                new BlockAccountEncoder(), block -> block.accountId(1).blocked(Flag.Yes)));
    }

    private void openForTrading(int clusterVersion) {
        sequence.append(
                RecordKind.SERVICE,
                1,
                Messages.of(
                        new GenesisEncoder(),
                        genesis -> genesis.rules((short) 1).clusterVersion(clusterVersion)));
        operate(Messages.of(
                new ListAssetEncoder(), asset -> asset.assetId((short) 1).symbol("USD")));
        operate(Messages.of(
                new ListAssetEncoder(), asset -> asset.assetId((short) 2).symbol("GOLD")));
        operate(Messages.of(
                new ListInstrumentEncoder(),
                listing -> listing.instrumentId(Messages.BOOK)
                        .kind(InstrumentKind.Spot)
                        .symbol("GOLD-USD")
                        .baseAssetId((short) 2)
                        .quoteAssetId((short) 1)
                        .tickSize(1)
                        .lotSize(1)
                        .maxPrice(1_000)
                        .maxQuantity(1_000)
                        .maxNotional(1_000_000)
                        .referencePrice(100)
                        .bandBps((short) 1_000)
                        .indexStepBps((short) 1_000)));
        operate(Messages.of(
                new OpenAccountEncoder(), account -> account.accountId(1).maxOpenOrders(1_000_000)));
        operate(Messages.of(
                new DepositEncoder(),
                deposit ->
                        deposit.accountId(1).assetId((short) 1).amount(1L << 40).reference(1)));
        openSession(BOOKKEEPER);
        for (int id = ALICE; id <= LAST_OF_CROWD; id++) {
            openSession(id);
        }
    }

    private void operate(UnsafeBuffer request) {
        request.putLong(Envelope.REQUEST_ID_OFFSET, ++operatorRequests);
        sequence.append(RecordKind.REQUEST, 1, request);
    }
}
