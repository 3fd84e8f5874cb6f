package meridian.frontend.web;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.timeout.IdleState;
import io.netty.handler.timeout.IdleStateEvent;
import io.vertx.core.http.ServerWebSocket;
import io.vertx.core.internal.http.WebSocketInternal;
import io.vertx.core.json.JsonArray;
import io.vertx.core.json.JsonObject;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** One WebSocket, on its server's thread. */
abstract class Conversation {
    private static final short TRY_AGAIN_LATER = 1013;
    private static final int MOST_REASON_CHARS = 120;
    private static final long CLOSING_SECONDS = 10;

    /** So many may have been on their way. They are read, since a socket that is closed with unread bytes may lose the reason. */
    private static final int MOST_FRAMES_WHILE_CLOSING = 10_000;

    final Caller caller;

    private final ServerWebSocket socket;
    private final Program program;
    private final ChannelHandlerContext channel;
    private final List<ByteBuf> held = new ArrayList<>();
    private boolean isClosing;

    Conversation(ServerWebSocket socket, Caller caller, int mostUnsentBytes) {
        this.socket = socket;
        this.caller = caller;
        program = Program.of(socket.remoteAddress().hostAddress(), socket.headers());
        channel = ((WebSocketInternal) socket).channelHandlerContext();
        channel.channel()
                .config()
                .setWriteBufferWaterMark(new WriteBufferWaterMark(mostUnsentBytes / 2, mostUnsentBytes));
        channel.pipeline().addBefore(channel.name(), null, new FrameGuard());
    }

    abstract void answer(String text);

    abstract void onClosed();

    /** Whose allowance pays for its next message. */
    Caller payer() {
        return caller;
    }

    final Program program() {
        return program;
    }

    final String address() {
        return program.address();
    }

    final void onText(String text) {
        if (admits()) {
            answer(text);
        }
    }

    /** Charges for one request, and closes the connection if it may not make one. */
    private boolean admits() {
        if (!canBeWritten()) {
            return false;
        }
        try {
            payer().admit();
        } catch (Refusal flood) {
            close(flood.getMessage());
        }
        return !isClosing;
    }

    private boolean canBeWritten() {
        if (!channel.channel().isWritable()) {
            close("you read too slowly");
        }
        return !isClosing;
    }

    final void send(String message) {
        hold(encode(message));
        flush();
    }

    /** Any number of conversations can be sent the result. */
    static ByteBuf encode(String message) {
        return Unpooled.unreleasableBuffer(Unpooled.wrappedBuffer(message.getBytes(StandardCharsets.UTF_8)));
    }

    /** Keeps a message for the next {@link #flush}. Returns whether it is the first. */
    final boolean hold(ByteBuf message) {
        held.add(message);
        return held.size() == 1;
    }

    /** It writes to Netty's channel, since Vert.x would encode each copy afresh and make a system call for each message. */
    @SuppressWarnings("FutureReturnValueIgnored")
    final void flush() {
        if (!socket.isClosed() && !held.isEmpty() && canBeWritten()) {
            held.forEach(message -> channel.write(new TextWebSocketFrame(message.duplicate())));
            channel.flush();
        }
        held.clear();
    }

    /** Vert.x would wait until the reason has been written, which a client that does not read prevents. */
    @SuppressWarnings("FutureReturnValueIgnored")
    final void close(String reason) {
        if (!isClosing) {
            isClosing = true;
            socket.close(TRY_AGAIN_LATER, reason.substring(0, Math.min(reason.length(), MOST_REASON_CHARS)));
            channel.executor().schedule(() -> channel.close(), CLOSING_SECONDS, TimeUnit.SECONDS);
        }
    }

    static List<String> topicsOf(JsonObject request) {
        if (!(request.getValue("args") instanceof JsonArray names)) {
            throw Refusal.badParameter("args must be a list of topics");
        }
        return names.stream().map(String::valueOf).distinct().toList();
    }

    /** Sees each frame before Vert.x, which answers pings and gathers fragments by itself. */
    private final class FrameGuard extends ChannelInboundHandlerAdapter {
        private int droppedFrames;

        @Override
        @SuppressWarnings("FutureReturnValueIgnored")
        public void channelRead(ChannelHandlerContext guard, Object message) {
            if (!(message instanceof WebSocketFrame frame) || passes(frame)) {
                guard.fireChannelRead(message);
                return;
            }
            frame.release();
            if (++droppedFrames > MOST_FRAMES_WHILE_CLOSING) {
                guard.close();
            }
        }

        /** A client that only listens may stay for as long as it is sent something. Vert.x would cut either kind off without a word. */
        @Override
        public void userEventTriggered(ChannelHandlerContext guard, Object event) {
            if (!(event instanceof IdleStateEvent idle)) {
                guard.fireUserEventTriggered(event);
            } else if (idle.state() == IdleState.WRITER_IDLE) {
                close("the connection has been silent for too long; send a ping every 20 s");
            }
        }

        /** A whole text is charged for in {@link #onText}. */
        private boolean passes(WebSocketFrame frame) {
            boolean isWholeText = frame instanceof TextWebSocketFrame && frame.isFinalFragment();
            return frame instanceof CloseWebSocketFrame || (isWholeText ? !isClosing : admits());
        }
    }
}
