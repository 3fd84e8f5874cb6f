package meridian.delivery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import meridian.platform.ClusterConfig;
import meridian.platform.Duty;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.LinkMessages;
import meridian.platform.net.Network;
import meridian.protocol.Envelope;
import meridian.protocol.links.OutputEncoder;
import meridian.simulator.Fabric;
import meridian.simulator.Host;
import meridian.simulator.Scheduler;
import meridian.simulator.SimulatedNode;
import meridian.simulator.SimulatedProcess;
import meridian.simulator.Trace;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The sequence here has one record each millisecond, and each record has one message. */
class ReplicaPairTest {
    private static final int AUDIENCE = 7;

    private final Scheduler scheduler = new Scheduler(1);
    private final Fabric fabric = new Fabric(scheduler, (wire, server, fromServer, frame) -> damage(fromServer, frame));
    private final ClusterConfig cluster = new ClusterLayout(Path.of("unused"))
            .nodes(Set.of(NodeRole.GATEWAY, NodeRole.MARKETDATA), 3)
            .nodes(NodeRole.ORDERS, 1)
            .basePort(1_000)
            .build();
    private final List<FakeReplica> replicas = new ArrayList<>();
    private final List<Long> received = new ArrayList<>();
    private final List<Long> starts = new ArrayList<>();

    private final NavigableMap<Long, Outlets.Timeline> timelines = new TreeMap<>(Map.of(0L, Outlets.Timeline.NONE));

    private NodeRole role = NodeRole.GATEWAY;
    private SimulatedNode frontEnd;
    private ReplicaPair pair;
    private long longestWaitMillis;
    private long handshakeMillis;
    private FakeReplica frozen;
    private boolean damageNextFrame;
    private boolean sequencing = true;

    @BeforeEach
    void start() {
        cluster.nodes(NodeRole.GATEWAY).forEach(config -> replicas.add(new FakeReplica(node(config))));
        frontEnd = node(cluster.nodes(NodeRole.ORDERS).get(0));
        Network network = frontEnd.newNetwork();
        pair = new ReplicaPair(
                frontEnd,
                withHandshakes(network),
                role,
                AUDIENCE,
                new DeliveryStatus(frontEnd.admin()),
                new Recorder());
        frontEnd.run("pair", network, nowNanos -> {
            pair.poll(nowNanos);
            return 0;
        });
        runMillis(200);
    }

    /** The records are given up in the timeline that the front end follows, or in the one before it. */
    @ParameterizedTest
    @ValueSource(longs = {300, 100})
    void aFrontEndThatOutlivesGivenUpRecordsHaltsAndPassesOnNothingOfTheNewBranch(long lastSurviving) {
        beginTimeline(1, 250);
        runMillis(800);
        int passedOn = received.size();

        beginTimeline(2, lastSurviving + 1);
        for (FakeReplica replica : replicas) {
            replica.outlets.close();
            replica.certified = lastSurviving;
            replica.lagMillis = nowMillis() - lastSurviving;
            replica.open();
        }

        assertThatThrownBy(() -> runMillis(140)).hasMessageContaining("records have been given up");
        runMillis(2_000);
        assertThat(received.size()).isBetween(passedOn, 1_000);
    }

    @Test
    void aTimelineThatLosesNothingIsNotNoticedEvenIfOneReplicaComesToItLater() {
        serving(0).lagMillis = 100;
        beginTimeline(1, 250);
        beginTimeline(2, 260);
        runMillis(500);

        assertNothingWasNoticed();
    }

    private void beginTimeline(long id, long firstSequence) {
        timelines.put(firstSequence, new Outlets.Timeline(id, firstSequence, scheduler.nanoTime()));
        timelines.tailMap(firstSequence, false).clear();
    }

    @Test
    void replicasThatDieOneAfterAnotherAreNotNoticed() {
        serving(0).node.process().kill();
        runMillis(200);
        assertThat(pair.served()).hasSize(2);
        serving(1).node.process().kill();
        runMillis(200);

        assertNothingWasNoticed();
    }

