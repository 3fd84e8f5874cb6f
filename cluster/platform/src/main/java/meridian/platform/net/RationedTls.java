package meridian.platform.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/**
 * TLS that ends a connection which sends too many records without data: warnings, key updates, or a handshake in crumbs.
 * The engine works through those on the port's own thread, and no role ever hears of them (journal/132).
 */
final class RationedTls extends SslHandler {
    /** A handshake takes about six. */
    private static final int RECORDS_AT_ONCE = 32;

    private static final long NANOS_PER_RECORD = TimeUnit.SECONDS.toNanos(1);
    /** One record can hold thousands of key updates, so after the handshake a long one counts as several. */
    private static final int BYTES_PER_RECORD = 32;

    private long paidUpNanos = System.nanoTime();
    private boolean carriedData;
    private boolean exhausted;

    RationedTls(SSLEngine engine, Executor handshakeThreads) {
        super(engine, handshakeThreads);
        setHandshakeTimeoutMillis(0); // Its place has the deadline.
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) throws Exception {
        context.pipeline().addAfter(context.name(), null, new NoteData());
        super.handlerAdded(context);
    }

    /** With the JDK's engine, each call takes one record at most. */
    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) throws SSLException {
        if (exhausted) {
            in.skipBytes(in.readableBytes());
            return;
        }
        boolean established = handshakeFuture().isDone();
        int start = in.readerIndex();
        carriedData = false;
        super.decode(context, in, out);
        int bytes = in.readerIndex() - start;
        if (bytes > 0 && !carriedData) {
            charge(established ? 1 + bytes / BYTES_PER_RECORD : 1);
        }
    }

    private void charge(int records) throws SSLException {
        long now = System.nanoTime();
        long owedNanos = Math.max(0, paidUpNanos - now) + records * NANOS_PER_RECORD;
        paidUpNanos = now + owedNanos;
        if (owedNanos > RECORDS_AT_ONCE * NANOS_PER_RECORD) {
            exhausted = true;
            throw new SSLException("too many TLS records without data");
        }
    }

    private final class NoteData extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object data) {
            carriedData = true;
            context.fireChannelRead(data);
        }
    }
}
