package meridian.platform.net;

import java.net.InetSocketAddress;

/**
 * The sockets of one thread. Handlers run only inside {@link #poll}, on the polling thread, so a component and its
 * connections share state without locks. It may be set up on one thread and then handed to the one that polls it.
 */
public interface ClientNetwork extends AutoCloseable {
    /** Returns at once. The handler then hears {@code onOpen}, or {@code onClose} if the attempt fails. */
    Link connect(InetSocketAddress address, Wire wire, LinkHandler handler);

    /** The same for a client that looks for a way round a silence. A network that shares connections then uses none that is silent too. */
    default Link connectAsScout(InetSocketAddress address, Wire wire, LinkHandler handler) {
        return connect(address, wire, handler);
    }

    /**
     * For a client that would sooner fail at its start than at a failover. {@link #connect} refuses such a server in any case.
     *
     * @throws InsecureConnectionException if a password must not be sent there over this network
     */
    default void requireSafe(InetSocketAddress server) {}

    /**
     * Handles what is ready, waiting up to the given time (0 for not at all) if nothing is. Returns the work done.
     *
     * @throws IllegalStateException if one of this network's handlers calls it
     */
    int poll(long maxWaitNanos);

    /** Whether every link begins with a TLS handshake, which makes it too dear to throw away. */
    default boolean isEncrypted() {
        return false;
    }

    /** While it is, a connection that is not needed yet should wait, so as not to hold up those that are. */
    default boolean isBusyWithHandshakes() {
        return false;
    }

    /** A server has had no place for such a connection, so this network counts as busy for a while. */
    default void onSpareLinkCrowdedOut() {}

    /** Ends the current or next wait. The one method that any thread may call. */
    void wakeUp();

    @Override
    void close();
}
