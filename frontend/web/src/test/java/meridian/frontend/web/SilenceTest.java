package meridian.frontend.web;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.timeout.IdleStateEvent;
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
}
