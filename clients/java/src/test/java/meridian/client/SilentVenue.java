package meridian.client;

import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.util.concurrent.locks.LockSupport;
import meridian.platform.net.ClientNetwork;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.Wire;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.LoggedInEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.soup.LoginAccepted;
import meridian.protocol.soup.Notice;
import meridian.protocol.soup.OrderEntry;
import meridian.protocol.soup.Soup;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A network on which the first login succeeds, and no request is ever answered. */
class SilentVenue implements ClientNetwork {
    private final Link link = (Link) Proxy.newProxyInstance(
            Link.class.getClassLoader(),
            new Class<?>[] {Link.class},
            (proxy, method, arguments) -> switch (method.getName()) {
                case "isOpen", "isHandshaking", "hasMovedUpWithin" -> false;
                case "queuedBytes", "unreadBytes" -> 0L;
                case "send" -> {
                    onSent((DirectBuffer) arguments[0]);
                    yield null;
                }
                case "close" -> {
                    this.closed = true;
                    yield null;
                }
                default -> null;
            });
    private LinkHandler handler;
    private boolean answered;
    private boolean closed;

    void onSent(DirectBuffer packet) {}

    String timeline() {
        return OrderEntry.SESSION_NAME;
    }

    @Override
    public Link connect(InetSocketAddress address, Wire wire, LinkHandler linkHandler) {
        handler = linkHandler;
        return link;
    }

    @Override
    public int poll(long maxWaitNanos) {
        if (handler != null && !answered) {
            answered = true;
            handler.onOpen(link);
            receive(new LoginAccepted(timeline(), 1).encode());
            receive(new Notice(Notice.Code.LOGGED_IN, 1, "epoch").encode());
            UnsafeBuffer loggedIn =
                    new UnsafeBuffer(new byte[1 + Envelope.HEADER_BYTES + LoggedInEncoder.BLOCK_LENGTH]);
            loggedIn.putByte(0, Soup.SEQUENCED_DATA);
            new LoggedInEncoder()
                    .wrapAndApplyHeader(loggedIn, 1, new MessageHeaderEncoder())
                    .epoch(1)
                    .nextClientOrderId(1);
            receive(loggedIn);
        }
        LockSupport.parkNanos(maxWaitNanos);
        return 0;
    }

    private void receive(DirectBuffer packet) {
        if (!closed) {
            handler.onFrame(link, packet, 0, packet.capacity());
        }
    }

    @Override
    public void wakeUp() {}

    @Override
    public void close() {}
}
