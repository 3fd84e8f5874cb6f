package meridian.platform.net;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/**
 * Stands before TLS on a client's connection, and has its first message made on another thread. That takes two new key pairs, which
 * Netty would make on the polling thread, so a thread that dialled for thousands of sessions would serve none of its others meanwhile.
 */
final class ClientHello extends ChannelInboundHandlerAdapter {
    private final SSLEngine engine;
    private final Executor threads;

    ClientHello(SSLEngine engine, Executor threads) {
        this.engine = engine;
        this.threads = threads;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        threads.execute(() -> {
            try {
                if (context.channel().isActive()) {
                    engine.beginHandshake();
                    onLoop(context, () -> send(context));
                }
            } catch (SSLException | RuntimeException e) {
                onLoop(context, () -> context.fireExceptionCaught(e));
            }
        });
    }

    private static void onLoop(ChannelHandlerContext context, Runnable task) {
        try {
            context.executor().execute(task);
        } catch (RejectedExecutionException networkHasClosed) {
            return;
        }
    }

    /** TLS finds its handshake begun, and sends the message only with a flush. */
    private void send(ChannelHandlerContext context) {
        if (context.channel().isActive()) {
            context.fireChannelActive();
            context.channel().flush();
            context.pipeline().remove(this);
        }
    }
}
