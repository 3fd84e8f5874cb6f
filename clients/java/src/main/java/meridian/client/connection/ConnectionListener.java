package meridian.client.connection;

import java.net.InetSocketAddress;

/** News of a connection that looks after itself. Only a failure calls for action. */
public interface ConnectionListener {
    /** Logged in. */
    default void onConnected(InetSocketAddress replica) {}

    /** What comes may be 2 s late or more, or nothing comes. If that is the front end's trouble, a better one is being looked for. */
    default void onUnavailable(InetSocketAddress replica, String reason) {}

    /** After that, the same connection is up to date again. */
    default void onAvailable(InetSocketAddress replica) {}

    /** The connection, or the attempt at it, has ended. Another replica will be tried. */
    default void onDisconnected(InetSocketAddress replica, String reason) {}

    /**
     * The client has closed itself: the replicas keep refusing the session ID and password, the session is disabled,
     * no replica still has the drop copy that it needs, or the venue's drop copy has not reached the number that it expects.
     */
    default void onFailed(String reason) {}
}
