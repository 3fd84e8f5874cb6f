package meridian.stream.ingress;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static meridian.stream.ingress.StrandedTest.stub;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import meridian.platform.Clock;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.LinkMessages;
import meridian.platform.net.Network;
import meridian.protocol.links.IntakeStatusEncoder;
import meridian.protocol.links.PresentDecoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** In stepped time, a submitter hears three sequencers, and has sent one batch. What it tells each decides who leads. */
@SuppressWarnings("EnumOrdinal")
class MissedLeaderTest {
    private static final int ITS_ROLE = 1 << NodeRole.RELAY.ordinal();
    private static final int COMPLAINT = ITS_ROLE | IngressFrames.BATCHES_MISS_THE_LEADER;

    private final Map<Object, Sequencer> byAddress = new LinkedHashMap<>();
    private final UnsafeBuffer status = new UnsafeBuffer(new byte[64]);
    private SequencerClient client;
    private long nowNanos;
    private int leader;
    private boolean busy;
    private long committedBatch;

    @BeforeEach
    void submit(@TempDir Path directory) {
        ClusterConfig cluster = new ClusterLayout(directory)
                .nodes(NodeRole.SEQUENCER, 3)
                .nodes(NodeRole.RELAY, 1)
                .build();
        cluster.nodes(NodeRole.SEQUENCER).forEach(node -> byAddress.put(node.serviceAddress(), new Sequencer()));
        Clock clock = stub(Clock.class, (proxy, method, arguments) -> nowNanos);
        client = new SequencerClient(
                StrandedTest.relayOf(cluster, clock),
                stub(
                        Network.class,
                        (proxy, method, arguments) ->
                                byAddress.get(arguments[0]).accept((LinkHandler) arguments[2])));
        client.service(status, 0, 1);
    }

    @Test
    void itTellsTheFollowersAndNoLongerCountsAtTheLeader() {
        run(600);
        assertThat(told()).containsExactly(0, COMPLAINT, COMPLAINT);

        run(2_000);
        assertThat(told()).as("although it has dialled again").containsExactly(0, COMPLAINT, COMPLAINT);
    }

    @Test
    void aLeaderThatHasTheBatchIsNotBlamed() {
        busy = true;
        run(3_000);

        assertThat(told()).containsOnly(ITS_ROLE);
    }

    @Test
    void norIsOneWhoseStatusesWereReadLate() {
        run(200);
        nowNanos += MILLISECONDS.toNanos(500);
        for (int i = 0; i < 5; i++) {
            sendStatuses();
        }
        run(100);

        assertThat(told()).containsOnly(ITS_ROLE);
    }

    @Test
    void ifTheFaultIsItsOwnItEndsUpPreferringNobody() {
        for (leader = 0; leader < 3; leader++) {
            run(1_000);
        }
        leader = 2;
        run(90_000);

        assertThat(told()).containsOnly(0);
    }

    @Test
    void aMinuteAfterASuccessorHasServedItTheOldLeaderCountsAgain() {
        run(1_000);
        leader = 1;
        committedBatch = 1;
        run(50_000);
        assertThat(told()).containsExactly(0, ITS_ROLE, ITS_ROLE);

        run(11_000);
        assertThat(told()).containsOnly(ITS_ROLE);
    }

    private void run(int millis) {
        for (int milli = 0; milli < millis; milli++, nowNanos += MILLISECONDS.toNanos(1)) {
            client.poll(nowNanos);
            if (milli % 100 == 99) {
                sendStatuses();
            }
        }
    }

    private void sendStatuses() {
        int index = 0;
        for (Sequencer sequencer : byAddress.values()) {
            boolean leads = index++ == leader;
            int length = new LinkMessages()
                    .begin(new IntakeStatusEncoder(), status, 0)
                    .reign(leads ? 1 : IngressFrames.NO_REIGN)
                    .term(leader + 1L)
                    .committedBatch(leads ? committedBatch : 0)
                    .busy((short) (leads && busy ? 1 : 0))
                    .limit();
            if (sequencer.link != null) {
                sequencer.handler.onFrame(sequencer.link, status, 0, length);
            }
        }
    }

    private List<Integer> told() {
        return byAddress.values().stream().map(sequencer -> sequencer.roles).toList();
    }

    private static final class Sequencer {
        private LinkHandler handler;
        private Link link;
        private int roles = -1;

        Link accept(LinkHandler from) {
            handler = from;
            link = stub(Link.class, (proxy, method, arguments) -> {
                if (method.getName().equals("close")) {
                    link = null;
                } else if (method.getName().equals("send") && arguments.length == 3) {
                    read((DirectBuffer) arguments[0], (int) arguments[1], (int) arguments[2]);
                }
                return method.getName().equals("send");
            });
            return link;
        }

        private void read(DirectBuffer frame, int offset, int length) {
            LinkMessages messages = new LinkMessages();
            if (messages.read(frame, offset, length) == PresentDecoder.TEMPLATE_ID) {
                roles = messages.as(new PresentDecoder()).roles();
            }
        }
    }
}
