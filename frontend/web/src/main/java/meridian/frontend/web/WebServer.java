package meridian.frontend.web;

import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import meridian.platform.net.NettyClientNetwork;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The listening port. It counts each connection against the limits, and deals it to a thread. */
final class WebServer extends ChannelInboundHandlerAdapter {
    static final int MOST_MESSAGE_BYTES = 16 << 10;
    private static final Logger LOG = LoggerFactory.getLogger(WebServer.class);
    private static final int SILENCE_SECONDS = 60;

    /** For a connection that is kept only to be told that the server is full. */
    private static final int SPARE_SILENCE_SECONDS = 5;

    /** Output lies outside the heap, where the JVM allows as much again. One part in so many of that may wait for clients. */
    private static final int UNSENT_ONE_IN = 4;

    private static final long FORGET_SECONDS = 10;

    /** An address's first few connections share a thread, so a key that comes back finds its session there. */
    private static final int CONNECTIONS_KEPT_TOGETHER = 4;

    private final List<ServerThread> threads;
    private final Optional<Certificate> certificate;
    private final Callers callers;
    private final Routes routes;
    private final Map<ServerThread, UnsentOutput> unsent = new HashMap<>();
    private int dealt;

    WebServer(List<ServerThread> threads, Optional<Certificate> certificate, Callers callers, Routes routes) {
        this.threads = threads;
        this.certificate = certificate;
        this.callers = callers;
        this.routes = routes;
        long shareBytes = Runtime.getRuntime().maxMemory() / UNSENT_ONE_IN / threads.size();
        threads.forEach(thread -> unsent.put(thread, new UnsentOutput(shareBytes, routes.metrics().slowReaders)));
    }

    /** Returns the port. That network's thread accepts the connections. */
    @SuppressWarnings("FutureReturnValueIgnored")
    int listen(InetSocketAddress address, NettyClientNetwork network) {
        try {
            Channel listener = network.bind(address);
            int port = ((InetSocketAddress) listener.localAddress()).getPort();
            listener.pipeline().addLast(this);
            EventLoop loop = network.eventLoop();
            loop.register(listener);
            loop.scheduleWithFixedDelay(callers::forgetIdleOnes, FORGET_SECONDS, FORGET_SECONDS, TimeUnit.SECONDS);
            return port;
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored")
    public void channelRead(ChannelHandlerContext listener, Object accepted) {
        Channel channel = (Channel) accepted;
        Callers.Place place = channel.remoteAddress() instanceof InetSocketAddress from
                ? callers.onConnected(from.getAddress())
                : null;
        if (place == null) {
            channel.unsafe().closeForcibly();
            return;
        }
        int number = place.isAmongFirst(CONNECTIONS_KEPT_TOGETHER)
                ? (place.hashOfAddress() * 0x9E3779B9) >> Short.SIZE
                : dealt++;
        ServerThread thread = threads.get(Math.floorMod(number, threads.size()));
        thread.sockets.execute(() -> serve(channel, place, thread));
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void serve(Channel channel, Callers.Place place, ServerThread thread) {
        channel.config().setAllocator(PooledByteBufAllocator.DEFAULT);
        HttpConversation conversation = new HttpConversation(routes, place, thread);
        certificate.ifPresent(present -> channel.pipeline()
                .addLast(new PatientTls(present.newEngine(channel.alloc()), conversation::owesAnswer)));
        channel.pipeline()
                .addLast(
                        new Silence(thread.network, place.isSpare() ? SPARE_SILENCE_SECONDS : SILENCE_SECONDS),
                        new HttpRequestDecoder(new HttpDecoderConfig().setMaxInitialLineLength(MOST_MESSAGE_BYTES)),
                        new HttpResponseEncoder(),
                        unsent.get(thread).newWatch(),
                        conversation);
        channel.closeFuture().addListener(closed -> place.leave());
        thread.sockets.register(channel);
    }

    /** As when the process has no file left. To try again at once would only spin. */
    @Override
    @SuppressWarnings("FutureReturnValueIgnored")
    public void exceptionCaught(ChannelHandlerContext listener, Throwable failure) {
        LOG.warn("a connection cannot be accepted: {}", failure.getMessage());
        listener.channel().config().setAutoRead(false);
        listener.executor().schedule(() -> listener.channel().config().setAutoRead(true), 1, TimeUnit.SECONDS);
    }
}
