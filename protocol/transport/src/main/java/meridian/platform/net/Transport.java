package meridian.platform.net;

import io.netty.channel.Channel;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.ServerSocketChannel;

/** The operating system's way of waiting on many sockets. */
enum Transport {
    EPOLL(1) {
        @Override
        IoHandlerFactory ioHandlers() {
            return EpollIoHandler.newFactory();
        }

        @Override
        Channel newChannel() {
            return new EpollSocketChannel();
        }

        @Override
        ServerChannel bind(InetSocketAddress address, boolean shared) throws IOException {
            Socket socket = Socket.newSocketStream();
            try {
                socket.setReuseAddress(true);
                socket.setReusePort(shared);
                socket.bind(address);
                socket.listen(ACCEPT_BACKLOG);
            } catch (IOException e) {
                socket.close();
                throw e;
            }
            return new EpollServerSocketChannel(socket.intValue());
        }
    },

    NIO(1_000_000) {
        @Override
        IoHandlerFactory ioHandlers() {
            return NioIoHandler.newFactory();
        }

        @Override
        Channel newChannel() {
            return new NioSocketChannel();
        }

        @Override
        ServerChannel bind(InetSocketAddress address, boolean shared) throws IOException {
            ServerSocketChannel socket = ServerSocketChannel.open();
            try {
                socket.setOption(StandardSocketOptions.SO_REUSEADDR, true);
                if (shared) {
                    socket.setOption(StandardSocketOptions.SO_REUSEPORT, true);
                }
                socket.bind(address, ACCEPT_BACKLOG);
            } catch (IOException e) {
                socket.close();
                throw e;
            }
            return new NioServerSocketChannel(socket);
        }
    };

    /** Room for all of a dead gateway's sessions to arrive at once. The kernel may grant less. */
    private static final int ACCEPT_BACKLOG = 16_384;

    private final long shortestWaitNanos;

    Transport(long shortestWaitNanos) {
        this.shortestWaitNanos = shortestWaitNanos;
    }

    static Transport best() {
        return Epoll.isAvailable() ? EPOLL : NIO;
    }

    /** A shorter wait would be rounded up to this. */
    long shortestWaitNanos() {
        return shortestWaitNanos;
    }

    abstract IoHandlerFactory ioHandlers();

    abstract Channel newChannel();

    /** Binds on the calling thread, so that a taken port is reported before any event loop runs. */
    abstract ServerChannel bind(InetSocketAddress address, boolean shared) throws IOException;
}
