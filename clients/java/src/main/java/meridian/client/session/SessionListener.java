package meridian.client.session;

import java.net.InetSocketAddress;
import meridian.protocol.soup.Notice;
import org.agrona.DirectBuffer;

/** Called on the thread that polls the session's network. An exception comes out of that poll, and costs the connection but no response. */
public interface SessionListener {
    /** Every response, once and in order. The message includes its SBE header and is valid only during the call. */
    void onResponse(long number, DirectBuffer message, int offset, int length);

    /** The session is logged in, has caught up, and has resent whatever the venue lacked. */
    default void onReady(InetSocketAddress gateway) {}

    /** A connection, or an attempt at one, is over. The session will try another gateway by itself. */
    default void onDisconnected(InetSocketAddress gateway, String reason) {}

    default void onNotice(Notice notice) {}

    /**
     * For an audit trail: each request with its ID and deadline, when it is made and whenever it is sent again. If it throws for a new
     * request, that is never sent, and the next one gets its ID. It must not send.
     */
    default void onRequest(DirectBuffer request, int offset, int length, long nowNanos) {}

    /** For an audit trail: the response number asked for and the one granted, before they are compared. */
    default void onLoginAccepted(long requestedNumber, long grantedNumber) {}

    /** For an audit trail: each response as it arrives, before it is checked. */
    default void onReceived(DirectBuffer message, int offset, int length, long nowNanos) {}

    /** The session has given up for good, because no gateway would answer otherwise. */
    void onFailed(String reason);

    /** Another login has taken the session, and this one is about to take it back. */
    default void onEvicted() {}

    /** While this is false, the session makes no new login. */
    default boolean mayLogIn() {
        return true;
    }
}
