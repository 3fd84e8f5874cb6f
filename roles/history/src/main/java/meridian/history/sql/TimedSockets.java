package meridian.history.sql;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.SocketFactory;
import org.agrona.CloseHelper;

/** Makes sockets whose timeout holds for writes too. The JDK's covers only reads. PostgreSQL's driver finds this class by its name. */
public final class TimedSockets extends SocketFactory {
    private static final int PIECE_BYTES = 64 << 10;

    @Override
    public Socket createSocket() {
        return new TimedSocket();
    }

    @Override
    public Socket createSocket(String host, int port) throws IOException {
        return createSocket(host, port, null, 0);
    }

    @Override
    public Socket createSocket(InetAddress host, int port) throws IOException {
        return createSocket(host, port, null, 0);
    }

    @Override
    public Socket createSocket(String host, int port, InetAddress local, int localPort) throws IOException {
        return connected(new InetSocketAddress(local, localPort), new InetSocketAddress(host, port));
    }

    @Override
    public Socket createSocket(InetAddress host, int port, InetAddress local, int localPort) throws IOException {
        return connected(new InetSocketAddress(local, localPort), new InetSocketAddress(host, port));
    }

    private Socket connected(InetSocketAddress from, InetSocketAddress to) throws IOException {
        Socket socket = createSocket();
        socket.bind(from);
        socket.connect(to);
        return socket;
    }

    private static final class TimedSocket extends Socket {
        @Override
        public OutputStream getOutputStream() throws IOException {
            return new FilterOutputStream(super.getOutputStream()) {
                @Override
                public void write(byte[] bytes, int offset, int length) throws IOException {
                    for (int done = 0; done < length; done += PIECE_BYTES) {
                        CompletableFuture<Void> written = deadline();
                        try {
                            out.write(bytes, offset + done, Math.min(PIECE_BYTES, length - done));
                        } finally {
                            written.complete(null);
                        }
                    }
                }
            };
        }

        /** Closes this socket unless it is completed in time. The TLS socket above could not be closed, since that waits for the write. */
        @SuppressWarnings("FutureReturnValueIgnored")
        private CompletableFuture<Void> deadline() throws IOException {
            CompletableFuture<Void> written = new CompletableFuture<>();
            if (getSoTimeout() > 0) {
                written.orTimeout(getSoTimeout(), TimeUnit.MILLISECONDS).exceptionally(late -> {
                    CloseHelper.quietClose(this);
                    return null;
                });
            }
            return written;
        }
    }
}
