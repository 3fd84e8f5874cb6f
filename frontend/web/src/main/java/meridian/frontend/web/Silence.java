package meridian.frontend.web;

import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.timeout.IdleStateHandler;
import meridian.platform.net.NettyClientNetwork;

/** Notices when a client has been sent nothing for long. It also counts the client among its thread's sockets, so a crowd is served in batches. */
final class Silence extends IdleStateHandler {
    private final NettyClientNetwork network;
    private long readNanos;

    Silence(NettyClientNetwork network, int seconds) {
        super(0, seconds, 0);
        this.network = network;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) throws Exception {
        network.countChannels(1);
        super.handlerAdded(context);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) throws Exception {
        network.countChannels(-1);
        super.handlerRemoved(context);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
        readNanos = network.onChannelRead(readNanos);
        super.channelRead(context, bytes);
    }
}
