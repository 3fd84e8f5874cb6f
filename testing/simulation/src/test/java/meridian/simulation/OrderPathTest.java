package meridian.simulation;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.function.Function.identity;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import meridian.client.SessionConfig;
import meridian.client.session.Session;
import meridian.client.session.SessionListener;
import meridian.delivery.DeliveryStatus;
import meridian.frontend.orders.OrderFrontEnd;
import meridian.gateway.Gateway;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.NewOrderEncoder;
import meridian.protocol.sbe.OrderType;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import meridian.replica.Replica;
import meridian.sequencer.Sequencer;
import meridian.sequencer.raft.FileStorage;
import meridian.sequencer.rejoin.BootMemory;
import meridian.simulator.Fabric;
import meridian.simulator.Host;
import meridian.simulator.Scheduler;
import meridian.simulator.SimulatedNetwork;
import meridian.simulator.SimulatedNode;
import meridian.simulator.SimulatedProcess;
import meridian.simulator.Trace;
import meridian.stream.relay.Relay;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Counts what one order waits for, on the real sequencers, relays, witnesses and front end. Work takes no simulated time. A crossing of the
 * network, a round of writes to a log and a hand-over within a machine each take so much longer than the next that the counts are the
 * digits of the order's wait.
 */
class OrderPathTest {
    private static final long CROSSING_NANOS = MICROSECONDS.toNanos(1_500);
    private static final long WRITE_NANOS = MICROSECONDS.toNanos(600);
    private static final long HAND_OVER_NANOS = SimulatedProcess.CYCLE_NANOS;

    /** @param threads those woken in a row: one by each crossing, by each write and by each hand-over */
    private record Counts(long crossings, long writes, long threads) {
        static Counts of(long waitNanos) {
            long crossings = waitNanos / CROSSING_NANOS;
            long writes = waitNanos % CROSSING_NANOS / WRITE_NANOS;
            return new Counts(crossings, writes, crossings + writes + waitNanos % WRITE_NANOS / HAND_OVER_NANOS);
        }
    }

    private final Scheduler scheduler = new Scheduler(1);
    private final Fabric fabric = new Fabric(scheduler);
    private final Path directory = Disks.newDirectory();
    private final Map<String, Host> machines = new HashMap<>();
    private final List<NodeConfig> configs = new ArrayList<>();
    private final Map<String, SimulatedNode> nodes = new HashMap<>();

    private Trader trader;

    @BeforeEach
    void openVenue() throws IOException {
        for (int zone = 1; zone <= 3; zone++) {
            add("sequencer-" + zone, zone, NodeRole.SEQUENCER);
            add("relay-" + zone, zone, NodeRole.RELAY);
            add("witness-" + zone, zone, NodeRole.MATCHING, NodeRole.GATEWAY);
        }
        add("orders", 4, NodeRole.ORDERS);
        ClusterConfig cluster = new ClusterConfig(
                "path", Messages.CREDENTIAL, configs, Map.of(Setting.GATEWAY_DESKS, 1L, Setting.WARM_UP_MS, 0L));
        for (NodeConfig config : configs) {
            start(cluster, config);
        }
        List<InetSocketAddress> frontEnds = cluster.serviceAddresses(NodeRole.ORDERS);
        Trader operator = new Trader(frontEnds, Listings.OPERATOR);
        new Listings(scheduler, operator::awaitOutcome).openVenue(1);
        trader = new Trader(frontEnds, Listings.OPERATOR + 1);
    }

    /** The threads are the desk, the leader, a follower, its log, it again, its stream, a relay, a core, a gateway, the desk and the client. */
    @Test
    void anOrderCrossesTheNetworkSixTimesAndWaitsForOneRoundOfWrites() {
        assertThat(usualCounts()).isEqualTo(new Counts(6, 1, 11));
    }

    /** The front end has had no time to find another replica. The one that is left to it must hear from the third witness first. */
    @Test
    void aWitnessThatHasJustStoppedCostsOneMoreCrossing() {
        long worst = 0;
        for (int zone = 1; zone <= 3; zone++) {
            Runnable resume = nodes.get("witness-" + zone).process().pause();
            worst = Math.max(worst, Counts.of(timeOneOrder()).crossings());
            resume.run();
            scheduler.runFor(SECONDS.toNanos(1));
        }
        assertThat(worst).isEqualTo(7);
    }

