package meridian.operator.keys;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;

/** Somebody with no key, who opens connections and never finishes what it starts. */
final class Stranger implements AutoCloseable {
    private final List<SocketChannel> sockets = new ArrayList<>();
    private final ByteBuffer ignored = ByteBuffer.allocate(1 << 16);

    /** The first message of a TLS handshake. Sending it again costs nothing, and answering it costs a signature. */
    static byte[] clientHello() throws IOException, NoSuchAlgorithmException {
        SSLEngine engine = SSLContext.getDefault().createSSLEngine();
        engine.setUseClientMode(true);
        ByteBuffer out = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
        engine.wrap(ByteBuffer.allocate(0), out);
        byte[] hello = new byte[out.flip().remaining()];
        out.get(hello);
        return hello;
    }

    void connect(String from, InetSocketAddress to, byte[] says) throws IOException {
        SocketChannel socket = SocketChannel.open();
        sockets.add(socket);
        socket.setOption(StandardSocketOptions.SO_LINGER, 0);
        socket.bind(new InetSocketAddress(from, 0)).connect(to);
        socket.configureBlocking(false);
        send(socket, says);
    }

    void sendOnEach(byte[] bytes) {
        sockets.forEach(socket -> send(socket, bytes));
    }

    private static void send(SocketChannel socket, byte[] bytes) {
        try {
            socket.write(ByteBuffer.wrap(bytes));
        } catch (IOException closedByTheNode) {
            return;
        }
    }

    /** How many of its connections the node has not closed. */
    long placesHeld() {
        return sockets.stream().filter(this::isOpen).count();
    }

    private boolean isOpen(SocketChannel socket) {
        try {
            int read;
            do {
                read = socket.read(ignored.clear());
            } while (read > 0);
            return read == 0;
        } catch (IOException reset) {
            return false;
        }
    }

    @Override
    public void close() throws IOException {
        for (SocketChannel socket : sockets) {
            socket.close();
        }
    }
}
