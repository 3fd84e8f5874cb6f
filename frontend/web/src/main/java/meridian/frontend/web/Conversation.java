package meridian.frontend.web;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CorruptedWebSocketFrameException;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.handler.timeout.IdleState;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.util.ReferenceCountUtil;
import io.vertx.core.json.JsonArray;
import io.vertx.core.json.JsonObject;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** One WebSocket, on its server's thread. */
@SuppressWarnings("FutureReturnValueIgnored")
abstract class Conversation extends ChannelInboundHandlerAdapter {
    private static final int MOST_REASON_CHARS = 120;
    private static final long CLOSING_SECONDS = 10;
    private static final String TOO_LARGE = "a message may have " + WebServer.MOST_MESSAGE_BYTES + " bytes";

    /** So many may have been on their way. They are read, since a socket that is closed with unread bytes may lose the reason. */
    private static final int MOST_FRAMES_WHILE_CLOSING = 10_000;

    final Caller caller;

    private final Program program;
    private final int mostUnsentBytes;
    private final List<ByteBuf> held = new ArrayList<>();
    private ChannelHandlerContext channel;

    /** Null between messages. */
    private ByteArrayOutputStream fragments;

    private boolean isClosing;
    private int droppedFrames;

    Conversation(Program program, Caller caller, int mostUnsentBytes) {
        this.program = program;
        this.caller = caller;
        this.mostUnsentBytes = mostUnsentBytes;
    }

    /** @param text in UTF-8 */
    abstract void answer(byte[] text);

    abstract void onClosed();

    /** Whose allowance pays for its next message. */
    Caller payer() {
        return caller;
    }

    /** Whether a request is being carried out, whose answer will end the silence. */
    boolean owesAnswer() {
        return false;
    }

    final Program program() {
        return program;
    }

    final boolean isClosing() {
        return isClosing;
    }

    final String address() {
        return program.address();
    }

    @Override
    public final void handlerAdded(ChannelHandlerContext context) {
        channel = context;
        context.channel()
                .config()
                .setWriteBufferWaterMark(new WriteBufferWaterMark(mostUnsentBytes / 2, mostUnsentBytes));
    }

    @Override
    public final void channelInactive(ChannelHandlerContext context) {
        isClosing = true;
        onClosed();
    }

    @Override
    public final void channelRead(ChannelHandlerContext context, Object message) {
        try {
            if (message instanceof CloseWebSocketFrame goodbye) {
                onGoodbye(goodbye);
            } else if (message instanceof WebSocketFrame frame && admits()) {
                onFrame(frame);
            } else if (++droppedFrames > MOST_FRAMES_WHILE_CLOSING) {
                context.close();
            }
        } finally {
            ReferenceCountUtil.release(message);
        }
    }

    /** A client that only listens may stay for as long as it is sent something. */
    @Override
    public final void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent idle && idle.state() == IdleState.WRITER_IDLE && !owesAnswer()) {
            close("the connection has been silent for too long; send a ping every 20 s");
        } else if (event instanceof SslCloseCompletionEvent) {
            context.close();
        }
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        if (failure instanceof CorruptedWebSocketFrameException wrong) {
            close(wrong.closeStatus().equals(WebSocketCloseStatus.MESSAGE_TOO_BIG) ? TOO_LARGE : wrong.getMessage());
        } else if (failure instanceof IOException || failure.getCause() instanceof IOException) {
            context.close();
        } else {
            close(Refusal.of(failure).getMessage());
        }
    }

    private void onGoodbye(CloseWebSocketFrame goodbye) {
        if (isClosing) {
            channel.close();
        } else {
            isClosing = true;
            writeHeld();
            channel.writeAndFlush(goodbye.retainedDuplicate()).addListener(ChannelFutureListener.CLOSE);
            closeInAnyCase();
        }
    }

    private void onFrame(WebSocketFrame frame) {
        if (frame instanceof PingWebSocketFrame) {
            channel.writeAndFlush(new PongWebSocketFrame(frame.content().retain()));
        } else if (frame instanceof BinaryWebSocketFrame) {
            close("requests are text");
        } else if (!(frame instanceof PongWebSocketFrame)) {
            onText(ByteBufUtil.getBytes(frame.content()), frame.isFinalFragment());
        }
    }

    private void onText(byte[] piece, boolean isLast) {
        if (fragments == null && isLast) {
            answer(piece);
            return;
        }
        fragments = fragments == null ? new ByteArrayOutputStream() : fragments;
        fragments.writeBytes(piece);
        if (fragments.size() > WebServer.MOST_MESSAGE_BYTES) {
            close(TOO_LARGE);
        } else if (isLast) {
            byte[] whole = fragments.toByteArray();
            fragments = null;
            answer(whole);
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

    final void send(JsonObject message) {
        hold(JsonText.bytes(message));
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

    final void flush() {
        if (!held.isEmpty() && canBeWritten()) {
            writeHeld();
            channel.flush();
        }
        held.clear();
    }

    private void writeHeld() {
        // A write that fails closes the connection, and that may come back here.
        for (int index = 0; index < held.size(); index++) {
            channel.write(new TextWebSocketFrame(held.get(index).duplicate()));
        }
        held.clear();
    }

    final void close(String reason) {
        if (!isClosing) {
            isClosing = true;
            writeHeld();
            channel.writeAndFlush(new CloseWebSocketFrame(
                    WebSocketCloseStatus.TRY_AGAIN_LATER,
                    reason.substring(0, Math.min(reason.length(), MOST_REASON_CHARS))));
            closeInAnyCase();
        }
    }

    /** A client that does not read never gets the last frame. */
    private void closeInAnyCase() {
        if (channel.channel().isOpen()) {
            channel.executor().schedule(() -> channel.close(), CLOSING_SECONDS, TimeUnit.SECONDS);
        }
    }

    static List<String> topicsOf(JsonObject request) {
        if (!(request.getValue("args") instanceof JsonArray names)) {
            throw Refusal.badParameter("args must be a list of topics");
        }
        return names.stream().map(String::valueOf).distinct().toList();
    }
}
