package meridian.operator;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import meridian.platform.Daemons;

/** A long way between two sites: passes connections on to the same ports of another host, and delays their bytes each way. */
@SuppressWarnings("FutureReturnValueIgnored") // A failure closes the connection, which its two ends see.
final class LongLink implements AutoCloseable {
    /** As with Linux's default limit on a socket's buffer, this bounds what one connection carries in a round trip. */
    private static final int WINDOW_BYTES = 4 << 20;

    private final EventLoopGroup threads =
            new MultiThreadIoEventLoopGroup(2, new Daemons("long-link"), NioIoHandler.newFactory());
    private final ChannelGroup silenced = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);
    private final long oneWayNanos;
    private volatile boolean cut;

    LongLink(Duration roundTrip) {
        oneWayNanos = roundTrip.toNanos() / 2;
    }

    void forward(String nearHost, String farHost, int port) {
        new ServerBootstrap()
                .group(threads)
                .channel(NioServerSocketChannel.class)
                .childOption(ChannelOption.AUTO_READ, false)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel near) {
                        near.eventLoop()
                                .schedule(() -> dial(near, farHost, port), 2 * oneWayNanos, TimeUnit.NANOSECONDS);
                    }
                })
                .bind(nearHost, port)
                .syncUninterruptibly();
    }

    private void dial(Channel near, String farHost, int port) {
        ChannelFuture far = new Bootstrap()
                .group(near.eventLoop())
                .channel(NioSocketChannel.class)
                .handler(new OneWay(near))
                .connect(farHost, port);
        far.addListener(connected -> {
            if (connected.isSuccess() || cut) {
                near.pipeline().addLast(new OneWay(far.channel()));
                near.config().setAutoRead(true);
            } else {
                near.close();
            }
        });
    }

    /** Nothing gets through from now on, not even what is on its way, and nobody is told. */
    void cut() {
        cut = true;
    }

    void mend() {
        cut = false;
        silenced.close();
    }

    @Override
    public void close() {
        threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    private final class OneWay extends ChannelInboundHandlerAdapter {
        private final Channel to;
        private int unacknowledgedBytes;
        private boolean hasLostBytes;

        OneWay(Channel to) {
            this.to = to;
        }

        @Override
        public void channelRead(ChannelHandlerContext from, Object message) {
            ByteBuf bytes = (ByteBuf) message;
            int length = bytes.readableBytes();
            count(from, length);
            from.executor().schedule(() -> deliver(bytes), oneWayNanos, TimeUnit.NANOSECONDS);
            from.executor().schedule(() -> count(from, -length), 2 * oneWayNanos, TimeUnit.NANOSECONDS);
        }

        private void count(ChannelHandlerContext from, int bytes) {
            unacknowledgedBytes += bytes;
            from.channel().config().setAutoRead(unacknowledgedBytes < WINDOW_BYTES);
        }

        private void deliver(ByteBuf bytes) {
            hasLostBytes |= cut;
            if (hasLostBytes) {
                bytes.release();
                silenced.add(to);
            } else {
                to.writeAndFlush(bytes);
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext from) {
            from.executor().schedule(this::hangUp, oneWayNanos, TimeUnit.NANOSECONDS);
        }

        private void hangUp() {
            if (cut) {
                silenced.add(to);
            } else {
                to.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext from, Throwable reset) {
            from.close();
        }
    }
}
