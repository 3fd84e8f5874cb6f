package meridian.delivery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import meridian.platform.ClusterConfig;
import meridian.platform.Duty;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;
import meridian.protocol.Envelope;
import meridian.protocol.links.AudienceEncoder;
import meridian.protocol.links.OutputDecoder;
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

/** Two witnesses send output that they have not certified. Each record has one message. */
class ComparingTest {
    private static final int AUDIENCE = 7;

    private final Scheduler scheduler = new Scheduler(1);
    private final Fabric fabric = new Fabric(scheduler);
    private final ClusterConfig cluster = new ClusterLayout(Path.of("unused"))
            .nodes(NodeRole.GATEWAY, 2)
            .nodes(NodeRole.ORDERS, 1)
            .basePort(1_000)
            .build();
    private final List<Long> received = new ArrayList<>();
    private final List<Long> answers = new ArrayList<>();

    private Witness one;
    private Witness other;
    private ReplicaPair pair;

    @BeforeEach
    void start() {
        one = new Witness(cluster.nodes(NodeRole.GATEWAY).get(0));
        other = new Witness(cluster.nodes(NodeRole.GATEWAY).get(1));
        SimulatedNode frontEnd = node(cluster.nodes(NodeRole.ORDERS).get(0));
        Network network = frontEnd.newNetwork();
        pair = new ReplicaPair(
                frontEnd,
                network,
                NodeRole.GATEWAY,
                AUDIENCE,
                new DeliveryStatus(frontEnd.admin()),
                new ReplicaPair.Listener() {
                    @Override
                    public void onStart(long sequence) {}

                    @Override
                    public void onMessage(int key, long number, DirectBuffer message, int offset, int length) {
                        received.add(number);
                    }
                });
        frontEnd.run("pair", network, nowNanos -> {
            pair.poll(nowNanos);
            return 0;
        });
        settle();
    }

    @Test
    void outputWaitsForASecondWitness() {
        one.apply(2);
        assertThat(received).isEmpty();
        assertThat(pair.position()).isZero();

        other.apply(2);
        assertThat(received).containsExactly(1L, 2L);
    }

    @Test
    void equalBytesProveNothingIfTheChainsDiffer() {
        other.error = 1;
        one.apply(1);
        other.apply(1);

        assertThat(received).isEmpty();
    }

    @Test
    void oneReplicaIsEnoughOnceItHasCertifiedItsOutput() {
        one.apply(1);
        one.apply(2);
        one.certified = 1;
        settle();

        assertThat(received).containsExactly(1L);
    }

    @Test
    void aLaterAgreementProvesBatchesThatEndedApart() {
        one.apply(1);
        other.apply(2);
        one.apply(3);
        assertThat(received).isEmpty();

        other.apply(3);
        assertThat(received).containsExactly(1L, 2L, 3L);
    }

    /** A front end dials a silent replica again while its first link is still open. */
    @Test
    void twoLinksToOneWitnessCountOnce() {
        other.node.process().kill();
        Runnable resume = one.node.process().pause();
        scheduler.runFor(MILLISECONDS.toNanos(1_200));
        one.add();
        resume.run();
        settle();

        assertThat(one.links).hasSizeGreaterThan(1);
        assertThat(received).isEmpty();
    }

    @Test
    void theAnswerOfAWitnessThatIsWrongIsNeverPassedOn() {
        other.error = 1;
        other.apply(1);
        one.apply(1);
        pair.askEach(
                Question.FIRST_OWN_TOPIC,
                new UnsafeBuffer(new byte[0]),
                (answer, offset, length) -> answers.add(answer.getLong(offset)));
        settle();
        assertThat(answers).isEmpty();

        one.certified = 1;
        settle();
        assertThat(received).containsExactly(1L);
        assertThat(answers).containsExactly(one.chainAt(1));
    }

    @Test
    void aWitnessThatSendsWithoutEndLosesItsLink() {
        for (int record = 1; record <= 20_000; record++) {
            one.add();
            scheduler.runFor(MILLISECONDS.toNanos(1) / 10);
            one.outlets.poll(0);
        }

        assertThat(one.links.get(0).isOpen()).isFalse();
        assertThat(received).isEmpty();
    }

    @Test
    void aFrontEndThatDoesNotCompareHearsNothingThatIsUncertified() {
        one.apply(2);
        List<Long> throughs = connectAsRelease05(one);
        assertThat(one.outlets.allCompare()).isFalse();
        assertThat(throughs).isEmpty();

        one.certified = 2;
        settle();
        assertThat(throughs).containsExactly(2L);
    }

    private List<Long> connectAsRelease05(Witness witness) {
        List<Long> throughs = new ArrayList<>();
        SimulatedNode old = node(cluster.nodes(NodeRole.ORDERS).get(0));
        Network network = old.newNetwork();
        network.connect(witness.node.config().serviceAddress(NodeRole.GATEWAY), Wire.PEER, new LinkHandler() {
            private final Frame frame = new Frame();

            @Override
            public void onOpen(Link link) {
                frame.begin(new AudienceEncoder()).audience(AUDIENCE);
                frame.send(link);
                link.flush();
            }

            @Override
            public void onFrame(Link link, DirectBuffer bytes, int offset, int length) {
                frame.read(bytes, offset, length);
                throughs.add(frame.as(new OutputDecoder()).through());
            }

            @Override
            public void onClose(Link link, String reason) {}
        });
        old.run("old", network, nowNanos -> 0);
        settle();
        return throughs;
    }

    private void settle() {
        scheduler.runFor(MILLISECONDS.toNanos(20));
    }

    private SimulatedNode node(NodeConfig config) {
        SimulatedProcess process =
                new SimulatedProcess(scheduler, fabric, new Host("10.0.0." + config.id()), 0, failure -> {
                    throw new AssertionError(failure);
                });
        return new SimulatedNode(cluster, config, process, new Trace(scheduler), 1);
    }

    private final class Witness implements Duty {
        final SimulatedNode node;
        final Outlets outlets;
        final List<Link> links = new ArrayList<>();
        long certified;
        long error;

        private long applied;

        Witness(NodeConfig config) {
            node = node(config);
            Network network = node.newNetwork();
            outlets =
                    new Outlets(network, config.serviceAddress(NodeRole.GATEWAY), () -> applied, () -> 0, this::answer);
            outlets.proveOutputBy(() -> certified, this::chainAt);
            outlets.admitOnly((link, audience, startSecret) -> links.add(link));
            node.run("gateway", network, this);
        }

        void apply(long through) {
            while (applied < through) {
                add();
            }
            settle();
        }

        void add() {
            UnsafeBuffer message = new UnsafeBuffer(new byte[Envelope.MIN_RESPONSE_BYTES]);
            message.putLong(Envelope.HEADER_BYTES, ++applied);
            outlets.sendTo(AUDIENCE, 0, 1, applied, message, 0, message.capacity());
        }

        long chainAt(long sequence) {
            return 1_000 * sequence + error;
        }

        @Override
        public int doWork(long nowNanos) {
            return outlets.poll(nowNanos);
        }

        private void answer(Question question) {
            UnsafeBuffer answer = new UnsafeBuffer(new byte[Long.BYTES]);
            answer.putLong(0, chainAt(applied));
            question.answer(answer, 0, Long.BYTES);
        }
    }
}
