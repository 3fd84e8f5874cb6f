package meridian.sequencer;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.function.IntSupplier;
import meridian.platform.Daemons;

/** Passes connections on to a server, and can hold what each sends to it to a rate. */
final class SlowProxy implements AutoCloseable {
    private static final int UNLIMITED = Integer.MAX_VALUE;
    private static final Daemons THREADS = new Daemons("slow-proxy");

    private final ServerSocket listener;
    private volatile int bytesPerSecond = UNLIMITED;
    private volatile boolean used;

    SlowProxy(InetSocketAddress server) throws IOException {
        listener = new ServerSocket(0, 0, server.getAddress());
        THREADS.newThread(() -> accept(server)).start();
    }

    int port() {
        return listener.getLocalPort();
    }

    boolean isUsed() {
        return used;
    }

    void limit(int newBytesPerSecond) {
        bytesPerSecond = newBytesPerSecond;
    }

    void lift() {
        limit(UNLIMITED);
    }

    private void accept(InetSocketAddress server) {
        try {
            while (true) {
                Socket in = listener.accept();
                try {
                    Socket out = new Socket(server.getAddress(), server.getPort());
                    THREADS.newThread(() -> copy(in, out, () -> bytesPerSecond)).start();
                    THREADS.newThread(() -> copy(out, in, () -> UNLIMITED)).start();
                    used = true;
                } catch (IOException serverIsDown) {
                    in.close();
                }
            }
        } catch (IOException stopped) {
            // The proxy has been closed, so the test is over.
        }
    }

    private static void copy(Socket from, Socket to, IntSupplier bytesPerSecond) {
        try (from;
                to) {
            to.setTcpNoDelay(true);
            byte[] buffer = new byte[64 << 10];
            for (int length; (length = from.getInputStream().read(buffer)) > 0; ) {
                Cluster.pause(1_000L * length / bytesPerSecond.getAsInt());
                to.getOutputStream().write(buffer, 0, length);
            }
        } catch (IOException hungUp) {
            // Both ends are now closed, which passes that on.
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }
}