    @Test
    void aReplicaIsReplacedAlsoWhenEveryHandshakeIsSlow() {
        handshakeMillis = 600;

        serving(0).node.process().kill();
        runMillis(10_000);

        assertThat(pair.served()).hasSize(2);
    }

    /** Its kernel accepts the connection, so a paused replica looks like one whose handshake is slow. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aHandshakeWithAPausedReplicaIsNotAwaitedOnceNobodyServes(int place) {
        FakeReplica restarted = serving(place);
        FakeReplica last = serving(1 - place);
        frozen = replicas.stream()
                .filter(replica -> replica != restarted && replica != last)
                .findFirst()
                .orElseThrow();
        frozen.node.process().pause();
        restarted.node.process().kill();
        runMillis(500);
        new FakeReplica(node(restarted.node.config()));
        runMillis(500);
        assertNothingWasNoticed();

        last.node.process().pause();
        runMillis(1_500);

        assertThat(pair.position()).isGreaterThan(nowMillis() - 10);
    }

    @Test
    void theStatusNamesAReplicaThatServesAlone() {
        assertThat(frontEnd.admin().value("depends_on")).isEqualTo(List.of());

        FakeReplica last = serving(0);
        replicas.stream()
                .filter(replica -> replica != last)
                .forEach(replica -> replica.node.process().kill());
        runMillis(200);

        assertThat(frontEnd.admin().value("depends_on"))
                .isEqualTo(List.of(last.node.config().name()));
    }

    @Test
    void aPausedReplicaIsReplaced() {
        FakeReplica paused = serving(0);
        paused.node.process().pause();
        runMillis(1_000);

        assertThat(pair.served()).hasSize(2).doesNotContain(paused.node.config().name());
        assertNothingWasNoticed();
    }

    @Test
    void aNewLinkThatStartsAheadWaitsForTheOldOne() {
        serving(0).lagMillis = 200;
        runMillis(300);
        serving(1).node.process().kill();
        runMillis(1_000);

        assertThat(starts).hasSize(1);
        assertComplete();
    }

    @Test
    void aGapIsReportedWhenBothReplicasAreLost() {
        List.of(serving(0), serving(1))
                .forEach(replica -> replica.node.process().pause());
        long before = pair.position();
        runMillis(2_000);

        assertThat(starts).hasSize(2);
        assertThat(starts.get(1)).isGreaterThan(before);
        assertThat(received).doesNotContain(starts.get(1)).contains(starts.get(1) + 1);
    }

    @Test
    void theOnlyReplicaIsFoundAgainAfterAResetThatClosedNoConnection() {
        FakeReplica last = killAllButOne();
        last.node.process().host().isolate();
        runMillis(1_000);
        last.node.process().kill();
        new FakeReplica(node(last.node.config()));
        runMillis(4_000);

        assertThat(pair.position()).isGreaterThan(nowMillis() - 10);
        assertThat(pair.served()).containsExactly(last.node.config().name());
    }

    @Test
    void aLongPauseOfTheOnlyReplicaCostsNoOutput() {
        FakeReplica last = killAllButOne();
        Runnable resume = last.node.process().pause();
        runMillis(5_000);
        resume.run();
        runMillis(2_000);

        assertThat(starts).hasSize(1);
        assertComplete();
        replicas.stream().filter(dead -> dead != last).forEach(dead -> new FakeReplica(node(dead.node.config())));
        runMillis(1_000);
        assertThat(pair.served()).hasSize(2).doesNotHaveDuplicates();
    }

    static IntStream electionMillis() {
        return IntStream.range(0, 30).map(step -> 280 + 2 * step);
    }

    /** The leader and a replica freeze together, as they do on one machine. */
    @ParameterizedTest
    @MethodSource("electionMillis")
    void theWorkingLinkIsKeptThroughAnElection(int millis) {
        frontEnd.process().host().setLatency(() -> MILLISECONDS.toNanos(8));
        serving(0).node.process().pause();
        sequencing = false;
        runMillis(millis);
        sequencing = true;
        runMillis(2_000);

        assertThat(starts).hasSize(1);
        assertComplete();
    }

