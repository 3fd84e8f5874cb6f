package meridian.platform.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.ServerChannel;
import io.netty.util.UncheckedBooleanSupplier;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes on a listener's new connections. Netty's ServerBootstrap installs its own acceptor in a later task, and when
 * tasks run under a time budget, a connection that arrives before that task is never heard of.
 */
final class Acceptor extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(Acceptor.class);
    private static final long REST_MILLIS = 250;

    private final BiConsumer<Channel, InetSocketAddress> onAccepted;

    private Acceptor(BiConsumer<Channel, InetSocketAddress> onAccepted) {
        this.onAccepted = onAccepted;
    }

    static void install(ServerChannel listener, int acceptsPerPoll, BiConsumer<Channel, InetSocketAddress> onAccepted) {
        listener.config().setRecvByteBufAllocator(new SeveralAtATime(acceptsPerPoll));
        listener.pipeline().addLast(new Acceptor(onAccepted));
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
        Channel channel = (Channel) accepted;
        if (channel.remoteAddress() instanceof InetSocketAddress from) {
            onAccepted.accept(channel, from);
        } else {
            channel.unsafe().closeForcibly(); // It has been reset already.
        }
    }

    /** Usually the process is out of file descriptors, and trying again at once would spin. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.warn("cannot accept on {}: {}", context.channel().localAddress(), cause.toString());
        ChannelConfig config = context.channel().config();
        config.setAutoRead(false);
        context.executor().schedule(() -> config.setAutoRead(true), REST_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** On epoll, Netty's own allocator for listeners stops after one connection, whatever its limit is set to. */
    private static final class SeveralAtATime extends DefaultMaxMessagesRecvByteBufAllocator {
        private final int acceptsPerPoll;

        SeveralAtATime(int acceptsPerPoll) {
            this.acceptsPerPoll = acceptsPerPoll;
        }

        @Override
        public ExtendedHandle newHandle() {
            return new MaxMessageHandle() {
                private int accepted;

                @Override
                public void reset(ChannelConfig config) {
                    super.reset(config);
                    accepted = 0;
                }

                @Override
                public boolean continueReading(UncheckedBooleanSupplier ignored) {
                    return ++accepted < acceptsPerPoll;
                }

                @Override
                public int guess() {
                    return 0;
                }
            };
        }
    }
}
