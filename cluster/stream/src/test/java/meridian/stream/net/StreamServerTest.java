package meridian.stream.net;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import meridian.stream.History;
import meridian.stream.StreamCluster;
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
            ByteBuffer subscribe = ByteBuffer.allocate(18).order(LITTLE_ENDIAN);
            subscribe.putInt(14).put(Frames.SUBSCRIBE).putInt(1).putLong(1).put((byte) Feed.BLOCKS.ordinal());

            socket.connect(cluster.config("sequencer-1").peerAddress());
            socket.getOutputStream().write(subscribe.array());
            cluster.await("a frame", () -> hasAFrame(socket));

            assertThat(socket.getInputStream().readNBytes(Integer.BYTES + 1)).endsWith(Frames.TIMELINES);
            socket.getInputStream().skipNBytes(History.TIMELINES.encodedBytes());
            assertThat(socket.getInputStream().readNBytes(Integer.BYTES + 1)).endsWith(Frames.STATUS);
        }
    }

    private static boolean hasAFrame(Socket socket) {
        try {
            return socket.getInputStream().available() > Integer.BYTES;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