    @Test
    void aFrameThatIsDamagedWhileItWaitsIsNotPassedOn() throws ReflectiveOperationException {
        FakeReplica old = serving(0);
        old.lagMillis = 200;
        runMillis(300);
        serving(1).node.process().kill();
        runMillis(100);

        int damaged = 0;
        for (Source source : (Source[]) field(pair, "sources")) {
            for (Object waiting : (Iterable<?>) field(source, "early")) {
                Frame frame = (Frame) waiting;
                frame.bytes().byteArray()[frame.length() - 1] ^= 1;
                damaged++;
            }
        }
        runMillis(200);
        old.lagMillis = 0;
        runMillis(1_000);

        assertThat(damaged).isPositive();
        assertThat(starts).hasSize(1);
        assertThat(frontEnd.admin().number("copies_differed")).isZero();
        assertComplete();
    }

    @Test
    void copiesThatDifferRaiseAnAlarm() {
        serving(0).lagMillis = 5;
        serving(0).wrongAt = pair.position() + 50;
        runMillis(100);

        assertThat(frontEnd.admin().number("copies_differed")).isEqualTo(1);
    }

    @Test
    void aDamagedFrameIsNotPassedOn() {
        damageNextFrame = true;
        runMillis(200);

        assertThat(damageNextFrame).isFalse();
        assertNothingWasNoticed();
    }

    @Test
    void aQuestionIsAnsweredOnceWhicheverReplicaStalls() {
        for (int place = 0; place < 2; place++) {
            List<Long> answers = new ArrayList<>();
            Runnable resume = serving(place).node.process().pause();
            long askedAt = pair.position();
            pair.ask(Question.FIRST_OWN_TOPIC, new UnsafeBuffer(new byte[1]), (answer, offset, length) -> {
                assertThat(answer.getLong(offset)).isBetween(askedAt, pair.position());
                answers.add(answer.getLong(offset));
            });
            runMillis(40);
            assertThat(answers).hasSize(1);
            resume.run();
            runMillis(100);
            assertThat(answers).hasSize(1);
        }
    }

    @Test
    void nothingIsGoneThatTheThirdReplicaStillHas() {
        third().oldestKept = 1;

        assertThat(replayFrom(5)).containsExactly("message 5", "end");
        runMillis(3_000);

        assertThat(third().outlets.size()).isZero();
        assertNothingWasNoticed();
    }

    @Test
    void norWhileAReplicaThatMayHaveItIsPaused() {
        for (FakeReplica keeper : List.of(third(), serving(1))) {
            keeper.oldestKept = 1;
            Runnable resume = keeper.node.process().pause();
            assertThat(replayFrom(5)).containsExactly("end");
            resume.run();
            assertThat(replayFrom(5)).containsExactly("message 5", "end");
            keeper.oldestKept = 100;
        }
        assertNothingWasNoticed();
    }

    @Test
    void itIsGoneOnceEachReplicaHasRefused() {
        third().oldestKept = 50;

        assertThat(replayFrom(5)).containsExactly("gone before 50");
        assertNothingWasNoticed();
    }

    /** A firewall that resets connections looks just the same. */
    @Test
    void aReplicaThatDeclinesConnectionsMayStillHaveResponses() {
        third().node.process().kill();

        assertThat(replayFrom(5)).containsExactly("end");
        assertNothingWasNoticed();
    }

    @Test
    void butASubscriberIsNotKeptWaitingForIt() {
        startAgainForMarketData();

        third().node.process().kill();

        assertThat(replayFrom(5)).containsExactly("likely gone before 100");
    }

