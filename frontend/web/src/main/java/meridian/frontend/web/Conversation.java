package meridian.frontend.web;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.vertx.core.http.ServerWebSocket;
import io.vertx.core.internal.http.WebSocketInternal;
import io.vertx.core.json.JsonArray;
import io.vertx.core.json.JsonObject;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** One WebSocket, on its server's thread. */
abstract class Conversation {
    private static final short TRY_AGAIN_LATER = 1013;
    private static final int MOST_REASON_CHARS = 120;

    final Caller caller;

    private final ServerWebSocket socket;
    private final ChannelHandlerContext channel;
    private final List<ByteBuf> held = new ArrayList<>();
    private boolean isClosing;

    Conversation(ServerWebSocket socket, Caller caller, int mostUnsentBytes) {
        this.socket = socket;
        this.caller = caller;
        channel = ((WebSocketInternal) socket).channelHandlerContext();
        channel.channel()
                .config()
                .setWriteBufferWaterMark(new WriteBufferWaterMark(mostUnsentBytes / 2, mostUnsentBytes));
    }

    abstract void answer(String text);

    abstract void onClosed();

    /** Whose allowance pays for its next message. */
    Caller payer() {
        return caller;
    }

    final void onText(String text) {
        if (isClosing) {
            return;
        }
        try {
            payer().admit();
        } catch (Refusal flood) {
            close(flood.getMessage());
            return;
        }
        answer(text);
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
        if (!isClosing && !socket.isClosed() && !held.isEmpty()) {
            if (channel.channel().isWritable()) {
                held.forEach(message -> channel.write(new TextWebSocketFrame(message.duplicate())));
                channel.flush();
            } else {
                close("you read too slowly");
            }
        }
        held.clear();
    }

    final void close(String reason) {
        if (!isClosing) {
            isClosing = true;
            socket.close(TRY_AGAIN_LATER, reason.substring(0, Math.min(reason.length(), MOST_REASON_CHARS)));
        }
    }

    static List<String> topicsOf(JsonObject request) {
        if (!(request.getValue("args") instanceof JsonArray names)) {
            throw Refusal.badParameter("args must be a list of topics");
        }
        return names.stream().map(String::valueOf).distinct().toList();
    }
}
