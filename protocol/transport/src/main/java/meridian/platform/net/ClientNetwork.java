package meridian.platform.net;

import java.net.InetSocketAddress;

/**
 * The sockets of one thread. Handlers run only inside {@link #poll}, on the polling thread, so a component and its
 * connections share state without locks. It may be set up on one thread and then handed to the one that polls it.
 */
public interface Network extends AutoCloseable {
    /** Accepts links until the result is closed, which leaves accepted links open. Throws if the port is taken. */
    AutoCloseable listen(InetSocketAddress address, Wire wire, LinkHandler handler);

    /** Like {@link #listen}, but other networks of this process may do the same, and each link goes to one of them. */
    AutoCloseable listenWithOthers(InetSocketAddress address, Wire wire, LinkHandler handler);

    /** Returns at once. The handler then hears {@code onOpen}, or {@code onClose} if the attempt fails. */
    Link connect(InetSocketAddress address, Wire wire, LinkHandler handler);

    /** Handles what is ready, waiting up to the given time (0 for not at all) if nothing is. Returns the work done. */
    int poll(long maxWaitNanos);

    /** Ends the current or next wait. The one method that any thread may call. */
    void wakeUp();

    @Override
    void close();
}
