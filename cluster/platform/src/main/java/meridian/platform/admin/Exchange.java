package meridian.platform.admin;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.ReferenceCountUtil;
import java.util.Map;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import meridian.platform.admin.Routes.Lane;
import meridian.platform.admin.Routes.Work;
import meridian.platform.net.Newcomers;
import meridian.platform.net.Tls;

/** One connection to an admin port. It gets one reply, so nobody can queue up replies that it does not read. */
final class Exchange extends SimpleChannelInboundHandler<FullHttpRequest> {
    private final Routes routes;
    private final Sites sites;
    private final Map<Lane, ThreadPoolExecutor> lanes;
    private final Newcomers.Place place;
    private Request request;

    Exchange(Routes routes, Sites sites, Map<Lane, ThreadPoolExecutor> lanes, Newcomers.Place place) {
        this.routes = routes;
        this.sites = sites;
        this.lanes = lanes;
        this.place = place;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest http) {
        if (request != null) {
            return;
        }
        if (http.decoderResult().isFailure()) {
            Tls.drop(context.channel());
            return;
        }
        request = Request.of(http, context.channel());
        String codec = context.pipeline().context(HttpServerCodec.class).name();
        context.pipeline().addBefore(codec, null, new IgnoreTheRest());
        place.reach(Newcomers.Stage.SERVED);
        start(context, routes.workFor(request));
    }

    private void start(ChannelHandlerContext context, Work work) {
        if (work.lane() == Lane.OPERATORS) {
            place.leave(); // An action takes as long as it takes, and no flood may cut it off from its reply.
        }
        ThreadPoolExecutor lane = lanes.get(work.lane());
        Runnable task = () -> replyFromLane(context, work.perform(request));
        try {
            lane.execute(task);
            context.channel().closeFuture().addListener(closed -> lane.remove(task));
        } catch (RejectedExecutionException full) {
            reply(context, Reply.error(503, "too many requests are waiting"));
        }
    }

    private void replyFromLane(ChannelHandlerContext context, Reply reply) {
        try {
            context.executor().execute(() -> reply(context, reply));
        } catch (RejectedExecutionException nodeHasStopped) {
            return;
        }
    }

    private void reply(ChannelHandlerContext context, Reply reply) {
        if (!context.channel().isActive()) {
            return;
        }
        place.comeBack(); // The caller has a new deadline, for reading.
        var response = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(reply.status()), Unpooled.wrappedBuffer(reply.body()));
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, reply.contentType())
                .set(HttpHeaderNames.CONTENT_LENGTH, reply.body().length)
                .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
        if (sites.isClusterPage(request.origin())) {
            response.headers()
                    .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, request.origin())
                    .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_CREDENTIALS, "true");
        }
        context.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
    }

    /** Not logged, or anybody could fill the disk. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        Tls.drop(context.channel());
    }

    private static final class IgnoreTheRest extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            ReferenceCountUtil.release(bytes);
        }
    }
}
