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
import io.netty.channel.RecvByteBufAllocator;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.AbstractReferenceCounted;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.channels.WritableByteChannel;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/** A link on a Netty channel: for TLS, and for systems without epoll. */
final class ChannelLink extends FramedLink {
    private static final RecvByteBufAllocator READ_SIZES = new AdaptiveRecvByteBufAllocator(
                    1024, 2048, Buffers.LARGEST_READ_BYTES)
            .maxMessagesPerRead(NettyClientNetwork.READS_PER_POLL);
    /** A TLS record costs about as much with one byte in it as with a request, so a poll takes few of one client's. */
    private static final RecvByteBufAllocator READ_SIZES_FROM_TLS_CLIENTS =
            new AdaptiveRecvByteBufAllocator(1024, 2048, 8 << 10).maxMessagesPerRead(NettyClientNetwork.READS_PER_POLL);

    private final Transport transport;
    private final Tls tls;
    private final InetSocketAddress port;
    private Channel channel;
    private X509Certificate peerCertificate;
    private int peerId = UNPROVEN;
    private boolean damaged;
    /** In every {@link WaitingBatch}, whose size Netty does not count. */
    private long waitingBytes;

    ChannelLink(
            NettyClientNetwork network,
            Wire wire,
            LinkHandler handler,
            InetSocketAddress port,
            InetSocketAddress remoteAddress,
            boolean accepted) {
        super(network, wire, handler, remoteAddress, accepted);
        transport = network.transport();
        tls = network.tls();
        this.port = port;
    }

    @Override
    void takeOver(Channel accepted) {
        if (tls.isOn()) {
            accepted.pipeline().addLast(arrival().handshake(tls.accepting(wire), this::isPaused));
        }
        equip(accepted, tls.isOn() && wire != Wire.PEER ? READ_SIZES_FROM_TLS_CLIENTS : READ_SIZES);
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
                        if (tls.isOn()) {
                            tls.secure(opened, remoteAddress(), wire);
                        }
                        equip(opened, READ_SIZES);
                    }
                })
                .connect(address)
                .addListener(attempt -> {
                    if (!attempt.isSuccess()) {
                        end(attempt.cause());
                    }
                });
    }

    private void equip(Channel opened, RecvByteBufAllocator readSizes) {
        opened.config().setOption(ChannelOption.TCP_NODELAY, true);
        opened.config().setAutoClose(!hearsPeerOut());
        opened.config().setAllocator(Buffers.ALLOCATOR).setRecvByteBufAllocator(readSizes);
        opened.pipeline().addLast(new Events());
    }

    @Override
    void queue(ByteBuf sealed) {
        if (wire == Wire.PEER) {
            channel.write(sealed, channel.voidPromise());
        } else if (!tls.isOn()) {
            write(new WaitingBatch(sealed));
        } else if (isSound(sealed)) {
            write(sealed); // It is encrypted at the next flush, and the client checks it from there on.
        } else {
            sealed.release();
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

    private boolean isSound(ByteBuf sealed) {
        try {
            if (!damaged) {
                checkSeal(sealed);
            }
        } catch (IOException e) {
            damaged = true;
            channel.eventLoop().execute(() -> end(e));
        }
        return !damaged;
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
        if (channel != null && isNewcomer()) {
            Tls.drop(channel);
        } else if (channel != null) {
            channel.close();
        }
    }

    @Override
    public int peerId() {
        return peerId;
    }

    @Override
    public boolean isHandshaking() {
        SslHandler handler = channel == null ? null : channel.pipeline().get(SslHandler.class);
        return handler != null
                && channel.isActive()
                && !handler.handshakeFuture().isDone();
    }

    private void onSecured() {
        if (wire == Wire.PEER) {
            try {
                SSLSession session =
                        channel.pipeline().get(SslHandler.class).engine().getSession();
                peerCertificate = (X509Certificate) session.getPeerCertificates()[0];
                checkPeer();
                if (hasRetiredKey()) {
                    close(RetiredLinks.REASON);
                }
            } catch (SSLPeerUnverifiedException e) {
                close("it has no key");
            }
        }
        if (!hasEnded()) {
            onConnected();
        }
    }

    @Override
    void checkPeer() {
        try {
            if (peerCertificate != null) {
                peerId = tls.trust().identify(peerCertificate, port, accepted);
            }
        } catch (CertificateException refusal) {
            close(refusal.getMessage());
        }
    }

    @Override
    boolean hasRetiredKey() {
        return peerCertificate != null && !tls.trust().trustsSignerOf(peerCertificate);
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
            if (!tls.isOn()) {
                onConnected();
            }
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof SslHandshakeCompletionEvent handshake) {
                if (handshake.isSuccess()) {
                    onSecured();
                } else {
                    end("TLS failed: " + handshake.cause().getMessage());
                }
            } else if (event instanceof SslCloseCompletionEvent goodbye && goodbye.isSuccess()) {
                end("closed by the peer"); // It may keep its socket open for the answer, and Netty would too.
            }
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            ByteBuf bytes = (ByteBuf) message;
            onBytes(bytes);
            bytes.release();
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            end("closed by the peer");
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            end(cause);
        }
    }
}
