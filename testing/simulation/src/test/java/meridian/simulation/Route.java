package meridian.simulation;

import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import meridian.platform.net.ClientNetwork;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.Wire;
import meridian.simulator.SimulatedNetwork;

/** One session's share of the clients' network, so that a fault can strike its connection alone. */
final class Route implements ClientNetwork {
    private static final InetSocketAddress NOWHERE = new InetSocketAddress("127.0.0.1", 1);

    private final SimulatedNetwork network;
    private final Map<InetSocketAddress, Link> newestLinks = new HashMap<>();
    /** Null unless all other front ends refuse. */
    private InetSocketAddress onlyWay;

    Route(SimulatedNetwork network) {
        this.network = network;
    }

    /** The link to this front end becomes slow, and the session's next connection is to the same one. */
    void clog(InetSocketAddress frontEnd, long frameSpacingNanos) {
        network.spaceFrames(newestLinks.get(frontEnd), frameSpacingNanos);
        onlyWay = frontEnd;
    }

    @Override
    public Link connect(InetSocketAddress address, Wire wire, LinkHandler handler) {
        if (onlyWay != null && !onlyWay.equals(address)) {
            return network.connect(NOWHERE, wire, handler);
        }
        onlyWay = null;
        Link link = network.connect(address, wire, handler);
        newestLinks.put(address, link);
        return link;
    }

    @Override
    public int poll(long maxWaitNanos) {
        return network.poll(maxWaitNanos);
    }

    @Override
    public void wakeUp() {
        network.wakeUp();
    }

    @Override
    public void close() {}
}
