package meridian.client.session;

import java.net.InetSocketAddress;
import meridian.protocol.soup.Notice;
import org.agrona.DirectBuffer;

/** Called on the thread that polls the session's network. */
public interface SessionListener {
    /** Every response, once and in order. The message includes its SBE header and is valid only during the call. */
    void onResponse(long number, DirectBuffer message, int offset, int length);

    /** The session is logged in, has caught up, and has resent whatever the venue lacked. */
    default void onReady(InetSocketAddress gateway) {}

    /** A connection, or an attempt at one, is over. The session will try another gateway by itself. */
    default void onDisconnected(InetSocketAddress gateway, String reason) {}

    default void onNotice(Notice notice) {}

    /** The session has given up for good, because no gateway would answer otherwise. */
    void onFailed(String reason);
}
