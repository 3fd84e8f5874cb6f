package meridian.sequencer;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import meridian.platform.net.LinkMessages;
import meridian.protocol.links.OneShortEncoder;
import meridian.protocol.links.RaftAppendEncoder;
import meridian.protocol.links.RaftTakeOverEncoder;
import meridian.protocol.links.RaftVoteWantedEncoder;
import meridian.sequencer.peer.PeerFrame;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The requests that lead into Ratis, which the simulation's fuzzing cannot reach. */
@Timeout(180)
@Tag("slow")
class GarbledFramesTest {
    private static final List<MessageEncoderFlyweight> RAFT = List.of(
            new RaftAppendEncoder(), new RaftVoteWantedEncoder(), new RaftTakeOverEncoder(), new OneShortEncoder());

    @TempDir
    Path directory;

    @Test
    void garbledRaftRequestsStopNobodyAndLoseNothing() throws Exception {
        SplittableRandom random = new SplittableRandom(1);
        try (Cluster cluster = Cluster.of(directory, 3)) {
            for (int round = 0; round < 300; round++) {
                for (String name : cluster.names()) {
                    send(cluster.raftAddress(name), RAFT.get(round % RAFT.size()), garbage(random));
                }
                cluster.traders().forEach(trader -> trader.send(1));
            }
            cluster.stopAndCheckStreams();
        }
    }

    /** Protobuf fields, so that much of it parses: numbers, short nested messages, and now and then a stray byte. */
    private static byte[] garbage(SplittableRandom random) {
        byte[] body = new byte[2 * random.nextInt(12)];
        for (int at = 0; at < body.length; at += 2) {
            boolean nested = random.nextInt(3) == 0;
            body[at] = (byte)
                    (random.nextInt(30) == 0 ? random.nextInt(256) : random.nextInt(1, 7) << 3 | (nested ? 2 : 0));
            body[at + 1] =
                    (byte) (nested ? Math.min(2 * random.nextInt(4), body.length - at - 2) : random.nextInt(128));
        }
        return body;
    }

    private static void send(InetSocketAddress address, MessageEncoderFlyweight kind, byte[] garbage)
            throws IOException {
        // The garbage follows the call number, so it takes the place of any other fields.
        int head = LinkMessages.HEADER_BYTES + Long.BYTES;
        byte[] request =
                Arrays.copyOf(PeerFrame.of(kind, noFields -> {}).numbered(1).bytes(), head + garbage.length);
        System.arraycopy(garbage, 0, request, head, garbage.length);
        int length = request.length;
        ByteBuffer frame = ByteBuffer.allocate(Integer.BYTES + length).order(ByteOrder.LITTLE_ENDIAN);
        frame.putInt(length).put(request);
        try (Socket socket = new Socket(address.getAddress(), address.getPort())) {
            socket.getOutputStream().write(frame.array());
            Cluster.pause(1);
        }
    }
}
