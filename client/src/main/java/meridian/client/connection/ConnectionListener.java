package meridian.client.connection;

import java.net.InetSocketAddress;

/** News of a connection that looks after itself. None of it calls for any action. */
public interface ConnectionListener {
    /** Logged in. */
    default void onConnected(InetSocketAddress replica) {}

    /** The connection, or the attempt at it, has ended. Another replica will be tried. */
    default void onDisconnected(InetSocketAddress replica, String reason) {}
}
