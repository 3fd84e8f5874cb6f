package meridian.replica.host;

import java.net.InetSocketAddress;
import java.util.function.Consumer;
import meridian.core.DamagedStateException;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;
import org.agrona.DirectBuffer;

/** The network as a role sees it: damage found while answering a client fences the replica instead of ending it. */
final class GuardedNetwork implements Network {
    private final Network network;
    private final Consumer<DamagedStateException> onDamage;

    GuardedNetwork(Network network, Consumer<DamagedStateException> onDamage) {
        this.network = network;
        this.onDamage = onDamage;
    }

    @Override
    public AutoCloseable listen(InetSocketAddress address, Wire wire, LinkHandler handler) {
        return network.listen(address, wire, new Guard(handler));
    }

    @Override
    public AutoCloseable listenWithOthers(InetSocketAddress address, Wire wire, LinkHandler handler) {
        return network.listenWithOthers(address, wire, new Guard(handler));
    }

    @Override
    public Link connect(InetSocketAddress address, Wire wire, LinkHandler handler) {
        return network.connect(address, wire, new Guard(handler));
    }

    @Override
    public int poll(long maxWaitNanos) {
        throw new UnsupportedOperationException("the role's thread polls its network");
    }

    @Override
    public void wakeUp() {
        network.wakeUp();
    }

    @Override
    public void close() {
        throw new UnsupportedOperationException("the network outlives the role");
    }

    private final class Guard implements LinkHandler {
        private final LinkHandler handler;

        Guard(LinkHandler handler) {
            this.handler = handler;
        }

        @Override
        public void onOpen(Link link) {
            handler.onOpen(link);
        }

        @Override
        public void onFrame(Link link, DirectBuffer frame, int offset, int length) {
            try {
                handler.onFrame(link, frame, offset, length);
            } catch (DamagedStateException e) {
                link.close();
                onDamage.accept(e);
            }
        }

        @Override
        public void onClose(Link link, String reason) {
            handler.onClose(link, reason);
        }
    }
}
