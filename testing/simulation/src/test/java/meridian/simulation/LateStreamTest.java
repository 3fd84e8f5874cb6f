package meridian.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import meridian.client.connection.ConnectionListener;
import meridian.client.connection.SoupReplicaConnection;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.protocol.sbe.BookView;
import meridian.protocol.sbe.DisableSessionEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.QueryAnsweredDecoder;
import meridian.protocol.sbe.QueryRefusedDecoder;
import meridian.protocol.sbe.ReferenceQueryEncoder;
import meridian.protocol.sbe.SubscribeEncoder;
import meridian.protocol.sbe.SubscribedDecoder;
import meridian.protocol.sbe.SubscriptionRefusedDecoder;
import meridian.simulator.Fabric;
import meridian.simulator.SimulatedNetwork;
import meridian.simulator.SimulatedProcess;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Relays that hear of everything late hear of the head as late, so that all behind them seems current. */
@Tag("slow")
class LateStreamTest {
    private static final int NEW_SESSION = 50;

    private final Venue venue = new Venue(2, Layout.COMPACT, Fabric.Tap.NONE, LateStreamTest::keepingHistory);
    private final Simulation simulation = new Simulation(venue);
    private final SimulatedProcess process = venue.newProcess("a reader", venue.newHost(250));

    @BeforeEach
    void open() {
        venue.machines.forEach(Machine::start);
        simulation.awaitOpening();
        simulation.awaitEveryNode();
        venue.clients.stopTrading();
        simulation.await(venue.clients::whatTheyAwait);
    }

    @AfterEach
    void close() {
        venue.close();
    }

    @Test
    void noQueryIsAnsweredFromAStateThatIsSecondsOld() {
        Reader reader = new Reader(NodeRole.QUERIES);
        assertThat(reader.query()).isEqualTo(QueryAnsweredDecoder.TEMPLATE_ID);

        delayLittleByLittle(node -> node.is(NodeRole.RELAY), 3_000);
        assertThat(reader.query()).isEqualTo(QueryRefusedDecoder.TEMPLATE_ID);

        delay(node -> node.is(NodeRole.RELAY), 0);
        simulation.awaitEveryNode();
        assertThat(reader.query()).isEqualTo(QueryAnsweredDecoder.TEMPLATE_ID);
    }

    /** The commands look symbols up like this, and a halt must not wait for the risk replicas. */
    @Test
    void unlessItAsksForAnyAge() {
        Reader reader = new Reader(NodeRole.QUERIES);
        delayLittleByLittle(node -> node.is(NodeRole.RELAY), 3_000);

        assertThat(reader.query(-1)).isEqualTo(QueryAnsweredDecoder.TEMPLATE_ID);
    }

    @Test
    void norIsAnAnswerPassedOnThatHasGrownOldOnItsWay() {
        Reader reader = new Reader(NodeRole.QUERIES);
        for (Machine replica : venue.machines(node -> node.is(NodeRole.RISK))) {
            venue.machines(node -> node.is(NodeRole.QUERIES))
                    .forEach(node -> node.host().delayArrivals(replica.host(), SECONDS.toNanos(3)));
        }

        assertThat(reader.query()).isEqualTo(QueryRefusedDecoder.TEMPLATE_ID);
    }

    @Test
    void norWhileTheStreamStandsStill() {
        Reader reader = new Reader(NodeRole.QUERIES);

        delay(node -> node.is(NodeRole.RELAY), 8_000);
        venue.scheduler.runFor(SECONDS.toNanos(3));

        assertThat(reader.query()).isEqualTo(QueryRefusedDecoder.TEMPLATE_ID);
    }

    @Test
    void butReplicasThatOnlyCannotAnnounceThemselvesStillAnswer() {
        Reader reader = new Reader(NodeRole.QUERIES);

        delay(node -> node.is(NodeRole.RISK), 60_000);
        venue.scheduler.runFor(SECONDS.toNanos(15));

        assertThat(reader.query()).isEqualTo(QueryAnsweredDecoder.TEMPLATE_ID);
    }

    @ParameterizedTest
    @ValueSource(ints = {1_800, 3_000})
    void aNewListingIsNotRefusedAsUnknown(int lagMillis) {
        int book = Listings.BOOKS + 1;
        Reader reader = new Reader(NodeRole.FEEDS);
        delayLittleByLittle(node -> node.is(NodeRole.RELAY), lagMillis);
        venue.scheduler.runFor(SECONDS.toNanos(25));

        new Listings(venue.scheduler, venue.clients::operate).list(book);
        venue.scheduler.runFor(MILLISECONDS.toNanos(200));

        assertThat(reader.subscribe(book)).isEqualTo(SubscribedDecoder.TEMPLATE_ID);
        assertThat(reader.subscribe(book + 1)).isEqualTo(SubscriptionRefusedDecoder.TEMPLATE_ID);
    }

