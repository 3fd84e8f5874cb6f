package meridian.platform.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import meridian.platform.Daemons;
import meridian.platform.net.RequestPort;

/** Figures for Prometheus, from a process that is no node and so has no admin port. */
public final class MetricsPage {
    private final List<Supplier<String>> metrics = new ArrayList<>();

    public MetricsPage gauge(String name, String help, Supplier<?> value) {
        return add("gauge", name, help, value);
    }

    public MetricsPage counter(String name, String help, Supplier<?> value) {
        return add("counter", name, help, value);
    }

    private MetricsPage add(String type, String name, String help, Supplier<?> value) {
        metrics.add(() -> "# HELP " + name + " " + help + "\n# TYPE " + name + " " + type + "\n" + name + " "
                + value.get() + "\n");
        return this;
    }

    /** In Prometheus's text format. */
    public String text() {
        return metrics.stream().map(Supplier::get).collect(Collectors.joining());
    }

    /** Serves {@code /metrics} with the limits of an admin port, until the process ends or the result is closed. */
    public RequestPort serve(InetSocketAddress address) throws IOException {
        try {
            return new RequestPort(
                    address,
                    Optional.empty(),
                    anybody -> false,
                    new Daemons("metrics"),
                    (channel, place) -> channel.pipeline().addLast(new HttpServerCodec(), new OneReply()));
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    /** So nobody can queue up replies that it does not read. */
    private final class OneReply extends SimpleChannelInboundHandler<HttpRequest> {
        private boolean hasReplied;

        @Override
        protected void channelRead0(ChannelHandlerContext context, HttpRequest request) {
            if (hasReplied) {
                return;
            }
            hasReplied = true;
            boolean isFound =
                    request.decoderResult().isSuccess() && request.uri().startsWith("/metrics");
            byte[] page = (isFound ? text() : "").getBytes(UTF_8);
            var response = new DefaultFullHttpResponse(
                    HttpVersion.HTTP_1_1,
                    isFound ? HttpResponseStatus.OK : HttpResponseStatus.NOT_FOUND,
                    Unpooled.wrappedBuffer(page));
            response.headers()
                    .set(HttpHeaderNames.CONTENT_TYPE, "text/plain; version=0.0.4")
                    .set(HttpHeaderNames.CONTENT_LENGTH, page.length)
                    .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
            context.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
        }

        /** Not logged, or anybody could fill the disk. */
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            var unused = context.close();
        }
    }
}
