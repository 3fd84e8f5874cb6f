package meridian.frontend.web;

import io.netty.buffer.ByteBufHolder;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;

/**
 * Bounds what waits for all of one thread's clients to read. Beyond the bound, the connection whose output has waited longest is dropped.
 * So is one for which a write fails, since a stream must not go on after a gap.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class UnsentOutput {
    /** What Netty and TLS keep for a message beside its bytes. */
    private static final int OVERHEAD_BYTES = 256;

    /** What one flush has left unsent. */
    private static final class Remainder {
        final Channel channel;
        final long bytes;

        Remainder(Channel channel, long bytes) {
            this.channel = channel;
            this.bytes = bytes;
        }
    }

    private final long mostBytes;
    private final LongAdder dropped;
    private final Set<Remainder> oldestFirst = new LinkedHashSet<>();
    private long bytes;

    /** @param dropped counts the connections that the bound has ended */
    UnsentOutput(long mostBytes, LongAdder dropped) {
        this.mostBytes = mostBytes;
        this.dropped = dropped;
    }

    /** For one connection. It goes before the encoders, so that it hears of their failures too. */
    ChannelHandler newWatch() {
        return new Watch();
    }

    private void keep(Remainder remainder, ChannelPromise written) {
        oldestFirst.add(remainder);
        bytes += remainder.bytes;
        written.addListener(done -> forget(remainder));
        while (bytes > mostBytes) {
            Remainder oldest = oldestFirst.iterator().next();
            forget(oldest);
            if (oldest.channel.isOpen()) {
                dropped.increment();
                // From beyond TLS, which would keep the queue while it tried to say goodbye.
                oldest.channel.pipeline().firstContext().close();
            }
        }
    }

    private void forget(Remainder remainder) {
        bytes -= oldestFirst.remove(remainder) ? remainder.bytes : 0;
    }

    private final class Watch extends ChannelOutboundHandlerAdapter {
        private long unflushedBytes;

        /** Null after a flush. */
        private ChannelPromise lastWrite;

        @Override
        public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            unflushedBytes += OVERHEAD_BYTES
                    + (message instanceof ByteBufHolder holder
                            ? holder.content().readableBytes()
                            : 0);
            lastWrite = promise.unvoid().addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
            context.write(message, lastWrite);
        }

        @Override
        public void flush(ChannelHandlerContext context) {
            ChannelPromise written = lastWrite;
            long flushedBytes = unflushedBytes;
            lastWrite = null;
            unflushedBytes = 0;
            context.flush();
            if (written != null && !written.isDone()) {
                keep(new Remainder(context.channel(), flushedBytes), written);
            }
        }
    }
}
