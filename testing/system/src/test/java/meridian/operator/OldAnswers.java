package meridian.operator;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import meridian.platform.Daemons;

/** Stands before a front end for queries, and is as far behind as a query allows: one that it has had before gets the same answer. */
final class OldAnswers implements AutoCloseable {
    private static final int TYPE = 2;

    private final ServerSocket listener = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
    private final Map<ByteBuffer, ByteArrayOutputStream> answers = new ConcurrentHashMap<>();

    private interface Step {
        void take() throws IOException;
    }

    OldAnswers(InetSocketAddress frontEnd) throws IOException {
        repeat(() -> serve(listener.accept(), new Socket(frontEnd.getHostString(), frontEnd.getPort())));
    }

    int port() {
        return listener.getLocalPort();
    }

    private void serve(Socket client, Socket frontEnd) {
        AtomicReference<ByteArrayOutputStream> answer = new AtomicReference<>(new ByteArrayOutputStream());
        repeat(() -> {
            byte[] packet = read(client, frontEnd);
            ByteArrayOutputStream old = answers.get(ByteBuffer.wrap(packet));
            if (old != null) {
                old.writeTo(client.getOutputStream());
                return;
            }
            if (packet[TYPE] == 'U') {
                answer.set(answers.computeIfAbsent(ByteBuffer.wrap(packet), query -> new ByteArrayOutputStream()));
            }
            frontEnd.getOutputStream().write(packet);
        });
        repeat(() -> {
            byte[] packet = read(frontEnd, client);
            answer.get().writeBytes(packet);
            client.getOutputStream().write(packet);
        });
    }

    /** One SoupBinTCP packet. The end of either connection ends the other. */
    private static byte[] read(Socket from, Socket other) throws IOException {
        try {
            DataInputStream in = new DataInputStream(from.getInputStream());
            int length = in.readUnsignedShort();
            byte[] packet =
                    ByteBuffer.allocate(TYPE + length).putShort((short) length).array();
            in.readFully(packet, TYPE, length);
            return packet;
        } catch (IOException ended) {
            from.close();
            other.close();
            throw ended;
        }
    }

    private static void repeat(Step step) {
        new Daemons("old-answers")
                .newThread(() -> {
                    try {
                        while (true) {
                            step.take();
                        }
                    } catch (IOException closed) {
                        return;
                    }
                })
                .start();
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }
}
