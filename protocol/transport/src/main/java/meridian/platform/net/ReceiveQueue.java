package meridian.platform.net;

import io.netty.channel.Channel;
import io.netty.channel.nio.AbstractNioChannel.NioUnsafe;
import io.netty.channel.unix.UnixChannel;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import org.agrona.UnsafeApi;

/** Asks the kernel how much a socket has received. Netty has no call for that, but a file stream will ask it of any descriptor. */
final class ReceiveQueue {
    private static final long NUMBER_OFFSET = UnsafeApi.objectFieldOffset(FileDescriptor.class, "fd");

    private ReceiveQueue() {}

    static int bytes(Channel channel) {
        if (channel instanceof UnixChannel unix) {
            return bytes(unix.fd());
        }
        try {
            return ((SocketChannel) ((NioUnsafe) channel.unsafe()).ch())
                    .socket()
                    .getInputStream()
                    .available();
        } catch (IOException closedOrBroken) {
            return 0;
        }
    }

    static int bytes(io.netty.channel.unix.FileDescriptor socket) {
        if (!socket.isOpen()) {
            return 0;
        }
        FileDescriptor borrowed = new FileDescriptor();
        UnsafeApi.putInt(borrowed, NUMBER_OFFSET, socket.intValue());
        try {
            // A stream that is given its descriptor never closes it unasked.
            return new FileInputStream(borrowed).available();
        } catch (IOException broken) {
            return 0; // The next read will say how.
        }
    }
}
