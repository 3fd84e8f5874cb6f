import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import meridian.platform.net.Keys;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.NettyNetwork;
import meridian.platform.net.Tls;
import meridian.platform.net.Wire;
import org.agrona.DirectBuffer;

/** Counts the cycles in which two threads that are busy with other work finish a wave of handshakes. */
public final class HandshakeShare implements LinkHandler {
    private static final int WARM_UP = 3_000;
    private static final int WAVE = 500;
    private static final int OTHER_WORK_MILLIS = 30;

    private int ends;

    public static void main(String[] arguments) throws Exception {
        InetSocketAddress port;
        try (ServerSocket free = new ServerSocket(0)) {
            port = new InetSocketAddress("127.0.0.1", free.getLocalPort());
        }
        HandshakeShare opened = new HandshakeShare();
        try (NettyNetwork server = new NettyNetwork(Keys.ofServer(arguments[0]));
                NettyNetwork client = new NettyNetwork(Tls.trusting(Path.of(arguments[0], "own.pem")))) {
            server.listen(port, Wire.SOUP, opened);
            for (int dialled = WAVE; dialled <= WARM_UP + 3 * WAVE; dialled += WAVE) {
                for (int link = 0; link < WAVE; link++) {
                    client.connect(port, Wire.SOUP, opened);
                }
                int cycles = 0;
                for (; opened.ends < 2 * dialled; cycles++) {
                    client.poll(0);
                    server.poll(0);
                    Thread.sleep(dialled > WARM_UP ? OTHER_WORK_MILLIS : 0);
                }
                if (dialled > WARM_UP) {
                    System.out.println(cycles + " cycles");
                }
            }
        }
    }

    @Override
    public void onOpen(Link link) {
        ends++;
    }

    @Override
    public void onFrame(Link link, DirectBuffer frame, int offset, int length) {}

    @Override
    public void onClose(Link link, String reason) {
        throw new IllegalStateException(reason);
    }
}
