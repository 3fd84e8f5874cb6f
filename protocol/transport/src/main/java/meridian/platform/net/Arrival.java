package meridian.platform.net;

import io.netty.channel.ChannelHandler;
import io.netty.handler.ssl.SslContext;
import java.util.function.BooleanSupplier;

/** What an accepted link tells the port that counts it. The limits themselves are the server's business. */
interface Arrival {
    /** The handler that answers the caller's TLS handshake. */
    ChannelHandler handshake(SslContext context, BooleanSupplier paused);

    /** The link waits for its handshake no longer: it has made it, or has ended. */
    void leave();

    /** Counts a link that has finished its handshake, unless the port has too many. */
    boolean tryOpenLink();

    void onLinkClosed();
}
