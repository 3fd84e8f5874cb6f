package meridian.frontend.web;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.vertx.core.json.JsonObject;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import meridian.platform.net.NettyClientNetwork;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A client sends requests on one connection without waiting for their answers. Each request's body is its name. */
class PipeliningTest {
    private static final int MOST_STEPS = 8;

    private final Endpoints endpoints = new Endpoints(new Markets(null), null, null, null, null);
    private final ServerThread thread = new ServerThread(new NettyClientNetwork(), endpoints);
    private final Thread running = new Thread(thread);
    private final Map<String, CompletableFuture<JsonObject>> begun = new LinkedHashMap<>();
    private final EmbeddedChannel channel = new EmbeddedChannel(
            new HttpRequestDecoder(),
            new HttpConversation(
                    new Routes(endpoints, null, null, new WebMetrics()),
                    new Callers(10, 10, new Proxies(List.of()), 10_000).onConnected(InetAddress.getLoopbackAddress()),
                    thread,
                    (request, body) -> begun.computeIfAbsent(
                            new String(body, StandardCharsets.UTF_8), name -> new CompletableFuture<>())));

    @BeforeEach
    void start() {
        running.start();
    }

    @AfterEach
    void stop() throws InterruptedException {
        thread.duties.stop();
        running.join();
    }

    @Test
    void aCancelDoesNotWaitForTheOutcomeOfTheOrderBeforeItButItsAnswerDoes() {
        receive(post("create", "order"));
        receive(post("amend", "change") + post("cancel", "cancel"));
        assertThat(begun.keySet()).containsExactly("order", "change", "cancel");

        finish("cancel");
        finish("change");
        assertThat(answers()).isEmpty();
        finish("order");

        assertThat(answers()).containsExactly("order", "change", "cancel");
    }

    @Test
    void anyOtherRequestWaitsForAllBeforeItAndHoldsUpThoseBehindIt() {
        receive(post("create", "first") + post("cancel-all", "sweep") + post("create", "last"));
        assertThat(begun.keySet()).containsExactly("first");

        finish("first");
        assertThat(begun.keySet()).containsExactly("first", "sweep");
        finish("sweep");
        finish("last");

        assertThat(answers()).containsExactly("first", "sweep", "last");
        assertThat(channel.config().isAutoRead()).isTrue();
    }

    @Test
    void readingGoesOnAfterARequestThatWasBegunDuringAPause() {
        String last = post("create", "last");
        int body = last.lastIndexOf('\n') + 1;
        receive(post("cancel-all", "sweep") + post("create", "first") + last.substring(0, body));
        finish("sweep");
        receive(last.substring(body));
        finish("first");
        finish("last");

        assertThat(answers()).containsExactly("sweep", "first", "last");
        assertThat(channel.config().isAutoRead()).isTrue();
    }

    @Test
    void nothingIsBegunBehindARequestThatEndsTheConnection() {
        receive(post("create", "first").replace("Host:", "Connection: close\r\nHost:") + post("create", "second"));
        finish("first");

        assertThat(begun.keySet()).containsExactly("first");
        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void allThatHasBeenBegunIsAnsweredBeforeARefusalEndsTheConnection() {
        receive(post("cancel", "replayed") + post("create", "second") + post("create", "third"));
        onThread(() -> begun.get("replayed").completeExceptionally(Refusal.outsideWindow("it has had its answer")));
        FullHttpResponse refusal = channel.readOutbound();
        assertThat(refusal.status().code()).isEqualTo(401);
        assertThat(HttpUtil.isKeepAlive(refusal)).isTrue();

        receive(post("create", "late"));
        finish("second");
        finish("third");

        assertThat(HttpUtil.isKeepAlive(channel.<FullHttpResponse>readOutbound()))
                .isTrue();
        assertThat(HttpUtil.isKeepAlive(channel.<FullHttpResponse>readOutbound()))
                .isFalse();
        assertThat(channel.isOpen()).isFalse();
        assertThat(begun.keySet()).containsExactly("replayed", "second", "third");
    }

    @Test
    void aFloodIsReadNoFurther() {
        for (int number = 0; number < 100; number++) {
            receive(post("create", "order" + number));
        }

        assertThat(begun).hasSize(65);
        assertThat(channel.config().isAutoRead()).isFalse();
    }

    private static String post(String operation, String name) {
        return "POST /v5/order/" + operation + " HTTP/1.1\r\nHost: venue\r\nContent-Length: " + name.length()
                + "\r\n\r\n" + name;
    }

    private void receive(String bytes) {
        onThread(() -> channel.writeInbound(Unpooled.copiedBuffer(bytes, StandardCharsets.UTF_8)));
    }

    private void finish(String name) {
        onThread(() -> begun.get(name).complete(JsonObject.of("name", name)));
    }

    /** Tasks run in order, so each further step comes behind whatever the one before has set off. */
    private void onThread(Runnable action) {
        CompletableFuture.runAsync(action, thread).join();
        for (int step = 0; step < MOST_STEPS; step++) {
            CompletableFuture.runAsync(() -> {}, thread).join();
        }
    }

    private List<String> answers() {
        List<String> names = new ArrayList<>();
        for (FullHttpResponse response; (response = channel.readOutbound()) != null; ) {
            names.add(new JsonObject(response.content().toString(StandardCharsets.UTF_8))
                    .getJsonObject("result")
                    .getString("name"));
        }
        return names;
    }
}