    /** Now and then an order meets a tick, or a timer wakes a thread just before the order would have. */
    private Counts usualCounts() {
        Map<Counts, Long> seen = Stream.generate(this::timeOneOrder)
                .limit(30)
                .map(Counts::of)
                .collect(groupingBy(identity(), counting()));
        return Collections.max(seen.entrySet(), Map.Entry.comparingByValue()).getKey();
    }

    private long timeOneOrder() {
        scheduler.runFor(MILLISECONDS.toNanos(60) + MICROSECONDS.toNanos(scheduler.upTo(20_000)));
        return trader.awaitOutcome(Messages.of(
                new NewOrderEncoder(),
                order -> order.instrumentId((short) 1)
                        .side(Side.Buy)
                        .orderType(OrderType.Limit)
                        .timeInForce(TimeInForce.GoodTillCancel)
                        .price(Listings.FAIR_PRICE)
                        .quantity(1)));
    }

    private void add(String name, int machine, NodeRole... roles) {
        int id = configs.size() + 1;
        configs.add(
                new NodeConfig(id, name, Set.of(roles), "10.0.0." + machine, 1_000 + 10 * id, directory.resolve(name)));
    }

    private void start(ClusterConfig cluster, NodeConfig config) throws IOException {
        Files.createDirectories(config.directory());
        SimulatedNode node =
                new SimulatedNode(cluster, config, processOn(config.host()), new Trace(scheduler), config.id());
        nodes.put(config.name(), node);
        // On another thread, as it really is, since the consensus is not woken from its own.
        Executor disk = round -> scheduler.after(
                WRITE_NANOS, () -> CompletableFuture.runAsync(round).join());
        switch (config.role()) {
            case SEQUENCER -> Sequencer.start(node, true, BootMemory.none(), new FileStorage(node, disk));
            case RELAY -> Relay.start(node);
            case ORDERS -> OrderFrontEnd.start(node, new DeliveryStatus(node.admin()));
            default -> Replica.start(node, Map.of(NodeRole.GATEWAY, new Gateway()));
        }
    }

    private SimulatedProcess processOn(String address) {
        if (!machines.containsKey(address)) {
            Host added = new Host(address);
            for (Host other : machines.values()) {
                added.delayArrivals(other, CROSSING_NANOS);
                other.delayArrivals(added, CROSSING_NANOS);
            }
            machines.put(address, added);
        }
        return new SimulatedProcess(scheduler, fabric, machines.get(address), 0, failure -> {
            throw new AssertionError(failure);
        });
    }

    private void await(BooleanSupplier condition) {
        for (long end = scheduler.nanoTime() + SECONDS.toNanos(20); !condition.getAsBoolean(); ) {
            assertThat(scheduler.nanoTime()).isLessThan(end);
            scheduler.runFor(CROSSING_NANOS);
        }
    }

    @AfterEach
    void close() {
        machines.values().forEach(Host::isolate); // Or the leader would wait, in real time, to hand over.
        nodes.values().forEach(SimulatedNode::close);
        Disks.wipe(directory);
    }

    private final class Trader implements SessionListener {
        private final SimulatedProcess process = processOn("10.0.0.5");
        private final Session session;
        private long answeredNanos;

        Trader(List<InetSocketAddress> frontEnds, int sessionId) {
            SimulatedNetwork network = process.newNetwork();
            session = new Session(network, process, new SessionConfig(frontEnds, sessionId, Messages.PASSWORD), this);
            process.run(network, session);
            await(session::canSend);
        }

        /** Returns the wait. */
        long awaitOutcome(DirectBuffer request) {
            long sentNanos = scheduler.nanoTime();
            session.send(request, 0, request.capacity());
            session.doWork(process.nanoTime());
            await(() -> session.unanswered() == 0);
            return answeredNanos - sentNanos;
        }

        @Override
        public void onResponse(long number, DirectBuffer message, int offset, int length) {
            if (Envelope.outcomeId(message, offset) != 0) {
                answeredNanos = scheduler.nanoTime();
            }
        }

        @Override
        public void onFailed(String reason) {
            throw new AssertionError(reason);
        }
    }
}