    @Test
    void oneResetDoesNotMakeAFeedGone() {
        startAgainForMarketData();
        FakeReplica keeper = third();
        keeper.oldestKept = 1;
        keeper.outlets.close();
        scheduler.after(MILLISECONDS.toNanos(200), keeper::open);

        assertThat(replayFrom(5)).containsExactly("message 5", "end");
    }

    /** The replica runs on with all its messages, and its connections are declined as by a firewall that resets them. */
    @Test
    void aFeedIsNotGoneWhileAReplicaThatDeclinesConnectionsHasIt() {
        startAgainForMarketData();
        FakeReplica keeper = third();
        keeper.oldestKept = 1;

        keeper.outlets.close();
        List<String> whileDeclined = replayFrom(5);
        keeper.open();

        assertThat(replayFrom(5)).containsExactly("message 5", "end");
        assertThat(whileDeclined).noneMatch(answer -> answer.startsWith("gone"));
    }

    private void startAgainForMarketData() {
        frontEnd.process().kill();
        replicas.forEach(replica -> replica.node.process().kill());
        replicas.clear();
        role = NodeRole.MARKETDATA;
        start();
    }

    private List<String> replayFrom(long from) {
        List<String> heard = new ArrayList<>();
        pair.replay(new Replay(1, from, 1), new Replay.Reader() {
            @Override
            public void onLikelyGone(long oldestInReach) {
                if (role == NodeRole.MARKETDATA) {
                    heard.add("likely gone before " + oldestInReach);
                } else {
                    Replay.Reader.super.onLikelyGone(oldestInReach);
                }
            }

            @Override
            public void onMessage(int key, long number, DirectBuffer message, int offset, int length) {
                heard.add("message " + number);
            }

            @Override
            public void onEnd() {
                heard.add("end");
            }

            @Override
            public void onGone(long oldestRetained) {
                heard.add("gone before " + oldestRetained);
            }
        });
        runMillis(700);
        return heard;
    }

    private FakeReplica third() {
        return replicas.stream()
                .filter(replica -> replica != serving(0) && replica != serving(1))
                .findFirst()
                .orElseThrow();
    }

    private FakeReplica killAllButOne() {
        FakeReplica last = serving(0);
        replicas.stream()
                .filter(replica -> replica != last)
                .forEach(replica -> replica.node.process().kill());
        runMillis(200);
        return last;
    }

