package meridian.stream.net;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import meridian.platform.net.LinkMessages;
import meridian.protocol.links.Feed;
import meridian.protocol.links.StreamStatusDecoder;
import meridian.protocol.links.StreamSubscriptionEncoder;
import meridian.protocol.links.StreamTimelinesDecoder;
import meridian.stream.StreamCluster;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class StreamServerTest {
    @Test
    void theStatusComesBeforeAnyBlockEvenIfASubscriptionArrivesWithTheConnection(@TempDir Path directory)
            throws IOException {
        try (var cluster = new StreamCluster(directory, 3, 1);
                Socket socket = new Socket()) {
            cluster.commit(1_000);
            cluster.awaitReplica();
            LinkMessages messages = new LinkMessages();
            int length = LinkMessages.HEADER_BYTES + StreamSubscriptionEncoder.BLOCK_LENGTH;
            ByteBuffer subscribe = ByteBuffer.allocate(Integer.BYTES + length)
                    .order(LITTLE_ENDIAN)
                    .putInt(length);
            messages.begin(new StreamSubscriptionEncoder(), new UnsafeBuffer(subscribe.array()), Integer.BYTES)
                    .subscription(1)
                    .fromSequence(1)
                    .feed(Feed.BLOCKS);

            socket.connect(cluster.config("sequencer-1").peerAddress());
            socket.getOutputStream().write(subscribe.array());
            cluster.await("a frame", () -> hasAFrame(socket));

            assertThat(nextTemplate(socket)).isEqualTo(StreamTimelinesDecoder.TEMPLATE_ID);
            assertThat(nextTemplate(socket)).isEqualTo(StreamStatusDecoder.TEMPLATE_ID);
        }
    }

    private static int nextTemplate(Socket socket) throws IOException {
        int length = new UnsafeBuffer(socket.getInputStream().readNBytes(Integer.BYTES)).getInt(0, LITTLE_ENDIAN);
        return new LinkMessages().read(new UnsafeBuffer(socket.getInputStream().readNBytes(length)), 0, length);
    }

    private static boolean hasAFrame(Socket socket) {
        try {
            return socket.getInputStream().available() > Integer.BYTES;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
