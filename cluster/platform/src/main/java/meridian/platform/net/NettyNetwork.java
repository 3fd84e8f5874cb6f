package meridian.platform.net;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** A client's sockets, and listening ports with their {@link PortLimits}, on the same event loop. */
public final class NettyNetwork extends NettyClientNetwork implements Network {
    public static final Supplier<CompletableFuture<Boolean>> ADMIT_ALL = () -> CompletableFuture.completedFuture(true);

    private final Predicate<InetAddress> inCluster;
    private final Set<ServerChannel> listeners = new HashSet<>();

    private PeerHandshake.Identity identity = PeerHandshake.Identity.OF_A_TOOL;
    private Supplier<CompletableFuture<Boolean>> admission = ADMIT_ALL;
    private Lz4Frames lz4Frames;

    /** For a tool. A node's networks come from {@link meridian.platform.Node#newNetwork}. */
    public NettyNetwork() {
        this(Tls.NONE);
    }

    public NettyNetwork(Tls tls) {
        this(tls, () -> false, UnaryOperator.identity(), any -> false);
    }

    /**
     * @param isolated while it is true no socket is touched; afterwards everything that waited goes through
     * @param forwarding where a connection to an address really goes
     * @param inCluster whether an address is that of one of the cluster's machines
     */
    public NettyNetwork(
            Tls tls,
            BooleanSupplier isolated,
            UnaryOperator<InetSocketAddress> forwarding,
            Predicate<InetAddress> inCluster) {
        this(Transport.best(), tls, isolated, forwarding, inCluster);
    }

    NettyNetwork(
            Transport transport,
            Tls tls,
            BooleanSupplier isolated,
            UnaryOperator<InetSocketAddress> forwarding,
            Predicate<InetAddress> inCluster) {
        super(transport, tls, isolated, forwarding);
        this.inCluster = inCluster;
    }

    /** To be called before the first link is made. */
    public NettyNetwork of(PeerHandshake.Identity cluster) {
        identity = cluster;
        return this;
    }

    /** Nothing is read from a client's connection until this has said that it may be served. */
    public NettyNetwork admitting(Supplier<CompletableFuture<Boolean>> mayBeServed) {
        admission = mayBeServed;
        return this;
    }

    @Override
    public Link connect(InetSocketAddress address, Wire wire, LinkHandler handler) {
        return super.connect(address, wire, guarded(wire, true, () -> {}, handler));
    }

    /** Loads a native library, which a cluster on one machine never needs. */
    Lz4Frames lz4Frames() {
        if (lz4Frames == null) {
            lz4Frames = new Lz4Frames();
        }
        return lz4Frames;
    }

    private LinkHandler guarded(Wire wire, boolean dialled, Runnable watchMachine, LinkHandler handler) {
        return wire == Wire.PEER ? new PeerHandshake(this, identity, dialled, watchMachine, handler) : handler;
    }

    @Override
    public AutoCloseable listen(InetSocketAddress address, Wire wire, LinkHandler handler) {
        return listen(address, false, wire, handler);
    }

    @Override
    public AutoCloseable listenWithOthers(InetSocketAddress address, Wire wire, LinkHandler handler) {
        return listen(address, true, wire, handler);
    }

    private AutoCloseable listen(InetSocketAddress address, boolean shared, Wire wire, LinkHandler handler) {
        ServerChannel listener;
        try {
            listener = transport().bind(address, shared);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot listen on " + address + ": " + e.getMessage(), e);
        }
        listeners.add(listener);
        if (wire == Wire.PEER && listener instanceof UnixChannel channel) {
            CongestionControl.avoidBbr((Socket) channel.fd());
        }
        PortLimits limits = wire == Wire.PEER
                ? PortLimits.forNodes(loop(), inCluster)
                : PortLimits.forClients(loop(), handler::freePlaces, handler::knows);
        int acceptsPerPoll = wire == Wire.PEER ? PortLimits.ACCEPTS_PER_POLL : PortLimits.CLIENT_ACCEPTS_PER_POLL;
        Acceptor.install(
                listener,
                acceptsPerPoll,
                (accepted, from) ->
                        onceAdmitted(accepted, wire, () -> accept(accepted, address, from, limits, wire, handler)));
        EventLoopGroup group = loop();
        group.register(listener);
        return () -> {
            if (listeners.remove(listener)) {
                listener.close();
                if (wire != Wire.PEER) {
                    limits.onListenerClosed();
                }
            }
        };
    }

    private void onceAdmitted(Channel channel, Wire wire, Runnable accept) {
        CompletableFuture<Boolean> verdict = (wire == Wire.PEER ? ADMIT_ALL : admission).get();
        if (verdict.getNow(false)) {
            accept.run();
        } else {
            Runnable refuse = channel.unsafe()::closeForcibly;
            verdict.thenAcceptAsync(admitted -> (admitted ? accept : refuse).run(), loop());
        }
    }

    private void accept(
            Channel channel,
            InetSocketAddress port,
            InetSocketAddress from,
            PortLimits limits,
            Wire wire,
            LinkHandler handler) {
        FramedLink link =
                newLink(wire, guarded(wire, false, () -> DeadMachines.watch(channel), handler), port, from, true);
        if (wire == Wire.PEER || tls().isOn()) {
            link.arriveAs(new CountedArrival(limits, limits.arrive(from.getAddress(), link::close)));
        }
        link.takeOver(channel);
    }

    @Override
    void closeListeners() {
        listeners.forEach(Channel::close);
    }

    private record CountedArrival(PortLimits port, Newcomers.Place place) implements Arrival {
        @Override
        public Runnable submit(Runnable handshakeStep) {
            place.reach(Newcomers.Stage.WAITING);
            return place.submit(handshakeStep);
        }

        @Override
        public void onAnswered() {
            place.reach(Newcomers.Stage.ANSWERED);
        }

        @Override
        public void leave() {
            place.leave();
        }

        @Override
        public boolean tryOpenLink() {
            return port.tryOpenLink();
        }

        @Override
        public void onLinkClosed() {
            port.onLinkClosed();
        }
    }
}