    private static Object field(Object owner, String name) throws ReflectiveOperationException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field.get(owner);
    }

    private void assertNothingWasNoticed() {
        assertThat(starts).hasSize(1);
        assertThat(longestWaitMillis).isLessThan(10);
        assertThat(frontEnd.admin().number("copies_differed")).isZero();
        assertComplete();
    }

    private void assertComplete() {
        assertThat(pair.position()).isGreaterThan(nowMillis() - 10);
        assertThat(received)
                .isEqualTo(LongStream.rangeClosed(starts.get(0) + 1, pair.position())
                        .boxed()
                        .toList());
    }

    private byte[] damage(boolean fromServer, byte[] frame) {
        if (damageNextFrame
                && fromServer
                && frame.length > LinkMessages.HEADER_BYTES + OutputEncoder.BLOCK_LENGTH + Integer.BYTES) {
            damageNextFrame = false;
            frame[frame.length - Integer.BYTES - 1] ^= 1;
        }
        return frame;
    }

    private FakeReplica serving(int place) {
        return replicas.get(cluster.node(pair.served().get(place)).orElseThrow().id() - 1);
    }

    private SimulatedNode node(NodeConfig config) {
        var process = new SimulatedProcess(scheduler, fabric, new Host(config.host()), 0, failure -> {
            throw new AssertionError(failure);
        });
        return new SimulatedNode(cluster, config, process, new Trace(scheduler), 1);
    }

    /** A replica says nothing until it is greeted, so it is enough to hold back the news that a link is open. */
    private Network withHandshakes(Network network) {
        return proxy(Network.class, (self, method, arguments) -> {
            long millis = method.getName().equals("connect") ? handshakeMillisAt(arguments[0]) : 0;
            if (millis == 0) {
                return method.invoke(network, arguments);
            }
            long doneNanos = scheduler.nanoTime() + MILLISECONDS.toNanos(millis);
            LinkHandler handler = (LinkHandler) arguments[2];
            arguments[2] = proxy(LinkHandler.class, (slow, event, details) -> {
                if (!event.getName().equals("onOpen")) {
                    return event.invoke(handler, details);
                }
                scheduler.after(doneNanos - scheduler.nanoTime(), () -> handler.onOpen((Link) details[0]));
                return null;
            });
            Object link = method.invoke(network, arguments);
            return proxy(Link.class, (slow, call, details) -> switch (call.getName()) {
                case "isHandshaking" -> scheduler.nanoTime() < doneNanos;
                case "isOverdue" -> InvocationHandler.invokeDefault(slow, call, details);
                default -> call.invoke(link, details);
            });
        });
    }

    private long handshakeMillisAt(Object address) {
        boolean never = frozen != null && address.equals(frozen.node.config().serviceAddress(role));
        return never ? 60_000 : handshakeMillis;
    }

    private static <T> T proxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }

    private void runMillis(long millis) {
        scheduler.runFor(MILLISECONDS.toNanos(millis));
    }

    private long nowMillis() {
        return scheduler.nanoTime() / 1_000_000;
    }

    private final class Recorder implements ReplicaPair.Listener {
        @Override
        public void onStart(long sequence) {
            starts.add(sequence);
        }

        @Override
        public void onMessage(int key, long number, DirectBuffer message, int offset, int length) {
            assertThat(message.getByte(offset + length - 1)).isZero();
            received.add(number);
            longestWaitMillis = Math.max(longestWaitMillis, nowMillis() - number);
        }
    }

    private final class FakeReplica implements Duty {
        final SimulatedNode node;
        long lagMillis;
        long wrongAt;
        long oldestKept = 100;

        private final Network network;
        private Outlets outlets;
        private long certified;

        FakeReplica(SimulatedNode node) {
            this.node = node;
            network = node.newNetwork();
            open();
            node.run("role", network, this);
        }

        void open() {
            outlets = new Outlets(
                    network,
                    node.config().serviceAddress(role),
                    () -> certified,
                    () -> MILLISECONDS.toNanos(certified),
                    this::answer);
            outlets.nameTimelines(sequence -> timelines.floorEntry(sequence).getValue());
        }

        @Override
        public int doWork(long nowNanos) {
            while (sequencing && certified < nowMillis() - lagMillis) {
                UnsafeBuffer message = new UnsafeBuffer(new byte[Envelope.MIN_RESPONSE_BYTES]);
                message.putLong(Envelope.HEADER_BYTES, ++certified);
                message.putByte(message.capacity() - 1, (byte) (certified == wrongAt ? 1 : 0));
                outlets.sendTo(AUDIENCE, 0, 1, certified, message, 0, message.capacity());
                outlets.sendTo(AUDIENCE + 1, 0, 2, certified, message, 0, message.capacity());
            }
            return outlets.poll(nowNanos);
        }

        private void answer(Question question) {
            if (question.topic() == Question.REPLAY) {
                long from = Replay.decode(question.body()).from();
                Replay.Result result = new Replay.Result();
                if (from >= oldestKept) {
                    result.onMessage(1, from, new UnsafeBuffer(new byte[1]), 0, 1);
                }
                result.answer(question, from >= oldestKept ? 0 : oldestKept);
                return;
            }
            UnsafeBuffer answer = new UnsafeBuffer(new byte[Long.BYTES]);
            answer.putLong(0, certified);
            question.answer(answer, 0, Long.BYTES);
        }
    }
}
