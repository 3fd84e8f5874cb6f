package meridian.platform.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FileRegion;
import io.netty.util.AbstractReferenceCounted;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.channels.WritableByteChannel;

/** A link on a Netty channel, for systems without epoll. */
final class ChannelLink extends FramedLink {
    private final Transport transport;

    private Channel channel;
    /** In every {@link WaitingBatch}, whose size Netty does not count. */
    private long waitingBytes;

    ChannelLink(
            NettyClientNetwork network,
            Wire wire,
            LinkHandler handler,
            InetSocketAddress port,
            InetSocketAddress remoteAddress,
            boolean accepted) {
        super(network, wire, handler, port, remoteAddress, accepted);
        transport = network.transport();
    }

    @Override
    void takeOver(Channel accepted) {
        equip(accepted);
        EventLoopGroup group = network.loop();
        group.register(accepted);
    }

    @Override
    void startConnecting() {
        try {
            connectTo(resolvedAddress());
        } catch (UnknownHostException | InsecureConnectionException e) {
            end(e);
        }
    }

    private void connectTo(InetSocketAddress address) {
        new Bootstrap()
                .group(network.loop())
                .channelFactory(transport::newChannel)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, NettyClientNetwork.CONNECT_TIMEOUT_MILLIS)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel opened) {
                        equip(opened);
                    }
                })
                .connect(address)
                .addListener(attempt -> {
                    if (!attempt.isSuccess()) {
                        end(attempt.cause());
                    }
                });
    }

    private void equip(Channel opened) {
        var readSizes = new AdaptiveRecvByteBufAllocator(1024, 2048, largestReadBytes())
                .maxMessagesPerRead(NettyClientNetwork.READS_PER_POLL);
        opened.config().setOption(ChannelOption.TCP_NODELAY, true);
        opened.config().setAutoClose(!hearsPeerOut());
        opened.config().setAllocator(Buffers.ALLOCATOR).setRecvByteBufAllocator(readSizes);
        opened.pipeline().addLast(new Events());
    }

    @Override
    void queue(ByteBuf sealed) {
        if (wire == Wire.PEER) {
            channel.write(sealed, channel.voidPromise());
        } else {
            write(new WaitingBatch(sealed));
        }
    }

    /** The void promise would close the link when a write fails. */
    private void write(Object bytes) {
        channel.write(bytes, hearsPeerOut() ? channel.newPromise() : channel.voidPromise());
    }

    /** A clearing firm's last words matter, so a write that fails ends only this side's half of the connection. */
    private boolean hearsPeerOut() {
        return accepted && wire == Wire.RAW;
    }

    @Override
    void writeQueued() {
        channel.flush();
    }

    @Override
    long sealedBytes() {
        ChannelOutboundBuffer sealed = channel == null ? null : channel.unsafe().outboundBuffer();
        return sealed == null ? 0 : sealed.totalPendingWriteBytes() + waitingBytes;
    }

    @Override
    boolean awaitsRoom() {
        return false; // The channel waits by itself.
    }

    @Override
    int receivedBytes() {
        return channel == null ? 0 : ReceiveQueue.bytes(channel);
    }

    @Override
    void onPauseChanged() {
        if (channel != null) {
            channel.config().setAutoRead(!isPaused());
        }
    }

    @Override
    void closeSocket() {
        if (channel != null) {
            channel.close();
        }
    }

    /** Netty writes a buffer by itself whenever the socket has room, but calls a region each time, which can check it first. */
    private final class WaitingBatch extends AbstractReferenceCounted implements FileRegion {
        private final ByteBuf sealed;

        WaitingBatch(ByteBuf sealed) {
            this.sealed = sealed;
            waitingBytes += sealed.readableBytes();
        }

        @Override
        public long transferTo(WritableByteChannel socket, long position) throws IOException {
            checkSeal(sealed);
            int written = socket.write(sealed.internalNioBuffer(sealed.readerIndex(), sealed.readableBytes()));
            sealed.skipBytes(written);
            waitingBytes -= written;
            return written;
        }

        @Override
        public long position() {
            return 0;
        }

        @Override
        public long count() {
            return sealed.writerIndex();
        }

        @Override
        public long transferred() {
            return sealed.readerIndex();
        }

        @Override
        @Deprecated
        public long transfered() {
            return transferred();
        }

        @Override
        protected void deallocate() {
            waitingBytes -= sealed.readableBytes();
            sealed.release();
        }

        @Override
        public FileRegion retain() {
            return retain(1);
        }

        @Override
        public FileRegion retain(int increment) {
            super.retain(increment);
            return this;
        }

        @Override
        public FileRegion touch() {
            return this;
        }

        @Override
        public FileRegion touch(Object hint) {
            return this;
        }
    }

    private final class Events extends ChannelInboundHandlerAdapter {
        @Override
        public void handlerAdded(ChannelHandlerContext context) {
            channel = context.channel();
            onPauseChanged();
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            onConnected();
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            ByteBuf bytes = (ByteBuf) message;
            onBytes(bytes);
            bytes.release();
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            end(LinkHandler.HUNG_UP);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            end(cause);
        }
    }
}
