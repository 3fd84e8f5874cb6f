package meridian.client.connection;

import java.net.InetSocketAddress;

/** News of a connection that looks after itself. Only a failure calls for action. */
public interface ConnectionListener {
    /** Logged in. */
    default void onConnected(InetSocketAddress replica) {}

    /** The connection, or the attempt at it, has ended. Another replica will be tried. */
    default void onDisconnected(InetSocketAddress replica, String reason) {}

    /** The replicas keep refusing the password, or the session is disabled, so the client has closed itself. */
    default void onFailed(String reason) {}
}