    @ParameterizedTest
    @CsvSource({"QUERIES, 400", "FEEDS, 800", "QUERIES, 1500"})
    void norANewSessionsPasswordAsWrong(NodeRole role, int lagMillis) {
        delayLittleByLittle(node -> node.is(NodeRole.RELAY), lagMillis);
        venue.scheduler.runFor(SECONDS.toNanos(2));
        new Listings(venue.scheduler, venue.clients::operate).admit(NEW_SESSION);
        venue.scheduler.runFor(MILLISECONDS.toNanos(100));

        assertThat(new Reader(role, NEW_SESSION).refusals).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"QUERIES", "FEEDS"})
    void norASessionAsDisabledThatHasBeenEnabledAgain(NodeRole role) {
        new Listings(venue.scheduler, venue.clients::operate).admit(NEW_SESSION);
        setDisabled(Flag.Yes);
        delayLittleByLittle(node -> node.is(NodeRole.RELAY), 400);
        setDisabled(Flag.No);
        venue.scheduler.runFor(MILLISECONDS.toNanos(100));

        assertThat(new Reader(role, NEW_SESSION).refusals).isEmpty();
    }

    /** A refusal waits for word of the lag, which is then asked for faster than the only replica that knows it can answer. */
    @Test
    void aWrongLoginIsStillRefusedIfTheNearerReplicaCannotTellItsLag() {
        List<Machine> risk = venue.machines(node -> node.is(NodeRole.RISK));
        risk.get(0).process().kill();
        delay(risk.get(0)::equals, 60_000);
        risk.get(0).start();
        venue.machines(node -> node.is(NodeRole.QUERIES))
                .forEach(node -> node.host().delayArrivals(risk.get(1).host(), MILLISECONDS.toNanos(120)));
        venue.scheduler.runFor(SECONDS.toNanos(5));

        assertThat(new Reader(NodeRole.QUERIES, NEW_SESSION).refusals).containsExactly("wrong session or password");
    }

    @Test
    void noReplicaIsReadyThen() {
        delayLittleByLittle(node -> node.is(NodeRole.RELAY), 3_000);
        venue.scheduler.runFor(SECONDS.toNanos(2));

        assertThat(venue.machines(node -> node.is(NodeRole.MARKETDATA)))
                .allMatch(replica -> replica.admin().whyNotReady().isPresent());
    }

    private void setDisabled(Flag disabled) {
        venue.clients.operate(Messages.of(
                new DisableSessionEncoder(), it -> it.sessionId(NEW_SESSION).disabled(disabled)));
    }

    private void delayLittleByLittle(Predicate<Machine> to, int lastMillis) {
        for (int millis = 0; millis <= lastMillis; millis += 10) {
            delay(to, millis);
            simulation.advance();
        }
    }

    private void delay(Predicate<Machine> to, int millis) {
        for (Machine sequencer : venue.machines(node -> node.is(NodeRole.SEQUENCER))) {
            venue.machines(to)
                    .forEach(node -> node.host().delayArrivals(sequencer.host(), MILLISECONDS.toNanos(millis)));
        }
    }

    private static ClusterConfig keepingHistory(ClusterConfig drawn) {
        Map<Setting, Long> settings = new EnumMap<>(drawn.settings());
        settings.put(Setting.RETAIN_MESSAGES, Long.MAX_VALUE);
        return new ClusterConfig(drawn.name(), drawn.operatorCredential(), drawn.nodes(), settings);
    }

    /** It stays with one front end, and tells the template of the message that settles each request. */
    private final class Reader extends SoupReplicaConnection {
        private final List<Integer> heard = new ArrayList<>();
        private final List<String> refusals;

        Reader(NodeRole role) {
            this(role, Listings.OPERATOR);
        }

        Reader(NodeRole role, int sessionId) {
            this(role, sessionId, process.newNetwork(), new ArrayList<>());
        }

        private Reader(NodeRole role, int sessionId, SimulatedNetwork network, List<String> refusals) {
            super(
                    network,
                    process,
                    venue.cluster.serviceAddresses(role).subList(0, 1),
                    sessionId,
                    Messages.PASSWORD,
                    new ConnectionListener() {
                        @Override
                        public void onDisconnected(InetSocketAddress frontEnd, String reason) {
                            refusals.add(reason);
                        }
                    });
            this.refusals = refusals;
            process.run(network, this);
            simulation.await(
                    () -> Optional.of("the reader is not connected").filter(why -> !connected() && refusals.isEmpty()));
        }

        int query() {
            return query(0);
        }

        int query(long minSequence) {
            heard.clear();
            send(request(new ReferenceQueryEncoder()).minSequence(minSequence));
            return await(QueryAnsweredDecoder.TEMPLATE_ID, QueryRefusedDecoder.TEMPLATE_ID);
        }

        int subscribe(int book) {
            heard.clear();
            send(request(new SubscribeEncoder())
                    .instrumentId((short) book)
                    .view(BookView.Orders)
                    .fromNumber(0));
            return await(SubscribedDecoder.TEMPLATE_ID, SubscriptionRefusedDecoder.TEMPLATE_ID);
        }

        private int await(int yes, int no) {
            simulation.await(
                    () -> Optional.of("there is no reply").filter(why -> !heard.contains(yes) && !heard.contains(no)));
            return heard.contains(yes) ? yes : no;
        }

        @Override
        protected void resume() {}

        @Override
        protected void onMessage(int templateId, DirectBuffer message, int offset, int length) {
            heard.add(templateId);
        }
    }
}
