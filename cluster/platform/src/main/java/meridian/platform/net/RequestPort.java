package meridian.platform.net;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** A port for short requests from anybody, on a thread of its own. Its connections are {@link Newcomers} until they close. */
public final class RequestPort implements AutoCloseable {
    private final Optional<Supplier<SslContext>> tls;
    private final BiConsumer<Channel, Newcomers.Place> addProtocol;
    private final EventLoopGroup group;
    private final PortLimits limits;

    /** @param addProtocol adds its handlers to the end of a new connection's pipeline */
    public RequestPort(
            InetSocketAddress address,
            Optional<Supplier<SslContext>> tls,
            Predicate<InetAddress> inCluster,
            ThreadFactory thread,
            BiConsumer<Channel, Newcomers.Place> addProtocol) {
        this.tls = tls;
        this.addProtocol = addProtocol;
        Transport transport = Transport.best();
        ServerChannel listener;
        try {
            listener = transport.bind(address, false);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot listen on " + address + ": " + e.getMessage(), e);
        }
        group = new MultiThreadIoEventLoopGroup(1, thread, transport.ioHandlers());
        EventLoop loop = group.next();
        limits = PortLimits.forNodes(loop, inCluster);
        Acceptor.install(listener, PortLimits.ACCEPTS_PER_POLL, this::accept);
        loop.register(listener);
    }

    private void accept(Channel channel, InetSocketAddress from) {
        Newcomers.Place place = limits.arrive(from.getAddress(), () -> Tls.drop(channel));
        channel.closeFuture().addListener(closed -> place.leave());
        channel.config().setAllocator(Buffers.ALLOCATOR);
        tls.ifPresent(context -> channel.pipeline().addLast(TlsAcceptor.of(context.get(), place, () -> false)));
        addProtocol.accept(channel, place);
        group.register(channel);
    }

    /** The port is free when this returns. */
    @Override
    public void close() {
        group.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
