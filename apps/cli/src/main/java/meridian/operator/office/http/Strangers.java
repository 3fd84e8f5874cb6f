package meridian.operator.office.http;

import io.netty.util.NetUtil;
import io.vertx.core.http.HttpConnection;
import java.net.InetAddress;
import meridian.platform.net.Newcomers;
import meridian.platform.net.WaitingRoom;

/** The connections on which no password has been shown yet. When they are too many, one of the address with the most is closed. For the event loop only. */
final class Strangers {
    private static final int MOST = 512;

    private final WaitingRoom<Object, HttpConnection> waiting = new WaitingRoom<>(source -> false);

    void onOpen(HttpConnection connection) {
        if (waiting.size() >= MOST) {
            HttpConnection oldest = waiting.oldestOfLargest();
            leave(oldest);
            oldest.close();
        }
        waiting.add(sourceOf(connection), connection);
        connection.closeHandler(closed -> leave(connection));
    }

    void leave(HttpConnection connection) {
        waiting.remove(sourceOf(connection), connection);
    }

    static Object sourceOf(HttpConnection connection) {
        InetAddress address = NetUtil.createInetAddressFromIpAddressString(
                connection.remoteAddress().hostAddress());
        return Newcomers.source(address);
    }
}
