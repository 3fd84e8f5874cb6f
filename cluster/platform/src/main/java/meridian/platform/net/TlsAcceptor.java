package meridian.platform.net;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import meridian.platform.net.Newcomers.Stage;

/**
 * Stands between an accepted socket and TLS, so that a stranger costs little. A silent connection gets no TLS engine.
 * The arithmetic of a handshake waits for its turn on another thread, and meanwhile nothing is read, since TLS would
 * keep all of it in memory.
 */
final class TlsAcceptor extends ChannelDuplexHandler {
    private final Function<Executor, SslHandler> newHandler;
    private final Newcomers.Place place;
    private final BooleanSupplier paused;
    private ChannelHandlerContext context;
    private boolean begun;
    private int tasksUnfinished;
    private Runnable withdrawTask = () -> {};

    /** @param paused whether the connection's owner has its own reason not to read */
    TlsAcceptor(Function<Executor, SslHandler> newHandler, Newcomers.Place place, BooleanSupplier paused) {
        this.newHandler = newHandler;
        this.place = place;
        this.paused = paused;
    }

    static TlsAcceptor of(SslContext context, Newcomers.Place place, BooleanSupplier paused) {
        return new TlsAcceptor(
                threads -> new RationedTls(context.newEngine(Buffers.ALLOCATOR), threads), place, paused);
    }

    @Override
    public void channelRead(ChannelHandlerContext ours, Object bytes) {
        if (!begun) {
            begun = true;
            context = ours;
            ours.pipeline().addAfter(ours.name(), null, newHandler.apply(this::submit));
        }
        ours.fireChannelRead(bytes);
    }

    private void submit(Runnable task) {
        tasksUnfinished++;
        context.channel().config().setAutoRead(false);
        place.reach(Stage.WAITING);
        withdrawTask = place.submit(() -> {
            try {
                task.run();
                context.executor().execute(this::onTaskFinished);
            } catch (RejectedExecutionException networkHasClosed) {
                return;
            }
        });
    }

    private void onTaskFinished() {
        place.reach(Stage.ANSWERED);
        if (--tasksUnfinished == 0 && !paused.getAsBoolean()) {
            context.channel().config().setAutoRead(true);
            context.read();
        }
    }

    @Override
    public void read(ChannelHandlerContext ours) {
        if (tasksUnfinished == 0) {
            ours.read();
        }
    }

    /** TLS is not told while it has a task, which may hold the engine's lock: the port's thread would wait for it. */
    @Override
    public void channelInactive(ChannelHandlerContext ours) {
        withdrawTask.run();
        (tasksUnfinished == 0 ? ours : ours.pipeline().context(SslHandler.class)).fireChannelInactive();
    }
}
