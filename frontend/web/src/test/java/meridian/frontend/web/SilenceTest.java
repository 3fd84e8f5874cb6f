package meridian.frontend.web;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelPipeline;
import io.netty.handler.timeout.IdleStateEvent;
import io.vertx.core.Vertx;
import io.vertx.core.http.ServerWebSocket;
import io.vertx.core.internal.http.WebSocketInternal;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SilenceTest implements WebSocket.Listener {
    private final Vertx vertx = Vertx.vertx();
    private final List<String> heard = new CopyOnWriteArrayList<>();
    private final CompletableFuture<String> ending = new CompletableFuture<>();

    @Test
    void aClientThatOnlyListensStaysUntilItIsSentNothingEitherAndIsThenToldWhy() {
        int port = vertx.createHttpServer()
                .webSocketHandler(this::fallSilent)
                .listen(0, "127.0.0.1")
                .await()
                .actualPort();

        HttpClient.newHttpClient()
                .newWebSocketBuilder()
                .buildAsync(URI.create("ws://127.0.0.1:" + port), this)
                .join();

        assertThat(ending.join()).startsWith("1013").contains("ping");
        assertThat(heard).containsExactly("news");
    }

    private void fallSilent(ServerWebSocket socket) {
        Conversation listener = new Subscriber(socket, "spot", null, new Caller("an address", 1, 1));
        ChannelPipeline pipeline =
                ((WebSocketInternal) socket).channelHandlerContext().pipeline();
        pipeline.fireUserEventTriggered(IdleStateEvent.READER_IDLE_STATE_EVENT);
        listener.send("news");
        pipeline.fireUserEventTriggered(IdleStateEvent.WRITER_IDLE_STATE_EVENT);
    }

    @Override
    public CompletionStage<?> onText(WebSocket socket, CharSequence text, boolean isLast) {
        heard.add(text.toString());
        return WebSocket.Listener.super.onText(socket, text, isLast);
    }

    @Override
    public CompletionStage<?> onClose(WebSocket socket, int status, String reason) {
        ending.complete(status + " " + reason);
        return null;
    }

    @Override
    public void onError(WebSocket socket, Throwable failure) {
        ending.completeExceptionally(failure);
    }

    @AfterEach
    void stop() {
        vertx.close().await();
    }
}
