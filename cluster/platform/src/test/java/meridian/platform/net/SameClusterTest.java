package meridian.platform.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.node.LiveNode;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class SameClusterTest {
    /** Both ends speak as soon as the link opens. 0 is a tool, which names no cluster. */
    @ParameterizedTest
    @CsvSource({"7, true", "0, true", "8, false"})
    void nodesOfTwoClustersHearNothingOfEachOther(long callersCluster, boolean heard, @TempDir Path directory) {
        ClusterConfig file =
                new ClusterLayout(directory).nodes(NodeRole.RELAY, 2).build();
        try (LiveNode server = LiveNode.embedded(file.withId(7), "relay-1");
                LiveNode caller = LiveNode.embedded(file.withId(callersCluster), "relay-2");
                Network listening = server.newNetwork();
                Network dialling = caller.newNetwork()) {
            Speaker atServer = new Speaker();
            Speaker atCaller = new Speaker();
            listening.listen(server.config().peerAddress(), Wire.PEER, atServer);
            dialling.connect(server.config().peerAddress(), Wire.PEER, atCaller);

            while (!(atServer.isDone() && atCaller.isDone())
                    && !Thread.currentThread().isInterrupted()) {
                listening.poll(1_000_000);
                dialling.poll(1_000_000);
            }

            assertThat(List.of(atServer.heardBytes, atCaller.heardBytes)).containsOnly(heard ? 1 : 0);
            assertThat(server.admin().status().get("events").toString().contains("other_cluster"))
                    .isEqualTo(!heard);
        }
    }

    private static final class Speaker implements LinkHandler {
        int heardBytes;
        boolean closed;

        boolean isDone() {
            return closed || heardBytes > 0;
        }

        @Override
        public void onOpen(Link link) {
            link.send(new UnsafeBuffer(new byte[1]), 0, 1);
            link.flush();
        }

        @Override
        public void onFrame(Link link, DirectBuffer frame, int offset, int length) {
            heardBytes += length;
        }

        @Override
        public void onClose(Link link, String reason) {
            closed = true;
        }
    }
}
