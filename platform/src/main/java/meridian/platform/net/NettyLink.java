package meridian.platform.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.net.InetSocketAddress;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * One connection, which holds no buffer while it is idle. Netty's callbacks, some of which run inside calls on the
 * link, only record what happened; the handler hears of it from {@link #report}.
 */
final class NettyLink extends ChannelInboundHandlerAdapter implements Link {
    private static final int SMALLEST_BATCH_BYTES = 256;
    /** A batch is sealed at this size instead of being copied into an ever larger buffer. */
    private static final int LARGEST_BATCH_BYTES = 256 << 10;

    private final NettyNetwork network;
    private final Wire wire;
    private final LinkHandler handler;
    private final InetSocketAddress remoteAddress;
    private final boolean accepted;
    private final long createdNanos = System.nanoTime();

    private Channel channel;
    /** Set only for a plain native socket, which can be written without going through Netty's pipeline and queue. */
    private Socket socket;

    private boolean nettyMayHoldBytes;
    private ByteBuf unread;
    private ByteBuf batch;
    private int expectedBatchBytes = SMALLEST_BATCH_BYTES;
    private boolean sealedButUnflushed;
    private boolean connected;
    private boolean openReported;
    private boolean closeReported;
    private boolean closedLocally;
    private boolean paused;
    private String endReason;
    private Object attachment;

    NettyLink(NettyNetwork network, Wire wire, LinkHandler handler, InetSocketAddress remoteAddress, boolean accepted) {
        this.accepted = accepted;
        this.network = network;
        this.wire = wire;
        this.handler = handler;
        this.remoteAddress = remoteAddress;
    }

    @Override
    public void send(DirectBuffer frame, int offset, int length) {
        if (!Framing.allows(wire, length)) {
            throw new IllegalArgumentException("a " + wire + " frame cannot be " + length + " bytes long");
        }
        if (!isOpen() || endReason != null) {
            return;
        }
        int framedBytes = Framing.prefixBytes(wire) + length;
        if (batch != null && batch.readableBytes() + framedBytes > LARGEST_BATCH_BYTES) {
            sealBatch();
        }
        if (batch == null) {
            batch = channel.alloc().directBuffer(Math.max(expectedBatchBytes, framedBytes));
        }
        batch.ensureWritable(framedBytes);
        Framing.writePrefix(wire, batch, length);
        if (length > 0) {
            MutableDirectBuffer view = network.outgoingView();
            Framing.expose(batch, batch.writerIndex(), length, view);
            view.putBytes(0, frame, offset, length);
            batch.writerIndex(batch.writerIndex() + length);
        }
    }

    private void sealBatch() {
        ByteBuf sealed = batch;
        batch = null;
        expectBatchLike(sealed);
        sealedButUnflushed = true;
        nettyMayHoldBytes = true;
        channel.write(sealed, channel.voidPromise());
    }

    @Override
    public void flush() {
        if (batch != null
                && socket != null
                && socket.isOpen()
                && batch.hasMemoryAddress()
                && bytesHeldByNetty() == 0
                && !network.holdsBack(this)) {
            writeStraight();
        }
        if (batch != null) {
            sealBatch();
        }
        if (sealedButUnflushed && !network.holdsBack(this)) {
            sealedButUnflushed = false;
            channel.flush();
        }
    }

    /** Among thousands of links each of Netty's objects is a cache miss. What the socket does not take is left to Netty. */
    private void writeStraight() {
        try {
            batch.skipBytes(socket.sendAddress(batch.memoryAddress(), batch.readerIndex(), batch.writerIndex()));
        } catch (IOException e) {
            socket = null; // Netty will meet the failure too, and end the link as it does any other.
        }
        if (!batch.isReadable()) {
            expectBatchLike(batch);
            batch.release();
            batch = null;
        }
    }

    private void expectBatchLike(ByteBuf last) {
        expectedBatchBytes = Math.max(SMALLEST_BATCH_BYTES, Math.min(LARGEST_BATCH_BYTES, last.writerIndex()));
    }

    @Override
    public long queuedBytes() {
        return (batch == null ? 0 : batch.readableBytes()) + bytesHeldByNetty();
    }

    private long bytesHeldByNetty() {
        ChannelOutboundBuffer sealed = nettyMayHoldBytes ? channel.unsafe().outboundBuffer() : null;
        long bytes = sealed == null ? 0 : sealed.totalPendingWriteBytes();
        // With TLS, bytes pass through the handler first and may reach this queue later.
        nettyMayHoldBytes &= bytes > 0 || socket == null;
        return bytes;
    }

    @Override
    public void pauseReading(boolean pause) {
        if (paused == pause) {
            return;
        }
        paused = pause;
        if (channel != null && endReason == null) {
            channel.config().setAutoRead(!pause);
        }
        if (!pause && (unread != null || endReason != null)) {
            network.reportSoon(this);
        }
    }

    @Override
    public boolean isOpen() {
        return openReported && !closedLocally && !closeReported;
    }

    @Override
    public InetSocketAddress remoteAddress() {
        return remoteAddress;
    }

    @Override
    public void close() {
        if (!closedLocally) {
            closedLocally = true;
            end("closed by this side");
        }
    }

    @Override
    public void attach(Object newAttachment) {
        attachment = newAttachment;
    }

    @Override
    public Object attachment() {
        return attachment;
    }

    long createdNanos() {
        return createdNanos;
    }

    boolean hasEnded() {
        return endReason != null;
    }

    /** The first reason given is the one that the handler hears. */
    void end(String reason) {
        if (endReason == null) {
            endReason = reason;
            pushToSocket();
        }
        network.reportSoon(this);
    }

    /** Does what was asked of the socket: at once, or when an isolation that held it back is over. */
    void pushToSocket() {
        if (channel == null) {
            return;
        }
        flush();
        if (endReason != null && !network.holdsBack(this)) {
            channel.close();
        }
    }

    /** Tells the handler, in order, whatever it has not heard yet. */
    void report() {
        if (connected && !openReported && !closedLocally && !closeReported) {
            openReported = true;
            handler.onOpen(this);
        }
        if (unread != null) {
            reportFrames();
        }
        // What the peer sent before it closed is still owed to a handler that has paused.
        if (endReason != null && !closeReported && unread == null) {
            closeReported = true;
            network.forget(this);
            // A listener never hears of a stranger whose handshake failed.
            if (openReported || !accepted) {
                handler.onClose(this, endReason);
            }
        }
    }

    private void reportFrames() {
        int prefixBytes = Framing.prefixBytes(wire);
        DirectBuffer view = network.incomingView();
        while (isOpen() && !paused && unread.isReadable(Math.max(prefixBytes, 1))) {
            int length = Framing.peekLength(wire, unread);
            if (!Framing.allows(wire, length)) {
                end("the peer announced a frame of " + Integer.toUnsignedString(length) + " bytes");
                closedLocally = true;
            } else if (unread.isReadable(prefixBytes + length)) {
                Framing.expose(unread, unread.readerIndex(), prefixBytes + length, view);
                unread.skipBytes(prefixBytes + length);
                handler.onFrame(this, view, prefixBytes, length);
            } else {
                break;
            }
        }
        boolean onlyATornFrameIsLeft = endReason != null && !paused;
        if (!unread.isReadable() || !isOpen() || onlyATornFrameIsLeft) {
            releaseUnread();
        } else if (unread.readerIndex() >= unread.readableBytes() && unread.refCnt() == 1) {
            unread.discardReadBytes();
        }
    }

    /** Drops the connection and its buffers without telling the handler. */
    void abandon() {
        closeReported = true;
        releaseUnread();
        if (batch != null) {
            batch.release();
            batch = null;
        }
        if (channel != null) {
            channel.close();
        }
    }

    private void releaseUnread() {
        if (unread != null) {
            unread.release();
            unread = null;
        }
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        channel = context.channel();
        channel.config().setAutoRead(!paused);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        if (context.pipeline().get(SslHandler.class) == null) {
            socket = channel instanceof UnixChannel unix && unix.fd() instanceof Socket plain ? plain : null;
            onConnected();
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof SslHandshakeCompletionEvent handshake) {
            if (handshake.isSuccess()) {
                onConnected();
            } else {
                end("TLS failed: " + handshake.cause().getMessage());
            }
        }
    }

    private void onConnected() {
        connected = true;
        network.reportSoon(this);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        if (closedLocally || closeReported) {
            bytes.release();
            return;
        }
        unread = unread == null ? bytes : ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(context.alloc(), unread, bytes);
        network.reportNow(this);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        end("closed by the peer");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        end(cause.getMessage() == null ? cause.toString() : cause.getMessage());
    }
}
