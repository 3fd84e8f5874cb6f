package meridian.frontend.web;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.timeout.IdleStateEvent;
import java.net.InetAddress;
import java.util.List;
import java.util.concurrent.Executor;
import meridian.platform.net.NettyClientNetwork;
import org.junit.jupiter.api.Test;

class SilenceTest {
    @Test
    void aClientThatOnlyListensStaysUntilItIsSentNothingEitherAndIsThenToldWhy() {
        Conversation listener = new Subscriber(new Program("", "", 0), "spot", null, new Caller("an address", 1, 1));
        EmbeddedChannel channel = new EmbeddedChannel(listener);

        channel.pipeline().fireUserEventTriggered(IdleStateEvent.READER_IDLE_STATE_EVENT);
        listener.send("news");
        channel.pipeline().fireUserEventTriggered(IdleStateEvent.WRITER_IDLE_STATE_EVENT);

        assertThat(channel.<TextWebSocketFrame>readOutbound().text()).isEqualTo("news");
        CloseWebSocketFrame ending = channel.readOutbound();
        assertThat(ending.statusCode()).isEqualTo(1013);
        assertThat(ending.reasonText()).contains("ping");
    }

    @Test
    void whatIsHeldForTheNextWriteComesBeforeTheReason() {
        Conversation listener = new Subscriber(new Program("", "", 0), "spot", null, new Caller("an address", 1, 1));
        EmbeddedChannel channel = new EmbeddedChannel(listener);

        listener.hold(Conversation.encode("an answer"));
        listener.close("a reason");

        assertThat(channel.<TextWebSocketFrame>readOutbound().text()).isEqualTo("an answer");
        assertThat(channel.<CloseWebSocketFrame>readOutbound().reasonText()).isEqualTo("a reason");
    }

    @Test
    void noSilenceClosesAWebSocketThatIsOwedAnAnswer() {
        EmbeddedChannel channel =
                new EmbeddedChannel(new Conversation(new Program("", "", 0), new Caller("an address", 1, 1), 1 << 20) {
                    private boolean hasBeenAsked;

                    @Override
                    void answer(byte[] text) {
                        hasBeenAsked = true;
                    }

                    @Override
                    boolean owesAnswer() {
                        return hasBeenAsked;
                    }

                    @Override
                    void onClosed() {}
                });

        channel.writeInbound(new TextWebSocketFrame("an order"));
        channel.pipeline().fireUserEventTriggered(IdleStateEvent.WRITER_IDLE_STATE_EVENT);

        assertThat(channel.outboundMessages()).isEmpty();
    }

    @Test
    void norAnHttpConnection() {
        Callers.Place place =
                new Callers(10, 10, new Proxies(List.of()), 10_000).onConnected(InetAddress.getLoopbackAddress());
        Executor busyHistory = question -> {};
        Endpoints endpoints = new Endpoints(null, null, null, null, null);
        PrivateApi api =
                new PrivateApi(null, null, new AccountEndpoints(null, null, null, null, null, null), null, null);
        try (NettyClientNetwork network = new NettyClientNetwork()) {
            EmbeddedChannel channel = new EmbeddedChannel(new HttpConversation(
                    new Routes(endpoints, api, busyHistory, new WebMetrics()),
                    place,
                    new ServerThread(network, endpoints)));

            channel.writeInbound(new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/v5/market/kline"));
            channel.pipeline().fireUserEventTriggered(IdleStateEvent.WRITER_IDLE_STATE_EVENT);

            assertThat(channel.outboundMessages()).isEmpty();
            assertThat(channel.isOpen()).isTrue();
        }
    }
}
