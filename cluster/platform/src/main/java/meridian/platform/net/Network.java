package meridian.platform.net;

import java.net.InetSocketAddress;

/** The sockets of one of a node's threads, which can listen as well as connect. */
public interface Network extends ClientNetwork {
    /** Accepts links until the result is closed, which leaves accepted links open. Throws if the port is taken. */
    AutoCloseable listen(InetSocketAddress address, Wire wire, LinkHandler handler);

    /** Like {@link #listen}, but other networks of this process may do the same, and each link goes to one of them. */
    AutoCloseable listenWithOthers(InetSocketAddress address, Wire wire, LinkHandler handler);
}
