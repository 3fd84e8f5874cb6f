package meridian.platform.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.protocol.links.IntakeStatusDecoder;
import meridian.protocol.links.IntakeStatusEncoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
@Tag("slow")
class PeerHandshakeTest {
    private static final int IPPROTO_IP = 0;
    private static final int IP_MINTTL = 21;

    private final InetSocketAddress address = new ClusterLayout(Path.of("unused"))
            .nodes(NodeRole.RELAY, 1)
            .build()
            .nodes()
            .get(0)
            .peerAddress();

    @ParameterizedTest
    @CsvSource({"3, 3, 3, 4, 3", "3, 4, 4, 4, 4", "4, 5, 3, 4, 4"})
    void endsThatCanRunTogetherAgreeOnTheLaterFinalVersion(
            int finalA, int newestA, int finalB, int newestB, int agreed) {
        try (End server = new End(finalA, newestA);
                End caller = new End(finalB, newestB)) {
            connect(server, caller);
            assertThat(List.of(server.heard, caller.heard)).containsOnly(1);
            assertThat(List.of(server.finalVersion, caller.finalVersion)).containsOnly(agreed);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "4, 4, 3, 3, version 4 is final",
        "3, 3, 4, 4, version 4 is final",
        "3, 3, 3, 5, only beside the one before"
    })
    void otherEndsHearNothingAndBothSayWhy(int finalA, int newestA, int finalB, int newestB, String why) {
        try (End server = new End(finalA, newestA);
                End caller = new End(finalB, newestB)) {
            connect(server, caller);
            assertThat(List.of(server.heard, caller.heard)).containsOnly(0);
            assertThat(server.refusal)
                    .contains("other_version", "up to " + newestB + ", and this binary up to " + newestA, why);
            assertThat(caller.refusal).contains(why);
        }
    }

    @Test
    void aVersionThatBecomesFinalIsToldOnLinksThatAreOpen() {
        try (End server = new End(3, 4);
                End caller = new End(3, 4)) {
            Link link = connect(server, caller);
            server.finalVersion = 4;
            caller.onOpen(link);
            pollUntil(server, caller, () -> caller.finalVersion == 4);
        }
    }

    @Test
    void anOlderToolCountsUntilItsMachineDies() throws IOException {
        assumeTrue(Epoll.isAvailable());
        try (End server = new End(4, 5);
                End tool = new End(4, 4)) {
            tool.clusterId = ClusterConfig.NOT_FOUNDED;
            Link dying = connect(server, tool);
            tool.network.connect(address, Wire.PEER, tool);
            pollUntil(server, tool, () -> server.olderTools == 2);

            // The kernel drops whatever comes for it from now on, and says nothing.
            ((Socket) ((SocketLink) dying).fd()).setIntOpt(IPPROTO_IP, IP_MINTTL, 255);

            pollUntil(server, tool, () -> server.olderTools < 2);
            assertThat(server.olderTools).isOne();
        }
    }

    @Test
    void aCallerThatNamesNoVersionIsRefused() {
        try (End server = new End(3, 3);
                End old = new End(3, 3);
                ClientNetwork bare = new NettyClientNetwork()) {
            server.network.listen(address, Wire.PEER, server);
            bare.connect(address, Wire.PEER, old);
            pollUntil(server, old, () -> bare.poll(0) == 0 && server.closed);
            assertThat(server.heard).isZero();
            assertThat(server.refusal).contains("before 0.3.0");
        }
    }

    @Test
    void fieldsThatTheSenderLacksAreZeroAndThoseThatTheReaderLacksAreSkipped() {
        LinkMessages messages = new LinkMessages();
        UnsafeBuffer frame = new UnsafeBuffer(new byte[64]);
        messages.begin(new IntakeStatusEncoder(), frame, 0).reign(1).term(2).committedBatch(3);

        frame.putShort(0, (short) 40);
        messages.read(frame, 0, 50);
        assertThat(messages.as(new IntakeStatusDecoder()).committedBatch()).isEqualTo(3);
        assertThat(messages.bodyBytes()).isEqualTo(2);
        assertThat(messages.read(frame, 0, 47)).isEqualTo(LinkMessages.MALFORMED);

        frame.putShort(0, (short) IntakeStatusEncoder.committedBatchEncodingOffset());
        messages.read(frame, 0, 50);
        assertThat(messages.as(new IntakeStatusDecoder()).term()).isEqualTo(2);
        assertThat(messages.as(new IntakeStatusDecoder()).committedBatch()).isZero();
    }

    private Link connect(End server, End caller) {
        server.network.listen(address, Wire.PEER, server);
        Link link = caller.network.connect(address, Wire.PEER, caller);
        pollUntil(server, caller, () -> server.isDone() && caller.isDone());
        return link;
    }

    private static void pollUntil(End server, End caller, BooleanSupplier done) {
        while (!done.getAsBoolean()) {
            assertThat(Thread.interrupted()).as("timed out").isFalse();
            server.network.poll(1_000_000);
            caller.network.poll(1_000_000);
        }
    }

    /** It speaks as soon as its link opens. */
    private static final class End implements PeerHandshake.Identity, LinkHandler, AutoCloseable {
        final Network network = new NettyNetwork().of(this);
        final int newestVersion;
        int finalVersion;
        long clusterId = 7;
        int olderTools;
        int heard;
        boolean closed;
        String refusal;

        End(int finalVersion, int newestVersion) {
            this.finalVersion = finalVersion;
            this.newestVersion = newestVersion;
        }

        boolean isDone() {
            return closed || heard > 0;
        }

        @Override
        public long clusterId() {
            return clusterId;
        }

        @Override
        public Runnable onOlderTool(String host) {
            olderTools++;
            return () -> olderTools--;
        }

        @Override
        public int finalVersion() {
            return finalVersion;
        }

        @Override
        public int newestVersion() {
            return newestVersion;
        }

        @Override
        public void onLaterFinalVersion(int version, int peerId) {
            finalVersion = version;
        }

        @Override
        public void onRefusal(String event, String why) {
            refusal = event + ": " + why;
        }

        @Override
        public void onOpen(Link link) {
            link.send(new UnsafeBuffer(new byte[1]), 0, 1);
            link.flush();
        }

        @Override
        public void onFrame(Link link, DirectBuffer frame, int offset, int length) {
            heard++;
        }

        @Override
        public void onClose(Link link, String reason) {
            closed = true;
        }

        @Override
        public void close() {
            network.close();
        }
    }
}
