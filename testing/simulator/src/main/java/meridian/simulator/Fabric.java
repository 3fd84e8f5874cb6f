package meridian.simulator;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import meridian.platform.Clock;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.Wire;

/** What connects {@link SimulatedNetwork}s. */
public final class Fabric {
    /** Sees each frame as it is sent, and says what arrives. */
    @FunctionalInterface
    public interface Tap {
        Tap NONE = (wire, server, fromServer, frame) -> frame;

        byte[] onFrame(Wire wire, InetSocketAddress server, boolean fromServer, byte[] frame);
    }

    /** Sees each frame as a server reads it. */
    @FunctionalInterface
    public interface ReadWatcher {
        void onRead(InetSocketAddress server, Link link, byte[] frame);
    }

    record Listener(
            SimulatedNetwork network, InetSocketAddress address, LinkHandler handler, List<SimulatedLink> backlog) {}

    final Clock clock;
    final Tap tap;
    ReadWatcher readWatcher = (server, link, frame) -> {};

    /** What a link holds unread, in each direction. */
    int socketBytes = 16 << 10;

    private final Map<InetSocketAddress, List<Listener>> listeners = new HashMap<>();
    private int linksDialled;
    private int linksAnswered;

    public Fabric(Clock clock) {
        this(clock, Tap.NONE);
    }

    public Fabric(Clock clock, Tap tap) {
        this.clock = clock;
        this.tap = tap;
    }

    public void setReadWatcher(ReadWatcher watcher) {
        readWatcher = watcher;
    }

    public void setSocketBytes(int bytes) {
        socketBytes = bytes;
    }

    public boolean isListening(InetSocketAddress address) {
        return !listeners(address).isEmpty();
    }

    List<Listener> listeners(InetSocketAddress address) {
        return listeners.computeIfAbsent(address, unheard -> new ArrayList<>());
    }

    /** Null if nobody listens there. */
    Listener whoAnswers(InetSocketAddress address) {
        List<Listener> sharing = listeners(address);
        return sharing.isEmpty() ? null : sharing.get(linksAnswered++ % sharing.size());
    }

    int nextEphemeralPort() {
        return 40_000 + linksDialled++ % 20_000;
    }
}
