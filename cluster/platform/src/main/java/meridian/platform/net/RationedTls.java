package meridian.platform.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import java.util.List;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/** TLS for a port on Netty's own pipeline, which holds a caller to its allowance of {@link EmptyRecords}. */
final class RationedTls extends SslHandler {
    private static final long CLOSE_NOTIFY_TIMEOUT_MILLIS = 100;

    private final EmptyRecords emptyRecords = new EmptyRecords();
    private boolean carriedData;
    private boolean exhausted;

    RationedTls(SSLEngine engine, Executor handshakeThreads) {
        super(engine, handshakeThreads);
        setHandshakeTimeoutMillis(0); // Its place has the deadline.
        setCloseNotifyFlushTimeoutMillis(CLOSE_NOTIFY_TIMEOUT_MILLIS);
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
            try {
                emptyRecords.charge(bytes, established);
            } catch (SSLException tooMany) {
                exhausted = true;
                throw tooMany;
            }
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
