package meridian.frontend.web;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;

@SuppressWarnings("FutureReturnValueIgnored")
class UnsentOutputTest {
    private static final int KILOBYTE = 1_000;

    private final LongAdder dropped = new LongAdder();
    private final UnsentOutput unsent = new UnsentOutput(1_000 * KILOBYTE, dropped);

    @Test
    void theReaderThatHasWaitedLongestGoesFirstAndNotTheOneWithMostToRead() {
        Reader stalled = new Reader();
        Reader later = new Reader();
        Reader prompt = new Reader();
        stalled.send(100);
        later.send(200);
        stalled.send(100);
        assertThat(dropped.sum()).isZero();

        prompt.send(700);

        assertThat(stalled.channel.isOpen()).isFalse();
        assertThat(later.channel.isOpen()).isTrue();
        assertThat(prompt.channel.isOpen()).isTrue();
        assertThat(dropped.sum()).isOne();
    }

    @Test
    void whatHasBeenReadNoLongerCounts() {
        Reader reader = new Reader();
        for (int round = 0; round < 5; round++) {
            reader.send(900);
            reader.channel.unsafe().flush();
        }

        assertThat(reader.channel.isOpen()).isTrue();
    }

    @Test
    void aConnectionEndsIfAMessageCannotBeWritten() {
        EmbeddedChannel channel = new EmbeddedChannel(
                new ChannelOutboundHandlerAdapter() {
                    @Override
                    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
                        throw new IllegalStateException("there is no buffer for it");
                    }
                },
                unsent.newWatch());

        channel.writeAndFlush(new TextWebSocketFrame("lost"));

        assertThat(channel.isOpen()).isFalse();
    }

    /** Its socket takes nothing until the test says so. */
    private final class Reader extends ChannelOutboundHandlerAdapter {
        final EmbeddedChannel channel = new EmbeddedChannel(this, unsent.newWatch());

        void send(int kilobytes) {
            channel.writeAndFlush(new TextWebSocketFrame(Unpooled.wrappedBuffer(new byte[kilobytes * KILOBYTE])));
        }

        @Override
        public void flush(ChannelHandlerContext context) {}
    }
}
