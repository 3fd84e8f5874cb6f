package meridian.platform.net;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.channel.ChannelException;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Keeps BBR off the links between nodes. Every ten seconds it lets a connection have only four packets in flight for 200 ms, and every
 * order crosses those few connections (journal/540). Any other choice of the system's stands, and so does one that a route locks.
 */
final class CongestionControl {
    private static final int IPPROTO_TCP = 6;
    private static final int TCP_CONGESTION = 13;
    private static final int LONGEST_NAME_BYTES = 16;

    private CongestionControl() {}

    /** For a socket that has yet to connect, or for a listener, whose connections inherit it. */
    static void avoidBbr(Socket socket) {
        // The system may reserve CUBIC for root, but anybody may have Reno.
        if (of(socket).startsWith("bbr") && !choose(socket, "cubic")) {
            choose(socket, "reno");
        }
    }

    /** Empty if the system does not say. */
    static String of(Socket socket) {
        byte[] name = new byte[LONGEST_NAME_BYTES];
        try {
            socket.getRawOpt(IPPROTO_TCP, TCP_CONGESTION, ByteBuffer.wrap(name));
            return new String(name, US_ASCII).trim();
        } catch (IOException | ChannelException unsupported) {
            return "";
        }
    }

    static boolean choose(Socket socket, String name) {
        try {
            socket.setRawOpt(IPPROTO_TCP, TCP_CONGESTION, US_ASCII.encode(name));
            return true;
        } catch (IOException | ChannelException unavailable) {
            return false;
        }
    }
}
