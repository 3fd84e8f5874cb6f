package meridian.stream.ingress;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static meridian.stream.ingress.StrandedTest.stub;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import meridian.platform.Clock;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.LinkMessages;
import meridian.platform.net.Network;
import meridian.protocol.links.IntakeStatusEncoder;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** In stepped time, a leader keeps answering a submitter, and commits nothing for five seconds. */
class SlowCommitTest {
    @TempDir
    Path directory;

    private long nowNanos;
    private LinkHandler handler;
    private int connections;

    @Test
    void aSubmitterWaitsForALeaderThatHasItsBatch() {
        submitAndWait(true);

        assertThat(connections).isOne();
    }

    @Test
    void itDialsAgainIfTheBatchDoesNotArrive() {
        submitAndWait(false);

        assertThat(connections).isEqualTo(5);
    }

    private void submitAndWait(boolean busy) {
        ClusterConfig cluster = new ClusterLayout(directory)
                .nodes(NodeRole.SEQUENCER, 1)
                .nodes(NodeRole.RELAY, 1)
                .build();
        Link link =
                stub(Link.class, (proxy, method, arguments) -> method.getName().equals("send"));
        Clock clock = stub(Clock.class, (proxy, method, arguments) -> nowNanos);
        SequencerClient client = new SequencerClient(
                StrandedTest.relayOf(cluster, clock), stub(Network.class, (proxy, method, arguments) -> {
                    connections++;
                    handler = (LinkHandler) arguments[2];
                    return link;
                }));
        UnsafeBuffer status = new UnsafeBuffer(new byte[64]);
        int length = new LinkMessages()
                .begin(new IntakeStatusEncoder(), status, 0)
                .reign(1)
                .term(1)
                .busy((short) (busy ? 1 : 0))
                .limit();
        client.service(status, 0, 1);

        for (; nowNanos < MILLISECONDS.toNanos(5_000); nowNanos += MILLISECONDS.toNanos(50)) {
            if (client.poll(nowNanos) == 0) {
                handler.onFrame(link, status, 0, length);
            }
        }
        assertThat(client.isStalled()).isTrue();
    }
}
